package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import java.util.function.Supplier;

/** Tells one actor that one WebSocket is connected to it, again at intervals, and at its end. */
final class Presence<M> {
  private final Supplier<Caller> caller;
  private final Target<M, ?> target;
  private final ActorCalls calls;
  private long sentNanos;
  private long fencingToken = -1;
  private boolean isEnded;

  Presence(Supplier<Caller> caller, Target<M, ?> target, ActorCalls calls) {
    this.caller = caller;
    this.target = target;
    this.calls = calls;
    sendConnect();
  }

  /** Notes which activation is current, or 0 for none; a successor is told at once. */
  void handleActivation(long currentToken) {
    if (currentToken != fencingToken) {
      boolean isFirst = fencingToken < 0;
      fencingToken = currentToken;
      if (!isFirst) {
        sendConnect();
      }
    }
  }

  /** Runs about once a second. While there is no activation, each call may start one. */
  void renew(long nowNanos, long intervalNanos) {
    if (fencingToken == 0 || nowNanos - sentNanos >= intervalNanos) {
      sendConnect();
    }
  }

  void end() {
    if (!isEnded) {
      isEnded = true;
      calls.sendEvent(caller.get(), target, target.route().connectionEvents().onDisconnect());
    }
  }

  private void sendConnect() {
    if (!isEnded) {
      sentNanos = System.nanoTime();
      calls.sendEvent(caller.get(), target, target.route().connectionEvents().onConnect());
    }
  }
}
