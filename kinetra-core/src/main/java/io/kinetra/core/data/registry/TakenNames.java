package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.OwnedShards.Shard;
import io.kinetra.core.wire.RegistryMessages;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.List;

/**
 * Lets a new primary grant names before its shard is ready. The former primary sends the hashes of
 * all names that it could not have granted when it lost the shard. No other node was the primary in
 * between, so any other name is free. A hash collision or a missing message only delays a grant.
 */
final class TakenNames extends DataComponent {
  /** A shard with more names is not handed over, which bounds the message at 256 KiB. */
  private static final int MAX_NAME_COUNT = 65_536;

  private static final int BATCH_LENGTH = 1_024;

  /** The shards of one message, and about how many bytes they take. */
  private static final class Batch {
    final Int2ObjectSortedMap<IntSet> hashesByShard = new Int2ObjectAVLTreeMap<>();
    int length;
  }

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

  /** Queues the hashes for the new primaries of {@code lost}; {@code keys} have entries here. */
  void handOver(List<Shard> lost, Collection<ActorKey> keys) {
    Int2ObjectOpenHashMap<IntSet> outgoing = new Int2ObjectOpenHashMap<>();
    for (Shard shard : lost) {
      IntSet inherited = hashesByShard.remove(shard.index);
      if (shard.isReady(time.getNowNanos())) {
        outgoing.put(shard.index, new IntOpenHashSet(0));
      } else if (inherited != null) {
        outgoing.put(shard.index, inherited);
      }
    }
    for (ActorKey key : keys) {
      IntSet hashes = outgoing.get(ShardTable.getShard(key));
      if (hashes != null) {
        hashes.add(getShortHash(key));
      }
    }
    Int2ObjectOpenHashMap<Batch> batches = new Int2ObjectOpenHashMap<>();
    for (Shard shard : lost) {
      IntSet hashes = outgoing.get(shard.index);
      if (hashes != null && hashes.size() <= MAX_NAME_COUNT) {
        int primary = cluster.getShards().getPrimary(shard.index);
        Batch batch = batches.get(primary);
        if (batch == null || batch.length >= BATCH_LENGTH) {
          batch = queueBatch(primary);
          batches.put(primary, batch);
        }
        batch.hashesByShard.put(shard.index, hashes);
        batch.length += 2 + Integer.BYTES * hashes.size();
      }
    }
  }

  private Batch queueBatch(int primary) {
    Batch batch = new Batch();
    long viewId = cluster.getView().getId();
    transfers.addFirst(
        () -> sender.send(primary, new RegistryMessages.TakenHashes(viewId, batch.hashesByShard)));
    return batch;
  }

  /** Accepts hashes only for a shard acquired in the very view in which their sender lost it. */
  void handleMessage(int slot, RegistryMessages.TakenHashes message) {
    for (Int2ObjectMap.Entry<IntSet> entry : message.hashesByShard().int2ObjectEntrySet()) {
      Shard shard = shards.find(entry.getIntKey());
      if (shard != null
          && shard.acquisition.viewId == message.viewId()
          && !shard.isReady(time.getNowNanos())) {
        hashesByShard.put(shard.index, entry.getValue());
        shard.formerPrimary = slot;
      }
    }
  }

  /** Forgets the hashes of the shards that are ready or no longer owned. */
  void removeObsolete() {
    if (!hashesByShard.isEmpty()) {
      hashesByShard
          .keySet()
          .removeIf(
              (int index) -> {
                Shard shard = shards.find(index);
                return shard == null || shard.isReady(time.getNowNanos());
              });
    }
  }

  /** Uses the lower bits, because all names of a shard share some upper ones. */
  private static int getShortHash(ActorKey key) {
    return (int) key.getHash();
  }
}
