package io.kinetra.core.data.ledger;

import io.kinetra.core.actor.ReplicaEffects.Row;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.replica.ReplicaRecord;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares an activation's {@link Origin} with the claim that its row had before, if an operator's
 * command may have separated the two. After an acceptance a complete row can be older than a copy,
 * and after a takeover a row can be newer than a copy with a higher token.
 */
final class OriginCheck {
  private static final long UNKNOWN_TOKEN = -1;

  private final AcceptanceTracker acceptances;
  private final RowClient row;
  private final Origin origin;
  private final long originToken;
  private final long ownToken;
  private final long startEpochNumber;

  /** The node's count when the row's claim was last known to be that of the origin. */
  private int takeoverCount;

  private long priorToken = UNKNOWN_TOKEN;
  private boolean hasReadToken;
  private boolean hasReadRow;

  OriginCheck(AcceptanceTracker acceptances, RowClient row, Origin origin, long ownToken) {
    this.acceptances = acceptances;
    this.row = row;
    this.ownToken = ownToken;
    this.origin = origin;
    originToken = origin.record().token();
    startEpochNumber = acceptances.getEpochNumber();
    takeoverCount = acceptances.getTakeoverCount();
  }

  /**
   * Returns false if the load may start. Otherwise {@code callback} follows a read, with any loss
   * that this has found.
   */
  boolean tryReadBeforeLoad(ActorKey key, Consumer<@Nullable Remnant> callback) {
    return tryReadToken(() -> callback.accept(null)) || tryFindLoss(key, callback);
  }

  private boolean tryReadToken(Runnable callback) {
    if (hasReadToken || !(mayFollowAcceptance() || acceptances.areSavesInDoubt())) {
      return false;
    }
    row.readClaimToken(
        token -> {
          hasReadToken = true;
          priorToken = token == ownToken ? UNKNOWN_TOKEN : token;
          callback.run();
        });
    return true;
  }

  /**
   * A claim would hide from any other process that the row is older than the copy, so such a row is
   * first read under a token that is older too, and {@code callback} gets the result of {@link
   * #findLoss}. The write of that loss then claims the row.
   */
  private boolean tryFindLoss(ActorKey key, Consumer<@Nullable Remnant> callback) {
    boolean isWrittenBeforeLoad = origin.evidence() == Evidence.FINAL && origin.lastWrite() != null;
    if (hasReadRow
        || !isRowOlder()
        || !mayFollowAcceptance()
        || origin.age() == Origin.Age.SUPERSEDED
        || isWrittenBeforeLoad) {
      return false;
    }
    row.readRow(
        originToken - 1,
        loaded -> {
          hasReadRow = true;
          callback.accept(loaded.isOwner() ? findLoss(key, loaded.row()) : null);
        });
    return true;
  }

  private boolean isRowOlder() {
    return priorToken != UNKNOWN_TOKEN && priorToken < originToken;
  }

  /**
   * Returns what the row must be opened with if {@code stored} is complete, but may lack confirmed
   * changes of the origin, and otherwise null.
   */
  @Nullable Remnant findLoss(ActorKey key, Row stored) {
    ReplicaRecord copy = origin.record();
    boolean isRowOlder = isRowOlder();
    boolean hasRowGoneBack =
        origin.age() == Origin.Age.SUPERSEDED
            || acceptances.getReadAcceptedNumber() > startEpochNumber
            || (isRowOlder && mayFollowAcceptance());
    Remnant remnant = new Remnant(key, copy, Remnant.Source.DOUBTFUL);
    if (stored.isOpen()
        || !hasRowGoneBack
        || priorToken > originToken
        || !remnant.hasState()
        || row.marker.areEqualExceptMark(copy.state(), stored.state())) {
      return null;
    }
    boolean isCopyNewer =
        isRowOlder
            || (priorToken == originToken
                && origin.evidence() == Evidence.FINAL
                && !origin.mayPrecedeRow());
    if (origin.age() == Origin.Age.SUPERSEDED) {
      // The backup lacks the actor, or the copy's host may have run on and written the row.
      if (stored.state().length == 0 || (priorToken == originToken && !isCopyNewer)) {
        return null;
      }
    } else if (isCopyNewer) {
      return remnant;
    }
    // No copy of an earlier activation continues a row with this token.
    return new Remnant(
        key, new ReplicaRecord(ownToken, 0, copy.metadata(), stored.state()), remnant.source());
  }

  /** Returns whether the store has had another user since the start, or the last such check. */
  boolean needsClaimCheck() {
    return takeoverCount != acceptances.getTakeoverCount();
  }

  /** Runs {@code onReplaced} unless the origin or this activation holds the row's claim. */
  void checkClaim(Runnable onConfirmed, Runnable onReplaced) {
    int count = acceptances.getTakeoverCount();
    row.readClaimToken(
        token -> {
          boolean isConfirmed = token == originToken || token == ownToken;
          takeoverCount = isConfirmed ? count : takeoverCount;
          (isConfirmed ? onConfirmed : onReplaced).run();
        });
  }

  private boolean mayFollowAcceptance() {
    return origin.age() != Origin.Age.CURRENT || acceptances.hasSeenAcceptance();
  }
}
