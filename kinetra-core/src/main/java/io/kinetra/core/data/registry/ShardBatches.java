package io.kinetra.core.data.registry;

import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.RegistryMessages.ShardRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Groups the records of shards that have moved into the messages to their new primaries. */
final class ShardBatches {
  private ShardBatches() {}

  /** Returns batches that each have one primary, and end once they reach {@code length} bytes. */
  static <T extends ShardRecord> List<List<T>> split(
      Collection<T> records, ShardTable shards, int length) {
    List<List<T>> batches = new ArrayList<>();
    Int2ObjectMap<List<T>> openBatches = new Int2ObjectOpenHashMap<>();
    int[] freeLengths = new int[shards.getView().getSlotCount()];
    for (T record : records) {
      int primary = shards.getPrimary(record.shard());
      if (freeLengths[primary] <= 0) {
        freeLengths[primary] = length;
        openBatches.put(primary, new ArrayList<>());
        batches.add(openBatches.get(primary));
      }
      openBatches.get(primary).add(record);
      freeLengths[primary] -= record.estimateLength();
    }
    return batches;
  }
}
