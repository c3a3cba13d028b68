package io.kinetra.gateway.server;

import io.kinetra.api.ActorRef;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Waits until the hosts have one WebSocket's one-way messages, which a host would drop once the
 * client's next connection had overtaken them. A lookup takes the route of those messages, behind
 * them.
 */
final class TellBarrier {
  /** Only the actors that were told most recently are awaited. */
  private static final int MAX_ACTOR_COUNT = 256;

  private final ActorCalls calls;
  private final Runnable listener;
  private final Set<ActorRef<?, ?>> toldActors = new LinkedHashSet<>(0);
  private int pendingLookupCount;

  /** It stays set, because a later lookup does not prove that the earlier messages arrived. */
  private boolean hasFailedLookup;

  /** {@code listener} runs whenever the last pending lookup has ended. */
  TellBarrier(ActorCalls calls, Runnable listener) {
    this.calls = calls;
    this.listener = listener;
  }

  void addTell(ActorRef<?, ?> target) {
    toldActors.remove(target);
    toldActors.add(target);
    if (toldActors.size() > MAX_ACTOR_COUNT) {
      Iterator<ActorRef<?, ?>> iterator = toldActors.iterator();
      iterator.next();
      iterator.remove();
    }
  }

  /** Starts the lookups that are missing; returns whether none is pending. */
  boolean tryFlush() {
    for (ActorRef<?, ?> target : toldActors) {
      pendingLookupCount++;
      calls.probeHost(target, this::handleLookupEnd);
    }
    toldActors.clear();
    return pendingLookupCount == 0;
  }

  /** Returns whether the hosts have every message so far. */
  boolean isConfirmed() {
    return toldActors.isEmpty() && pendingLookupCount == 0 && !hasFailedLookup;
  }

  private void handleLookupEnd(boolean isAnswered) {
    hasFailedLookup |= !isAnswered;
    if (--pendingLookupCount == 0) {
      listener.run();
    }
  }
}
