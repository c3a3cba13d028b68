package io.kinetra.core.data;

import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A consistent assignment of shards to slots that is exactly balanced for every slot count. Each
 * added slot takes its share, one shard at a time, from the slot that has the most. The constant
 * table lists, for each shard, the slots that take it in turn.
 */
final class BalancedSlots {
  private static final int[][] TAKERS = computeTakers();

  private BalancedSlots() {}

  /** Returns the slot of {@code shard} among slots 0 to {@code slotCount} - 1. */
  static int findSlot(int shard, int slotCount) {
    int owner = 0;
    for (int taker : TAKERS[shard]) {
      if (taker >= slotCount) {
        break;
      }
      owner = taker;
    }
    return owner;
  }

  private static int[][] computeTakers() {
    IntArrayList[] takers = new IntArrayList[ShardTable.SHARD_COUNT];
    IntArrayList[] shardsBySlot = new IntArrayList[View.MAX_SLOT_COUNT];
    Arrays.setAll(takers, shard -> new IntArrayList());
    shardsBySlot[0] = IntArrayList.toList(IntStream.range(0, takers.length));
    // Sorted by descending shard count, which taking from the head and appending preserves.
    IntArrayFIFOQueue donors = new IntArrayFIFOQueue();
    donors.enqueue(0);
    for (int slot = 1; slot < shardsBySlot.length; slot++) {
      shardsBySlot[slot] = new IntArrayList();
      for (int i = 0; i < takers.length / (slot + 1); i++) {
        int donor = donors.dequeueInt();
        int shard = shardsBySlot[donor].popInt();
        donors.enqueue(donor);
        shardsBySlot[slot].add(shard);
        takers[shard].add(slot);
      }
      donors.enqueue(slot);
    }
    return Stream.of(takers).map(IntArrayList::toIntArray).toArray(int[][]::new);
  }
}
