package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.ReplicaRecord;
import org.jspecify.annotations.Nullable;

/**
 * A replicated state that a process had when it stopped, and that the store may lack. The row
 * decides whether it is used, so it may be offered at any later time, and more than once.
 *
 * @param isProven whether it has every change that its activation confirmed, and the row tells of
 *     any later activation. It then completes that row, and is otherwise only the newest state left
 */
public record FinalState(
    long clusterId, ActorKey key, long token, long sequence, boolean isProven, byte[] state) {
  /** Returns null if {@code record} has no state. */
  public static @Nullable FinalState of(
      long clusterId, ActorKey key, ReplicaRecord record, boolean isProven) {
    CopyHeader.Use use = CopyHeader.decode(record.metadata()).use();
    return use == CopyHeader.Use.DISCARD || use == CopyHeader.Use.IN_STORE
        ? null
        : new FinalState(
            clusterId, key, record.token(), record.sequence(), isProven, record.state());
  }

  /** Returns a record whose activation only completes the row. */
  public ReplicaRecord toRecord() {
    return new ReplicaRecord(
        token, sequence, new CopyHeader(CopyHeader.Use.FINISH, 0).encode(), state);
  }
}
