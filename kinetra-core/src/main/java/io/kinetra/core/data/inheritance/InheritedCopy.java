package io.kinetra.core.data.inheritance;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.RegistryMessages.Reserve;

/** One name of an {@link Inheritance}. */
final class InheritedCopy {
  /**
   * Transitions: EXCHANGING to TAKING or KEEPING, which swap; TAKING to RELEASING once the actor
   * has started; any of these to DROPPED.
   */
  enum Role {
    EXCHANGING,
    TAKING,
    KEEPING,
    RELEASING,
    DROPPED
  }

  final ActorKey key;
  ReplicaRecord record;
  Reserve reservation;
  Role role = Role.EXCHANGING;
  Evidence evidence = Evidence.DOUBTFUL;

  /** Whether the other heir has this record or a newer one. */
  boolean isAtPeer;

  /** Whether the other heir could not start the actor. */
  boolean isPassed;

  /** Waits for the keeper's answer to the release. */
  Runnable releaseListener = () -> {};

  InheritedCopy(ReplicaRecord record, Reserve reservation) {
    key = reservation.key();
    this.record = record;
    this.reservation = reservation;
  }

  /** Frees the state, because this object lives as long as its inheritance. */
  void clear() {
    role = Role.DROPPED;
    record = new ReplicaRecord(record.token(), record.sequence(), record.metadata(), new byte[0]);
    releaseListener = () -> {};
  }

  boolean isNewerThan(long token, long sequence) {
    return record.token() != token ? record.token() > token : record.sequence() > sequence;
  }
}
