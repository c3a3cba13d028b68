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
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of authorization hooks for one WebSocket. Requests for an actor wait for its
 * decision in order, so a hook never reorders them.
 */
final class Grants {
  /** A renewal starts this early, so that a player's inputs and updates do not wait for it. */
  private static final long RENEWAL_LEAD_NANOS = 2 * Connection.CHECK_INTERVAL_NANOS;

  private static final long RETRY_NANOS = Connection.CHECK_INTERVAL_NANOS / 4;

  private static final class Grant {
    final long expiryNanos;

    /**
     * Whether a renewal has begun before the expiry. Until it is decided, the grace period applies.
     */
    boolean isRenewing;

    long lastAttemptNanos;

    Grant(long expiryNanos) {
      this.expiryNanos = expiryNanos;
    }
  }

  private final Supplier<Caller> caller;
  private final FailureLog failures;
  private final BiConsumer<String, Result.@Nullable Refused> decisionListener;
  private final ActorCalls calls;
  private final long intervalNanos;

  /**
   * With the default interval it is 15 s, the bound on the failover of an actor that a hook asks.
   */
  private final long graceNanos;

  private final Map<String, Grant> grantsByActor = new HashMap<>();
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
    graceNanos = intervalNanos + intervalNanos / 2;
  }

  boolean isGranted(Target<?, ?> target) {
    return !target.needsAuthorization(caller.get())
        || isValid(grantsByActor.get(target.actor()), System.nanoTime());
  }

  private boolean isValid(@Nullable Grant grant, long nowNanos) {
    return grant != null && nowNanos - grant.expiryNanos < (grant.isRenewing ? graceNanos : 0);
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
    if (!target.needsAuthorization(caller.get()) || isPending(target.actor())) {
      return;
    }
    Grant grant = grantsByActor.get(target.actor());
    long nowNanos = System.nanoTime();
    if (grant != null && isValid(grant, nowNanos)) {
      if (grant.isRenewing
          ? nowNanos - grant.lastAttemptNanos < RETRY_NANOS
          : grant.expiryNanos - nowNanos > Math.min(RENEWAL_LEAD_NANOS, intervalNanos / 2)) {
        return;
      }
      grant.isRenewing = true;
      grant.lastAttemptNanos = nowNanos;
    }
    failures.runUnlessRefused(
        null,
        () -> requestGrant(target, unused -> {}),
        refusal -> recordDecision(target.actor(), refusal));
  }

  void revokeGrants(Predicate<String> actorFilter) {
    grantsByActor.keySet().removeIf(actorFilter);
  }

  private void handleDecision(String actor, Result.@Nullable Refused refusal) {
    var waiters = Objects.requireNonNull(waitersByActor.remove(actor));
    recordDecision(actor, refusal);
    waiters.forEach(waiter -> waiter.accept(refusal));
  }

  private void recordDecision(String actor, Result.@Nullable Refused refusal) {
    if (refusal == null) {
      grantsByActor.put(actor, new Grant(System.nanoTime() + intervalNanos));
    } else if (isDenial(refusal)) {
      grantsByActor.remove(actor);
    }
    decisionListener.accept(actor, refusal);
  }

  /** Returns whether the hook has said no, rather than failed or given no answer. */
  static boolean isDenial(Result.Refused refusal) {
    return !refusal.reason().isTransient() && refusal.reason() != Reason.INTERNAL_ERROR;
  }

  void removeExpiredGrants(long nowNanos) {
    grantsByActor.values().removeIf(grant -> !isValid(grant, nowNanos));
  }
}
