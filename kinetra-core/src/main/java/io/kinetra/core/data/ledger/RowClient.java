package io.kinetra.core.data.ledger;

import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.ReplicaEffects.LoadedRow;
import io.kinetra.core.actor.ReplicaEffects.Row;
import io.kinetra.core.actor.ReplicaEffects.RowClaim;
import io.kinetra.core.actor.ReplicaEffects.RowWrite;
import io.kinetra.core.actor.ReplicaEffects.WakeUpFacts;
import io.kinetra.core.actor.ReplicaEffects.WrittenRow;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ledger.Origin.Evidence;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One activation's operations on its row. One runs at a time, and a pause follows a failure. */
final class RowClient {
  private static final long MIN_RETRY_NANOS = 50_000_000;
  private static final long MAX_RETRY_NANOS = 2_000_000_000;

  /** Learns of the operations that have no result. */
  interface Listener {
    void onStoreFailure(String cause);

    /** The pause after a failure is over, or the write that precedes a load. */
    void onStoreRetry();
  }

  private final LoopTime time;
  private final Consumer<Call<?>> effectStarter;
  private final RowClaim claim;
  private final Listener listener;
  private final RowWriteBudget budget;
  final AcceptanceMarker marker;
  private long writeCount;
  private long retryNanos = MIN_RETRY_NANOS;
  private @Nullable Call<?> pendingCall;
  private boolean isBusy;
  private boolean hasWrittenOrigin;
  private boolean isNameNew;

  RowClient(
      LoopTime time,
      Consumer<Call<?>> effectStarter,
      RowClaim claim,
      long writeCount,
      RowWriteBudget budget,
      AcceptanceMarker marker,
      Listener listener) {
    this.time = time;
    this.effectStarter = effectStarter;
    this.claim = claim;
    isNameNew = writeCount == ReplicaEffects.Restore.UNUSED_NAME;
    this.writeCount = Math.max(0, writeCount);
    this.budget = budget;
    this.marker = marker;
    this.listener = listener;
  }

  boolean isBusy() {
    return isBusy;
  }

  /**
   * Loads the row. A complete row would supersede a proven {@code origin}, so the last write of
   * that copy's activation comes first. The store rejects it after any later activation's claim.
   */
  void loadRow(@Nullable Origin origin, WakeUpTracker wakeUps, Consumer<LoadedRow> callback) {
    Remnant.LastWrite last = origin == null ? null : origin.lastWrite();
    if (origin == null || last == null || origin.evidence() != Evidence.FINAL || hasWrittenOrigin) {
      startEffect(
          ReplicaEffects.LOAD_ROW,
          claim,
          loaded -> {
            boolean isAbsent = !loaded.row().isOpen() && loaded.row().state().length == 0;
            isNameNew = origin == null && (loaded.isNew() || (isNameNew && isAbsent));
            marker.handleLoad();
            callback.accept(loaded);
          });
      return;
    }
    RowClaim originClaim =
        new RowClaim(claim.kind(), claim.name(), origin.record().token(), last.claimId());
    Row content = new Row(0, 0, origin.record().state());
    startWrite(
        new RowWrite(originClaim, last.writeNumber(), content, wakeUps.createFacts(last)),
        /* isAwaited= */ true,
        written -> {
          hasWrittenOrigin = true;
          listener.onStoreRetry();
        });
  }

  /** Reads the token that has claimed the row, without a claim. It is negative if unknown. */
  void readClaimToken(LongConsumer callback) {
    startEffect(
        ReplicaEffects.LOAD_ROW,
        new RowClaim(claim.kind(), claim.name(), 0, 0),
        loaded -> callback.accept(loaded.isOwner() ? 0 : loaded.claimToken()));
  }

  /** Reads the row, and claims it only with {@code token}, which is below this activation's. */
  void readRow(long token, Consumer<LoadedRow> callback) {
    startEffect(
        ReplicaEffects.LOAD_ROW,
        new RowClaim(claim.kind(), claim.name(), token, claim.claimId()),
        callback);
  }

  Remnant.LastWrite createLastWrite(byte[] wakeUp) {
    return new Remnant.LastWrite(claim.claimId(), writeCount + 1, wakeUp);
  }

  /** Unless {@code isAwaited}, the write yields to others, until {@link #raisePriorityIf}. */
  void writeRow(Row row, WakeUpFacts facts, boolean isAwaited, Consumer<WrittenRow> callback) {
    startWrite(new RowWrite(claim, ++writeCount, row, facts), isAwaited, callback);
  }

  /** The node may learn of an acceptance from the result, and then repeats the write, marked. */
  private void startWrite(RowWrite write, boolean isAwaited, Consumer<WrittenRow> callback) {
    long acceptedNumber = marker.getAcceptedNumber();
    Row row = write.row();
    Row marked = new Row(row.token(), row.sequence(), marker.markState(row.state()));
    Call<?> call =
        Call.createEffectCall(
            ReplicaEffects.WRITE_ROW,
            new RowWrite(write.claim(), write.writeNumber(), marked, write.facts()));
    call.isBackground = !isAwaited;
    startCall(
        ReplicaEffects.WRITE_ROW,
        call,
        written -> {
          if (written.isOwner() && marker.getAcceptedNumber() > acceptedNumber) {
            startWrite(write, /* isAwaited= */ true, callback);
          } else {
            callback.accept(written);
          }
        });
  }

  /**
   * Removes the row of a name that has only been read, if {@code isFinished}. No call may follow.
   */
  void releaseUnusedClaim(boolean isFinished) {
    if (isFinished && isNameUnused()) {
      Call<?> call = Call.createEffectCall(ReplicaEffects.RELEASE_ROW, claim);
      call.listener = unused -> {};
      effectStarter.accept(call);
    }
  }

  boolean isNameUnused() {
    return isNameNew && writeCount == 0;
  }

  void raisePriorityIf(boolean isAwaited) {
    Runnable raiser = pendingCall == null ? null : pendingCall.priorityRaiser;
    if (isAwaited && raiser != null) {
      raiser.run();
    }
  }

  private <I, O> void startEffect(Effect<I, O> effect, I input, Consumer<O> callback) {
    startCall(effect, Call.createEffectCall(effect, input), callback);
  }

  private <O> void startCall(Effect<?, O> effect, Call<?> call, Consumer<O> callback) {
    isBusy = true;
    pendingCall = call;
    int length = call.payload.length;
    budget.acquire(length);
    // A refusal is immediate, and must not reenter the caller.
    call.listener =
        finished ->
            time.defer(
                () -> {
                  pendingCall = null;
                  budget.release(length);
                  if (finished.outcome instanceof Outcome.Ok<?> ok) {
                    isBusy = false;
                    retryNanos = MIN_RETRY_NANOS;
                    callback.accept(Codecs.fromBytes(effect.outputCodec(), (byte[]) ok.value()));
                  } else {
                    handleFailure(describeFailure(finished.outcome));
                  }
                });
    effectStarter.accept(call);
  }

  private static String describeFailure(@Nullable Outcome<?> outcome) {
    if (outcome instanceof Outcome.Unknown<?> unknown) {
      return unknown.cause();
    }
    return outcome instanceof Outcome.Refused<?> refused
            && refused.detail().equals(Call.STORE_BUSY_CAUSE)
        ? Call.STORE_BUSY_CAUSE
        : "the node refused the call to the store: " + outcome;
  }

  private void handleFailure(String cause) {
    time.scheduleAfter(
        retryNanos,
        () -> {
          isBusy = false;
          listener.onStoreRetry();
        });
    retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS);
    listener.onStoreFailure(cause);
  }
}
