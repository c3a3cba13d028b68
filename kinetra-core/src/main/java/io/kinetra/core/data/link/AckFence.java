package io.kinetra.core.data.link;

/** A position in the outgoing streams of all links. */
public interface AckFence {
  /**
   * Returns whether every message sent before this fence was created has reached its peer's
   * listener or was discarded with its link.
   */
  boolean isComplete();
}
