package io.kinetra.events;

/** An actor's whole state, or its change from {@code version - 1}. */
public interface Versioned {
  long version();
}
