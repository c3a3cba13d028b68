package io.kinetra.core.data.replica;

import io.kinetra.core.codec.ActorKey;

/** Learns what became of a name's records. It may call the sender, and no such call calls it. */
public interface CopyListener {
  /**
   * Reports a higher version that a holder of the pair, and one of the next pair, has acknowledged.
   * An empty pair needs no ack, but see {@link CopySender#isStoreRequired}.
   */
  void onConfirmed(ActorKey key, long token, long sequence);

  /**
   * Reports that {@code record} cannot be confirmed now. One that was refused for {@link
   * CopyRefusal#NO_CAPACITY} is offered again until a newer one replaces it.
   */
  void onRefused(ActorKey key, ReplicaRecord record, CopyRefusal reason);

  /** Reports that the copying no longer reads the state of {@code record}. */
  default void onReplaced(ReplicaRecord record) {}
}
