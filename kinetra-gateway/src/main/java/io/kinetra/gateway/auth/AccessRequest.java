package io.kinetra.gateway.auth;

import io.kinetra.api.ActorRef;
import java.util.concurrent.CompletableFuture;

/** A player's attempt to reach one actor, as an {@link Authorizer} sees it. */
public interface AccessRequest {
  Caller getCaller();

  /** Returns the actor's name without its kind. */
  String getActorName();

  /**
   * Asks any actor. Without a reply the future fails, and the client is told to try again. It
   * completes on the connection's I/O thread.
   */
  <M, R> CompletableFuture<R> ask(ActorRef<M, R> target, M message);
}
