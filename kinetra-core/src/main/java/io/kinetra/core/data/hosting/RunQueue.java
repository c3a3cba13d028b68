package io.kinetra.core.data.hosting;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Mailboxes that are alike and wait for a turn, in the order in which they became runnable. */
class RunQueue {
  /** The speeds of handlers, which decide where they run. */
  enum Speed {
    /** Cheaper than passing the turn to another thread. */
    FAST,
    /** Worth another thread if there is a backlog. */
    MEDIUM,
    /** Would delay the data loop. */
    SLOW
  }

  /** A preempted thread makes one turn look slow, but hardly this many in a row. */
  private static final int SLOW_RUN_LENGTH = 3;

  /** The speed that the actors have had so far, or {@code SLOW} while their turns belie it. */
  Speed speed;

  final boolean isParallel;

  /** The handler time that this queue has received, on the scale of {@link RunQueues}. */
  long virtualNanos;

  int count;

  /** The turns from this queue that workers have now. */
  int assignedCount;

  /** The leading mailboxes whose actors are in the cache, if positive. */
  int prefetchedCount;

  private final Speed expectedSpeed;
  private final long slowNanos;
  private int slowTurnCount;

  private @Nullable ActorMailbox head;
  private @Nullable ActorMailbox tail;

  RunQueue(Speed speed, long slowNanos, boolean isParallel) {
    expectedSpeed = speed;
    this.slowNanos = slowNanos;
    this.speed = speed;
    this.isParallel = isParallel;
  }

  /** Learns from a turn, because a broadcast can make ten thousand fast actors slow at once. */
  void observeTurn(long handlerNanos, int inputCount) {
    slowTurnCount =
        handlerNanos < slowNanos * inputCount ? 0 : Math.min(slowTurnCount + 1, SLOW_RUN_LENGTH);
    Speed observed = slowTurnCount == SLOW_RUN_LENGTH ? Speed.SLOW : expectedSpeed;
    if (speed != observed) {
      speed = observed;
    }
  }

  /** Returns the least time that an input of these actors is expected to take. */
  long getMinCostNanos() {
    return speed == Speed.SLOW ? slowNanos : 0;
  }

  ActorMailbox getFirst() {
    return Objects.requireNonNull(head);
  }

  /** Returns how long the first mailbox has waited, or 0. */
  long getDelayNanos(long nowNanos) {
    return head == null ? 0 : nowNanos - head.readyNanos;
  }

  void add(ActorMailbox mailbox) {
    if (tail == null) {
      head = mailbox;
    } else {
      tail.nextInQueue = mailbox;
    }
    tail = mailbox;
    mailbox.queue = this;
    count++;
  }

  ActorMailbox removeFirst() {
    ActorMailbox first = getFirst();
    head = first.nextInQueue;
    tail = head == null ? null : tail;
    first.nextInQueue = null;
    first.queue = null;
    count--;
    return first;
  }
}
