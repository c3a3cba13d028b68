package io.kinetra.core.actor;

import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import org.jspecify.annotations.Nullable;

/** The deadlines of the requests whose handler has returned without a reply. */
final class OpenReplies {
  private static final long NONE = Long.MIN_VALUE;

  /** Most actors owe one reply at a time, and need no tree. */
  private long singleDeadlineNanos = NONE;

  private @Nullable Long2IntRBTreeMap countsByDeadline;

  /** Adds a request, and forgets those that have expired, which the actor may never answer. */
  void add(long nowNanos, long deadlineNanos) {
    if (singleDeadlineNanos < nowNanos) {
      singleDeadlineNanos = deadlineNanos;
      return;
    }
    if (countsByDeadline == null) {
      countsByDeadline = new Long2IntRBTreeMap();
    }
    countsByDeadline.addTo(deadlineNanos, 1);
    while (countsByDeadline.firstLongKey() < nowNanos) {
      countsByDeadline.remove(countsByDeadline.firstLongKey());
    }
  }

  void remove(long deadlineNanos) {
    if (singleDeadlineNanos == deadlineNanos) {
      singleDeadlineNanos = NONE;
    } else if (countsByDeadline != null && countsByDeadline.addTo(deadlineNanos, -1) <= 1) {
      countsByDeadline.remove(deadlineNanos);
    }
  }

  boolean hasWaitingCaller(long nowNanos) {
    return nowNanos < singleDeadlineNanos
        || (countsByDeadline != null
            && !countsByDeadline.isEmpty()
            && nowNanos < countsByDeadline.lastLongKey());
  }
}
