package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Mailbox;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The waiting inputs of the node and of its actors. Those of one actor are either all in the {@link
 * InputBatch} or all in its mailbox. Adding an input never runs application code.
 */
final class Mailboxes extends DataComponent {
  /** Inputs in the batch escape the limits of a mailbox, so they may fill only this share. */
  private static final int BATCH_SHARE_DIVISOR = 16;

  /** A smaller state is less than its actor, and most messages then need no further check. */
  private static final int MIN_COUNTED_RESULT_BYTES = 2_048;

  final Mailbox nodeMailbox = new Mailbox(/* hasGate= */ false);
  final RunQueues runQueues;
  private final long maxBatchBytes;

  /** Runs before a message is queued for an actor. */
  @Nullable Consumer<HostedActor> messageListener;

  /** Whether {@link #messageListener} also runs before other inputs than messages. */
  boolean isReportingAllInputs;

  /** Runs before any input is queued for an actor, while the store may lack its saves. */
  @Nullable Consumer<HostedActor> doubtListener;

  /** Runs before a turn is filled from the mailbox of an actor. */
  @Nullable Consumer<HostedActor> turnListener;

  /** The size of all the actors' inputs that were ever released. */
  long releasedBytes;

  long releasedCount;

  /** The part of {@link #byteCount} that is restored states. */
  long storeResultBytes;

  /** The size of the actors' inputs that wait or are in a turn. */
  private long byteCount;

  Mailboxes(DataContext context) {
    super(context);
    runQueues = new RunQueues(config.get(ExecutorConfig.SLOW_HANDLER_THRESHOLD));
    maxBatchBytes = config.get(ExecutorConfig.MAX_MAILBOX_SIZE) / BATCH_SHARE_DIVISOR;
  }

  long getByteCount() {
    return byteCount + nodeMailbox.getByteCount();
  }

  /**
   * Queues {@code input} for {@code actor}, unless that has ended, or for the node if it is null.
   */
  void add(@Nullable HostedActor actor, Input input) {
    if (actor == null) {
      input.queuedNanos = time.getNowNanos();
      nodeMailbox.add(input);
    } else if (!actor.isEnded()) {
      addBuffered(actor, input, time.getNowNanos());
    }
  }

  /** Queues a message for {@code actor} that has waited on this node since {@code queuedNanos}. */
  void addBuffered(HostedActor actor, Input input, long queuedNanos) {
    if (messageListener != null && (isReportingAllInputs || input instanceof Delivery)) {
      messageListener.accept(actor);
    }
    if (doubtListener != null) {
      doubtListener.accept(actor);
    }
    accept(actor, input, queuedNanos);
    if (canJoinBatch(actor, input)) {
      runQueues.getBatch(actor).add(actor, input);
    } else {
      ActorMailbox mailbox = getMailbox(actor);
      if (input.isForStore() && mailbox.hasGatedInput()) {
        mailbox.addStoreInput(input);
      } else {
        mailbox.add(input);
      }
      schedule(mailbox);
    }
  }

  void announceTurn(HostedActor actor) {
    if (turnListener != null) {
      turnListener.accept(actor);
    }
  }

  /** Queues {@code input} before the other inputs of {@code actor}. */
  void addFirst(HostedActor actor, Input input) {
    ActorMailbox mailbox = getMailbox(actor);
    accept(actor, input, time.getNowNanos());
    mailbox.addFirst(input);
    schedule(mailbox);
  }

  /** Returns whether a message would join the batch, and find no input of {@code queue} ahead. */
  boolean canRunAtOnce(HostedActor actor, RunQueue queue) {
    return messageListener == null
        && doubtListener == null
        && queue.count == 0
        && runQueues.getBatch(actor).count == 0
        && actor.mailbox == null
        && actor.isRunning()
        && getByteCount() < maxBatchBytes;
  }

  /** Counts {@code input} until its {@link #release}. */
  void accept(HostedActor actor, Input input, long queuedNanos) {
    input.queuedNanos = queuedNanos;
    byteCount += input.size;
    storeResultBytes += countStoreResultBytes(input);
    actor.hostedKind.queuedCount++;
  }

  private boolean canJoinBatch(HostedActor actor, Input input) {
    return actor.mailbox == null
        && actor.isRunning()
        && runQueues.getBatch(actor).count < InputBatch.CAPACITY
        && byteCount < maxBatchBytes
        && runQueues.getQueue(actor, input.isAwaited()).speed == RunQueue.Speed.FAST;
  }

  /** Stops counting an input that was taken from the mailbox of {@code actor} for good. */
  void release(HostedActor actor, Input input) {
    byteCount -= input.size;
    storeResultBytes -= countStoreResultBytes(input);
    releasedBytes += input.size;
    releasedCount++;
    actor.hostedKind.queuedCount--;
  }

  private static int countStoreResultBytes(Input input) {
    return input.size >= MIN_COUNTED_RESULT_BYTES && input.isForStore() ? input.size : 0;
  }

  ActorMailbox getMailbox(HostedActor actor) {
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox == null) {
      mailbox = new ActorMailbox(actor);

      runQueues.getBatch(actor).moveInputs(mailbox);
      if (mailbox.getCount() > 0) {
        schedule(mailbox);
      }
    }
    return mailbox;
  }

  void spillBatches() {
    spillBatch(runQueues.serialBatch);
    spillBatch(runQueues.parallelBatch);
  }

  /** Moves all inputs of {@code batch} into mailboxes. */
  void spillBatch(InputBatch batch) {
    for (; batch.count > 0; batch.removeFirstInput()) {
      schedule(getMailbox(batch.getActor(0)));
    }
  }

  /** Queues {@code mailbox} for a turn if it is runnable, and drops it if it holds nothing. */
  void schedule(ActorMailbox mailbox) {
    if (mailbox.isQueued || mailbox.turn != null) {
      return;
    }
    if (mailbox.isRunnable()) {
      runQueues.add(mailbox, time.getNowNanos());
    } else if (mailbox.isDisposable()) {
      mailbox.actor.mailbox = null;
    }
  }
}
