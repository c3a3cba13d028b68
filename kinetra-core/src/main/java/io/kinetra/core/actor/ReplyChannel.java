package io.kinetra.core.actor;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.core.codec.StreamStamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The return path of one delivered message. */
final class ReplyChannel<R> implements Reply<R> {
  private final Activation<?, R> activation;

  /** Null once the message has its answer. */
  private Input.@Nullable Message request;

  private final boolean isRequest;
  private boolean isDeferred;
  private long deadlineNanos;

  private ReplyChannel(Activation<?, R> activation, Input.Message message) {
    this.activation = activation;
    request = message;
    isRequest = message.isRequest();
  }

  /** Passes {@code message} to the actor, which fails if its handler throws. */
  static <M, R> void deliver(Activation<M, R> activation, Input.Message message) {
    ReplyChannel<R> reply = new ReplyChannel<>(activation, message);
    StreamStamp stamp = message.getStamp();
    try {
      if (stamp == null) {
        runHandler(activation, message, reply);
      } else if (stamp.trace() == null) {
        deliverStamped(activation, message, stamp, reply);
      } else {
        Tracing.runHandler(
            activation,
            message,
            stamp.trace(),
            () -> deliverStamped(activation, message, stamp, reply));
      }
      reply.handleReturn();
    } catch (Throwable failure) {
      String cause = activation.reportFailure(activation.toString(), failure);
      reply.fail(cause);
      UndecodedActor.endUnlessHeld(activation, failure, cause);
    }
  }

  private static <M, R> void deliverStamped(
      Activation<M, R> activation,
      Input.Message message,
      StreamStamp stamp,
      ReplyChannel<R> reply) {
    if (stamp.input() != null) {
      NumberedInput.deliver(activation, reply, message.getPayload(), stamp);
    } else if (!tryAdvanceEpoch(activation, stamp)) {
      reply.refuse(Refusal.UNAVAILABLE, StreamStamp.SUPERSEDED_DETAIL);
    } else {
      runHandler(activation, message, reply);
    }
  }

  /** The watermarks of an actor that is not durable go into its checkpoints, if it saves any. */
  private static boolean tryAdvanceEpoch(Activation<?, ?> activation, StreamStamp stamp) {
    if (activation.getActor() instanceof SessionKeeper<?, ?> keeper) {
      return keeper.tryAdvanceEpoch(stamp);
    }
    if (!InputSessions.isChecked(activation, stamp)
        || (stamp.retentionSeconds() == 0 && InputSessions.find(activation) == null)) {
      return true;
    }
    return activation
        .getLocal(InputSessions.class, InputSessions::new)
        .tryAdvanceEpoch(stamp, activation.getWallTime().getEpochSecond());
  }

  private static <M, R> void runHandler(
      Activation<M, R> activation, Input.Message message, Reply<R> reply) {
    M value = activation.tryDecode(activation.getKind().messageCodec(), message.getPayload());
    if (value == null) {
      reply.refuse(
          Refusal.MALFORMED,
          "the host cannot decode the message: " + activation.executor.codecFailure);
    } else {
      Objects.requireNonNull(activation.getActor()).onMessage(activation, value, reply);
    }
  }

  /** Notes that the handler has returned, so that a move waits for a later reply. */
  private void handleReturn() {
    if (isRequest && request != null) {
      isDeferred = true;
      request.isReplyDeferred = true;
      long timeoutNanos = request.getTimeoutNanos();
      deadlineNanos =
          activation.getNanoTime()
              + (timeoutNanos > 0
                  ? timeoutNanos
                  : activation.executor.environment.requestTimeoutNanos());
      activation.addOpenReply(deadlineNanos);
    }
  }

  @Override
  public void send(R value) {
    activation.checkAccess();
    Input.Message open = request;
    if (!isRequest || open == null || !activation.canSend()) {
      return;
    }
    Refusal refusal = activation.encode(activation.getKind().replyCodec(), value);
    if (refusal == null) {
      close();
      activation.emitReply(open);
    } else {
      String cause = "the reply cannot be sent: " + refusal;
      activation.reportFailure(activation.toString(), new IllegalArgumentException(cause));
      fail(refusal == Refusal.MALFORMED ? cause + ", " + activation.executor.codecFailure : cause);
    }
  }

  /** Answers a request with {@code payload} in place of an encoded reply. */
  void sendEncoded(byte[] payload) {
    if (request != null && activation.canSend()) {
      complete(new Output.Answer(request, payload));
    }
  }

  @Override
  public void fail(String cause) {
    activation.checkAccess();
    reject(new Outcome.Unknown<>(Scope.truncateCause(cause), true));
  }

  @Override
  public void refuse(Refusal reason, String detail) {
    activation.checkAccess();
    Outcome.Refused<?> refusal = new Outcome.Refused<>(reason, Scope.truncateCause(detail));
    if (!isRequest && request != null) {
      complete(new Output.Drop(activation.getKey(), request.getPayload(), refusal));
    } else {
      reject(refusal);
    }
  }

  @Override
  public boolean isRequest() {
    return isRequest;
  }

  private void reject(Outcome<?> outcome) {
    if (isRequest && request != null && activation.canSend()) {
      complete(new Output.Rejection(request, outcome));
    }
  }

  private void complete(Output output) {
    close();
    activation.emit(output);
  }

  private void close() {
    request = null;
    if (isDeferred) {
      activation.removeOpenReply(deadlineNanos);
    }
  }
}
