package io.kinetra.client;

/** Gets each event of a topic once and in order, or a gap. */
@FunctionalInterface
public interface TopicListener<T> {
  /** An event, and the cursor after which a later subscription can continue. */
  record Event<T>(T value, String cursor) {}

  /** Where a subscription continues. With {@code isGap}, events before it were missed. */
  record Position(String cursor, boolean isGap) {}

  void onEvent(Event<T> event);

  /** The subscription has begun or resumed. The default logs a gap as a warning. */
  default void onPosition(Position position) {
    if (position.isGap()) {
      Outcomes.LOGGER.log(
          System.Logger.Level.WARNING,
          "a subscription has missed events before cursor=" + position.cursor());
    }
  }

  /** The subscription has ended. The default logs a warning. */
  default void onRefused(Outcome.Refused<?> refusal) {
    Outcomes.logRefusal("a subscription", refusal);
  }
}
