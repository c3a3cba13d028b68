package io.kinetra.core.data.registry;

import io.kinetra.core.data.ShardTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Groups the records of shards that have moved into the messages to their new primaries. */
final class ShardBatches {
  /** A record of about {@code length} bytes, which is built only when its batch is sent. */
  record Item<T>(int shard, int length, Supplier<T> builder) {}

  private ShardBatches() {}

  /** Returns batches that each have one primary, and end once they reach {@code length} bytes. */
  static <T> List<List<Item<T>>> split(List<Item<T>> items, ShardTable shards, int length) {
    List<List<Item<T>>> batches = new ArrayList<>();
    Int2ObjectMap<List<Item<T>>> openBatches = new Int2ObjectOpenHashMap<>();
    int[] freeLengths = new int[shards.getView().getSlotCount()];
    for (Item<T> item : items) {
      int primary = shards.getPrimary(item.shard());
      if (freeLengths[primary] <= 0) {
        freeLengths[primary] = length;
        openBatches.put(primary, new ArrayList<>());
        batches.add(openBatches.get(primary));
      }
      openBatches.get(primary).add(item);
      freeLengths[primary] -= item.length();
    }
    return batches;
  }

  static <T> List<T> buildRecords(List<Item<T>> batch) {
    return batch.stream().map(item -> item.builder().get()).toList();
  }
}
