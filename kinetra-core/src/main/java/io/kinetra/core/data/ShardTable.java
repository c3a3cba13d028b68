package io.kinetra.core.data;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * The primary and backup of each shard, as a function of one view. Each shard has a fixed sequence
 * of candidate slots, and the first candidate that is a member, not draining and runs some kind is
 * its primary. With no vacant slot the members' shard counts differ by at most one, and a join or
 * removal moves only the shards of the member concerned. A starting member is a candidate for none,
 * a quarter or half of the shards, according to its {@link View#getShardStep}.
 */
public final class ShardTable {
  public static final int SHARD_COUNT = 16_384;

  /** The backups that are tried in turn. Each hosts names that failed over from those before it. */
  public static final int BACKUP_COUNT = 3;

  /** The table of a node that is not a member; it must not be queried. */
  public static final ShardTable EMPTY = new ShardTable(View.EMPTY, new short[0]);

  private static final int SHARD_BITS = Integer.numberOfTrailingZeros(SHARD_COUNT);
  private static final int SHARD_SHIFT = 40;
  private static final int SHARD_MASK = SHARD_COUNT - 1;
  private static final int MAX_BACKUP_ATTEMPTS = 64;

  /** Bounds the backups of a small zone's members to about this many times their share. */
  private static final int MAX_ZONE_ATTEMPTS = 16;

  private final View view;
  private final short[] firstCandidates;
  private final short[] primaries;
  private final boolean hasSeveralZones;

  /** For each slot, its shard step, or 0 if it is not eligible. */
  private final byte[] steps;

  /** For each step, the number of slots that have reached it. */
  private final int[] slotCounts = new int[View.LAST_SHARD_STEP + 1];

  /** For each step, whether those slots belong to more than one process. */
  private final boolean[] hasSeveralProcesses = new boolean[View.LAST_SHARD_STEP + 1];

  private ShardTable(View view, short[] firstCandidates) {
    this.view = view;
    this.firstCandidates = firstCandidates;
    steps = new byte[view.getSlotCount()];
    hasSeveralZones = view.getProfiles().stream().map(MemberProfile::zone).distinct().count() > 1;
    IntPredicate isHost =
        slot -> !view.isDraining(slot) && !view.getProfile(slot).kinds().isEmpty();
    assignSteps(isHost, view::getShardStep);
    assignSteps(isHost, slot -> View.LAST_SHARD_STEP);
    assignSteps(slot -> !view.isDraining(slot), slot -> View.LAST_SHARD_STEP);
    assignSteps(slot -> true, slot -> View.LAST_SHARD_STEP);
    primaries =
        slotCounts[View.LAST_SHARD_STEP] == steps.length ? firstCandidates : computePrimaries();
  }

  /** Returns the table of {@code next}, which has at least one member. */
  public ShardTable advanceTo(View next) {
    return next.getDerivedTable(ShardTable.class, this::computeSuccessor);
  }

  private ShardTable computeSuccessor(View next) {
    short[] candidates = firstCandidates;
    if (next.getSlotCount() != view.getSlotCount()) {
      candidates = new short[SHARD_COUNT];
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        candidates[shard] = (short) BalancedSlots.findSlot(shard, next.getSlotCount());
      }
    }
    return new ShardTable(next, candidates);
  }

  public static int getShard(ActorKey key) {
    return getShard(key.getHash());
  }

  /** Uses the upper bits of {@code keyHash}, because hash maps use the lower ones. */
  public static int getShard(long keyHash) {
    return getPosition(keyHash, SHARD_BITS);
  }

  /** Returns {@code bitCount} bits of {@code keyHash}, of which the leading ones are its shard. */
  public static int getPosition(long keyHash, int bitCount) {
    return (int) (keyHash >>> (SHARD_SHIFT + SHARD_BITS - bitCount)) & ((1 << bitCount) - 1);
  }

  public View getView() {
    return view;
  }

  public int getPrimary(int shard) {
    return primaries[shard];
  }

  /**
   * Returns the next candidate in another zone, or else machine, or else process, or any, or -1.
   */
  public int findBackup(int shard) {
    return findBackup(shard, 0);
  }

  /** Like {@link #findBackup(int)}, but skips {@code rank} equally distant candidates. */
  public int findBackup(int shard, int rank) {
    int slot = hasSeveralZones ? findInOtherZone(shard, rank) : -1;
    return slot >= 0 ? slot : findOnOtherMachine(shard, rank);
  }

  private int findInOtherZone(int shard, int rank) {
    int step = getRequiredStep(shard);
    int skippedCount = 0;
    for (int attempt = 1; attempt <= MAX_ZONE_ATTEMPTS; attempt++) {
      int slot = getCandidate(shard, attempt);
      if (steps[slot] >= step
          && view.isOtherZone(slot, primaries[shard])
          && skippedCount++ == rank) {
        return slot;
      }
    }
    return -1;
  }

  private int findOnOtherMachine(int shard, int rank) {
    int primary = primaries[shard];
    int step = getRequiredStep(shard);
    int skippedCount = 0;
    int fallback = -1;
    for (int attempt = 1;
        slotCounts[step] > 1 && (attempt <= MAX_BACKUP_ATTEMPTS || fallback < 0);
        attempt++) {
      int slot = getCandidate(shard, attempt);
      if (slot != primary
          && steps[slot] >= step
          && !(hasSeveralProcesses[step] && view.isSameProcess(slot, primary))) {
        if (view.getMachineId(slot) != view.getMachineId(primary) && skippedCount++ == rank) {
          return slot;
        }
        fallback = fallback < 0 ? slot : fallback;
      }
    }
    return fallback;
  }

  /** Returns whether {@code slot} holds the same generation here and in {@code other}. */
  public boolean hasSameMember(int slot, ShardTable other) {
    return view.isOccupied(slot) && view.getGeneration(slot) == other.view.getGeneration(slot);
  }

  /** Returns whether one generation is the primary of {@code shard} here and in {@code other}. */
  public boolean hasSamePrimary(int shard, ShardTable other) {
    return hasSameMember(primaries[shard], other) && primaries[shard] == other.primaries[shard];
  }

  /** Returns the shards for which {@link #hasSamePrimary} is false, in ascending order. */
  public int[] listMovedShards(ShardTable previous) {
    boolean[] isSameMember = new boolean[steps.length];
    for (int slot = 0; slot < steps.length; slot++) {
      isSameMember[slot] = hasSameMember(slot, previous);
    }
    IntList moved = new IntArrayList();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      if (!isSameMember[primaries[shard]] || primaries[shard] != previous.primaries[shard]) {
        moved.add(shard);
      }
    }
    return moved.toIntArray();
  }

  /** Makes the members that pass {@code filter} eligible, unless every shard has a candidate. */
  private void assignSteps(IntPredicate filter, IntUnaryOperator stepBySlot) {
    if (slotCounts[View.LAST_SHARD_STEP] == 0) {
      Arrays.fill(slotCounts, 0);
      Arrays.fill(hasSeveralProcesses, false);
      int[] firstSlots = new int[slotCounts.length];
      for (int slot = 0; slot < steps.length; slot++) {
        steps[slot] =
            (byte) (view.isOccupied(slot) && filter.test(slot) ? stepBySlot.applyAsInt(slot) : 0);
        for (int step = 1; step <= steps[slot]; step++) {
          firstSlots[step] = slotCounts[step]++ == 0 ? slot : firstSlots[step];
          hasSeveralProcesses[step] |= !view.isSameProcess(firstSlots[step], slot);
        }
      }
    }
  }

  /** Returns 1 for a quarter of the shards, 2 for another quarter, and 3 for the others. */
  private static int getRequiredStep(int shard) {
    return Math.min(View.LAST_SHARD_STEP, 1 + (int) (SeededRandom.mix(shard + 1L) >>> 62));
  }

  private short[] computePrimaries() {
    short[] result = firstCandidates.clone();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int step = getRequiredStep(shard);
      for (int attempt = 1; steps[result[shard]] < step; attempt++) {
        result[shard] = (short) getCandidate(shard, attempt);
      }
    }
    return result;
  }

  /** An odd stride visits every shard, and so every slot, within {@code SHARD_COUNT} attempts. */
  private int getCandidate(int shard, int attempt) {
    int stride = (int) SeededRandom.mix(shard + 1L) | 1;
    return firstCandidates[(shard + attempt * stride) & SHARD_MASK];
  }
}
