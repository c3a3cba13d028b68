package io.kinetra.core.data.inheritance;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.RegistryMessages.Reserve;

/** A record that this node had at the end of a generation. */
record Remnant(ActorKey key, ReplicaRecord record, Source source) {
  /** Why this node had the record. After a recovery, it orders equal copies, the last one first. */
  enum Source {
    /** A member that is gone may have had a newer record, whatever a proof says. */
    DOUBTFUL,
    KEEPER,
    TAKER,
    HOST
  }

  /** Creates a holder's remnant. The names of one anchor prefer the same holder. */
  static Remnant ofHolder(ActorKey key, ReplicaRecord record, boolean isLowerHolder) {
    boolean isTaker = CopyHeader.decode(record.metadata()).prefersLowerHolder() == isLowerHolder;
    return new Remnant(key, record, isTaker ? Source.TAKER : Source.KEEPER);
  }

  /** Returns a reservation that competes with those of all survivors of a recovery. */
  Reserve createRankedReservation() {
    long rank = (record.sequence() + 1) * Source.values().length + getSourceRank();
    return new Reserve(key, record.token(), /* isTakeover= */ false, rank);
  }

  private int getSourceRank() {
    return switch (source) {
      case DOUBTFUL -> 0;
      case KEEPER -> 1;
      case TAKER -> 2;
      case HOST -> 3;
    };
  }
}
