package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.Timer;
import org.jspecify.annotations.Nullable;

/**
 * One expiry of an application's timer, until it is in a mailbox. Of an actor's timers that wait in
 * a {@link TimerRunQueue}, the latest is the actor's first source.
 */
final class ArmedTimer extends InputSource implements Runnable {
  final Timer timer;
  final long dueNanos;

  /** The entry in the loop's timer queue, until the timer is due. */
  @Nullable Cancellable entry;

  /** The queue in which the due timer waits; null before that, and once it is cancelled. */
  @Nullable TimerRunQueue queue;

  // The neighbours among the owner's waiting timers.
  @Nullable ArmedTimer previousDue;
  private @Nullable ArmedTimer nextDue;

  private final ActorTimers timers;

  ArmedTimer(ActorTimers timers, @Nullable HostedActor owner, Output.StartTimer start) {
    super(owner);
    this.timers = timers;
    timer = start.timer();
    dueNanos = start.dueNanos();
  }

  /** Returns the latest timer of {@code actor} that waits in a queue, or null. */
  static @Nullable ArmedTimer findLatestDue(HostedActor actor) {
    return actor.firstSource instanceof ArmedTimer first && first.queue != null ? first : null;
  }

  @Override
  public void run() {
    entry = null;
    timers.handleDue(this);
  }

  @Override
  void releaseResources() {
    if (entry != null) {
      entry.cancel();
    }
    leaveQueue();
  }

  /** Makes this due timer wait in {@code dueQueue}, behind the owner's {@code latest}. */
  void joinQueue(TimerRunQueue dueQueue, @Nullable ArmedTimer latest) {
    queue = dueQueue;
    previousDue = latest;
    if (latest != null) {
      latest.nextDue = this;
    }
    moveToFront();
    dueQueue.dueTimers.add(this);
  }

  /** Ends the wait; the queue skips this timer when it reaches it. */
  void leaveQueue() {
    if (nextDue != null) {
      nextDue.previousDue = previousDue;
    }
    if (previousDue != null) {
      previousDue.nextDue = nextDue;
      if (nextDue == null) {
        previousDue.moveToFront();
      }
    }
    queue = null;
    previousDue = null;
    nextDue = null;
  }
}
