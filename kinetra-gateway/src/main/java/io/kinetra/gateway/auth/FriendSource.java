package io.kinetra.gateway.auth;

import java.util.Collection;
import java.util.concurrent.CompletionStage;

/** Names the players whose presence a player sees. It must not block. */
@FunctionalInterface
public interface FriendSource {
  /**
   * Returns a stage that yields up to 2,000 ids: the friends of the player that is the name of
   * {@code request}'s actor. It may fail like that of an {@link Authorizer}.
   */
  CompletionStage<? extends Collection<String>> listFriends(AccessRequest request);
}
