package io.kinetra.api;

/**
 * Receives the updates and the end of one activation. A watch from outside the actors continues
 * with the successor of an activation that moves with its state, unless its reference is pinned.
 */
public interface Watcher<R> {
  /** Runs when the host has accepted the watch, and again for each successor. */
  default void onAttached(Owner owner) {}

  /** Receives a published update; {@code sequence} increases within one activation. */
  default void onUpdate(long fencingToken, long sequence, R update) {}

  /**
   * Runs in place of {@link #onUpdate} if this node cannot decode the update, as when a newer
   * release has published it. The previous update is then outdated, and the watch continues.
   */
  default void onMalformedUpdate(long fencingToken, long sequence) {}

  /**
   * Runs once, last: the activation stopped, its host or this node left the view, or the watch
   * could not be attached or has exceeded a limit.
   */
  void onTerminated();
}
