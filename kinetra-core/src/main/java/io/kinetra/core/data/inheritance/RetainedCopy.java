package io.kinetra.core.data.inheritance;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.ledger.Remnant.Source;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One remnant in {@link RetainedCopies}, and what can still prove it. */
final class RetainedCopy {
  static final long NEVER = Long.MAX_VALUE;

  Remnant remnant;

  /** The entry of the data directory from which it comes, if it does. */
  final @Nullable FinalState finalState;

  /** Present while the survivors of a recovery may prove it together. */
  @Nullable SurvivorProof survivorProof;

  /** Whether the proofs of other survivors rely on it, even if its own has ended. */
  boolean isCounted;

  /** The view that removed this node, while the primary's history may prove it; otherwise 0. */
  int removalViewNumber;

  /** Whether its activation only writes the row, without running the actor. */
  boolean isWriteOnly;

  /** Null outside the generation that has reserved it, and once it has been removed. */
  @Nullable Reserve reservation;

  /** Since when the name has had another owner or a higher reservation. */
  long ownedNanos = NEVER;

  Origin.Age age = Origin.Age.CURRENT;
  long retryNanos;
  boolean isClaiming;

  /** Whether the owner has reported a state as new. On a slow link, that comes during a claim. */
  boolean isSuperseded;

  RetainedCopy(Remnant remnant) {
    this.remnant = remnant;
    finalState = null;
  }

  RetainedCopy(FinalState finalState, @Nullable SurvivorProof survivorProof) {
    this.finalState = finalState;
    this.survivorProof = survivorProof;
    remnant =
        survivorProof == null
            ? finalState.remnant().withoutConditionalProof()
            : finalState.remnant();
    isWriteOnly = true;
  }

  static RetainedCopy createWriteOnly(Remnant remnant) {
    RetainedCopy copy = new RetainedCopy(remnant);
    copy.isWriteOnly = true;
    return copy;
  }

  ActorKey getKey() {
    return remnant.key();
  }

  /**
   * Copies compete by rank, below an heir's reservation of the same activation. Under wire version
   * 6, the survivors of a recovery compete under the record's token instead. Release 0.4.0 reserves
   * its final states without a rank, and drops them if they lose for long, so a doubtful one ranks
   * below those while {@code mayHaveUnrankedRival}.
   */
  Reserve createReservation(boolean mayHaveUnrankedRival) {
    long token = remnant.record().token();
    if (survivorProof != null && !survivorProof.toleratesFailures) {
      return new Reserve(getKey(), token, /* isTakeover= */ false, remnant.getRank());
    } else if (isDiscardEvidence()) {
      return new Reserve(getKey(), token, /* isTakeover= */ false);
    }
    boolean isYielding =
        mayHaveUnrankedRival && finalState != null && remnant.source() == Source.DOUBTFUL;
    return new Reserve(
        getKey(), token - (isYielding ? 2 : 1), /* isTakeover= */ false, remnant.getRank());
  }

  /** Returns whether it only keeps the older copies of a moved actor from passing as proven. */
  boolean isDiscardEvidence() {
    return (survivorProof != null || isCounted) && remnant.getUse() == CopyHeader.Use.DISCARD;
  }

  /**
   * Returns whether {@link #survivorProof} outlasts a higher reservation with {@code winnerToken}.
   * A newer copy of the same activation reaches the row, unless the proof counts its holder as
   * failed. Any other winner shows that the activation had a successor.
   */
  boolean keepsProofBeside(long winnerToken) {
    return survivorProof != null
        && survivorProof.toleratesFailures
        && winnerToken < remnant.record().token();
  }

  /** Gives up the proofs that depend on other members, or on the present generation. */
  void discardProofs() {
    survivorProof = null;
    removalViewNumber = 0;
    remnant = remnant.withoutConditionalProof();
  }

  /** Follows the grant of the name, which a claim with {@link #removalViewNumber} gets on proof. */
  Origin createOrigin(long nowNanos, boolean isRestartedKind, Consumer<Runnable> releaser) {
    boolean hasSurvived =
        survivorProof != null
            && survivorProof.getState(nowNanos) == SurvivorProof.State.VALID
            && survivorProof.covers(remnant);
    boolean isProven = remnant.isProven() || removalViewNumber != 0 || hasSurvived;
    // An actor whose row is complete starts only if it was running, and has had no owner since.
    boolean isResumed = hasSurvived && !isWriteOnly && remnant.isResumable() && ownedNanos == NEVER;
    ReplicaRecord record = remnant.record();
    if (isWriteOnly && !isRestartedKind) { // For such a kind, FINISH would remove the restart.
      int groupHash = CopyHeader.decode(record.metadata()).groupHash();
      byte[] metadata = new CopyHeader(CopyHeader.Use.FINISH, groupHash).encode();
      record = new ReplicaRecord(record.token(), record.sequence(), metadata, record.state());
    }
    // A superseded copy never continues, and only that of a host is known to be its last state.
    boolean isFinal =
        age == Origin.Age.SUPERSEDED
            ? isProven || (finalState != null && finalState.remnant().source() == Source.HOST)
            : isProven && age != Origin.Age.AMBIGUOUS;
    return new Origin(
        record,
        isFinal ? Evidence.FINAL : Evidence.DOUBTFUL,
        /* isReturned= */ !isResumed,
        releaser,
        age == Origin.Age.SUPERSEDED ? null : remnant.lastWrite(),
        isWriteOnly,
        age,
        /* mayPrecedeRow= */ remnant.source() == Source.KEEPER || remnant.source() == Source.TAKER);
  }
}
