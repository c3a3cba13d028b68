package io.kinetra.events.follow;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Watcher;
import java.time.Duration;

/** Keeps an on-demand actor running, and watches each of its activations. */
public final class ActorFollower<M, R> implements Cancellable {
  /** Half of the idle timeout of a durable actor. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofMinutes(1);

  /** What a follower reports. */
  public interface Listener<R> {
    /** Runs when any earlier update may have been missed. After that, the latest one arrives. */
    void handleAttach();

    void handleUpdate(R update);
  }

  private final ActorSystem system;
  private final ActorRef<M, R> actor;
  private final M startMessage;
  private final Listener<R> listener;
  private final Backoff backoff = new Backoff();
  private final Cancellable keepAliveTimer;
  private Cancellable watchOrTimer = () -> {};
  private boolean isCancelled;

  /** Begins to follow; the actor must answer {@code startMessage} and do nothing else with it. */
  public ActorFollower(
      ActorSystem system, ActorRef<M, R> actor, M startMessage, Listener<R> listener) {
    this.system = system;
    this.actor = actor;
    this.startMessage = startMessage;
    this.listener = listener;
    keepAliveTimer =
        system.scheduleAtFixedRate(
            KEEP_ALIVE_INTERVAL,
            (skippedCount, latenessNanos) -> system.ask(actor, startMessage, outcome -> {}));
    startActor();
  }

  @Override
  public void cancel() {
    isCancelled = true;
    keepAliveTimer.cancel();
    watchOrTimer.cancel();
  }

  private void startActor() {
    system.ask(
        actor,
        startMessage,
        outcome -> {
          if (outcome instanceof Outcome.Ok && !isCancelled) {
            watchOrTimer = system.watch(actor, new ActivationWatcher());
          } else {
            scheduleStart();
          }
        });
  }

  private void scheduleStart() {
    if (!isCancelled) {
      long delayNanos = backoff.takeDelayNanos();
      watchOrTimer =
          system.schedule(
              system.getRandom().nextLong(delayNanos / 2, delayNanos), this::startActor);
    }
  }

  private final class ActivationWatcher implements Watcher<R> {
    private boolean isAttached;

    @Override
    public void onAttached(Owner owner) {
      isAttached = true;
      backoff.reset();
      listener.handleAttach();
    }

    @Override
    public void onUpdate(long fencingToken, long sequence, R update) {
      listener.handleUpdate(update);
    }

    @Override
    public void onMalformedUpdate(long fencingToken, long sequence) {
      listener.handleAttach();
    }

    @Override
    public void onTerminated() {
      if (!isAttached) {
        listener.handleAttach(); // While no watch is accepted, as at a limit, the listener polls.
      }
      scheduleStart();
    }
  }
}
