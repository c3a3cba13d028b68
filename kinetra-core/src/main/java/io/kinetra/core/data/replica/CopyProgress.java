package io.kinetra.core.data.replica;

import org.jspecify.annotations.Nullable;

/** What one holder has of one name. At most one record is in flight, so a delta's base is known. */
final class CopyProgress {
  /**
   * IDLE to a queue; REPAIR_QUEUED or FIRST_QUEUED to a later queue on a write; a queue to
   * IN_FLIGHT; IN_FLIGHT to IDLE on the ack, or to a queue if there is a newer record by then.
   */
  enum Phase {
    IDLE,
    REPAIR_QUEUED,
    FIRST_QUEUED,
    AWAITED_QUEUED,
    WRITE_QUEUED,
    IN_FLIGHT
  }

  final HostedCopy copy;
  final CopyStream stream;
  Phase phase = Phase.IDLE;

  /** The record that the holder has. */
  @Nullable ReplicaRecord acked;

  /** The last record that it answered, if it refused that. */
  @Nullable ReplicaRecord refused;

  /** The record that it must reach before the next pair is requested (rule 7), until it has. */
  @Nullable ReplicaRecord barrier;

  CopyProgress(HostedCopy copy, CopyStream stream) {
    this.copy = copy;
    this.stream = stream;
  }

  boolean hasNewest() {
    return !copy.newest.isNewerThan(acked);
  }

  boolean hasRefusedNewest() {
    return !copy.newest.isNewerThan(refused);
  }
}
