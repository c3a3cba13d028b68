package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Mailbox;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import org.jspecify.annotations.Nullable;

/** The mailboxes of the node and of its actors. Adding an input never runs application code. */
final class Mailboxes extends DataComponent {
  final Mailbox nodeMailbox = new Mailbox();
  final RunQueues runQueues;

  /** The size of all the actors' inputs that were ever released. */
  long releasedBytes;

  /** The size of the actors' inputs that wait or are in a turn. */
  private long byteCount;

  Mailboxes(DataContext context) {
    super(context);
    runQueues = new RunQueues(config.get(ExecutorConfig.SLOW_HANDLER_THRESHOLD));
  }

  long getByteCount() {
    return byteCount + nodeMailbox.getByteCount();
  }

  /**
   * Queues {@code input} for {@code actor}, unless that has ended, or for the node if it is null.
   */
  void add(@Nullable HostedActor actor, Input input) {
    if (actor == null) {
      nodeMailbox.add(input, time.getNowNanos());
    } else if (!actor.isEnded()) {
      addBuffered(actor, input, time.getNowNanos());
    }
  }

  /** Queues a message for {@code actor} that has waited on this node since {@code queuedNanos}. */
  void addBuffered(HostedActor actor, Input input, long queuedNanos) {
    ActorMailbox mailbox = getMailbox(actor);
    mailbox.add(input, queuedNanos);
    accept(mailbox, input);
  }

  /** Queues {@code input} before the other inputs of {@code actor}. */
  void addFirst(HostedActor actor, Input input) {
    ActorMailbox mailbox = getMailbox(actor);
    mailbox.addFirst(input, time.getNowNanos());
    accept(mailbox, input);
  }

  private void accept(ActorMailbox mailbox, Input input) {
    byteCount += input.getSize();
    mailbox.actor.hostedKind.queuedCount++;
    schedule(mailbox);
  }

  /** Stops counting an input that was taken from the mailbox of {@code actor} for good. */
  void release(HostedActor actor, Input input) {
    byteCount -= input.getSize();
    releasedBytes += input.getSize();
    actor.hostedKind.queuedCount--;
  }

  ActorMailbox getMailbox(HostedActor actor) {
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox == null) {
      mailbox = new ActorMailbox(actor);
      actor.mailbox = mailbox;
    }
    return mailbox;
  }

  /** Queues {@code mailbox} for a turn if it is runnable, and drops it if it holds nothing. */
  void schedule(ActorMailbox mailbox) {
    if (mailbox.queue != null || mailbox.turn != null) {
      return;
    }
    if (mailbox.isRunnable()) {
      runQueues.add(mailbox, time.getNowNanos());
    } else if (mailbox.isDisposable()) {
      mailbox.actor.mailbox = null;
    }
  }
}
