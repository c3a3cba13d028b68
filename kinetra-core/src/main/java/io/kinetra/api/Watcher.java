package io.kinetra.api;

/** Receives the updates and the end of one activation. */
public interface Watcher<R> {
  /** Runs when the host has accepted the watch. */
  default void onAttached(Owner owner) {}

  /** Receives a published update; {@code sequence} increases within one activation. */
  default void onUpdate(long fencingToken, long sequence, R update) {}

  /**
   * Runs once, last: the activation stopped, its host or this node left the view, or the watch
   * could not be attached or has exceeded a limit.
   */
  void onTerminated();
}
