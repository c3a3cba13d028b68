package io.kinetra.core.data.registry;

import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.LoopTime;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/** Removes obsolete records shard by shard, over as many turns as that takes. */
public final class ShardSweep {
  private final BitSet pendingShards = new BitSet(0);
  private final IntUnaryOperator shardCleaner;
  private final IncrementalTask task;
  private int lastShard;

  /** Creates a sweep; {@code shardCleaner} returns how many records of a shard it has tested. */
  public ShardSweep(LoopTime time, IntUnaryOperator shardCleaner) {
    this.shardCleaner = shardCleaner;
    task = new IncrementalTask(time, this::cleanNextShard);
  }

  public void addShards(int[] shards) {
    for (int shard : shards) {
      pendingShards.set(shard);
    }
    task.start();
  }

  private int cleanNextShard() {
    if (pendingShards.isEmpty()) {
      return IncrementalTask.COMPLETE;
    }
    int shard = pendingShards.nextSetBit(lastShard);
    lastShard = shard < 0 ? pendingShards.nextSetBit(0) : shard;
    pendingShards.clear(lastShard);
    return shardCleaner.applyAsInt(lastShard);
  }
}
