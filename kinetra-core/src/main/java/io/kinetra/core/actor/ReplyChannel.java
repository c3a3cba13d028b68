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

  private final int timeoutMillis;

  /** Whether the activation counts this request as one that it owes a reply. */
  private boolean isDeferred;

  ReplyChannel(Activation<?, R> activation, int callerSlot, long id, int timeoutMillis) {
    DataPlane plane = activation.getRuntime().plane;
    this.activation = activation;
    this.callerSlot = callerSlot;
    this.id = id;
    this.timeoutMillis = timeoutMillis;
    callerGeneration = plane.getView().getGeneration(callerSlot);
    hostGeneration = plane.getState().generation();
  }

  @Override
  public void send(R value) {
    ActorRuntime runtime = activation.getRuntime();
    if (!activation.canSend()) {
      return;
    }
    if (!isOpen() || runtime.plane.getLinks().isBacklogged(callerSlot)) {
      close();
      return;
    }
    runtime.responder.beginReply(id, activation.getFencingToken());
    Refusal refusal = runtime.plane.appendPayload(activation.getKind().replyCodec(), value);
    if (refusal == null) {
      runtime.plane.sendMessage(callerSlot);
      close();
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
    }
    close();
  }

  /** Notes that the handler has returned, so that a move waits for a later reply. */
  void handleReturn() {
    if (id != 0) {
      isDeferred = true;
      activation.addOpenReply(
          Math.max(timeoutMillis * 1_000_000L, activation.getRuntime().requestTimeoutNanos));
    }
  }

  private void close() {
    if (id != 0) {
      id = 0;
      activation.noteOutput(callerSlot);
      if (isDeferred) {
        activation.removeOpenReply();
      }
    }
  }

  private boolean isOpen() {
    DataPlane plane = activation.getRuntime().plane;
    return id != 0
        && plane.getView().getGeneration(callerSlot) == callerGeneration
        && plane.getState().generation() == hostGeneration;
  }
}
