package io.kinetra.core.data.ledger;

import io.kinetra.core.actor.ReplicaEffects.Row;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.ReplicaRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record that the store may lack, and whose activation, stream or takeover has ended on this
 * node.
 *
 * @param isResumable whether its actor was running, so that it may start although its row is
 *     complete
 * @param lastWrite present if the row may be complete, and lack this state
 * @param otherHeirSlot the heir whose copies a proof needs too, in the last view of the record's
 *     generation, or {@link #NO_SLOT}
 * @param hostSlot the host whose pair must still name this holder for a proof, or {@link #NO_SLOT}
 */
public record Remnant(
    ActorKey key,
    ReplicaRecord record,
    Source source,
    boolean isResumable,
    @Nullable LastWrite lastWrite,
    int otherHeirSlot,
    int hostSlot) {
  public static final int NO_SLOT = -1;

  /** Nodes compare ranks, so this is part of the wire format. */
  private static final int RANKS_PER_SEQUENCE = 4;

  /** What this node knows of the record. It orders equal records, the last one first. */
  public enum Source {
    /** A member that is gone may have had a newer record, whatever a proof says. */
    DOUBTFUL,
    KEEPER,
    TAKER,
    /** It has every confirmed change of its activation, but heirs may have continued unasked. */
    HOST,
    /** It has every confirmed change of its activation, and the row tells of any later one. */
    PROVEN
  }

  /**
   * What the next row write of the record's own activation would have carried. The store accepts it
   * only if no later activation has claimed the row.
   */
  public record LastWrite(int claimId, long writeNumber, byte[] wakeUp) {}

  /** Creates one that depends on no other heir. */
  public Remnant(
      ActorKey key,
      ReplicaRecord record,
      Source source,
      boolean isResumable,
      @Nullable LastWrite lastWrite) {
    this(key, record, source, isResumable, lastWrite, NO_SLOT, NO_SLOT);
  }

  /** Creates the remnant of a running actor, without a {@code lastWrite}. */
  public Remnant(ActorKey key, ReplicaRecord record, Source source) {
    this(key, record, source, /* isResumable= */ true, null);
  }

  /** Creates a holder's remnant. The names of one anchor prefer the same holder. */
  public static Remnant ofHolder(
      ActorKey key, ReplicaRecord record, boolean isLowerHolder, int otherHeirSlot, int hostSlot) {
    boolean isTaker = CopyHeader.decode(record.metadata()).prefersLowerHolder() == isLowerHolder;
    return new Remnant(
        key,
        record,
        isTaker ? Source.TAKER : Source.KEEPER,
        /* isResumable= */ true,
        null,
        otherHeirSlot,
        hostSlot);
  }

  public Remnant withSource(Source newSource) {
    return new Remnant(key, record, newSource, isResumable, lastWrite, otherHeirSlot, hostSlot);
  }

  /** Returns it as doubtful, unless it is proven by itself. */
  public Remnant withoutConditionalProof() {
    return isProven() ? this : withSource(Source.DOUBTFUL);
  }

  Row toOpenRow() {
    return new Row(record.token(), record.sequence(), record.state());
  }

  public boolean isProven() {
    return source == Source.PROVEN;
  }

  public CopyHeader.Use getUse() {
    return CopyHeader.decode(record.metadata()).use();
  }

  public boolean hasState() {
    return getUse() != CopyHeader.Use.DISCARD && getUse() != CopyHeader.Use.IN_STORE;
  }

  /** Returns its order among the remnants of one activation, on all nodes. */
  public long getRank() {
    int sourceRank =
        switch (source) {
          case DOUBTFUL -> 0;
          case KEEPER -> 1;
          case TAKER -> 2;
          case HOST, PROVEN -> 3;
        };
    return (record.sequence() + 1) * RANKS_PER_SEQUENCE + sourceRank;
  }
}
