package io.kinetra.core.data;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import java.util.function.IntPredicate;

/**
 * The primary and backup of each shard, as a function of one view. Each shard has a fixed sequence
 * of candidate slots, and the first candidate that is a member, not draining and runs some kind is
 * its primary. With no vacant slot the members' shard counts differ by at most one, and a join or
 * removal moves only the shards of the member concerned.
 */
public final class ShardTable {
  public static final int SHARD_COUNT = 16_384;

  /** The table of a node that is not a member; it must not be queried. */
  public static final ShardTable EMPTY = new ShardTable(View.EMPTY, new short[0]);

  private static final int SHARD_MASK = SHARD_COUNT - 1;
  private static final int MAX_BACKUP_ATTEMPTS = 64;

  private final View view;
  private final short[] firstCandidates;
  private final boolean[] eligibleSlots;
  private final short[] primaries;
  private final int eligibleCount;

  private ShardTable(View view, short[] firstCandidates) {
    this.view = view;
    this.firstCandidates = firstCandidates;
    eligibleSlots = new boolean[view.getSlotCount()];
    int count =
        markEligibleSlots(
            slot -> !view.isDraining(slot) && !view.getProfile(slot).getKinds().isEmpty());
    count = count > 0 ? count : markEligibleSlots(slot -> !view.isDraining(slot));
    eligibleCount = count > 0 ? count : markEligibleSlots(slot -> true);
    primaries = eligibleCount == eligibleSlots.length ? firstCandidates : computePrimaries();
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
    return (int) (keyHash >>> 40) & SHARD_MASK;
  }

  public View getView() {
    return view;
  }

  public int getPrimary(int shard) {
    return primaries[shard];
  }

  /** Returns the next candidate, on another machine if one is found, or -1 if there is none. */
  public int findBackup(int shard) {
    int primary = primaries[shard];
    int fallback = -1;
    for (int attempt = 1;
        eligibleCount > 1 && (attempt <= MAX_BACKUP_ATTEMPTS || fallback < 0);
        attempt++) {
      int slot = getCandidate(shard, attempt);
      if (slot != primary && eligibleSlots[slot]) {
        if (view.getMachineId(slot) != view.getMachineId(primary)) {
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

  private int markEligibleSlots(IntPredicate filter) {
    int count = 0;
    for (int slot = 0; slot < eligibleSlots.length; slot++) {
      eligibleSlots[slot] = view.isOccupied(slot) && filter.test(slot);
      count += eligibleSlots[slot] ? 1 : 0;
    }
    return count;
  }

  private short[] computePrimaries() {
    short[] result = firstCandidates.clone();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (int attempt = 1; !eligibleSlots[result[shard]]; attempt++) {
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
