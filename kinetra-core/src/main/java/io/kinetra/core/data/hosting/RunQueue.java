package io.kinetra.core.data.hosting;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Mailboxes that are alike and wait for a turn, in the order in which they became runnable. */
final class RunQueue {
  /** The speeds of handlers, which decide where they run. */
  enum Speed {
    /** Cheaper than passing the turn to another thread. */
    FAST,
    /** Worth another thread if there is a backlog. */
    MEDIUM,
    /** Would delay the data loop. */
    SLOW
  }

  final Speed speed;
  final boolean isParallel;

  /** The handler time that this queue has received, on the scale of {@link RunQueues}. */
  long virtualNanos;

  int count;
  private @Nullable ActorMailbox head;
  private @Nullable ActorMailbox tail;

  RunQueue(Speed speed, boolean isParallel) {
    this.speed = speed;
    this.isParallel = isParallel;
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
