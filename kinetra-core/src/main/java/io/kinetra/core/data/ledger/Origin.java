package io.kinetra.core.data.ledger;

import io.kinetra.core.actor.ReplicaEffects.Row;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.ReplicaRecord;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The copy from which an activation starts.
 *
 * @param isReturned whether it is the own state of a removed host, which a complete row supersedes
 * @param releaser lets the other holder drop its copy, and runs its argument once that holder can
 *     no longer start the actor from it
 * @param lastWrite see {@link Remnant#lastWrite}
 * @param isWriteOnly whether the activation only writes the row, without running the actor
 * @param mayPrecedeRow whether its host may have run on without this holder, and completed the row
 */
public record Origin(
    ReplicaRecord record,
    Evidence evidence,
    boolean isReturned,
    Consumer<Runnable> releaser,
    Remnant.@Nullable LastWrite lastWrite,
    boolean isWriteOnly,
    Age age,
    boolean mayPrecedeRow) {
  public Origin(
      ReplicaRecord record, Evidence evidence, boolean isReturned, Consumer<Runnable> releaser) {
    this(
        record,
        evidence,
        isReturned,
        releaser,
        null,
        /* isWriteOnly= */ false,
        Age.CURRENT,
        /* mayPrecedeRow= */ false);
  }

  /** How the copy relates to the acceptances of the store before this process. */
  public enum Age {
    CURRENT,
    /** The database may lack saves, and the copy continues. */
    UNKNOWN,
    /** A database was accepted without a policy. The copy is offered as a lost state. */
    AMBIGUOUS,
    /** An operator has discarded the states of its stop. It only proves a loss. */
    SUPERSEDED
  }

  /** What is known about the copy. */
  public enum Evidence {
    /** It has every confirmed change of its name. */
    SUFFICIENT,
    /** It has every confirmed change of its activation, and the row tells of any later one. */
    FINAL,
    /** A holder that is gone may have confirmed later changes. */
    DOUBTFUL
  }

  /**
   * Returns what the new host copies while it waits for the row. It keeps its token, because the
   * row may tell of an activation between the two.
   */
  ReplicaRecord createInterimRecord() {
    CopyHeader header = CopyHeader.decode(record.metadata());
    CopyHeader asking = new CopyHeader(CopyHeader.Use.ASK_STORE, header.groupHash());
    byte[] metadata = header.isSufficient() ? asking.encode() : record.metadata();
    return new ReplicaRecord(record.token(), record.sequence(), metadata, record.state());
  }

  /** Returns it as one that must be compared with the row before the actor starts. */
  Origin withoutSufficiency() {
    Evidence lowered = evidence == Evidence.SUFFICIENT ? Evidence.FINAL : evidence;
    return new Origin(
        record, lowered, isReturned, releaser, lastWrite, isWriteOnly, age, mayPrecedeRow);
  }

  /** Returns the copy of an activation that has not compared it with the row. */
  @Nullable Remnant toRemnant(ActorKey key) {
    if (age == Age.SUPERSEDED) {
      return null;
    }
    Remnant.Source source =
        evidence == Evidence.FINAL ? Remnant.Source.PROVEN : Remnant.Source.DOUBTFUL;
    return new Remnant(key, record, source, !isReturned, lastWrite);
  }

  /** An open row proves nothing, unless the copy is of the activation that it names or later. */
  boolean canContinue(Row open) {
    return age != Age.SUPERSEDED
        && record.token() >= open.token()
        && CopyHeader.decode(record.metadata()).use() != CopyHeader.Use.IN_STORE;
  }

  /** Returns the copy as a row, unless {@code open} is as new; it requires {@link #canContinue}. */
  @Nullable Row findNewerRow(Row open) {
    return record.token() > open.token() || record.sequence() > open.sequence()
        ? new Row(record.token(), record.sequence(), record.state())
        : null;
  }
}
