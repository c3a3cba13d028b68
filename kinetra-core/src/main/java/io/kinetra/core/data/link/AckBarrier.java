package io.kinetra.core.data.link;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;

/** A position in one or more outgoing streams. */
public interface AckBarrier {
  /** The barrier of a stream that holds nothing. */
  AckBarrier COMPLETE = () -> true;

  /**
   * Returns whether every message sent before this barrier was created has reached its peer's
   * listener or was discarded with its link.
   */
  boolean isComplete();

  /** Returns a barrier that empties {@code parts} as they complete, in amortized constant time. */
  static AckBarrier combine(ObjectArrayList<AckBarrier> parts) {
    return () -> {
      while (!parts.isEmpty() && parts.top().isComplete()) {
        parts.pop();
      }
      return parts.isEmpty();
    };
  }
}
