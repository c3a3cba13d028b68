package io.kinetra.core.model;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The order in which voters serve as lease issuer and proposer. The oldest is first, because it is
 * on the surviving side of an even split. The others follow by a hash of their address, distinct
 * zones and then distinct machines first, so that a few ranks reach either side of any split.
 * Draining members are last.
 */
public final class Ranking {
  /** The number of ranks that are computed. */
  public static final int MAX_RANK_COUNT = 16;

  private static final int SLOT_MASK = View.MAX_SLOT_COUNT - 1;
  private static final long DRAINING_PENALTY = 1L << 62;

  private static final Comparator<Candidate> ORDER =
      Comparator.comparingInt(Candidate::tier)
          .thenComparingInt(Candidate::indexInZone)
          .thenComparingLong(Candidate::key);

  private Ranking() {}

  /**
   * A member that may get a rank.
   *
   * @param tier 0 for the first member of a machine, 1 for a further one, 2 for a draining one
   * @param indexInZone the number of better candidates in its zone and tier
   */
  private record Candidate(int tier, int indexInZone, long key) {}

  /** Returns the best ranked slots, which depend on nothing but {@code view}. */
  public static int[] rankSlots(View view) {
    Map<String, long[]> bestKeysByZone = new TreeMap<>();
    long oldestKey = Long.MAX_VALUE;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isVoter(slot)) {
        long base = (view.isDraining(slot) ? DRAINING_PENALTY : 0) | slot;
        oldestKey = Math.min(oldestKey, base | (long) view.getGeneration(slot) << Integer.SIZE);
        insertKey(
            bestKeysByZone.computeIfAbsent(view.getZone(slot), zone -> createEmptyKeys()),
            base | (view.getAddress(slot).getDigest() >>> 2 & ~SLOT_MASK));
      }
    }
    int firstSlot = (int) oldestKey & SLOT_MASK;
    List<Candidate> candidates = new ArrayList<>();
    bestKeysByZone.forEach((zone, keys) -> addCandidates(view, firstSlot, zone, keys, candidates));
    return IntStream.concat(
            IntStream.of(firstSlot),
            candidates.stream().sorted(ORDER).mapToInt(next -> (int) next.key() & SLOT_MASK))
        .limit(MAX_RANK_COUNT)
        .toArray();
  }

  private static long[] createEmptyKeys() {
    long[] keys = new long[2 * MAX_RANK_COUNT];
    Arrays.fill(keys, Long.MAX_VALUE);
    return keys;
  }

  private static void insertKey(long[] sortedKeys, long key) {
    if (key < sortedKeys[sortedKeys.length - 1]) {
      int index = -Arrays.binarySearch(sortedKeys, key) - 1;
      System.arraycopy(sortedKeys, index, sortedKeys, index + 1, sortedKeys.length - index - 1);
      sortedKeys[index] = key;
    }
  }

  private static void addCandidates(
      View view, int firstSlot, String zone, long[] sortedKeys, List<Candidate> candidates) {
    IntSet machineIds = new IntOpenHashSet();
    int[] countsByTier = new int[3];
    if (view.getZone(firstSlot).equals(zone)) {
      machineIds.add(view.getMachineId(firstSlot));
      countsByTier[0]++;
    }
    for (long key : sortedKeys) {
      int slot = (int) key & SLOT_MASK;
      if (key != Long.MAX_VALUE && slot != firstSlot) {
        int tier = view.isDraining(slot) ? 2 : machineIds.add(view.getMachineId(slot)) ? 0 : 1;
        candidates.add(new Candidate(tier, countsByTier[tier]++, key));
      }
    }
  }
}
