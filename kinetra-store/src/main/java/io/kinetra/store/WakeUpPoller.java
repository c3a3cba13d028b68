package io.kinetra.store;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.store.CheckpointStore.Poll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Starts the actors of one kind whose wake-ups are due. Every node polls, so there is no poller to
 * fail over. A wake-up returns after its lease until the actor has replaced it, so a failed start
 * needs no handling here.
 */
final class WakeUpPoller {
  /** The pause after a full batch. It keeps a node's backlog from starving its other writes. */
  private static final long BACKLOG_INTERVAL_MILLIS = 50;

  /**
   * A stop is reported again, because its row may be locked, or the actor's last write still under
   * way.
   */
  private static final List<Duration> STOP_REPORT_DELAYS =
      List.of(Duration.ZERO, Duration.ofSeconds(3), Duration.ofSeconds(30));

  private static final Duration START_CHECK_INTERVAL = Duration.ofMillis(5);

  private final ActorKind<?, ?> kind;
  private final boolean isRestarted;

  /** The taken wake-ups whose actors were found running, for the next poll to postpone. */
  private List<Poll.Running> runningActors = new ArrayList<>();

  private final NavigableSet<String> stoppedNames = new TreeSet<>();
  private int unansweredCount;

  /** Whether a start of the latest poll was refused, so that further ones would only be leased. */
  private boolean isStartRefused;

  private boolean hasPolled;

  WakeUpPoller(ActorKind<?, ?> kind, boolean isRestarted) {
    this.kind = kind;
    this.isRestarted = isRestarted;
  }

  void handleStop(ActorSystem system, ActorRef<?, ?> actor) {
    STOP_REPORT_DELAYS.forEach(
        delay -> system.schedule(delay, () -> stoppedNames.add(actor.getName())));
  }

  void poll(ActorSystem system) {
    if (!system.isReady()) {
      schedulePoll(system, WakeUps.POLL_INTERVAL_MILLIS);
      return;
    }
    long startNanos = system.getNanoTime();
    // Only an earlier process can have lost actors whose stops this poller has not seen.
    boolean isHostNew = !hasPolled;
    if (isHostNew) {
      stoppedNames.clear(); // The next successful poll makes all of this host's wake-ups due.
    }
    Poll poll =
        new Poll(
            kind.name(),
            system.getWallTime().toEpochMilli(),
            isRestarted ? system.getNodeAddress() : "",
            isHostNew,
            runningActors,
            stoppedNames.stream().limit(WakeUps.MAX_TAKEN_COUNT).toList());
    poll.stoppedNames().forEach(stoppedNames::remove);
    runningActors = new ArrayList<>();
    system.runEffect(
        StoreEffects.TAKE_WAKE_UPS,
        poll,
        outcome -> {
          if (!(outcome instanceof Outcome.Ok<StoreEffects.TakenWakeUps> ok)) {
            stoppedNames.addAll(poll.stoppedNames());
            schedulePoll(system, WakeUps.POLL_INTERVAL_MILLIS);
            return;
          }
          hasPolled = true;
          boolean isOverloaded = isStartRefused;
          isStartRefused = false;
          List<String> names = ok.value().names();
          boolean hasBacklog =
              Math.max(names.size(), stoppedNames.size()) >= WakeUps.MAX_TAKEN_COUNT;
          if (isOverloaded) {
            schedulePoll(system, WakeUps.POLL_INTERVAL_MILLIS);
          } else if (isRestarted && names.size() >= WakeUps.MAX_TAKEN_COUNT) {
            pollAfterStarts(system, startNanos);
          } else {
            schedulePoll(
                system, hasBacklog ? BACKLOG_INTERVAL_MILLIS : WakeUps.POLL_INTERVAL_MILLIS);
          }
          names.forEach(name -> wakeActor(system, kind.getRef(name), ok.value().leaseEndMillis()));
        });
  }

  /**
   * Takes further restarts once at most one poll's are unanswered, so that the store and the hosts
   * always have work, but no queue grows. The regular poll still renews this host.
   */
  private void pollAfterStarts(ActorSystem system, long previousNanos) {
    system.schedule(
        START_CHECK_INTERVAL,
        () -> {
          long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(system.getNanoTime() - previousNanos);
          if ((unansweredCount <= WakeUps.MAX_RESTART_COUNT && !isStartRefused)
              || elapsedMillis >= WakeUps.POLL_INTERVAL_MILLIS) {
            poll(system);
          } else {
            pollAfterStarts(system, previousNanos);
          }
        });
  }

  private void schedulePoll(ActorSystem system, long delayMillis) {
    system.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> poll(system));
  }

  private void createActor(ActorSystem system, ActorRef<?, ?> ref) {
    unansweredCount++;
    system.create(
        ref,
        Placement.PRIMARY,
        outcome -> {
          unansweredCount--;
          isStartRefused |=
              outcome instanceof Outcome.Refused<?> refused
                  && refused.detail().equals(Call.STORE_BUSY_CAUSE);
        });
  }

  private void wakeActor(ActorSystem system, ActorRef<?, ?> ref, long leaseEndMillis) {
    if (!isRestarted) {
      createActor(system, ref);
      return;
    }
    // Only the host answers a lookup, whereas a refused creation may name a host that has died.
    unansweredCount++;
    system.lookup(
        ref,
        outcome -> {
          unansweredCount--;
          if (outcome instanceof Outcome.Ok<Owner> ok) {
            Owner owner = ok.value();
            runningActors.add(
                new Poll.Running(
                    ref.getName(), leaseEndMillis, owner.host(), owner.fencingToken()));
          } else if (outcome instanceof Outcome.Refused<?> refused
              && refused.reason() == Refusal.NOT_FOUND) {
            createActor(system, ref);
          }
        });
  }
}
