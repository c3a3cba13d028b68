package io.kinetra.client;

/** Gets the states that an actor and its successors publish. */
@FunctionalInterface
public interface WatchListener<T> {
  /** A state, with the token of its activation and its sequence in that activation. */
  record Update<T>(T value, long fencingToken, long sequence) {}

  /** Gets each state. The first one after a detachment may repeat the latest. */
  void onUpdate(Update<T> update);

  /** The activation or the connection has ended, and the watch continues. */
  default void onDetached() {}

  /** The watch has ended. The default logs a warning. */
  default void onRefused(Outcome.Refused<?> refusal) {
    Outcomes.logRefusal("a watch", refusal);
  }
}
