package io.kinetra.gateway.auth;

import java.util.concurrent.CompletionStage;

/**
 * Decides whether a player may reach an actor that the player's token allows. It must not block.
 */
@FunctionalInterface
public interface Authorizer {
  /**
   * Returns a stage that yields false to refuse as {@code forbidden}. It may instead fail with a
   * {@code RefusedException}, whose reason and message the client gets.
   */
  CompletionStage<Boolean> authorize(AccessRequest request);
}
