package io.kinetra.core.model;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** A quorum is more than half of a view, or exactly half including its oldest member. */
public final class Quorums {
  private Quorums() {}

  public static boolean isQuorum(int count, boolean includesOldest, int memberCount) {
    return count * 2 > memberCount || (count * 2 == memberCount && includesOldest);
  }

  /** Returns whether the members of {@code view} other than {@code absentSlots} are a quorum. */
  public static boolean remainsQuorum(View view, IntList absentSlots) {
    return isQuorum(
        view.getMemberCount() - absentSlots.size(),
        !absentSlots.contains(view.getOldestSlot()),
        view.getMemberCount());
  }

  /**
   * Returns the latest time t for which the members with {@code nanosBySlot[slot] >= t} form a
   * quorum of {@code view}.
   */
  public static long findQuorumNanos(View view, long[] nanosBySlot) {
    long[] sorted = new long[view.getMemberCount()];
    int count = 0;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isOccupied(slot)) {
        sorted[count++] = nanosBySlot[slot];
      }
    }
    Arrays.sort(sorted);
    long majorityNanos = sorted[(count - 1) / 2];
    long halfNanos = Math.min(sorted[count / 2], nanosBySlot[view.getOldestSlot()]);
    return Math.max(majorityNanos, halfNanos);
  }
}
