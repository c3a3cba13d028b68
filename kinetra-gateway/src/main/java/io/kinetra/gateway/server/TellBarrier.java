package io.kinetra.gateway.server;

import io.kinetra.api.ActorRef;
import io.kinetra.core.actor.NodeScope;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Waits until the hosts have one WebSocket's one-way messages, which a host would drop once the
 * client's next connection had overtaken them. A lookup takes the route of those messages, behind
 * them. A failed host's successor answers it too, so the router must also know of no loss.
 */
final class TellBarrier {
  /** Only the actors that were told most recently are awaited. */
  private static final int MAX_ACTOR_COUNT = 256;

  /** What a lookup proves about the messages before it. */
  enum ProbeResult {
    CONFIRMED,

    /** The actor's host has answered, but the router has given up an earlier message. */
    EARLIER_LOSS,
    UNANSWERED
  }

  /** The unconfirmed messages to one actor. Only the data loop calls its methods. */
  static final class Tells {
    final ActorRef<?, ?> target;
    private long firstId = Long.MAX_VALUE;

    Tells(ActorRef<?, ?> target) {
      this.target = target;
    }

    /** Runs before each message is sent. */
    void noteSend(NodeScope scope) {
      firstId = Math.min(firstId, scope.getNextMessageId());
    }

    ProbeResult checkLoss(NodeScope scope) {
      return firstId != Long.MAX_VALUE && scope.mayHaveLostOneWayMessage(target, firstId)
          ? ProbeResult.EARLIER_LOSS
          : ProbeResult.CONFIRMED;
    }
  }

  private final ActorCalls calls;
  private final Runnable listener;
  private final Map<ActorRef<?, ?>, Tells> toldActors = new LinkedHashMap<>(0);
  private int pendingLookupCount;

  /** It stays set, because a later lookup does not prove that the earlier messages arrived. */
  private boolean hasFailedLookup;

  private boolean isGatewayStopping;
  private boolean hasUnansweredLookupInStop;

  /** {@code listener} runs whenever the last pending lookup has ended. */
  TellBarrier(ActorCalls calls, Runnable listener) {
    this.calls = calls;
    this.listener = listener;
  }

  /** {@code sender} queues the message, or throws a refusal. */
  void addTell(ActorRef<?, ?> target, Consumer<Tells> sender) {
    Tells tells = Objects.requireNonNullElseGet(toldActors.get(target), () -> new Tells(target));
    sender.accept(tells);
    toldActors.remove(target);
    toldActors.put(target, tells);
    if (toldActors.size() > MAX_ACTOR_COUNT) {
      Iterator<ActorRef<?, ?>> iterator = toldActors.keySet().iterator();
      iterator.next();
      iterator.remove();
    }
  }

  /** Starts the lookups that are missing; returns whether none is pending. */
  boolean tryFlush() {
    for (Tells tells : toldActors.values()) {
      pendingLookupCount++;
      calls.probeHost(tells, this::handleLookupEnd);
    }
    toldActors.clear();
    return pendingLookupCount == 0;
  }

  /** Returns whether the hosts have every message so far. */
  boolean isConfirmed() {
    return toldActors.isEmpty() && pendingLookupCount == 0 && !hasFailedLookup;
  }

  /** Runs when the gateway begins a planned stop. */
  void markGatewayStop() {
    isGatewayStopping = true;
  }

  /**
   * Returns whether a planned stop puts no message at risk: the hosts have all of them, except
   * those that an earlier failure has lost.
   */
  boolean isFlushedForStop() {
    return isGatewayStopping
        && toldActors.isEmpty()
        && pendingLookupCount == 0
        && !hasUnansweredLookupInStop;
  }

  private void handleLookupEnd(ProbeResult result) {
    hasFailedLookup |= result != ProbeResult.CONFIRMED;
    hasUnansweredLookupInStop |= isGatewayStopping && result == ProbeResult.UNANSWERED;
    if (--pendingLookupCount == 0) {
      listener.run();
    }
  }
}
