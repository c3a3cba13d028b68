package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.random.SeededRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One life of an actor, as its code sees it: the context of its callbacks. Every output passes
 * through {@link #emit}, and every input through {@link ActivationLifecycle}.
 */
public final class Activation<M, R> extends Scope implements ActorContext<M, R> {
  /** What most activations never need. An idle actor may take 256 bytes in all. */
  static final class Extras {
    final List<ActorLocal> locals = new ArrayList<>(0);
    @Nullable SeededRandom random;
    @Nullable ActivationObserver observer;
    @Nullable HandOver handOver;
    @Nullable StoreClaim claim;
    StateImport.@Nullable Remainder importRemainder;
    List<HandlerTypes.UsedType> handlerTypes = List.of();

    /** Passes to the data loop with {@link Output.Stopped}. */
    @Nullable StateExport stateExport;

    int holdCount;
    int messageHoldCount;
    int unmovableSubscriptionCount;

    @Nullable OpenReplies openReplies;
    @Nullable RetryTimers retryTimers;

    /** The undecided inputs with a timer that is due before their deadline. */
    int timerWaitCount;

    /** The inputs that {@link #handOver} has deferred. */
    @Nullable ArrayDeque<Input> deferredInputs;
  }

  private final ActorKind<M, R> kind;
  private final ActivationRecord record;
  @Nullable Actor<M, R> actor;
  @Nullable Extras extras;

  private int pendingCallCount;

  // Only ActivationLifecycle changes these two.
  byte phase = ActivationLifecycle.NEW;
  boolean canSend;

  boolean isStopRequested;

  /** Whether a turn of this activation is running. */
  boolean isInTurn;

  /** Creates an activation that runs no code before its {@link Input.Start}. */
  public Activation(ActorKind<M, R> kind, ActivationRecord record, ActorExecutor serialExecutor) {
    super(serialExecutor);
    this.kind = kind;
    this.record = record;
  }

  public ActorKind<M, R> getKind() {
    return kind;
  }

  public ActivationRecord getRecord() {
    return record;
  }

  public ActorKey getKey() {
    return record.getKey();
  }

  /**
   * Returns the actor, or null before its start and after its end. Like the next two methods, it is
   * valid between inputs.
   */
  public @Nullable Actor<M, R> getActor() {
    return actor;
  }

  /** Loads what the next input will read into the cache; returns a checksum. */
  public int prefetchActor() {
    Object current = actor;
    // The first and the last field may lie in different cache lines.
    int checksum =
        (int) executor.nowNanos
            + phase
            + (current != null && current.getClass() == Object.class ? 1 : 0);
    return extras == null || extras.observer == null
        ? checksum
        : checksum + extras.messageHoldCount + extras.observer.prefetchState();
  }

  /** Returns the input that this activation is handling. */
  public Input getRunningInput() {
    return Objects.requireNonNull(executor.turn).getInput(executor.turn.handledCount);
  }

  /** Returns false in another actor's callback, which may use a serial actor's context too. */
  public boolean isInTurn() {
    return isInTurn;
  }

  public boolean isSuspended() {
    return phase == ActivationLifecycle.SUSPENDED;
  }

  /**
   * During a turn, the data loop may miss a claim, but only one whose first call is yet to start.
   */
  public boolean hasStoreClaim() {
    Extras state = extras;
    return state != null && state.claim != null;
  }

  public boolean isHoldingMessages() {
    return extras != null && extras.messageHoldCount > 0;
  }

  /** Returns whether the actor awaits no outcome and owes no reply. */
  public boolean isIdle() {
    return pendingCallCount == 0 && !isOwingReply();
  }

  @Override
  public ActorRef<M, R> getSelf() {
    return new ActorRef<>(kind, record.getKey(), 0);
  }

  @Override
  public long getFencingToken() {
    return record.getFencingToken();
  }

  @Override
  public long getNanoTime() {
    return executor.nowNanos;
  }

  @Override
  public Instant getWallTime() {
    return Instant.ofEpochSecond(0, executor.getWallNanos());
  }

  @Override
  public SeededRandom getRandom() {
    Extras state = getExtras();
    if (state.random == null) {
      long nameSeed =
          SeededRandom.deriveSeed(executor.environment.randomSeed(), getKey().getHash());
      state.random = new SeededRandom(SeededRandom.deriveSeed(nameSeed, getFencingToken()));
    }
    return state.random;
  }

  @Override
  public boolean isReady() {
    return executor.isReady();
  }

  @Override
  public void publish(R update) {
    checkAccess();
    if (!canSend) {
      return;
    }
    Refusal refusal = encode(kind.replyCodec(), update);
    if (refusal == null || refusal == Refusal.OVERLOADED) {
      emit(new Output.Publish(executor.takeEncoded()));
    } else {
      throw new IllegalArgumentException("the update cannot be published: " + refusal);
    }
  }

  @Override
  public void stop() {
    checkAccess();
    if (isInTurn) {
      isStopRequested = true;
    } else {
      emit(new Output.StopRequest());
    }
  }

  @Override
  public Cancellable holdMessages() {
    return startHold(1, 1, () -> {});
  }

  @Override
  public Cancellable holdOneWayMessages(String refusalDetail) {
    Cancellable hold = startHold(1, 0, () -> emit(new Output.RefuseRequests(null)));
    emit(new Output.RefuseRequests(truncateCause(refusalDetail)));
    return hold;
  }

  @Override
  public <T> void tellOrDrop(ActorRef<T, ?> target, T message) {
    checkAccess();
    Refusal refusal = canSend ? encode(target.kind().messageCodec(), message) : Refusal.UNAVAILABLE;
    if (refusal == null) {
      emit(
          new Output.Tell(
              target, executor.takeEncoded(), true, StreamStamp.addTrace(null, executor.trace)));
    } else {
      dropMessage(target, message, refusal, canSend ? "" : "the sender has no lease or is fenced");
    }
  }

  @Override
  public void setDrainGracePeriod(Duration period) {
    checkAccess();
    if (period.isNegative() || period.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException("period=" + period + " must be between 0 and 24 hours");
    }
    emit(new Output.DrainGrace(period.toNanos()));
  }

  @Override
  public void placeNear(ActorRef<?, ?> anchor) {
    checkAccess();
    emit(new Output.PlaceNear(Objects.requireNonNull(anchor, "anchor")));
  }

  @Override
  public Cancellable holdMigration() {
    return startHold(0, 1, () -> {});
  }

  @Override
  public <T> void dropMessage(ActorRef<T, ?> target, T message, Refusal reason, String detail) {
    checkAccess();
    byte[] payload = Codecs.toBytes(target.kind().messageCodec(), message);
    emit(
        new Output.Drop(
            target.key(), payload, new Outcome.Refused<>(reason, truncateCause(detail))));
  }

  @Override
  public void runAsStart(Runnable task) {
    checkAccess();
    Scope outerScope = executor.startingScope;
    executor.startingScope = this;
    try {
      task.run();
    } finally {
      executor.startingScope = outerScope;
    }
  }

  @Override
  public boolean tryScheduleRetry(long delayNanos, Runnable attempt, Runnable abortTask) {
    RetryTimers.scheduleRetry(this, this, delayNanos, attempt, abortTask);
    return true;
  }

  @Override
  public <T extends ActorLocal> T getLocal(Class<T> type, Supplier<T> factory) {
    checkAccess();
    for (ActorLocal local : getExtras().locals) {
      if (type.isInstance(local)) {
        return type.cast(local);
      }
    }
    ActivationObserver observer = getExtras().observer;
    T created = observer == null ? factory.get() : observer.createLocal(factory);
    getExtras().locals.add(created);
    if (created instanceof StoreClaim claim) {
      getExtras().claim = claim;
    }
    return created;
  }

  @Override
  public String toString() {
    return getSelf().toString();
  }

  public boolean isEnded() {
    return phase == ActivationLifecycle.ENDED;
  }

  @Override
  boolean canSend() {
    return canSend;
  }

  @Override
  void addPendingCalls(int delta) {
    pendingCallCount += delta;
  }

  @Override
  void addUnmovableSubscriptions(int delta) {
    getExtras().unmovableSubscriptionCount += delta;
  }

  boolean hasUnmovableSubscription() {
    return extras != null && extras.unmovableSubscriptionCount > 0;
  }

  int getPendingCallCount() {
    return pendingCallCount
        - (extras == null || extras.claim == null ? 0 : extras.claim.backgroundCallCount);
  }

  @Override
  boolean isCallRefused(Call<?> call) {
    return extras != null && extras.handOver != null && extras.handOver.tryRefuseCall(this, call);
  }

  /**
   * Returns whether a caller may still wait for a reply of this actor, or the actor holds back a
   * move.
   */
  boolean isOwingReply() {
    return hasHoldOrCaller(0) || isAwaitingRetry();
  }

  /**
   * Like {@link #isOwingReply()}, except for retries, and a hold that only the store's answer ends.
   */
  boolean mayNeedTimers() {
    return hasHoldOrCaller(
        extras != null && extras.claim != null && extras.claim.isHoldingMigration ? 1 : 0);
  }

  private boolean hasHoldOrCaller(int ignoredHoldCount) {
    return (extras != null && extras.holdCount > ignoredHoldCount) || hasWaitingCaller();
  }

  boolean isAwaitingRetry() {
    return extras != null && extras.retryTimers != null && !extras.retryTimers.isEmpty();
  }

  /**
   * Returns whether a request that has not timed out still lacks its reply, or an input awaits its
   * timer.
   */
  public boolean hasWaitingCaller() {
    return extras != null
        && (extras.timerWaitCount > 0
            || (extras.openReplies != null
                && extras.openReplies.hasWaitingCaller(executor.nowNanos)));
  }

  void addOpenReply(long deadlineNanos) {
    Extras state = getExtras();
    state.openReplies = Objects.requireNonNullElseGet(state.openReplies, OpenReplies::new);
    state.openReplies.add(executor.nowNanos, deadlineNanos);
  }

  void removeOpenReply(long deadlineNanos) {
    Extras state = getExtras();
    OpenReplies replies = state.openReplies;
    if (replies != null) {
      replies.remove(deadlineNanos);
      state.openReplies = replies.hasWaitingCaller(executor.nowNanos) ? replies : null;
    }
  }

  @Override
  boolean emit(Output output) {
    if (phase == ActivationLifecycle.ENDED && !isInTurn) {
      return false;
    }
    boolean isAccepted = true;
    if (isInTurn && (kind.isParallel() || !(output instanceof Output.Tell))) {
      executor.addOutput(output);
    } else {
      isAccepted = executor.getPort().releaseNow(record, output);
    }
    if (extras != null && extras.observer != null) {
      extras.observer.onOutput(output, isAccepted);
    }
    return isAccepted;
  }

  /** Emits the encoded reply to {@code request}. */
  void emitReply(Input.Message request) {
    if (!isInTurn
        || (extras != null && extras.observer != null)
        || !executor.tryKeepReply(request)) {
      emit(new Output.Answer(request, executor.takeEncoded()));
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The application's equals may throw.
  boolean isReported(Throwable failure) {
    return extras != null && extras.claim != null && extras.claim.deferredFailure == failure;
  }

  /** Replaces an actor whose state is refused, so that it gets no stop callback. */
  void replaceActor(@Nullable Actor<M, R> holder) {
    actor = holder;
  }

  private Cancellable startHold(int messageHoldCount, int moveHoldCount, Runnable endListener) {
    checkOwnTurn();
    Extras state = getExtras();
    state.messageHoldCount += messageHoldCount;
    state.holdCount += moveHoldCount;
    return new Cancellable() {
      private boolean isCancelled;

      @Override
      public void cancel() {
        if (!isCancelled && phase != ActivationLifecycle.ENDED) {
          checkOwnTurn();
          isCancelled = true;
          state.messageHoldCount -= messageHoldCount;
          state.holdCount -= moveHoldCount;
          endListener.run();
        }
      }
    };
  }

  Extras getExtras() {
    if (extras == null) {
      extras = new Extras();
    }
    return extras;
  }

  @Override
  public void checkAccess() {
    if (kind.isParallel()) {
      checkOwnTurn();
    } else {
      super.checkAccess();
    }
    executor.probeStackIfDue();
  }

  private void checkOwnTurn() {
    if (!isInTurn || !executor.isCurrentThread()) {
      throw new IllegalStateException(
          "the context of actor " + this + " was used outside that actor's callbacks");
    }
  }
}
