package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorSystem;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Mailbox;
import io.kinetra.core.actor.NodeScope;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides which waiting inputs run next, on which thread, and for how long. */
public final class Scheduler extends DataComponent {
  /** The handler time after which an actor gives way to the next. */
  static final long QUANTUM_NANOS = 250_000;

  /** The time per poll after which no further turn starts on the loop's thread. */
  private static final long POLL_BUDGET_NANOS = 3_000_000;

  /** The share of that time for handlers that are not fast. */
  private static final long MEDIUM_BUDGET_NANOS = 400_000;

  /**
   * The time per poll after which no further timer of an actor is released. A loop reads its input
   * for up to 3 ms between two polls, so timers get the rest of the time, and at least a quarter.
   */
  private static final long TIMER_BUDGET_NANOS = 1_000_000;

  /** Bounds a poll whose timers take no handler time, such as those of suspended actors. */
  private static final int MAX_TIMER_WINDOW_COUNT = 256;

  /** The waiting work from which handlers of medium speed go to workers. */
  private static final long BACKLOG_NANOS = 500_000;

  /** Bounds a poll in which inputs keep causing inputs. */
  private static final int MAX_ROUND_COUNT = 4;

  /** The replies of one full datagram are a batch. */
  private static final int FAST_BATCH_SIZE = 32;

  /** The time for a batch between two datagrams, so that local work does not starve the socket. */
  private static final long FAST_BUDGET_NANOS = 100_000;

  final ThreadAffinity affinity;
  private final Mailboxes mailboxes;
  private final RunQueues runQueues;
  private final ActorTimers timers;
  private final Admission admission;
  private final ActorPrefetcher prefetcher;
  private final HandlerBacklog backlog;
  private final TurnFiller filler;
  private final InlineTurns inline;
  private final WorkerTurns workers;
  private final DirectTurns direct;
  private final InboundBatch linkBatch;
  private final InboundBatch nodeBatch;
  private final NodeScope nodeScope;
  private final boolean hasSpareCore;
  private long owedNanos;

  Scheduler(DataContext context, ExecutorDriver driver, ActorRuntime runtime) {
    super(context);
    mailboxes = runtime.mailboxes;
    runQueues = mailboxes.runQueues;
    timers = runtime.outputs.timers;
    admission = runtime.admission;
    prefetcher = runtime.prefetcher;
    backlog = runtime.handlerBacklog;
    filler = runtime.turnFiller;
    inline = runtime.inlineTurns;
    workers = runtime.workerTurns;
    linkBatch = runtime.linkBatch;
    nodeBatch = runtime.nodeBatch;
    hasSpareCore = driver.hasSpareCore();
    affinity = new ThreadAffinity(driver, runQueues, workers.hasRoom());
    direct = new DirectTurns(context, runtime, affinity);
    nodeScope = new NodeScope(inline.serialExecutor);
  }

  /** Returns whether {@link #poll} has something to run. */
  public boolean hasWork() {
    return hasRunnableInput() || timers.canReleaseTimers();
  }

  /** Returns when a due timer that waits for the {@link TimerThrottle} may run. */
  public long getTimerDeadlineNanos() {
    return timers.getNextDeadlineNanos();
  }

  private boolean hasRunnableInput() {
    return (affinity.hasSerialThread && mailboxes.nodeMailbox.getCount() > 0)
        || selectQueue(false) != null;
  }

  void execute(Consumer<ActorSystem> task) {
    if (affinity.hasSerialThread) {
      nodeScope.runTask(time.getNowNanos(), task);
      nodeBatch.flush();
    }
  }

  /** Starts the budgets of a poll, and handles what the links have delivered. */
  public void beginPoll() {
    inline.spentNanos = 0;
    inline.spentMediumNanos = 0;
    direct.runBatch(linkBatch);
  }

  /** Runs callbacks and turns for a bounded time. */
  void poll() {
    owedNanos =
        Math.min(backlog.startPoll(time.getNowNanos(), mailboxes.releasedBytes), POLL_BUDGET_NANOS);
    runNodeCallbacks(POLL_BUDGET_NANOS);
    runTurnsAndTimers();
    links.setHandlerDelay(
        backlog.finishPoll(
            inline.spentNanos, runQueues.getMailboxCount(), mailboxes.getByteCount()));
  }

  private void runTurnsAndTimers() {
    timers.throttle.poll();
    boolean hasTimers = timers.canReleaseTimers();
    long startNanos = inline.spentNanos;
    for (int count = 0; count < MAX_TIMER_WINDOW_COUNT; count++) {
      timers.releaseTimers();
      if (!runRounds()
          || inline.spentNanos - startNanos >= TIMER_BUDGET_NANOS
          || !timers.canReleaseTimers()) {
        break;
      }
    }
    runQueues.batchTimerOrigin = null;
    timers.throttle.addTime(hasTimers ? inline.spentNanos - startNanos : 0);
    time.setTimerDelayNanos(timers.computeDelayNanos());
  }

  /** Returns false if the poll must end. */
  private boolean runRounds() {
    boolean hasBudget = true;
    for (int round = 0; round < MAX_ROUND_COUNT && hasBudget && hasRunnableInput(); round++) {
      hasBudget = runTurns(false);
      runNodeCallbacks(POLL_BUDGET_NANOS);
    }
    return hasBudget;
  }

  /**
   * Runs callbacks and fast turns once a batch of them waits, while their messages are still in the
   * cache. Slower turns wait for the poll, in which they go first because their queues have
   * received less time.
   */
  public void runFastTurns() {
    if (linkBatch.getCount() >= FAST_BATCH_SIZE) {
      direct.runBatch(linkBatch);
    }
    if (mailboxes.nodeMailbox.getCount() >= FAST_BATCH_SIZE) {
      runNodeCallbacks(FAST_BUDGET_NANOS);
    }
    if (runQueues.getMailboxCount() + runQueues.countBatchedInputs() >= FAST_BATCH_SIZE) {
      inline.spentNanos = POLL_BUDGET_NANOS - FAST_BUDGET_NANOS;
      runTurns(true);
    }
  }

  /**
   * Returns how long slow actors have blocked the loop since the last call, as far as that does not
   * count against the node.
   */
  public long takeExcusedNanos() {
    return inline.blockingTurns.takeExcusedNanos();
  }

  /** Takes back a turn that a worker has run. */
  public void handleTurn(Turn turn) {
    workers.handleTurn(turn);
  }

  /** Lets no running turn start a further handler, although its copy of the lease allows one. */
  void cancelTurns() {
    workers.cancelTurns();
    inline.cancelTurn();
  }

  /** Treats the turn that kept the loop's previous thread as a worker's. */
  public void handleTakeover() {
    runQueues.setTimerOrigin(null, 0);
    affinity.hasSerialThread &= inline.handleTakeover(workers).hostedKind.isParallel;
    nodeBatch.flush();
  }

  /** Lets the calling thread use the node's scope outside a turn. */
  public void bindThread() {
    inline.serialExecutor.bindThread();
  }

  private void runNodeCallbacks(long budgetNanos) {
    Mailbox mailbox = mailboxes.nodeMailbox;
    int count = affinity.hasSerialThread ? mailbox.getCount() : 0;
    long endNanos = time.getNowNanos() + budgetNanos;
    for (int index = 1; index <= count && time.getNowNanos() <= endNanos; index++) {
      nodeScope.runCallback(
          time.getNowNanos(), admission.recheckAnswer(Objects.requireNonNull(mailbox.poll(false))));
      if (index % InlineTurns.CLOCK_STRIDE == 0 || index == count) {
        inline.refreshTime();
      }
    }
    direct.runBatch(nodeBatch);
    nodeBatch.flush();
  }

  /** Gives as many turns as there are runnable actors; returns false if the poll must end. */
  private boolean runTurns(boolean isFastOnly) {
    int count = runQueues.countRunnable();
    if (count > 0) {
      inline.prepareTurns();
    }
    for (; count > 0; count--) {
      RunQueue queue = selectQueue(isFastOnly);
      if (queue == null) {
        return false;
      }
      if (queue.speed != RunQueue.Speed.FAST && queue.isParallel && needsWorker(queue)) {
        workers.startTurn(queue);
      } else if (inline.spentNanos >= owedNanos && !hasBudget(queue.speed)) {
        return false;
      } else if (queue instanceof InputBatch batch) {
        runBatch(batch);
      } else {
        runMailbox(queue);
      }
    }
    return true;
  }

  private @Nullable RunQueue selectQueue(boolean isFastOnly) {
    return runQueues.selectQueue(isFastOnly, affinity.getRunnableClasses(workers.hasRoom()));
  }

  private boolean needsWorker(RunQueue queue) {
    ActorMailbox first = queue.getFirst();
    return workers.hasRoom()
        && (hasSpareCore || queue.speed == RunQueue.Speed.SLOW)
        && (queue.speed == RunQueue.Speed.SLOW
            || inline.spentMediumNanos >= MEDIUM_BUDGET_NANOS
            || queue.assignedCount > 0
            || (long) (queue.count + first.getCount()) * first.actor.getCostNanos()
                > BACKLOG_NANOS);
  }

  /** A slow turn waits for the next poll, so that the outputs of earlier turns leave before it. */
  private boolean hasBudget(RunQueue.Speed speed) {
    return switch (speed) {
      case FAST -> inline.spentNanos < POLL_BUDGET_NANOS;
      case MEDIUM ->
          inline.spentNanos < POLL_BUDGET_NANOS && inline.spentMediumNanos < MEDIUM_BUDGET_NANOS;
      case SLOW -> inline.spentNanos == 0;
    };
  }

  /** Gives each input of {@code batch} a turn. What one quantum leaves over waits in mailboxes. */
  private void runBatch(InputBatch batch) {
    long startNanos = inline.spentNanos;
    runQueues.setTimerOrigin(runQueues.batchTimerOrigin, 1);
    for (int index = 0, count = batch.count; index < count; index++) {
      prefetchQueue(batch);
      HostedActor actor = batch.getActor(0);
      boolean awaitsSuspension = !actor.isRunning() && actor.mailbox == null;
      if (inline.spentNanos - startNanos >= QUANTUM_NANOS || awaitsSuspension) {
        mailboxes.spillBatch(batch);
        break;
      }
      Input input = batch.removeFirstInput();
      if (input != null && filler.tryAddInput(actor, input, inline.turn)) {
        inline.runTurn(actor, actor.hostedKind.getFastQueue(input));
      }
    }
    runQueues.setTimerOrigin(null, 0);
    runQueues.chargeTime(batch, inline.spentNanos - startNanos);
  }

  private void runMailbox(RunQueue queue) {
    prefetchQueue(queue);
    ActorMailbox mailbox = runQueues.removeFirst(queue);
    if (!inline.blockingTurns.tryDefer(mailbox) && filler.tryFillTurn(mailbox, inline.turn)) {
      runQueues.setTimerOrigin(mailbox.timerOrigin, mailbox.timerDepth + 1);
      runQueues.chargeTime(queue, inline.runTurn(mailbox.actor, queue));
      runQueues.setTimerOrigin(null, 0);
    }
  }

  private void prefetchQueue(RunQueue queue) {
    if (prefetcher.tryPrefetchQueue(queue)) {
      inline.refreshTime();
    }
  }
}
