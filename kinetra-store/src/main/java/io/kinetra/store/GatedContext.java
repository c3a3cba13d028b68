package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.Tick;
import io.kinetra.api.Watcher;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.InputWork;
import io.kinetra.core.actor.RetryTimers;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.callback.CallbackBinder;
import io.kinetra.core.codec.StreamStamp;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A context that puts every output into an {@link OutputGate}, and wraps every callback. */
abstract class GatedContext<M, R> implements ActorContext<M, R>, CallbackBinder {
  final ActorContext<M, R> context;
  final OutputGate gate;
  private int pendingCallCount;

  private boolean isStarting;

  /** Whether another actor's callback has used this context since the last own one. */
  boolean hasExternalChange;

  /** That of the running input. */
  @Nullable InputWork inputWork;

  /** Set while an exception may free an idempotency key. */
  @Nullable KeyRollback keyRollback;

  GatedContext(ActorContext<M, R> context) {
    this.context = context;
    gate = new OutputGate(context, this::beginChange);
  }

  /** Runs application code, and then decides on the outputs that it has added to the gate. */
  abstract void runCallback(Runnable callback);

  final boolean isAwaitingOutcome() {
    return pendingCallCount > 0;
  }

  final boolean isHoldingMessages() {
    return context instanceof Activation<?, ?> activation && activation.isHoldingMessages();
  }

  final boolean hasWaitingCaller() {
    return context instanceof Activation<?, ?> activation && activation.hasWaitingCaller();
  }

  /**
   * Precedes each change of the state or the gate. It throws on a wrong thread. In another actor's
   * callback, it schedules an own one, whose end completes the change.
   */
  final void beginChange() {
    StoreClaim.checkAccess(context);
    if (!isInOwnCallback() && !hasExternalChange) {
      hasExternalChange = true;
      context.schedule(0, (StoreClaim.Task) () -> runCallback(() -> {}));
    }
  }

  final boolean isInOwnCallback() {
    return !(context instanceof Activation<?, ?> activation) || activation.isInTurn();
  }

  final Reply<R> wrapReply(Reply<R> reply) {
    return new Reply<>() {
      @Override
      public void send(R value) {
        addOutput(getSelf().kind().replyCodec(), value, reply::send, reply);
      }

      @Override
      public boolean isRequest() {
        return reply.isRequest();
      }

      @Override
      public void fail(String cause) {
        gate.addOutput(() -> reply.fail(cause), reply, cause.length());
      }

      @Override
      public void refuse(Refusal reason, String detail) {
        gate.addOutput(() -> reply.refuse(reason, detail), reply, detail.length());
      }
    };
  }

  @Override
  public final void publish(R update) {
    addOutput(getSelf().kind().replyCodec(), update, context::publish, null);
  }

  @Override
  public final <T> boolean tell(ActorRef<T, ?> target, T message) {
    tellOrDrop(target, message);
    return true;
  }

  @Override
  public final <T> void tellOrDrop(ActorRef<T, ?> target, T message) {
    Codec<T> codec = target.kind().messageCodec();
    byte[] bytes = Codecs.toBytes(codec, message);
    gate.addMessage(
        () -> context.tellOrDrop(target, Codecs.fromBytes(codec, bytes)),
        cause -> dropMessage(target, Codecs.fromBytes(codec, bytes), Refusal.UNAVAILABLE, cause),
        bytes.length);
  }

  @Override
  public final <T, U> void ask(ActorRef<T, U> target, T message, Consumer<Outcome<U>> callback) {
    Consumer<Outcome<U>> bound = bindCall(callback);
    addOutput(
        target.kind().messageCodec(),
        message,
        bindStart(copy -> context.ask(target, copy, bound)),
        null);
    gate.markCall();
  }

  @Override
  public final <T, U> void ask(
      ActorRef<T, U> target, T message, Duration timeout, Consumer<Outcome<U>> callback) {
    Consumer<Outcome<U>> bound = bindCall(callback);
    addOutput(
        target.kind().messageCodec(),
        message,
        bindStart(copy -> context.ask(target, copy, timeout, bound)),
        null);
    gate.markCall();
  }

  @Override
  public final <T, U> void askOnce(
      ActorRef<T, U> target, String idempotencyKey, T message, Consumer<Outcome<U>> callback) {
    StreamStamp unusedStamp =
        StreamStamp.forKey("", idempotencyKey); // It throws for an invalid key.
    Consumer<Outcome<U>> bound = bindCall(callback);
    addOutput(
        target.kind().messageCodec(),
        message,
        bindStart(copy -> context.askOnce(target, idempotencyKey, copy, bound)),
        null);
    gate.markCall();
  }

  @Override
  public final <I, O> void runEffect(Effect<I, O> effect, I input, Consumer<Outcome<O>> callback) {
    Consumer<Outcome<O>> bound = bindCall(callback);
    addOutput(
        effect.inputCodec(),
        input,
        bindStart(copy -> context.runEffect(effect, copy, bound)),
        null);
    gate.markCall();
  }

  @Override
  public final void create(
      ActorRef<?, ?> target, Placement placement, Consumer<Outcome<Owner>> callback) {
    Consumer<Outcome<Owner>> bound = bindCall(callback);
    Consumer<Placement> start = bindStart(value -> context.create(target, value, bound));
    gate.addOutput(() -> start.accept(placement), null, 0);
    gate.markCall();
  }

  @Override
  public final void lookup(ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback) {
    Consumer<Outcome<Owner>> bound = bindCallback(callback);
    Consumer<ActorRef<?, ?>> start = bindStart(value -> context.lookup(value, bound));
    gate.addOutput(() -> start.accept(target), null, 0);
    if (keyRollback != null) {
      keyRollback.addLookup();
    }
  }

  @Override
  public final <U> Cancellable watch(ActorRef<?, U> target, Watcher<U> watcher) {
    checkSubscriptionAllowed();
    GatedWatch<U> watch = new GatedWatch<>(watcher);
    Runnable start = () -> watch.start(target);
    gate.addOutput(isStarting ? () -> context.runAsStart(start) : start, null, 0);
    return watch;
  }

  @Override
  public final Cancellable schedule(long delayNanos, Runnable task) {
    return inputWork == null || isStarting
        ? context.schedule(delayNanos, () -> runCallback(task))
        : inputWork.startTimer(
            delayNanos, task, bound -> context.schedule(delayNanos, bound), this::runCallback);
  }

  @Override
  public final Cancellable scheduleAtFixedRate(long periodNanos, Tick tick) {
    checkSubscriptionAllowed();
    return context.scheduleAtFixedRate(
        periodNanos,
        (skippedCount, latenessNanos) -> runCallback(() -> tick.run(skippedCount, latenessNanos)));
  }

  @Override
  public final Cancellable holdMessages() {
    return context.holdMessages();
  }

  @Override
  public final Cancellable holdOneWayMessages(String refusalDetail) {
    return context.holdOneWayMessages(refusalDetail);
  }

  @Override
  public final void setDrainGracePeriod(Duration period) {
    context.setDrainGracePeriod(period);
  }

  @Override
  public final void placeNear(ActorRef<?, ?> anchor) {
    context.placeNear(anchor);
  }

  @Override
  public final void runAsStart(Runnable task) {
    boolean wasStarting = isStarting;
    isStarting = true;
    try {
      context.runAsStart(task);
    } finally {
      isStarting = wasStarting;
    }
  }

  @Override
  public final <T> void dropMessage(
      ActorRef<T, ?> target, T message, Refusal reason, String detail) {
    context.dropMessage(target, message, reason, detail);
  }

  @Override
  public final Cancellable holdMigration() {
    return context.holdMigration();
  }

  @Override
  public final <T extends ActorLocal> T getLocal(Class<T> type, Supplier<T> factory) {
    return context.getLocal(type, factory);
  }

  @Override
  public final ActorRef<M, R> getSelf() {
    return context.getSelf();
  }

  @Override
  public final long getFencingToken() {
    return context.getFencingToken();
  }

  @Override
  public final void raiseFencingTokenFloor(long token) {
    context.raiseFencingTokenFloor(token);
  }

  @Override
  public final long getClusterId() {
    return context.getClusterId();
  }

  @Override
  public final long getNanoTime() {
    return context.getNanoTime();
  }

  @Override
  public final Instant getWallTime() {
    return context.getWallTime();
  }

  @Override
  public final RandomGenerator getRandom() {
    return context.getRandom();
  }

  @Override
  public final String getNodeAddress() {
    return context.getNodeAddress();
  }

  @Override
  public final boolean isReady() {
    return context.isReady();
  }

  @Override
  public final <T> Consumer<T> bindToInput(Consumer<T> callback) {
    return inputWork == null || isStarting ? callback : inputWork.bindCallback(callback);
  }

  @Override
  public final Runnable bindToTrace(Runnable task) {
    return CallbackBinder.of(context).bindToTrace(task);
  }

  @Override
  public final boolean tryScheduleRetry(long delayNanos, Runnable attempt, Runnable abortTask) {
    if (!(context instanceof Activation<?, ?> activation)) {
      return false;
    }
    Consumer<Runnable> runner = countAsPending(Runnable::run);
    RetryTimers.scheduleRetry(
        activation, this, delayNanos, () -> runner.accept(attempt), () -> runner.accept(abortTask));
    return true;
  }

  /** Keeps the actor from passivating until the result has run, which it must do once. */
  final <T> Consumer<T> countAsPending(Consumer<T> callback) {
    pendingCallCount++;
    return value -> {
      pendingCallCount--;
      callback.accept(value);
    };
  }

  private void checkSubscriptionAllowed() {
    if (inputWork != null && !isStarting) {
      inputWork.checkAllowed();
    }
  }

  /** Holds the encoded value, because a later callback may change a mutable one. */
  private <T> void addOutput(
      Codec<T> codec, T value, Consumer<T> sender, @Nullable Reply<?> reply) {
    byte[] bytes = Codecs.toBytes(codec, value);
    gate.addOutput(() -> sender.accept(Codecs.fromBytes(codec, bytes)), reply, bytes.length);
  }

  /** Keeps a call restartable although the gate starts it in a later callback. */
  private <T> Consumer<T> bindStart(Consumer<T> start) {
    return isStarting || StoreClaim.isInRestartableChain(context)
        ? value -> context.runAsStart(() -> start.accept(value))
        : start;
  }

  /** Like {@link #bindCallback}, for a call that has an effect unless it is refused. */
  private <T> Consumer<Outcome<T>> bindCall(Consumer<Outcome<T>> callback) {
    Consumer<Outcome<T>> bound = bindCallback(callback);
    KeyRollback rollback = keyRollback;
    if (rollback == null) {
      return bound;
    }
    rollback.addCall();
    return outcome -> {
      rollback.handleOutcome(outcome);
      bound.accept(outcome);
    };
  }

  private <T> Consumer<T> bindCallback(Consumer<T> callback) {
    StoreClaim.checkAccess(context);
    Consumer<T> bound = bindToInput(callback);
    return countAsPending(outcome -> runCallback(() -> bound.accept(outcome)));
  }

  /**
   * A watch that begins after the outputs before it, such as the message that starts its target.
   */
  private final class GatedWatch<U> implements Watcher<U>, Cancellable {
    private final Watcher<U> watcher;
    private @Nullable Cancellable started;
    private boolean isCancelled;

    GatedWatch(Watcher<U> watcher) {
      this.watcher = watcher;
    }

    void start(ActorRef<?, U> target) {
      started = isCancelled ? null : context.watch(target, this);
    }

    @Override
    public void cancel() {
      isCancelled = true;
      if (started != null) {
        started.cancel();
      }
    }

    @Override
    public void onAttached(Owner owner) {
      runCallback(() -> watcher.onAttached(owner));
    }

    @Override
    public void onUpdate(long fencingToken, long sequence, U update) {
      runCallback(() -> watcher.onUpdate(fencingToken, sequence, update));
    }

    @Override
    public void onMalformedUpdate(long fencingToken, long sequence) {
      runCallback(() -> watcher.onMalformedUpdate(fencingToken, sequence));
    }

    @Override
    public void onTerminated() {
      runCallback(watcher::onTerminated);
    }
  }
}
