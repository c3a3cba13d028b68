package io.kinetra.core.actor;

import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.core.data.DataPlane;

/** The return path of one delivered message. */
final class ReplyChannel<R> implements Reply<R> {
  private final Activation<?, R> activation;
  private final int callerSlot;
  private final int callerGeneration;
  private final int hostGeneration;

  /** The request's id, or 0 if no answer is expected any more. */
  private long id;

  ReplyChannel(Activation<?, R> activation, int callerSlot, long id) {
    DataPlane plane = activation.getRuntime().plane;
    this.activation = activation;
    this.callerSlot = callerSlot;
    this.id = id;
    callerGeneration = plane.getView().getGeneration(callerSlot);
    hostGeneration = plane.getState().generation();
  }

  @Override
  public void send(R value) {
    ActorRuntime runtime = activation.getRuntime();
    if (!isOpen() || !activation.canSend() || runtime.plane.getLinks().isBacklogged(callerSlot)) {
      return;
    }
    runtime.responder.beginReply(id, activation.getFencingToken());
    Refusal refusal = runtime.plane.appendPayload(activation.getKind().replyCodec(), value);
    if (refusal == null) {
      runtime.plane.sendMessage(callerSlot);
      id = 0;
    } else {
      runtime.plane.reportFailure(
          activation.toString(),
          new IllegalArgumentException("the reply cannot be sent: " + refusal));
      fail();
    }
  }

  /** Ends the request as unknown now, instead of at its deadline. */
  void fail() {
    if (isOpen()) {
      activation.getRuntime().responder.reportFailure(callerSlot, id);
      id = 0;
    }
  }

  private boolean isOpen() {
    DataPlane plane = activation.getRuntime().plane;
    return id != 0
        && plane.getView().getGeneration(callerSlot) == callerGeneration
        && plane.getState().generation() == hostGeneration;
  }
}
