package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of authorization hooks for one WebSocket. Requests for an actor wait for its
 * decision in order, so a hook never reorders them.
 */
final class Grants {
  /** A renewal starts this early, so that a player's inputs and updates do not wait for it. */
  private static final long RENEWAL_LEAD_NANOS = 2 * Connection.CHECK_INTERVAL_NANOS;

  private final Supplier<Caller> caller;
  private final FailureLog failures;
  private final BiConsumer<String, Result.@Nullable Refused> decisionListener;
  private final ActorCalls calls;
  private final long intervalNanos;
  private final Map<String, Long> expiriesByActor = new HashMap<>();
  private final Map<String, List<Consumer<Result.@Nullable Refused>>> waitersByActor =
      new HashMap<>();

  Grants(
      Connection<?> connection,
      Supplier<Caller> caller,
      BiConsumer<String, Result.@Nullable Refused> decisionListener) {
    this.caller = caller;
    this.decisionListener = decisionListener;
    calls = connection.calls;
    failures = connection.gateway.failures;
    intervalNanos = connection.gateway.limits.authorizationIntervalNanos();
  }

  boolean isGranted(Target<?, ?> target) {
    return isGrantedFor(target, 0);
  }

  private boolean isGrantedFor(Target<?, ?> target, long durationNanos) {
    if (!target.needsAuthorization(caller.get())) {
      return true;
    }
    Long expiryNanos = expiriesByActor.get(target.actor());
    return expiryNanos != null && expiryNanos - System.nanoTime() > durationNanos;
  }

  boolean isPending(String actor) {
    return waitersByActor.containsKey(actor);
  }

  /** Either throws a refusal, or later passes the decision to {@code waiter}: null for a grant. */
  void requestGrant(Target<?, ?> target, Consumer<Result.@Nullable Refused> waiter) {
    String actor = target.actor();
    if (!isPending(actor)) {
      calls.authorize(caller.get(), target, refusal -> handleDecision(actor, refusal));
    }
    waitersByActor.computeIfAbsent(actor, unused -> new ArrayList<>()).add(waiter);
  }

  /** Consults the hook if the grant of {@code target} is missing or about to expire. */
  void renewGrant(Target<?, ?> target) {
    if (!isPending(target.actor())
        && !isGrantedFor(target, Math.min(RENEWAL_LEAD_NANOS, intervalNanos / 2))) {
      failures.runUnlessRefused(
          null,
          () -> requestGrant(target, unused -> {}),
          refusal -> recordDecision(target.actor(), refusal));
    }
  }

  private void handleDecision(String actor, Result.@Nullable Refused refusal) {
    var waiters = Objects.requireNonNull(waitersByActor.remove(actor));
    recordDecision(actor, refusal);
    waiters.forEach(waiter -> waiter.accept(refusal));
  }

  private void recordDecision(String actor, Result.@Nullable Refused refusal) {
    if (refusal == null) {
      expiriesByActor.put(actor, System.nanoTime() + intervalNanos);
    } else if (isDenial(refusal)) {
      expiriesByActor.remove(actor);
    }
    decisionListener.accept(actor, refusal);
  }

  /** Returns whether the hook has said no, rather than failed or given no answer. */
  static boolean isDenial(Result.Refused refusal) {
    return !refusal.reason().isTransient() && refusal.reason() != Reason.INTERNAL_ERROR;
  }

  void removeExpiredGrants(long nowNanos) {
    expiriesByActor.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
  }
}
