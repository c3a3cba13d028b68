package io.kinetra.client;

/** Gets the events of a client that belong to no future and no channel. */
public interface ClientListener {
  /** A gateway has begun or ceased to take requests. */
  default void onConnectionChanged(boolean isConnected) {}

  /** A connection or a {@code tell} was refused. The default logs a warning. */
  default void onRefused(Outcome.Refused<?> refusal) {
    Outcomes.logRefusal("a connection or a tell", refusal);
  }
}
