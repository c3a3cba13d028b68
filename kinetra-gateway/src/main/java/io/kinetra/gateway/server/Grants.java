package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of authorization hooks for one WebSocket. Requests for an actor wait for its
 * decision in order, so a hook never reorders them.
 */
final class Grants {
  private final Caller caller;
  private final ActorCalls calls;
  private final long intervalNanos;
  private final Map<String, Long> expiriesByActor = new HashMap<>();
  private final Map<String, List<Consumer<Result.@Nullable Refused>>> waitersByActor =
      new HashMap<>();

  Grants(Caller caller, ActorCalls calls, long intervalNanos) {
    this.caller = caller;
    this.calls = calls;
    this.intervalNanos = intervalNanos;
  }

  boolean isGranted(Target<?, ?> target) {
    return !target.needsAuthorization(caller) || expiriesByActor.containsKey(target.actor());
  }

  boolean isPending(String actor) {
    return waitersByActor.containsKey(actor);
  }

  /** Either throws a refusal, or later passes the decision to {@code waiter}: null for a grant. */
  void requestGrant(Target<?, ?> target, Consumer<Result.@Nullable Refused> waiter) {
    String actor = target.actor();
    if (!isPending(actor)) {
      calls.authorize(caller, target, refusal -> handleDecision(actor, refusal));
    }
    waitersByActor.computeIfAbsent(actor, unused -> new ArrayList<>()).add(waiter);
  }

  void revokeGrant(String actor) {
    expiriesByActor.remove(actor);
  }

  private void handleDecision(String actor, Result.@Nullable Refused refusal) {
    if (refusal == null) {
      expiriesByActor.put(actor, System.nanoTime() + intervalNanos);
    }
    Objects.requireNonNull(waitersByActor.remove(actor)).forEach(waiter -> waiter.accept(refusal));
  }

  /**
   * Forgets expired grants, but returns those of watched actors, which last until they are decided
   * again. Otherwise a player's inputs would wait for each renewal.
   */
  List<String> expireGrants(long nowNanos, Predicate<String> isWatched) {
    List<String> dueActors = new ArrayList<>();
    for (Map.Entry<String, Long> grant : Map.copyOf(expiriesByActor).entrySet()) {
      String actor = grant.getKey();
      if (nowNanos - grant.getValue() >= 0 && !isPending(actor)) {
        if (isWatched.test(actor)) {
          dueActors.add(actor);
        } else {
          expiriesByActor.remove(actor);
        }
      }
    }
    return dueActors;
  }
}
