package io.kinetra.core.data.ledger;

import io.kinetra.api.Outcome;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.ReplicaEffects.Change;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.core.actor.ReplicaEffects.LoadedRow;
import io.kinetra.core.actor.ReplicaEffects.Row;
import io.kinetra.core.actor.ReplicaEffects.RowClaim;
import io.kinetra.core.actor.ReplicaEffects.StoreWait;
import io.kinetra.core.actor.ReplicaEffects.Verdict;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ledger.CopyHeader.Use;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.ledger.Remnant.Source;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.replica.CopySender;
import io.kinetra.core.data.replica.ReplicaRecord;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replicated activation, from its restore until its row is complete again. The
 * rules are in docs/internals/replication.md.
 */
final class Replica implements RowClient.Listener {
  private static final byte[] NO_BYTES = {};

  private final Replicas owner;
  private final CopySender copies;
  private final RowClient row;
  private final WakeUpTracker wakeUps;
  private final PendingChanges changes = new PendingChanges();
  final RecordWriter records;
  final ActorKey key;
  final long token;

  private Phase phase = Phase.LOADING;
  private Mark mark = Mark.UNKNOWN;
  private long claimToken;
  private long originToken;
  private @Nullable Origin origin;

  /** Present from a start with an origin until the store has this activation's claim. */
  private @Nullable OriginCheck originCheck;

  private @Nullable PendingDecision decision;
  private @Nullable Call<?> restoreCall;

  /** A doubtful copy that is newer than the row, or any copy if the load was fenced. */
  private @Nullable Remnant unsavedRemnant;

  private byte[] state = NO_BYTES;

  private long version;
  private boolean isUrgent;
  int groupHash;

  // Sequences of this activation's records.
  private long stateSequence = 1;
  private long storedSequence;
  private long requiredStoreSequence;
  private long persistedSequence;
  private long confirmedSequence;

  private long storedEpochNumber;
  private int probedWithdrawalNumber;

  /** Whether another member may start the actor from an older copy without this one's consent. */
  private boolean hasRival;

  /** From a failure until the store answers, the row stays open for a successor on this node. */
  private boolean isRestartable;

  private boolean hasServed;
  private boolean isEnded;
  private boolean isFinished;
  Runnable closeListener = () -> {};

  Replica(
      Replicas owner,
      MovableActor actor,
      RowClaim claim,
      long writeCount,
      @Nullable Origin origin) {
    this.owner = owner;
    key = actor.getKey();
    this.origin = origin;
    token = claim.token();
    copies = owner.copies;
    records = new RecordWriter(owner, key, token, this::advance);
    wakeUps = new WakeUpTracker(owner, owner.isRestarted(claim.kind()));
    row = owner.createRowClient(actor, claim, writeCount, origin, this);
    groupHash = key.hashCode();
    if (origin != null) {
      CopyHeader header = CopyHeader.decode(origin.record().metadata());
      groupHash = header.groupHash();
      isFinished = header.use() == Use.FINISH || origin.isWriteOnly();
      if (header.use() == Use.FINISH) {
        wakeUps.markStopped();
      }
      originToken = origin.record().token();
      originCheck = new OriginCheck(owner.acceptances, row, origin, token);
      hasRival = true;
      if (origin.evidence() == Evidence.SUFFICIENT) {
        state = origin.record().state();
        mark = Mark.OPEN;
        requiredStoreSequence = 1; // The row learns of this activation in the background.
        setPhase(Phase.SERVING);
      }
    }
  }

  /** Must precede the first {@link #advance}. */
  void setDecision(PendingDecision pending) {
    decision = pending;
    isFinished = true;
  }

  boolean isFinished() {
    return isFinished;
  }

  boolean isLost() {
    return phase == Phase.LOST;
  }

  void handleRestore(Call<?> call) {
    restoreCall = call;
    advance();
  }

  void handleChange(Call<?> call, Change change) {
    if (change.version() > version && (phase == Phase.SERVING || phase == Phase.LOST)) {
      version = change.version();
      state = change.state();
      isUrgent = change.isUrgent();
      wakeUps.setRequestedWakeUp(change.wakeUp());
      stateSequence = records.allocateSequence(state);
      unsavedRemnant = null;
      setPhase(Phase.SERVING);
    }
    requiredStoreSequence = change.needsStore() ? stateSequence : requiredStoreSequence;
    persistedSequence = change.storeWait() == StoreWait.PERSIST ? stateSequence : persistedSequence;
    changes.add(call, stateSequence, change.needsStore());
    advance();
  }

  void setGroupHash(int hash) {
    groupHash = hash;
    advance();
  }

  void handleEnd(StopReason reason) {
    isRestartable = reason == StopReason.FAILED && canSuccessorBypassStore();
    isEnded = true;
    isFinished |= reason == StopReason.FINISHED || reason == StopReason.FAILED;
    wakeUps.handleEnd(reason);
    changes.clear();
    restoreCall = null;
    advance();
  }

  /** Ends all work, because the name is lost, and returns {@link #findRemnant}. */
  @Nullable Remnant abandon() {
    Remnant remnant = findRemnant();
    setPhase(Phase.CLOSED);
    return remnant;
  }

  /** Returns the newest state of this activation, in any phase, unless the row has it. */
  @Nullable Remnant findRemnant() {
    if (unsavedRemnant != null || !hasServed) {
      return origin != null && unsavedRemnant == null ? origin.toRemnant(key) : unsavedRemnant;
    } else if (isStoredCompletely() && !isRetained()) {
      return null;
    }
    return new Remnant(
        key,
        createRecord(),
        records.isProven() ? Source.PROVEN : Source.HOST,
        /* isResumable= */ true,
        mark == Mark.OPEN ? null : row.createLastWrite(wakeUps.getRequestedWakeUp()));
  }

  /** Returns whether the row or a backup has a state that supersedes all earlier activations. */
  boolean hasConfirmedState() {
    return confirmedSequence > 0;
  }

  /** Returns the record for a successor, or null if the state must pass through the store. */
  @Nullable ReplicaRecord tryStartMove() {
    if (!canSuccessorBypassStore() && !(canSuccessorFinish() && owner.canMoveFinishedStates())) {
      return null;
    }
    setPhase(Phase.MOVING);
    return createRecord();
  }

  /** Such a successor confirms nothing by copies, so a write of this activation may be pending. */
  private boolean canSuccessorFinish() {
    boolean isCopied = phase == Phase.SERVING && !hasRival && !records.isRefused();
    boolean isChecked = decision == null && (originCheck == null || !originCheck.needsClaimCheck());
    return isCopied && isChecked && createHeader().use() == Use.FINISH;
  }

  /** The same for a failed activation. If its successor never starts, the copies only finish it. */
  @Nullable ReplicaRecord tryStartRestart() {
    if (phase != Phase.SERVING || !isRestartable) {
      return null;
    }
    setPhase(Phase.MOVING);
    advance();
    return records.createRecord(new CopyHeader(Use.ASK_STORE, groupHash), state);
  }

  /** The source of the move from the activation with {@code sourceToken} has dropped its copies. */
  void handleSourceRelease(long sourceToken) {
    if (sourceToken == originToken) {
      handleRivalEnd();
    }
  }

  private void handleRivalEnd() {
    hasRival = false;
    advance();
  }

  private ReplicaRecord createRecord() {
    return records.createRecord(createHeader(), state);
  }

  /** The actor repeats its calls, and meanwhile names {@code cause} to its callers. */
  @Override
  public void onStoreFailure(String cause) {
    Outcome<?> failure = new Outcome.Unknown<>(cause, true);
    boolean areCopiesEnough = phase == Phase.SERVING && mark == Mark.OPEN && !needsCompleteRow();
    changes.fail(failure, /* includesAll= */ !areCopiesEnough);
    if (restoreCall != null && !areCopiesEnough) {
      restoreCall.finish(failure);
      restoreCall = null;
    }
  }

  @Override
  public void onStoreRetry() {
    advance();
  }

  /** Takes every step that is possible now. */
  void advance() {
    switch (phase) {
      case LOADING -> advanceLoad();
      case LOST -> advanceLoss();
      case SERVING -> advanceService();
      case MOVING -> advanceMove();
      case FENCED -> advanceFence();
      case CLOSED -> {}
    }
  }

  private void advanceLoad() {
    if (isEnded && origin == null && decision == null) {
      close();
    } else if (!row.isBusy()
        && (originCheck == null || !originCheck.tryReadBeforeLoad(key, this::handleOriginCheck))) {
      row.loadRow(origin, wakeUps, this::handleLoaded);
    }
  }

  private void handleOriginCheck(@Nullable Remnant loss) {
    if (loss != null && phase == Phase.LOADING) {
      unsavedRemnant = loss;
      state = loss.record().state();
      setPhase(Phase.LOST);
    }
    advance();
  }

  private void handleLoaded(LoadedRow loaded) {
    if (phase != Phase.LOADING) {
      return;
    }
    Row stored = loaded.row();
    state = stored.state();
    Remnant loss = originCheck == null ? null : originCheck.findLoss(key, stored);
    originCheck = null;
    if (!loaded.isOwner()) {
      claimToken = loaded.claimToken();
      unsavedRemnant = findRemnant();
      setPhase(Phase.FENCED);
    } else if (loss != null) {
      handleOriginCheck(loss);
      return;
    } else if (!stored.isOpen()) {
      mark = Mark.COMPLETE;
      storedSequence = 1;
      storedEpochNumber = owner.acceptances.getEpochNumber();
      isFinished |= origin != null && (origin.isReturned() || state.length == 0);
      setPhase(Phase.SERVING);
      reportDecision(DecisionResult.NOT_LOST);
    } else if (decision != null && decision.isAccepted()) {
      setPhase(Phase.LOST); // The activation accepts the state, as after any other loss.
    } else if (decision != null) {
      state = loaded.deletedState();
      wakeUps.markStopped();
      setPhase(Phase.SERVING);
    } else {
      compareWithOrigin(stored);
    }
    advance();
  }

  private void compareWithOrigin(Row stored) {
    if (origin == null || !origin.canContinue(stored)) {
      setPhase(Phase.LOST);
      return;
    }
    Row newer = origin.findNewerRow(stored);
    state = newer == null ? state : newer.state();
    unsavedRemnant = origin.evidence() == Evidence.FINAL || newer == null ? null : findRemnant();
    setPhase(origin.evidence() == Evidence.FINAL ? Phase.SERVING : Phase.LOST);
  }

  private void advanceLoss() {
    if (originCheck == null) { // Until then, only the copies tell of the loss.
      releaseOrigin();
    }
    Verdict verdict = isFinished ? Verdict.FINISHED : Verdict.LOST;
    answerRestore(decision == null ? verdict : Verdict.ACCEPTED);
    if (unsavedRemnant == null) {
      if (isEnded) {
        close();
      }
    } else if (!row.isBusy() && owner.writeBudget.tryAdmit(this, isRowAwaited())) {
      row.writeRow(
          unsavedRemnant.toOpenRow(),
          wakeUps.createFacts(/* isRunning= */ false),
          isRowAwaited(),
          written -> {
            if (written.isOwner()) {
              unsavedRemnant = null;
              originCheck = null;
            } else if (phase == Phase.LOST) {
              setPhase(Phase.FENCED);
            }
            advance();
          });
    }
  }

  /** Heirs must not continue from the copies of an activation that the store has fenced. */
  private void advanceFence() {
    releaseOrigin();
    answerRestore(Verdict.FENCED);
    changes.fail(owner.rejection, /* includesAll= */ true);
    if (records.hasSent()) {
      sendCopy();
    }
    if (isEnded && !records.canHeirsBypassStore()) {
      close();
    }
  }

  /** No other member may get the state while heirs would continue from it unasked. */
  private void advanceMove() {
    sendCopy();
    if (isEnded && !records.canHeirsBypassStore()) {
      setPhase(Phase.CLOSED);
      owner.handOver(this, createRecord());
      closeListener.run();
    }
  }

  private void advanceService() {
    if (!isUnused()) {
      sendCopy();
      startRowWrite();
    }
    long copiedSequence = records.getCopiedSequence();
    if (mark == Mark.COMPLETE) {
      confirmedSequence = Math.max(confirmedSequence, storedSequence);
    } else if (canCopiesConfirm()) {
      confirmedSequence = Math.max(confirmedSequence, copiedSequence);
    }
    records.checkSubstitute(confirmedSequence);
    // An empty pair confirms each record, but holds none.
    if (storedSequence > 0
        || (copiedSequence > 0 && (!copies.isStoreRequired(key.getKindId()) || isProbingStore()))) {
      releaseOrigin();
    }
    if (confirmedSequence > 0 && restoreCall != null) {
      answerRestore(isFinished ? Verdict.FINISHED : Verdict.PROVEN);
    }
    changes.confirm(confirmedSequence, storedSequence, owner.confirmation);
    if (isStoredCompletely()) {
      reportDecision(DecisionResult.APPLIED);
    }
    if (isEnded && isStoredCompletely() && !isRetained()) {
      close();
    }
  }

  /** A name that has only been read as absent needs neither copies nor an open row. */
  private boolean isUnused() {
    return state.length == 0 && stateSequence == 1 && mark == Mark.COMPLETE;
  }

  /** While an acceptance may follow, no end may drop what may be the only copy of a save. */
  private boolean isRetained() {
    return isEnded && !isUnused() && owner.tryRetainSavedState();
  }

  private void reportDecision(DecisionResult result) {
    if (decision != null) {
      decision.listener().accept(result);
      decision = null;
    }
  }

  private void answerRestore(Verdict result) {
    Call<?> call = restoreCall;
    if (call != null) {
      restoreCall = null;
      call.finish(owner.createRestoreResult(result, claimToken, row, state));
    }
  }

  private boolean needsCompleteRow() {
    return needsCompleteRowItself()
        || (copies.isStoreRequired(key.getKindId()) && !isProbingStore());
  }

  private boolean isProbingStore() {
    return mark == Mark.OPEN && copies.needsStoreProbe(key.getKindId(), probedWithdrawalNumber);
  }

  private boolean needsCompleteRowItself() {
    return isEnded || isFinished || records.isRefused();
  }

  private boolean canCopiesConfirm() {
    return phase == Phase.SERVING
        && mark == Mark.OPEN
        && !hasRival
        && !needsCompleteRow()
        && (originCheck == null || !originCheck.needsClaimCheck());
  }

  private boolean isStoredCompletely() {
    return mark == Mark.COMPLETE
        && storedSequence >= stateSequence
        && (isUnused() || storedEpochNumber >= owner.acceptances.getAcceptedNumber());
  }

  /** The outputs that an unsaved {@code persist} holds must not leave from a successor either. */
  private boolean canSuccessorBypassStore() {
    return canCopiesConfirm() && storedSequence >= persistedSequence;
  }

  private boolean isRowAwaited() {
    return mark != Mark.OPEN || storedSequence < persistedSequence || needsCompleteRow();
  }

  private CopyHeader createHeader() {
    Use use = isFinished && !wakeUps.needsRestart() ? Use.FINISH : Use.ASK_STORE;
    return new CopyHeader(canSuccessorBypassStore() ? Use.CONTINUE : use, groupHash);
  }

  private void sendCopy() {
    if (records.isRefused() && mark == Mark.COMPLETE) {
      records.writeName(new CopyHeader(isFinished ? Use.DISCARD : Use.IN_STORE, groupHash));
      if (!isEnded && !isFinished && !copies.isStoreRequired(key.getKindId())) {
        records.scheduleOffer(state.length);
      }
    } else {
      records.write(createHeader(), state, isUrgent);
    }
  }

  /** A row is opened only when a copy has all that it had, so that one failure loses nothing. */
  private void startRowWrite() {
    if (row.isBusy()) {
      row.raisePriorityIf(isRowAwaited());
    } else if (originCheck != null && originCheck.needsClaimCheck()) {
      originCheck.checkClaim(this::advance, this::discardAsReplaced);
    } else if (needsCompleteRow() && !isRestartable) {
      // A write that has begun keeps the copies from confirming until the store answers.
      boolean mayStayOpen =
          mark == Mark.OPEN && !needsCompleteRowItself() && copies.isAwaitingFirstPair();
      if (!isStoredCompletely() && !records.canHeirsBypassStore() && !mayStayOpen) {
        writeRow(Mark.COMPLETE, new Row(0, 0, state));
      }
    } else if (mark == Mark.OPEN
        ? isRowOutdated() && records.getCopiedSequence() > 0
        : records.hasCopied(storedSequence)) {
      writeRow(Mark.OPEN, new Row(token, stateSequence, state));
    }
  }

  /** The tokens of two clusters are unrelated, so no later comparison may see this state. */
  private void discardAsReplaced() {
    if (phase == Phase.SERVING) {
      releaseOrigin();
      setPhase(Phase.FENCED);
      hasServed = false;
      advance();
    }
  }

  /** A database that an operator has accepted since the last write may lack the row's opening. */
  private boolean isRowOutdated() {
    return storedSequence < requiredStoreSequence
        || isRestartable
        || isProbingStore()
        || (wakeUps.isRefreshDue() && storedSequence < stateSequence)
        || storedEpochNumber != owner.acceptances.getEpochNumber();
  }

  private void writeRow(Mark newMark, Row content) {
    if (!owner.writeBudget.tryAdmit(this, isRowAwaited())) {
      return;
    }
    long sequence = stateSequence;
    long epochNumber = owner.acceptances.getEpochNumber();
    int withdrawalNumber = copies.getWithdrawalNumber();
    if (newMark != mark) {
      setMark(Mark.UNKNOWN);
    }
    row.writeRow(
        content,
        wakeUps.createFacts(/* isRunning= */ !isEnded && !isFinished),
        isRowAwaited(),
        written -> {
          if (phase != Phase.SERVING) {
            return; // After a move, the successor's own write finds any other claim.
          } else if (written.isOwner()) {
            storedSequence = sequence;
            originCheck = null;
            storedEpochNumber = epochNumber;
            probedWithdrawalNumber = withdrawalNumber;
            isRestartable = false;
            hasRival = false; // A rival asks the row, which now tells of this activation.
            wakeUps.scheduleRefresh(written.refreshDelayMillis(), this::advance);
            setMark(newMark);
          } else {
            setPhase(Phase.FENCED);
          }
          advance();
        });
  }

  private void releaseOrigin() {
    Origin released = origin;
    if (released != null) {
      origin = null;
      released.releaser().accept(this::handleRivalEnd);
    }
  }

  private void close() {
    reportDecision(DecisionResult.TAKEN);
    Remnant remnant = findRemnant();
    if (remnant != null && phase != Phase.FENCED) {
      throw new IllegalStateException("name=" + key + " would drop its state in phase=" + phase);
    } else if (remnant != null) {
      owner.retain(remnant); // The claim may be that of an activation which lacks the state.
    }
    setPhase(Phase.CLOSED);
    if (records.hasSent() || originToken != 0) {
      copies.retire(key, token);
    }
    row.releaseUnusedClaim(isFinished);
    owner.remove(this);
    closeListener.run();
  }

  private void setPhase(Phase next) {
    updateIncompleteCount(-1);
    phase = next;
    if (next == Phase.CLOSED) {
      records.close();
      wakeUps.close();
    }
    hasServed |= next == Phase.SERVING;
    updateIncompleteCount(1);
  }

  private void setMark(Mark next) {
    updateIncompleteCount(-1);
    mark = next;
    updateIncompleteCount(1);
  }

  private void updateIncompleteCount(int delta) {
    if ((phase == Phase.SERVING || phase == Phase.MOVING) && mark != Mark.COMPLETE) {
      owner.incompleteCounts.addTo(key.getKindId(), delta);
    }
  }
}
