package io.kinetra.core.data.hosting;

import java.util.ArrayDeque;

/**
 * The run queue of actors that are alike and have work from a timer: its expiry, or a one-way
 * message that follows from that. It also holds the due timers of such actors.
 */
final class TimerRunQueue extends RunQueue {
  /** The timers that are in no mailbox yet, oldest first. */
  final ArrayDeque<ArmedTimer> dueTimers = new ArrayDeque<>(0);

  /** The mailboxes that wait in any run queue because of earlier timers of {@link #dueTimers}. */
  int pendingMailboxCount;

  /** The same actors' queue for other one-way messages. Its speed decides who joins the batch. */
  private final RunQueue oneWayQueue;

  TimerRunQueue(Speed speed, long slowNanos, RunQueue oneWayQueue) {
    super(speed, slowNanos, oneWayQueue.isParallel);
    this.oneWayQueue = oneWayQueue;
  }

  @Override
  void observeTurn(long handlerNanos, int inputCount) {
    super.observeTurn(handlerNanos, inputCount);
    oneWayQueue.observeTurn(handlerNanos, inputCount);
  }
}
