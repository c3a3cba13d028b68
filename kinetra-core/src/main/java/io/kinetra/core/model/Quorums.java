package io.kinetra.core.model;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** A quorum is more than half of the {@link Voters}, or exactly half including the oldest. */
public final class Quorums {
  private Quorums() {}

  public static boolean isQuorum(int count, boolean includesOldest, int voterCount) {
    return count * 2 > voterCount || (count * 2 == voterCount && includesOldest);
  }

  /** Returns whether the members of {@code view} other than {@code absentSlots} are a quorum. */
  public static boolean remainsQuorum(View view, IntList absentSlots) {
    Voters voters = view.getVoters();
    return isQuorum(
        voters.getCount() - voters.countAmong(absentSlots),
        !absentSlots.contains(voters.getOldestSlot()),
        voters.getCount());
  }

  /** Returns whether the members of {@code view} that pass {@code filter} are a quorum. */
  public static boolean isQuorum(View view, IntPredicate filter) {
    Voters voters = view.getVoters();
    return isQuorum(
        voters.countAmong(view.listSlots(filter)),
        filter.test(voters.getOldestSlot()),
        voters.getCount());
  }

  /** Returns the highest t for which the members with {@code values[slot] >= t} form a quorum. */
  public static long findQuorumValue(View view, long[] values) {
    return findQuorumValue(view, values, IntList.of());
  }

  /** The same among the members of {@code view} other than {@code absentSlots}. */
  public static long findQuorumValue(View view, long[] values, IntList absentSlots) {
    long[] present = absentSlots.isEmpty() ? values : values.clone();
    absentSlots.forEach(slot -> present[slot] = Long.MIN_VALUE);
    long[] sorted = new long[view.getVoters().getCount()];
    int count = 0;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isVoter(slot) && present[slot] != Long.MIN_VALUE) {
        sorted[count++] = present[slot];
      }
    }
    Arrays.sort(sorted, 0, count);
    long halfValue = Math.min(sorted[count / 2], present[view.getVoters().getOldestSlot()]);
    return Math.max(sorted[(count - 1) / 2], halfValue);
  }
}
