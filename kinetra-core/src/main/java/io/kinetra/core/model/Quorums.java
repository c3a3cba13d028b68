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

  /** Returns the highest t for which the members with {@code values[slot] >= t} form a quorum. */
  public static long findQuorumValue(View view, long[] values) {
    return findQuorumValue(view, values, IntList.of());
  }

  /** The same among the members of {@code view} other than {@code absentSlots}. */
  public static long findQuorumValue(View view, long[] values, IntList absentSlots) {
    long[] present = absentSlots.isEmpty() ? values : values.clone();
    absentSlots.forEach(slot -> present[slot] = Long.MIN_VALUE);
    long[] sorted = new long[view.getMemberCount()];
    int count = 0;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isOccupied(slot) && present[slot] != Long.MIN_VALUE) {
        sorted[count++] = present[slot];
      }
    }
    Arrays.sort(sorted, 0, count);
    long halfValue = Math.min(sorted[count / 2], present[view.getOldestSlot()]);
    return Math.max(sorted[(count - 1) / 2], halfValue);
  }
}
