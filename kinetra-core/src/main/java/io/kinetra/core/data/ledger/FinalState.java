package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.ReplicaRecord;

/**
 * The state of a replicated activation whose process has stopped before the store had it. It has
 * every change that the activation confirmed, and the row tells of any later activation. So it may
 * complete that row at any later time, and more than once.
 */
public record FinalState(long clusterId, ActorKey key, long token, long sequence, byte[] state) {
  /** Returns a record whose activation only completes the row. */
  public ReplicaRecord toRecord() {
    return new ReplicaRecord(
        token, sequence, new CopyHeader(CopyHeader.Use.FINISH, 0).encode(), state);
  }
}
