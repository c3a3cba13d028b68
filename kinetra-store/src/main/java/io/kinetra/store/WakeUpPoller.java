package io.kinetra.store;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.store.CheckpointStore.Poll;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Starts the actors of one kind whose wake-ups are due. Every node polls, so there is no poller to
 * fail over. A wake-up returns after its lease until the actor has replaced it, so a failed start
 * needs no handling here.
 */
final class WakeUpPoller {
  /** The pause after a full batch. It keeps a node's backlog from starving its other writes. */
  private static final long BACKLOG_INTERVAL_MILLIS = 50;

  private final ActorSystem system;
  private final ActorKind<?, ?> kind;
  private final boolean isRestarted;

  /** The taken wake-ups whose actors were found running, for the next poll to postpone. */
  private List<Poll.Running> runningActors = new ArrayList<>();

  private long lastPollNanos;
  private boolean hasPolled;

  WakeUpPoller(ActorSystem system, ActorKind<?, ?> kind, boolean isRestarted) {
    this.system = system;
    this.kind = kind;
    this.isRestarted = isRestarted;
  }

  void poll() {
    if (!system.isReady()) {
      schedulePoll(WakeUps.POLL_INTERVAL_MILLIS);
      return;
    }
    long startNanos = system.getNanoTime();
    boolean isHostNew =
        !hasPolled
            || TimeUnit.NANOSECONDS.toMillis(startNanos - lastPollNanos)
                > WakeUps.HOST_TIMEOUT_MILLIS;
    Poll poll =
        new Poll(
            kind.name(),
            system.getWallTime().toEpochMilli(),
            isRestarted ? system.getNodeAddress() : "",
            isHostNew,
            runningActors);
    runningActors = new ArrayList<>();
    system.runEffect(
        StoreEffects.TAKE_WAKE_UPS,
        poll,
        outcome -> {
          List<String> names = List.of();
          if (outcome instanceof Outcome.Ok<StoreEffects.Names> ok) {
            hasPolled = true;
            lastPollNanos = startNanos;
            names = ok.value().names();
          }
          schedulePoll(
              names.size() == WakeUps.MAX_TAKEN_COUNT
                  ? BACKLOG_INTERVAL_MILLIS
                  : WakeUps.POLL_INTERVAL_MILLIS);
          names.forEach(name -> wakeActor(kind.getRef(name), poll.getLeaseEndMillis()));
        });
  }

  private void schedulePoll(long delayMillis) {
    system.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), this::poll);
  }

  private void wakeActor(ActorRef<?, ?> ref, long leaseEndMillis) {
    if (!isRestarted) {
      system.create(ref, Placement.PRIMARY, unused -> {});
      return;
    }
    // Only the host answers a lookup, whereas a refused creation may name a host that has died.
    system.lookup(
        ref,
        outcome -> {
          if (outcome instanceof Outcome.Ok<Owner> ok) {
            Owner owner = ok.value();
            runningActors.add(
                new Poll.Running(
                    ref.getName(), leaseEndMillis, owner.host(), owner.fencingToken()));
          } else if (outcome instanceof Outcome.Refused<?> refused
              && refused.reason() == Refusal.NOT_FOUND) {
            system.create(ref, Placement.PRIMARY, unused -> {});
          }
        });
  }
}
