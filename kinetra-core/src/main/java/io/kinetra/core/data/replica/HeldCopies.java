package io.kinetra.core.data.replica;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ShardedMap;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One host's records on a holder, charged to its budget. */
final class HeldCopies {
  /** A record that changes in place, so that a delta leaves no new object for the collector. */
  static final class Entry {
    final byte[] metadata;
    final byte[] state;
    long token;
    long sequence;

    Entry(ReplicaRecord record) {
      metadata = record.metadata();
      state = record.state();
      token = record.token();
      sequence = record.sequence();
    }

    ReplicaRecord toRecord() {
      return new ReplicaRecord(token, sequence, metadata, state);
    }
  }

  private final CopyBudget budget;
  private final ShardedMap<Entry> records = new ShardedMap<>();
  private long byteCount;

  HeldCopies(CopyBudget budget) {
    this.budget = budget;
  }

  int getCount() {
    return records.getCount();
  }

  @Nullable ReplicaRecord get(ActorKey key) {
    return toRecord(records.get(key));
  }

  @Nullable Entry findEntry(ActorKey key) {
    return records.get(key);
  }

  Iterator<ActorKey> iterateKeys() {
    return records.iterateKeys();
  }

  void forEachCopy(BiConsumer<ActorKey, ReplicaRecord> visitor) {
    iterateKeys().forEachRemaining(key -> visitor.accept(key, Objects.requireNonNull(get(key))));
  }

  void put(ActorKey key, ReplicaRecord record) {
    ReplicaRecord replaced = toRecord(records.put(key, new Entry(record)));
    charge(
        replaced == null ? 1 : 0,
        ReplicaRecord.estimateSize(record) - ReplicaRecord.estimateSize(replaced));
  }

  void remove(ActorKey key) {
    ReplicaRecord removed = toRecord(records.remove(key));
    charge(removed == null ? 0 : -1, -ReplicaRecord.estimateSize(removed));
  }

  /** Returns all their heap to the budget; this object is not used afterwards. */
  void discard() {
    charge(-getCount(), -byteCount);
  }

  private static @Nullable ReplicaRecord toRecord(@Nullable Entry entry) {
    return entry == null ? null : entry.toRecord();
  }

  private void charge(int copyCount, long addedByteCount) {
    byteCount += addedByteCount;
    budget.add(copyCount, addedByteCount);
  }
}
