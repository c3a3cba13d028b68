package io.kinetra.core.actor;

import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;

/** The deadlines of the requests whose handler has returned without a reply. */
final class OpenReplies {
  private final Long2IntRBTreeMap countsByDeadline = new Long2IntRBTreeMap();

  /** Adds a request, and forgets those that have expired, which the actor may never answer. */
  void add(long nowNanos, long deadlineNanos) {
    countsByDeadline.addTo(deadlineNanos, 1);
    while (countsByDeadline.firstLongKey() < nowNanos) {
      countsByDeadline.remove(countsByDeadline.firstLongKey());
    }
  }

  void remove(long deadlineNanos) {
    if (countsByDeadline.addTo(deadlineNanos, -1) <= 1) {
      countsByDeadline.remove(deadlineNanos);
    }
  }

  boolean hasWaitingCaller(long nowNanos) {
    return !countsByDeadline.isEmpty() && nowNanos < countsByDeadline.lastLongKey();
  }
}
