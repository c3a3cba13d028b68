package io.kinetra.core.control.membership;

import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.Durations;

/**
 * The lowest rate at which a member without a quorum visits all slots.
 *
 * <p>With the defaults, a verdict follows a visit within 6.1 s, and a delayed refutation adds up to
 * 2.9 s. The first pass takes 4 s, because it begins when a lease of 4 s has ended, and each later
 * one takes 6 s. So a crash is known within 15 s. A longer {@code cluster.max_pause} delays the
 * verdict, so the passes are then shorter: half as long at its limit.
 */
final class SweepPacer {
  private static final long HALVING_EXCESS_NANOS = 3 * Durations.SECOND;

  /** The visits a tick with which such a first pass ends at once in a small cluster. */
  private static final int MIN_SHORTENED_VISIT_COUNT = 8;

  private final int defaultPassTickCount;
  private int firstPassTickCount;
  private boolean isActive;
  private int passTickCount;
  private int tickIndex;

  SweepPacer(int defaultPassTickCount) {
    this.defaultPassTickCount = defaultPassTickCount;
    firstPassTickCount = defaultPassTickCount;
  }

  void setTimeouts(Timeouts timeouts) {
    long excessNanos = Math.max(0, timeouts.maxPauseNanos() - Timeouts.DEFAULT_MAX_PAUSE_NANOS);
    firstPassTickCount =
        (int)
            Math.max(
                1,
                defaultPassTickCount * HALVING_EXCESS_NANOS / (HALVING_EXCESS_NANOS + excessNanos));
  }

  boolean isActive() {
    return isActive;
  }

  void setActive(boolean becomesActive) {
    if (becomesActive && !isActive) {
      passTickCount = firstPassTickCount;
      tickIndex = 0;
    }
    isActive = becomesActive;
  }

  /**
   * Returns the number of slots to visit in the next tick, and for those that a pause has skipped.
   * The first pass has no time to spare, so it also makes up for the next pause in advance.
   */
  int takeVisitCount(int slotCount, int missedTickCount) {
    int tickCount = 1 + missedTickCount * (passTickCount == firstPassTickCount ? 2 : 1);
    int visitCount = 0;
    for (int i = 0; isActive && i < tickCount; i++) {
      visitCount += takeTickVisitCount(slotCount);
    }
    return visitCount;
  }

  private int takeTickVisitCount(int slotCount) {
    if (tickIndex == passTickCount) {
      passTickCount = firstPassTickCount * 3 / 2;
      tickIndex = 0;
    }
    int visitedCount = countVisits(slotCount);
    tickIndex++;
    return countVisits(slotCount) - visitedCount;
  }

  private int countVisits(int slotCount) {
    boolean isShortened =
        passTickCount == firstPassTickCount && passTickCount < defaultPassTickCount;
    int minCount = isShortened ? Math.min(slotCount, MIN_SHORTENED_VISIT_COUNT * tickIndex) : 0;
    return Math.max(minCount, slotCount * tickIndex / passTickCount);
  }
}
