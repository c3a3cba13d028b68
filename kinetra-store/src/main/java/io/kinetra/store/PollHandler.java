package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.StoreEffects.TakenWakeUps;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs a node's polls on its store. An accepted database may name this host for actors whose stops
 * only the previous database has seen, so the host is new in its first poll after an acceptance.
 */
final class PollHandler {
  private record Poller(String kind, String host) {}

  private final CheckpointStore store;
  private final EpochGuard guard;

  /** The number of the latest accepted epoch at each poller's last successful poll. */
  private final Map<Poller, Long> acceptedNumbersByPoller = new ConcurrentHashMap<>();

  PollHandler(CheckpointStore store, EpochGuard guard) {
    this.store = store;
    this.guard = guard;
  }

  /** All nodes lease by the store's clock, so that one node's wrong clock delays nothing. */
  TakenWakeUps takeWakeUps(Poll nodePoll) throws Exception {
    Poller poller = new Poller(nodePoll.kind(), nodePoll.host());
    long acceptedNumber = guard.getAcceptance().acceptedNumber();
    boolean isNewlyAccepted =
        acceptedNumbersByPoller.getOrDefault(poller, acceptedNumber) != acceptedNumber;
    Poll poll =
        new Poll(
            nodePoll.kind(),
            store.getWallMillis(nodePoll.nowMillis()),
            nodePoll.host(),
            nodePoll.isHostNew() || isNewlyAccepted,
            nodePoll.runningActors(),
            nodePoll.stoppedNames());
    TakenWakeUps wakeUps = new TakenWakeUps(store.takeWakeUps(poll), poll.getLeaseEndMillis());
    acceptedNumbersByPoller.put(poller, acceptedNumber);
    return wakeUps;
  }
}
