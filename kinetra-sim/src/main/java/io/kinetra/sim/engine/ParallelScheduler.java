package io.kinetra.sim.engine;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs partitions on several threads, the caller's among them. There is no barrier: a partition may
 * fire every event before the horizon, which is one lookahead after the start of the earliest
 * clock's step. Steps begin at multiples of their length, so that clocks change rarely: each change
 * costs every other thread a cache miss.
 *
 * <p>Each thread prefers a fixed range of partitions, whose state then stays in its cache. A
 * waiting thread receives their next events, and one that has waited for a while runs any other
 * partition that is behind. That evens out the load, and a thread that the operating system has
 * descheduled holds nobody up unless it was inside a step.
 */
final class ParallelScheduler extends Scheduler {
  /** About 30 microseconds, which is more than moving a lightly loaded partition would gain. */
  private static final int SPIN_COUNT_BEFORE_HELP = 1_000;

  private static final int YIELD_COUNT_BEFORE_SLEEP = 20;
  private static final long SLEEP_NANOS = 100_000;
  private static final long INACTIVE_SLEEP_NANOS = 1_000_000;

  private final long lookaheadNanos;
  private final long stepNanos;
  private final int workerCount;
  private final Exchange exchange;
  private final Outbox[] outboxes;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final WorkerCountTuner tuner;
  private long lastRunWallNanos = System.nanoTime();
  private long lastRunEventCount;
  private volatile int activeWorkerCount = 1;
  private volatile long endNanos;
  private volatile boolean isClosed;

  ParallelScheduler(int partitionCount, long lookaheadNanos, int workerCount) {
    super(partitionCount, lookaheadNanos);
    this.lookaheadNanos = lookaheadNanos;
    this.workerCount = workerCount;
    tuner = new WorkerCountTuner(workerCount);
    // Publishing the clock between short steps lets the others go on while this partition is busy.
    stepNanos = Math.max(1, lookaheadNanos / 2);
    exchange = new Exchange(partitionCount);
    outboxes = new Outbox[partitionCount];
    for (int index = 0; index < partitionCount; index++) {
      outboxes[index] = new Outbox(exchange, partitionCount);
      partitions[index] = new Partition(outboxes[index], lookaheadNanos);
    }
  }

  void startThreads() {
    for (int index = 1; index < workerCount; index++) {
      int worker = index;
      Thread thread = new Thread(() -> runWorker(worker), "kinetra-sim-" + worker);
      thread.setDaemon(true);
      thread.start();
    }
  }

  @Override
  void fireEvents(long timeNanos) {
    activeWorkerCount = tuner.getWorkerCount();
    endNanos = timeNanos;
    runWorker(0);
    measureRun();
    Throwable cause = failure.get();
    if (cause instanceof RuntimeException exception) {
      throw exception;
    }
    if (cause instanceof Error error) {
      throw error;
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** The time since the last run counts too, because the caller may have waited for a core. */
  private void measureRun() {
    long wallNanos = System.nanoTime();
    long eventCount = getEventCount();
    tuner.addRun(wallNanos - lastRunWallNanos, eventCount - lastRunEventCount);
    lastRunWallNanos = wallNanos;
    lastRunEventCount = eventCount;
  }

  private void runWorker(int index) {
    try {
      new Worker(index).run();
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
      isClosed = true;
    }
  }

  /** Returns the start of the step that contains {@code timeNanos}. */
  private long getStepStartNanos(long timeNanos) {
    return timeNanos - timeNanos % stepNanos;
  }

  /** Runs one step unless the partition is locked or at the horizon; returns whether it did. */
  private boolean tryStep(int index, long horizonNanos) {
    if (exchange.getClock(index) >= horizonNanos || !exchange.tryLock(index)) {
      return false;
    }
    if (exchange.getClock(index) < horizonNanos) {
      Partition partition = partitions[index];
      // The horizon was read before the inbox, which therefore holds every event before it.
      exchange.emptyInbox(index, partition);
      long startNanos = Math.min(horizonNanos, partition.queue.getFirstNanos());
      partition.runUntil(Math.min(horizonNanos, getStepStartNanos(startNanos) + stepNanos));
      outboxes[index].post();
      exchange.publishClock(index, Math.min(horizonNanos, partition.queue.getFirstNanos()));
    }
    exchange.unlock(index);
    return true;
  }

  /** Empties the inbox of partition {@code index}, unless that is locked. */
  private void receiveEvents(int index) {
    if (exchange.tryLock(index)) {
      // Once every clock has reached the end, the scheduler's caller owns all partitions.
      if (exchange.getClock(index) < endNanos) {
        exchange.emptyInbox(index, partitions[index]);
      }
      exchange.unlock(index);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // The awaited thread may need this very core.
  private static void backOff(int idleCount) {
    if (idleCount < YIELD_COUNT_BEFORE_SLEEP) {
      Thread.yield();
    } else {
      LockSupport.parkNanos(SLEEP_NANOS);
    }
  }

  /** One thread's loop over its range of partitions. */
  private final class Worker {
    private final boolean isCaller;
    private final int workerIndex;
    private int rangeCount;
    private int firstIndex;
    private int endIndex;

    Worker(int index) {
      isCaller = index == 0;
      workerIndex = index;
    }

    /** The caller returns when the run is complete; the others stay for the next run. */
    void run() {
      int idleCount = 0;
      while (!isClosed) {
        long runEndNanos = endNanos;
        if (!trySelectRange()) {
          LockSupport.parkNanos(INACTIVE_SLEEP_NANOS);
          continue;
        }
        long earliestNanos = exchange.findEarliestClock();
        if (isCaller && earliestNanos >= runEndNanos) {
          return;
        }
        if (tryAdvance(getStepStartNanos(earliestNanos), runEndNanos)) {
          idleCount = 0;
        } else {
          backOff(++idleCount);
        }
      }
    }

    /** Returns false if this thread is not among the active ones. */
    private boolean trySelectRange() {
      int count = activeWorkerCount;
      if (count != rangeCount) {
        rangeCount = count;
        firstIndex = workerIndex * partitions.length / count;
        endIndex = (workerIndex + 1) * partitions.length / count;
      }
      return workerIndex < count;
    }

    private boolean tryAdvance(long startNanos, long runEndNanos) {
      long horizonNanos = Math.min(runEndNanos, startNanos + lookaheadNanos);
      boolean hasWorkLeft = false;
      for (int index = firstIndex; index < endIndex; index++) {
        hasWorkLeft |= tryStep(index, horizonNanos) && exchange.getClock(index) < horizonNanos;
      }
      return hasWorkLeft
          || awaitClocks(Math.min(runEndNanos, startNanos + stepNanos), runEndNanos)
          || stepOthers(horizonNanos);
    }

    /** Returns true as soon as the horizon can have moved, or false after a short wait. */
    private boolean awaitClocks(long targetNanos, long runEndNanos) {
      boolean isWaitingForNextRun = targetNanos == runEndNanos && !isCaller;
      // Reading one clock at a time leaves the cache lines of the others to their writers.
      int laggard = exchange.findLaggard(0, targetNanos);
      for (int spinCount = 0; spinCount < SPIN_COUNT_BEFORE_HELP; spinCount++) {
        if (laggard < partitions.length && exchange.getClock(laggard) >= targetNanos) {
          laggard = exchange.findLaggard(laggard + 1, targetNanos);
        }
        if (endNanos != runEndNanos || (laggard == partitions.length && !isWaitingForNextRun)) {
          return true;
        }
        for (int index = firstIndex; index < endIndex; index++) {
          if (exchange.hasInboxEvents(index)) {
            receiveEvents(index);
          }
        }
        Thread.onSpinWait();
      }
      return false;
    }

    /** Steps each other partition once, the nearest first; returns whether any advanced. */
    private boolean stepOthers(long horizonNanos) {
      boolean hasAdvanced = false;
      for (int offset = partitions.length - 1; offset > 0; offset--) {
        hasAdvanced |= tryStep((firstIndex + offset) % partitions.length, horizonNanos);
      }
      return hasAdvanced;
    }
  }
}
