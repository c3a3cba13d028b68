package io.kinetra.core.data.link;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;

/** A position in one or more outgoing streams. */
public interface AckFence {
  /** The fence of a stream that holds nothing. */
  AckFence COMPLETE = () -> true;

  /**
   * Returns whether every message sent before this fence was created has reached its peer's
   * listener or was discarded with its link.
   */
  boolean isComplete();

  /** Returns a fence that empties {@code parts} as they complete, in amortized constant time. */
  static AckFence combine(ObjectArrayList<AckFence> parts) {
    return () -> {
      while (!parts.isEmpty() && parts.top().isComplete()) {
        parts.pop();
      }
      return parts.isEmpty();
    };
  }
}
