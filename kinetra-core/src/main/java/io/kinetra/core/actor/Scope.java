package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codec;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartFailedException;
import io.kinetra.api.Tick;
import io.kinetra.api.Watcher;
import io.kinetra.core.callback.CallbackBinder;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.TraceParent;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ViewNumbers;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one implementation of {@link ActorSystem}, on behalf of either an activation or the node. */
abstract class Scope implements ActorSystem, CallbackBinder {
  private static final long MAX_DURATION_NANOS = 1L << 60;
  private static final int MAX_CAUSE_LENGTH = 1_000;

  /** The executor that runs this scope's code, or ran it last. */
  ActorExecutor executor;

  Scope(ActorExecutor executor) {
    this.executor = executor;
  }

  /** Returns whether messages, updates and effects may leave now. */
  abstract boolean canSend();

  /** Passes {@code output} towards the data loop; returns false if it is known to be refused. */
  abstract boolean emit(Output output);

  /**
   * Throws unless the calling thread may use this scope. Every operation calls it before it changes
   * anything, because the executor's buffers are shared with other scopes.
   */
  public void checkAccess() {
    if (!executor.isCurrentThread()) {
      throw new IllegalStateException(
          "an actor's context or reply, or the node's ActorSystem, was used on a thread that does not run its callbacks; use an effect or KinetraNode.execute");
    }
  }

  /**
   * Returns whether it has sent {@code call} with what {@link #encode} wrote, without an output.
   */
  boolean trySendEncoded(Call<?> call) {
    return false;
  }

  /** Counts the calls that have no outcome yet. */
  void addPendingCalls(int delta) {}

  /** Returns whether {@code call} must not start, because this scope ends before its outcome. */
  boolean isCallRefused(Call<?> call) {
    return false;
  }

  /** Returns whether {@code failure} was reported before it reached the runtime. */
  boolean isReported(Throwable failure) {
    return false;
  }

  /** Counts the timers and watches that a move would end for good. */
  void addUnmovableSubscriptions(int delta) {}

  @Override
  public final String getNodeAddress() {
    return executor.environment.nodeAddress();
  }

  @Override
  public final long getClusterId() {
    return executor.getClusterId();
  }

  @Override
  public final void raiseFencingTokenFloor(long token) {
    checkAccess();
    int unusedViewNumber = ViewNumbers.toViewFloor(token); // It throws for an invalid token.
    emit(new Output.RaiseTokenFloor(token));
  }

  @Override
  public final <M> boolean tell(ActorRef<M, ?> target, M message) {
    checkAccess();
    return canSend()
        && encode(target.kind().messageCodec(), message) == null
        && emit(
            new Output.Tell(
                target, executor.takeEncoded(), false, StreamStamp.addTrace(null, executor.trace)));
  }

  @Override
  public final <M, R> void ask(ActorRef<M, R> target, M message, Consumer<Outcome<R>> callback) {
    askWithin(target, message, executor.environment.requestTimeoutNanos(), callback);
  }

  @Override
  public final <M, R> void ask(
      ActorRef<M, R> target, M message, Duration timeout, Consumer<Outcome<R>> callback) {
    askWithin(target, message, checkDuration("timeout", timeout.toNanos(), 1), callback);
  }

  @Override
  public final <M, R> void askOnce(
      ActorRef<M, R> target, String idempotencyKey, M message, Consumer<Outcome<R>> callback) {
    KeyedCall.start(this, target, StreamStamp.forKey("", idempotencyKey), message, callback);
  }

  /**
   * Sends one transmission of a numbered input; {@code stamp} has its header, and the result is an
   * {@link InputAck}.
   */
  public final void sendInput(
      ActorRef<?, ?> target,
      StreamStamp stamp,
      byte[] payload,
      Consumer<Outcome<byte[]>> callback) {
    checkAccess();
    Call<byte[]> call =
        new Call<>(
            Call.Type.ASK, target, executor.environment.requestTimeoutNanos(), null, callback);
    call.stamp = stamp;
    call.payload = payload;
    if (!canSend()) {
      call.setOutcome(new Outcome.Refused<>(Refusal.UNAVAILABLE));
    }
    addPendingCalls(1);
    emit(call);
  }

  @Override
  public final void create(
      ActorRef<?, ?> target, Placement placement, Consumer<Outcome<Owner>> callback) {
    requestOwner(
        placement == Placement.LOCAL ? Call.Type.CREATE_LOCALLY : Call.Type.CREATE,
        target,
        callback);
  }

  @Override
  public final void lookup(ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback) {
    requestOwner(Call.Type.LOOKUP, target, callback);
  }

  @Override
  public final <R> Cancellable watch(ActorRef<?, R> target, Watcher<R> watcher) {
    checkAccess();
    Objects.requireNonNull(target, "target");
    Objects.requireNonNull(watcher, "watcher");
    Watch<R> watch = new Watch<>(this, target, watcher);
    emit(watch);
    return watch;
  }

  @Override
  public final Cancellable schedule(long delayNanos, Runnable task) {
    checkAccess();
    long dueNanos = checkDuration("delayNanos", delayNanos, 0) + getNanoTime();
    Objects.requireNonNull(task, "task");
    InputWork work = findInputWork();
    return work == null || task instanceof StoreClaim.Task
        ? new Timer(this, 0, task).startAt(dueNanos)
        : work.startTimer(
            delayNanos, task, bound -> new Timer(this, 0, bound).startAt(dueNanos), Runnable::run);
  }

  @Override
  public final Cancellable scheduleAtFixedRate(long periodNanos, Tick tick) {
    checkAccess();
    return new Timer(
            this,
            checkDuration("periodNanos", periodNanos, 1),
            Objects.requireNonNull(tick, "tick"))
        .startAt(getNanoTime() + periodNanos);
  }

  @Override
  public final <I, O> void runEffect(Effect<I, O> effect, I input, Consumer<Outcome<O>> callback) {
    startCall(
        new Call<>(
            Call.Type.EFFECT, effect, effect.timeout().toNanos(), effect.outputCodec(), callback),
        effect.inputCodec(),
        input);
  }

  /** Runs the callback of a call, a timer or a watch; returns false for any other input. */
  final boolean tryRunCallback(Input input) {
    if (input instanceof Call<?> call) {
      addPendingCalls(-1);
      executor.restartableScope = call.isRestartable ? this : null;
      try {
        call.runCallback(this);
      } finally {
        executor.restartableScope = null;
      }
    } else if (input instanceof Input.Expiry expiry) {
      expiry.timer.handleExpiry();
    } else if (input instanceof Input.Update update) {
      update.watch.handleUpdate(update);
    } else if (input instanceof Input.WatchChange change) {
      change.watch.handleChange(change.owner);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Encodes {@code value} for {@link ActorExecutor#takeEncoded}; returns null, or why it cannot be
   * sent.
   */
  final <T> @Nullable Refusal encode(Codec<T> codec, T value) {
    return encode(codec, value, executor.environment.maxMessageBytes());
  }

  private <T> @Nullable Refusal encode(Codec<T> codec, T value, long maxBytes) {
    if (executor.isEncoding) {
      throw new IllegalStateException("Codec.encode must not send a message, reply or update");
    }
    WireWriter writer = executor.writer.clear();
    try {
      executor.isEncoding = true;
      try {
        codec.encode(value, writer);
      } finally {
        executor.isEncoding = false;
      }
    } catch (Throwable failure) {
      executor.codecFailure = reportFailure("encoder", failure);
      return Refusal.MALFORMED;
    }
    if (writer.getLength() > maxBytes) {
      return Refusal.TOO_LARGE;
    }
    return executor.isOutputFull() ? Refusal.OVERLOADED : null;
  }

  /** Returns the decoded value, or null after it has set {@link ActorExecutor#codecFailure}. */
  final <T> @Nullable T tryDecode(Codec<T> codec, byte[] payload) {
    try {
      return Objects.requireNonNull(
          codec.decode(executor.reader.wrap(payload)), "the codec returned null");
    } catch (Throwable failure) {
      executor.codecFailure = reportFailure("decoder", failure);
      return null;
    }
  }

  /**
   * Reports an exception from application code and returns its text. The loss of the thread is not
   * one actor's failure, so it goes on to the driver. So does the second {@link OutOfMemoryError}
   * that an exhausted heap causes here.
   */
  final String reportFailure(String subject, Throwable failure) {
    if (failure instanceof ThreadAbandonedError) {
      throw (Error) failure;
    }
    if (failure instanceof OutOfMemoryError) {
      executor.environment.threads().releaseHeapReserve();
    }
    if (!isReported(failure)) {
      emit(new Output.Failure(subject, failure));
    }
    return truncateCause(
        FailureText.describe(
            failure instanceof StartFailedException ? failure.getCause() : failure));
  }

  static String truncateCause(String cause) {
    return cause.length() <= MAX_CAUSE_LENGTH ? cause : cause.substring(0, MAX_CAUSE_LENGTH);
  }

  private <M, R> void askWithin(
      ActorRef<M, R> target, M message, long timeoutNanos, Consumer<Outcome<R>> callback) {
    startCall(
        new Call<>(Call.Type.ASK, target, timeoutNanos, target.kind().replyCodec(), callback),
        target.kind().messageCodec(),
        message);
  }

  final <P> void startCall(Call<?> call, Codec<P> codec, P payload) {
    checkAccess();
    bindCall(call);
    long maxBytes = executor.environment.maxMessageBytes() + call.getExtraBytes();
    Refusal refusal =
        canSend() || call.isRetention() ? encode(codec, payload, maxBytes) : Refusal.UNAVAILABLE;
    if (refusal == null) {
      if (trySendEncoded(call)) {
        return;
      }
      if (!call.isCallOf(ReplicaEffects.REPLICATE) || !executor.tryLendEncoded(this, call)) {
        call.payload = executor.takeEncoded();
      }
    }
    emitCall(call, refusal);
  }

  @Override
  public final <T> Consumer<T> bindToInput(Consumer<T> callback) {
    InputWork work = findInputWork();
    return work == null ? callback : work.bindCallback(callback);
  }

  @Override
  public final Runnable bindToTrace(Runnable task) {
    TraceParent trace = executor.trace;
    return trace == null ? task : () -> Tracing.runInTrace(this, trace, task);
  }

  private @Nullable InputWork findInputWork() {
    InputWork work = executor.inputWork;
    return work != null && work.isOf(this) && !equals(executor.startingScope) ? work : null;
  }

  private <T> void bindCall(Call<T> call) {
    // One write of the store serves many inputs, and starts the next.
    if (executor.inputWork != null && !call.isStoreCall()) {
      call.wrapCallback(this::bindToInput);
    }
    if (executor.trace != null) {
      Tracing.traceCall(this, call, executor.trace);
    }
  }

  /** Returns whether a successor would begin the calls of the running callback again. */
  final boolean isRestartable() {
    return equals(executor.startingScope) || equals(executor.restartableScope);
  }

  private void emitCall(Call<?> call, @Nullable Refusal refusal) {
    call.isRestartable = isRestartable() && !call.isStoreCall();
    if (refusal != null) {
      call.setOutcome(new Outcome.Refused<>(refusal));
    } else if (isCallRefused(call)) {
      call.setOutcome(
          new Outcome.Refused<>(Refusal.UNAVAILABLE, "the caller is stopping for a drain"));
    }
    addPendingCalls(1);
    emit(call);
  }

  private void requestOwner(
      Call.Type type, ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback) {
    checkAccess();
    Call<Owner> call =
        new Call<>(type, target, executor.environment.requestTimeoutNanos(), null, callback);
    bindCall(call);
    emitCall(call, canSend() ? null : Refusal.UNAVAILABLE);
  }

  private static long checkDuration(String name, long nanos, long minNanos) {
    if (nanos < minNanos || nanos > MAX_DURATION_NANOS) {
      throw new IllegalArgumentException(
          name + "=" + nanos + " ns must be between " + minNanos + " and " + MAX_DURATION_NANOS);
    }
    return nanos;
  }
}
