package io.kinetra.core.actor;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import org.jspecify.annotations.Nullable;

/** The return path of one delivered message. */
final class ReplyChannel<R> implements Reply<R> {
  private final Activation<?, R> activation;

  /** Null for a one-way message, and once the request has its answer. */
  private Input.@Nullable Message request;

  private boolean isDeferred;

  ReplyChannel(Activation<?, R> activation, Input.Message message) {
    this.activation = activation;
    request = message.isRequest() ? message : null;
  }

  /** Notes that the handler has returned, so that a move waits for a later reply. */
  void handleReturn() {
    if (request != null) {
      isDeferred = true;
      activation.addOpenReply(
          Math.max(
              request.getTimeoutNanos(), activation.executor.environment.requestTimeoutNanos()));
    }
  }

  @Override
  public void send(R value) {
    Input.Message open = request;
    if (open == null || !activation.canSend()) {
      return;
    }
    Refusal refusal = activation.encode(activation.getKind().replyCodec(), value);
    if (refusal == null) {
      complete(new Output.Answer(open, activation.executor.takeEncoded()));
    } else {
      String cause = "the reply cannot be sent: " + refusal;
      activation.reportFailure(activation.toString(), new IllegalArgumentException(cause));
      fail(refusal == Refusal.MALFORMED ? cause + ", " + activation.executor.codecFailure : cause);
    }
  }

  @Override
  public void fail(String cause) {
    reject(new Outcome.Unknown<>(Scope.truncateCause(cause), true));
  }

  @Override
  public void refuse(Refusal reason, String detail) {
    reject(new Outcome.Refused<>(reason, Scope.truncateCause(detail)));
  }

  private void reject(Outcome<?> outcome) {
    if (request != null && activation.canSend()) {
      complete(new Output.Rejection(request, outcome));
    }
  }

  private void complete(Output output) {
    request = null;
    if (isDeferred) {
      activation.removeOpenReply();
    }
    activation.emit(output);
  }
}
