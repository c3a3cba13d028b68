package io.kinetra.core.data.hosting;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Shares handler time equally between the run queues that have work (start-time fair queuing). Each
 * kind has three queues for each order of magnitude of handler time: for actors that a caller or a
 * move waits for, for those with work from a timer, and for the others. So ten thousand slow
 * actors, or the targets of a broadcast, together delay another actor by about one turn.
 */
final class RunQueues {
  private static final int COST_CLASS_COUNT = 5;
  static final int QUEUES_PER_KIND = 3 * COST_CLASS_COUNT;

  /** A longer chain of messages no longer counts as its timer's work, because it may never end. */
  private static final int MAX_TIMER_DEPTH = 3;

  static final int FAST_LIMIT_NANOS = 4_000;
  private static final int CLASS_RATIO = 8;

  // The classes of work, as bits. Each can have another thread.
  static final int SERIAL = 1;
  static final int PARALLEL = 2;
  static final int SLOW_PARALLEL = 4;

  final InputBatch serialBatch;
  final InputBatch parallelBatch;

  /** The queue whose timers have last joined a batch in this poll, if any. */
  @Nullable TimerRunQueue batchTimerOrigin;

  private final long slowNanos;
  private final ObjectArrayList<RunQueue> activeQueues = new ObjectArrayList<>();
  private long virtualNanos;
  private int mailboxCount;
  private @Nullable TimerRunQueue timerOrigin;
  private int timerDepth;

  RunQueues(long slowNanos) {
    this.slowNanos = slowNanos;
    serialBatch = new InputBatch(slowNanos, /* isParallel= */ false);
    parallelBatch = new InputBatch(slowNanos, /* isParallel= */ true);
  }

  InputBatch getBatch(HostedActor actor) {
    return actor.hostedKind.isParallel ? parallelBatch : serialBatch;
  }

  int countBatchedInputs() {
    return serialBatch.count + parallelBatch.count;
  }

  /** Returns the number of mailboxes and batches that wait for a turn. */
  int countRunnable() {
    return mailboxCount + Integer.signum(serialBatch.count) + Integer.signum(parallelBatch.count);
  }

  boolean hasSlowQueue() {
    for (int index = 0; index < activeQueues.size(); index++) {
      if (activeQueues.get(index).speed == RunQueue.Speed.SLOW) {
        return true;
      }
    }
    return false;
  }

  int getMailboxCount() {
    return mailboxCount;
  }

  /** Returns the queue that {@code actor} would join now, unless its work is from a timer. */
  RunQueue getQueue(HostedActor actor, boolean isAwaited) {
    int costClass = getCostClass(actor);
    int index = 2 * costClass + (isAwaited ? 1 : 0);
    RunQueue queue = actor.hostedKind.queues[index];
    if (queue == null) {
      queue = new RunQueue(getSpeed(costClass), slowNanos, actor.hostedKind.isParallel);
      actor.hostedKind.queues[index] = queue;
    }
    return queue;
  }

  TimerRunQueue getTimerQueue(HostedActor actor) {
    int costClass = getCostClass(actor);
    int index = 2 * COST_CLASS_COUNT + costClass;
    RunQueue queue = actor.hostedKind.queues[index];
    if (queue == null) {
      queue = new TimerRunQueue(getSpeed(costClass), slowNanos, getQueue(actor, false));
      actor.hostedKind.queues[index] = queue;
    }
    return (TimerRunQueue) queue;
  }

  private int getCostClass(HostedActor actor) {
    int costNanos = actor.getCostNanos();
    if (costNanos >= slowNanos) {
      return costNanos < slowNanos * CLASS_RATIO ? 3 : 4;
    }
    return costNanos < FAST_LIMIT_NANOS ? 0 : costNanos < FAST_LIMIT_NANOS * CLASS_RATIO ? 1 : 2;
  }

  private static RunQueue.Speed getSpeed(int costClass) {
    return costClass == 0
        ? RunQueue.Speed.FAST
        : costClass < 3 ? RunQueue.Speed.MEDIUM : RunQueue.Speed.SLOW;
  }

  /**
   * Counts the mailboxes that become runnable from now on as work from a timer of {@code origin},
   * which has expired {@code depth} turns earlier, or as other work if that is null.
   */
  void setTimerOrigin(@Nullable TimerRunQueue origin, int depth) {
    timerOrigin = depth <= MAX_TIMER_DEPTH ? origin : null;
    timerDepth = depth;
  }

  @Nullable TimerRunQueue getTimerOrigin() {
    return timerOrigin;
  }

  void add(ActorMailbox mailbox, long nowNanos) {
    boolean isAwaited = mailbox.isFirstAwaited();
    TimerRunQueue origin = isAwaited ? null : timerOrigin;
    RunQueue queue =
        origin == null ? getQueue(mailbox.actor, isAwaited) : getTimerQueue(mailbox.actor);
    mailbox.timerOrigin = origin;
    if (origin != null) {
      mailbox.timerDepth = timerDepth;
      origin.addPendingMailbox(mailbox);
    }
    if (queue.count == 0) {
      activeQueues.add(queue);
    }
    mailbox.readyNanos = nowNanos;
    mailbox.isQueued = true;
    queue.add(mailbox.actor);
    mailboxCount++;
  }

  /**
   * Returns the queue that has received the least time, or null.
   *
   * @param isFastOnly whether to ignore the queues of slower actors
   * @param workClasses the classes of work that have a thread to run on
   */
  @Nullable RunQueue selectQueue(boolean isFastOnly, int workClasses) {
    RunQueue selected = selectEarlier(null, serialBatch, workClasses);
    selected = selectEarlier(selected, parallelBatch, workClasses);
    for (int index = 0; index < activeQueues.size(); index++) {
      RunQueue queue = activeQueues.get(index);
      if (!isFastOnly || queue.speed == RunQueue.Speed.FAST) {
        selected = selectEarlier(selected, queue, workClasses);
      }
    }
    return selected;
  }

  private static @Nullable RunQueue selectEarlier(
      @Nullable RunQueue selected, RunQueue queue, int workClasses) {
    int workClass =
        !queue.isParallel ? SERIAL : queue.speed == RunQueue.Speed.SLOW ? SLOW_PARALLEL : PARALLEL;
    return queue.count > 0
            && (workClasses & workClass) != 0
            && (selected == null || queue.virtualNanos < selected.virtualNanos)
        ? queue
        : selected;
  }

  /**
   * Adds handler time to {@code queue}, which earns no credit while it is empty or has no thread.
   */
  void chargeTime(RunQueue queue, long handlerNanos) {
    virtualNanos = Math.max(virtualNanos, queue.virtualNanos);
    queue.virtualNanos = virtualNanos + handlerNanos;
  }

  ActorMailbox removeFirst(RunQueue queue) {
    mailboxCount--;
    if (queue.count == 1) {
      activeQueues.remove(queue);
    }
    ActorMailbox mailbox = queue.getFirst();
    mailbox.isQueued = false;
    if (mailbox.timerOrigin != null) {
      mailbox.timerOrigin.removePendingMailbox(mailbox);
    }
    queue.removeFirst();
    return mailbox;
  }
}
