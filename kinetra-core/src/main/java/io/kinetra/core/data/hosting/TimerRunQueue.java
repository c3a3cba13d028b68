package io.kinetra.core.data.hosting;

import java.util.ArrayDeque;

/**
 * The run queue of actors that are alike and have work from a timer: its expiry, or a one-way
 * message that follows from that. It also holds the due timers of such actors.
 */
final class TimerRunQueue extends RunQueue {
  /** The timers that are in no mailbox yet, oldest first. */
  final ArrayDeque<ArmedTimer> dueTimers = new ArrayDeque<>(0);

  /** The mailboxes that wait in a run queue with the expiry of an earlier timer of this queue. */
  int pendingExpiryCount;

  /** The mailboxes that wait in any run queue with messages that follow from such expiries. */
  int pendingReceiverCount;

  /** When a timer last left {@link #dueTimers}. */
  long lastReleaseNanos;

  /** When the {@link TimerThrottle} has been paid for the inputs from this queue's timers. */
  long debtEndNanos = Long.MIN_VALUE;

  /** Only receivers that were added in this generation are in {@link #pendingReceiverCount}. */
  private int generation;

  /** The same actors' queue for other one-way messages. Its speed decides who joins the batch. */
  private final RunQueue oneWayQueue;

  TimerRunQueue(Speed speed, long slowNanos, RunQueue oneWayQueue) {
    super(speed, slowNanos, oneWayQueue.isParallel);
    this.oneWayQueue = oneWayQueue;
  }

  /** Counts {@code mailbox}, which enters a run queue because of a timer of this queue. */
  void addPendingMailbox(ActorMailbox mailbox) {
    mailbox.timerGeneration = generation;
    if (mailbox.timerDepth == 0) {
      pendingExpiryCount++;
    } else {
      pendingReceiverCount++;
    }
  }

  void removePendingMailbox(ActorMailbox mailbox) {
    if (mailbox.timerDepth == 0) {
      pendingExpiryCount--;
    } else if (mailbox.timerGeneration == generation) {
      pendingReceiverCount--;
    }
  }

  /** Stops counting the receivers that wait now. */
  void resetPendingReceivers() {
    generation++;
    pendingReceiverCount = 0;
  }

  @Override
  void observeTurn(long handlerNanos, int inputCount) {
    super.observeTurn(handlerNanos, inputCount);
    oneWayQueue.observeTurn(handlerNanos, inputCount);
  }
}
