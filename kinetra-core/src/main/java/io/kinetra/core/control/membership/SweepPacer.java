package io.kinetra.core.control.membership;

/**
 * The lowest rate at which a member without a quorum visits all slots.
 *
 * <p>With the defaults, a verdict follows a visit within 6.1 s, and a delayed refutation adds up to
 * 2.9 s. The first pass takes 4 s, because it begins when a lease of 4 s has ended, and each later
 * one takes 6 s. So a crash is known within 15 s.
 */
final class SweepPacer {
  private final int firstPassTickCount;
  private final int laterPassTickCount;
  private boolean isActive;
  private int passTickCount;
  private int tickIndex;

  SweepPacer(int firstPassTickCount) {
    this.firstPassTickCount = firstPassTickCount;
    laterPassTickCount = firstPassTickCount * 3 / 2;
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
      passTickCount = laterPassTickCount;
      tickIndex = 0;
    }
    int visitedCount = slotCount * tickIndex / passTickCount;
    tickIndex++;
    return slotCount * tickIndex / passTickCount - visitedCount;
  }
}
