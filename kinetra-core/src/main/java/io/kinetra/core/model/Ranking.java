package io.kinetra.core.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;

/**
 * The order in which members serve as lease issuer and proposer. The oldest member is first,
 * because it is on the surviving side of an even split. The others follow by a hash of their
 * address, distinct machines first, so that a few ranks reach either side of any split. Draining
 * members are last.
 */
public final class Ranking {
  /** The number of ranks that are computed. */
  public static final int MAX_RANK_COUNT = 16;

  private static final int SLOT_MASK = View.MAX_SLOT_COUNT - 1;
  private static final long DRAINING_PENALTY = 1L << 62;

  private Ranking() {}

  /** Returns the best ranked slots, which depend on nothing but {@code view}. */
  public static int[] rankSlots(View view) {
    long[] bestKeys = new long[2 * MAX_RANK_COUNT];
    Arrays.fill(bestKeys, Long.MAX_VALUE);
    long oldestKey = Long.MAX_VALUE;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isOccupied(slot)) {
        long base = (view.isDraining(slot) ? DRAINING_PENALTY : 0) | slot;
        oldestKey = Math.min(oldestKey, base | (long) view.getGeneration(slot) << Integer.SIZE);
        insertKey(bestKeys, base | (view.getAddress(slot).getDigest() >>> 2 & ~SLOT_MASK));
      }
    }
    return orderByMachine(view, (int) oldestKey & SLOT_MASK, bestKeys);
  }

  private static void insertKey(long[] sortedKeys, long key) {
    if (key < sortedKeys[sortedKeys.length - 1]) {
      int index = -Arrays.binarySearch(sortedKeys, key) - 1;
      System.arraycopy(sortedKeys, index, sortedKeys, index + 1, sortedKeys.length - index - 1);
      sortedKeys[index] = key;
    }
  }

  private static int[] orderByMachine(View view, int firstSlot, long[] sortedKeys) {
    IntList slots = IntArrayList.of(firstSlot);
    IntList deferredSlots = new IntArrayList();
    IntSet machineIds = IntOpenHashSet.of(view.getMachineId(firstSlot));
    for (long key : sortedKeys) {
      int slot = (int) key & SLOT_MASK;
      if (key != Long.MAX_VALUE && slot != firstSlot) {
        boolean isPreferred = !view.isDraining(slot) && machineIds.add(view.getMachineId(slot));
        (isPreferred ? slots : deferredSlots).add(slot);
      }
    }
    slots.addAll(deferredSlots);
    return slots.subList(0, Math.min(slots.size(), MAX_RANK_COUNT)).toIntArray();
  }
}
