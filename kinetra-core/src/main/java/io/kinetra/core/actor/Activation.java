package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.ValueFormats;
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
 * One life of an actor, as its executor sees it. Every input passes through {@link #handleInput}
 * and every output through {@link #emit}.
 *
 * <p>Transitions: NEW to RUNNING on a start; RUNNING to SUSPENDED and back; any of these to ENDED.
 */
public final class Activation<M, R> extends Scope implements ActorContext<M, R> {
  private static final byte NEW = 0;
  private static final byte RUNNING = 1;
  private static final byte SUSPENDED = 2;
  private static final byte ENDED = 3;

  /** What most activations never need. An idle actor may take 256 bytes in all. */
  static final class Extras {
    final List<ActorLocal> locals = new ArrayList<>(0);
    @Nullable SeededRandom random;
    @Nullable ActivationObserver observer;
    @Nullable HandOver handOver;
    @Nullable StoreClaim claim;
    StateImport.@Nullable Remainder importRemainder;
    List<ValueFormats.Provider> handlerCodecs = List.of();

    /** Passes to the data loop with {@link Output.Stopped}. */
    @Nullable StateExport stateExport;

    int holdCount;
    int messageHoldCount;
    int unmovableSubscriptionCount;

    @Nullable OpenReplies openReplies;

    /** The inputs that {@link #handOver} has deferred. */
    @Nullable ArrayDeque<Input> deferredInputs;
  }

  private final ActorKind<M, R> kind;
  private final ActivationRecord record;
  private @Nullable Actor<M, R> actor;
  private @Nullable Extras extras;

  private int pendingCallCount;

  private byte phase = NEW;
  private boolean canSend;
  private boolean isStopRequested;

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
    return phase == SUSPENDED;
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
    return phase == ENDED;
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
    return hasHoldOrCaller(0);
  }

  /** Like {@link #isOwingReply()}, except for a hold that only the store's answer ends. */
  boolean mayNeedTimers() {
    return hasHoldOrCaller(
        extras != null && extras.claim != null && extras.claim.isHoldingMigration ? 1 : 0);
  }

  private boolean hasHoldOrCaller(int ignoredHoldCount) {
    return (extras != null && extras.holdCount > ignoredHoldCount) || hasWaitingCaller();
  }

  /** Returns whether a request that has not timed out still lacks its reply. */
  public boolean hasWaitingCaller() {
    return extras != null
        && extras.openReplies != null
        && extras.openReplies.hasWaitingCaller(executor.nowNanos);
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
    if (phase == ENDED && !isInTurn) {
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

  /** Runs or defers {@code input}. An observer sees each input only when it runs. */
  void handleInput(Input input) {
    Extras state = extras;
    if (state != null && state.handOver != null && state.handOver.tryDeferInput(this, input)) {
      state.deferredInputs = Objects.requireNonNullElseGet(state.deferredInputs, ArrayDeque::new);
      state.deferredInputs.add(input);
    } else {
      runInput(input);
    }
    while (state != null
        && state.deferredInputs != null
        && phase == RUNNING
        && (state.handOver == null || !state.handOver.isDeferringInputs(this))) {
      Input deferred = state.deferredInputs.remove();
      state.deferredInputs = state.deferredInputs.isEmpty() ? null : state.deferredInputs;
      runInput(deferred);
    }
  }

  /** Runs the application code that {@code input} calls for. */
  private void runInput(Input input) {
    if (phase == NEW && input instanceof Input.Start) {
      attachObserver();
    }
    ActivationObserver observer = extras == null ? null : extras.observer;
    if (observer != null) {
      observer.onInput(input, executor.nowNanos, executor.getWallNanos(), executor.isReady());
    }
    try {
      if (input instanceof Input.Message message) {
        ReplyChannel.deliver(this, message);
      } else if (!tryRunCallback(input)) {
        handleLifecycle(input);
      }
      if (isStopRequested) {
        end(StoreClaim.getStopReason(extras == null ? null : extras.claim), null, null, null);
      } else if (extras != null && extras.claim != null && extras.claim.dueStop != null) {
        extras.claim.dueStop.run();
      } else if (extras != null
          && extras.handOver != null
          && phase == RUNNING
          && extras.handOver.poll(this, input)) {
        extras.handOver = null;
      }
    } catch (Throwable failure) {
      UndecodedActor.endUnlessHeld(this, failure, reportFailure(toString(), failure));
    }
    if (observer != null) {
      observer.onInputHandled();
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The application's equals may throw.
  boolean isReported(Throwable failure) {
    return extras != null && extras.claim != null && extras.claim.deferredFailure == failure;
  }

  private void attachObserver() {
    ActivationObserver observer = executor.environment.observers().createObserver(this);
    if (observer != null) {
      getExtras().observer = observer;
    }
  }

  private void handleLifecycle(Input input) {
    if (input instanceof Input.Start start) {
      start(start);
    } else if (input instanceof Input.Stop stop) {
      end(stop.reason, stop.winner, null, null);
    } else if (input instanceof HandOver handOver && !handOver.isFinished()) {
      getExtras().handOver = handOver.replace(getExtras().handOver);
    } else if (input instanceof Input.HandOverTimeout timeout && !timeout.handOver.isFinished()) {
      timeout.handOver.isOverdue = true;
      getExtras().handOver = timeout.handOver.replace(getExtras().handOver);
    } else if (input instanceof Input.ClaimCheck check && phase != ENDED) {
      check.checkClaim(this);
    } else if (input instanceof Input.Suspend && phase == RUNNING) {
      setPhase(SUSPENDED);
      Objects.requireNonNull(actor).onSuspend(this);
    } else if (input instanceof Input.Resume && phase == SUSPENDED) {
      setPhase(RUNNING);
      Objects.requireNonNull(actor).onResume(this);
    }
  }

  private void start(Input.Start start) {
    setPhase(RUNNING);
    actor = StateImport.createActor(this, start);
    if (start.state != null) {
      actor = StateImport.restoreState(this, actor, start.state, start.arrival);
    }
    if (start.claim != null) {
      getLocal(StoreClaim.class, StoreClaim::new).encoded = start.claim;
    }
    runAsStart(() -> Objects.requireNonNull(actor).onStart(this, start.reason));
    // An actor that stops here has run. On demand, each successor would leave the same message.
    if ((!isStopRequested || start.reason != StartReason.ON_DEMAND)
        && (extras == null || extras.claim == null || !extras.claim.isStartDeferred)) {
      emit(new Output.Started());
    }
  }

  /** Replaces an actor whose state is refused, so that it gets no stop callback. */
  void replaceActor(@Nullable Actor<M, R> holder) {
    actor = holder;
  }

  void end(
      StopReason reason, @Nullable Owner winner, byte @Nullable [] state, @Nullable String cause) {
    if (phase == ENDED) {
      return;
    }
    phase = ENDED;
    canSend &= reason != StopReason.LOST;
    if (extras != null && extras.handOver != null) {
      extras.handOver.withdrawRefusals();
    }
    Actor<M, R> stopping = actor;
    if (stopping != null) {
      runStopCallback(() -> stopping.onStop(this, reason, winner));
    }
    if (extras != null && extras.claim != null && extras.claim.stopWaiter != null) {
      phase = RUNNING;
      extras.claim.startStopWaiter(this, reason, state, cause);
      return;
    }
    for (int index = 0; extras != null && index < extras.locals.size(); index++) {
      runStopCallback(extras.locals.get(index)::onStop);
    }
    canSend = false;
    actor = null;
    emit(new Output.Stopped(reason, state, cause, extras == null ? null : extras.claim));
    if (extras != null) {
      // A pending call or a departure still references this activation.
      extras.locals.clear();
      extras.claim = null;
      extras.importRemainder = null;
      extras.observer = null;
      extras.deferredInputs = null;
    }
  }

  private void runStopCallback(Runnable callback) {
    try {
      callback.run();
    } catch (Throwable failure) {
      reportFailure(toString(), failure);
    }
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
        if (!isCancelled && phase != ENDED) {
          checkOwnTurn();
          isCancelled = true;
          state.messageHoldCount -= messageHoldCount;
          state.holdCount -= moveHoldCount;
          endListener.run();
        }
      }
    };
  }

  private void setPhase(byte next) {
    phase = next;
    canSend = next == RUNNING;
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
