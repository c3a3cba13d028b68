package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.OwnedShards.Shard;
import io.kinetra.core.data.registry.ShardBatches.Item;
import io.kinetra.core.wire.RegistryMessages.ShardHashes;
import io.kinetra.core.wire.RegistryMessages.TakenHashes;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets a new primary grant names before its shard is ready. The former primary sends the hashes of
 * all names that it could not have granted when it lost the shard. No other node was the primary in
 * between, so any other name is free. A hash collision or a missing message only delays a grant.
 */
final class TakenNames extends DataComponent {
  /** A shard with more names is not handed over, which bounds the message at 256 KiB. */
  private static final int MAX_NAME_COUNT = 65_536;

  private static final int BATCH_LENGTH = 1_024;
  private static final int SHARD_HEADER_LENGTH = 3;

  private final OwnedShards shards;
  private final TransferQueue transfers;

  /** The received hashes, by the index of an owned shard that is not ready. */
  private final Int2ObjectOpenHashMap<IntSet> hashesByShard = new Int2ObjectOpenHashMap<>();

  TakenNames(DataContext context, OwnedShards shards, TransferQueue transfers) {
    super(context);
    this.shards = shards;
    this.transfers = transfers;
  }

  /** Returns whether the former primary of the shard of {@code key} could have granted it. */
  boolean wasFree(ActorKey key) {
    IntSet hashes = hashesByShard.get(ShardTable.getShard(key));
    return hashes != null && !hashes.contains(getShortHash(key));
  }

  /**
   * Queues the hashes for the new primaries of {@code lost}.
   *
   * @param keysByShard the names that had entries here, which must not change any more
   */
  void handOver(List<Shard> lost, IntFunction<Collection<ActorKey>> keysByShard) {
    List<Item<ShardHashes>> outgoing = new ArrayList<>();
    for (Shard shard : lost) {
      IntSet inherited = hashesByShard.remove(shard.index);
      IntSet hashes = shard.isReady(time.getNowNanos()) ? IntSet.of() : inherited;
      Collection<ActorKey> keys = keysByShard.apply(shard.index);
      if (hashes != null && hashes.size() + keys.size() <= MAX_NAME_COUNT) {
        int length = SHARD_HEADER_LENGTH + Integer.BYTES * (hashes.size() + keys.size());
        outgoing.add(new Item<>(shard.index, length, () -> buildRecord(shard.index, hashes, keys)));
      }
    }
    ShardTable table = cluster.getShards();
    for (List<Item<ShardHashes>> batch : ShardBatches.split(outgoing, table, BATCH_LENGTH)) {
      transfers.addFirst(
          () ->
              sender.send(
                  table.getPrimary(batch.get(0).shard()),
                  new TakenHashes(table.getView().getId(), ShardBatches.buildRecords(batch))));
    }
  }

  private static ShardHashes buildRecord(int shard, IntSet inherited, Collection<ActorKey> keys) {
    IntArrayList hashes = new IntArrayList(inherited);
    keys.forEach(key -> hashes.add(getShortHash(key)));
    return new ShardHashes(shard, hashes);
  }

  /** Accepts hashes only for a shard acquired in the very view in which their sender lost it. */
  void handleMessage(int slot, TakenHashes message) {
    for (ShardHashes taken : message.shards()) {
      Shard shard = findRebuildingShard(taken.shard());
      if (shard != null && shard.acquisition.viewId == message.viewId()) {
        hashesByShard.put(shard.index, new IntOpenHashSet(taken.hashes()));
        shard.formerPrimary = slot;
      }
    }
  }

  /** Forgets the hashes of the shards that are ready or no longer owned. */
  void removeObsolete() {
    hashesByShard.keySet().removeIf((int index) -> findRebuildingShard(index) == null);
  }

  private @Nullable Shard findRebuildingShard(int index) {
    Shard shard = shards.find(index);
    return shard == null || shard.isReady(time.getNowNanos()) ? null : shard;
  }

  /** Uses the lower bits, because all names of a shard share some upper ones. */
  private static int getShortHash(ActorKey key) {
    return (int) key.getHash();
  }
}
