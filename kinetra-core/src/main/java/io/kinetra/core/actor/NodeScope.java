package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.random.SeededRandom;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The scope of code that belongs to no actor, such as a gateway. It runs on the data loop's thread,
 * with or without a lease, and an exception is reported and has no other effect.
 */
public final class NodeScope extends Scope {
  private static final String SUBJECT = "node callback";

  private final DirectPort port;
  private final SeededRandom random;

  public NodeScope(ActorExecutor serialExecutor) {
    super(serialExecutor);
    port = serialExecutor.getPort();
    random = new SeededRandom(serialExecutor.environment.randomSeed());
  }

  public void runTask(long nowNanos, Consumer<ActorSystem> task) {
    executor.bindThread();
    executor.nowNanos = nowNanos;
    try {
      task.accept(this);
    } catch (Throwable failure) {
      reportFailure(SUBJECT, failure);
    }
  }

  public void runCallback(long nowNanos, Input input) {
    executor.bindThread();
    executor.nowNanos = nowNanos;
    try {
      tryRunCallback(input);
    } catch (Throwable failure) {
      reportFailure(SUBJECT, failure);
    }
  }

  /**
   * Like {@link #tell}, but returns null if {@code message} is accepted, or else the reason.
   *
   * @param stamp the stream for which this node sends, or null
   */
  public <M> @Nullable Refusal sendOneWay(
      ActorRef<M, ?> target, M message, @Nullable StreamStamp stamp) {
    checkAccess();
    Refusal refusal = encode(target.kind().messageCodec(), message);
    if (refusal != null) {
      return refusal;
    }
    return emit(new Output.Tell(target, executor.takeEncoded(), false, stamp))
        ? null
        : port.getLastNodeRefusal();
  }

  /** Returns the {@code firstId} that covers the messages that this node sends from now on. */
  public long getNextMessageId() {
    return port.getNextMessageId();
  }

  /**
   * Returns whether a one-way message to {@code target} from {@code firstId} on may have reached no
   * host. The result is final once a lookup behind those messages has been answered.
   */
  public boolean mayHaveLostOneWayMessage(ActorRef<?, ?> target, long firstId) {
    return port.mayHaveLostOneWayMessage(target.key(), firstId);
  }

  /**
   * Like {@link #ask}, for the stream, idempotency key or trace of {@code stamp} unless that is
   * null.
   */
  public <M, R> void sendRequest(
      ActorRef<M, R> target,
      M message,
      @Nullable StreamStamp stamp,
      Consumer<Outcome<R>> callback) {
    if (stamp != null && stamp.trace() != null) {
      StreamStamp untraced =
          new StreamStamp(
              stamp.streamId(), stamp.epoch(), stamp.retentionSeconds(), stamp.input(), null);
      Tracing.runInTrace(
          this, stamp.trace(), () -> sendRequest(target, message, untraced, callback));
      return;
    }
    if (stamp != null && stamp.input() != null) {
      KeyedCall.start(this, target, stamp, message, callback);
      return;
    }
    long timeoutNanos = executor.environment.requestTimeoutNanos();
    Call<R> call =
        new Call<>(Call.Type.ASK, target, timeoutNanos, target.kind().replyCodec(), callback);
    call.stamp = stamp;
    startCall(call, target.kind().messageCodec(), message);
  }

  /** Returns the encoded {@code message}, or why it cannot be sent. */
  public <M> Outcome<byte[]> encodeMessage(ActorRef<M, ?> target, M message) {
    checkAccess();
    Refusal refusal = encode(target.kind().messageCodec(), message);
    return refusal == null
        ? new Outcome.Ok<>(executor.takeEncoded(), "", 0)
        : new Outcome.Refused<>(refusal);
  }

  /** Reads the clock only when asked, because no lease check precedes the node's callbacks. */
  @Override
  public long getNanoTime() {
    return executor.environment.clock().readNanos();
  }

  @Override
  public Instant getWallTime() {
    return Instant.ofEpochSecond(0, getNanoTime() + port.getWallOffsetNanos());
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean isReady() {
    return port.isReady();
  }

  @Override
  boolean canSend() {
    return true;
  }

  @Override
  boolean trySendEncoded(Call<?> call) {
    return call.type == Call.Type.ASK
        && executor.writer.getLength() <= ActorExecutor.MAX_RETAINED_BUFFER_BYTES
        && port.trySendNow(call, executor.writer);
  }

  @Override
  boolean emit(Output output) {
    return port.releaseNow(null, output);
  }
}
