package io.kinetra.core.data.replica;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ShardedMap;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** One host's records on a holder, charged to its budget. */
final class HeldCopies {
  private final CopyBudget budget;
  private final ShardedMap<ReplicaRecord> records = new ShardedMap<>();
  private long byteCount;

  HeldCopies(CopyBudget budget) {
    this.budget = budget;
  }

  int getCount() {
    return records.getCount();
  }

  @Nullable ReplicaRecord get(ActorKey key) {
    return records.get(key);
  }

  Iterator<ActorKey> iterateKeys() {
    return records.iterateKeys();
  }

  void put(ActorKey key, ReplicaRecord record) {
    ReplicaRecord replaced = records.put(key, record);
    charge(
        replaced == null ? 1 : 0,
        ReplicaRecord.estimateSize(record) - ReplicaRecord.estimateSize(replaced));
  }

  void remove(ActorKey key) {
    ReplicaRecord removed = records.remove(key);
    charge(removed == null ? 0 : -1, -ReplicaRecord.estimateSize(removed));
  }

  /** Returns all their heap to the budget; this object is not used afterwards. */
  void discard() {
    charge(-getCount(), -byteCount);
  }

  private void charge(int copyCount, long addedByteCount) {
    byteCount += addedByteCount;
    budget.add(copyCount, addedByteCount);
  }
}
