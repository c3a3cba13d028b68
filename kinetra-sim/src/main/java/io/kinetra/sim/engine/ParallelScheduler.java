package io.kinetra.sim.engine;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs partitions on several threads, the caller's among them. There is no barrier: a partition may
 * fire every event before the horizon, which is one lookahead after the earliest clock.
 *
 * <p>Each thread prefers a fixed range of partitions, whose state then stays in its cache. A thread
 * that has waited for a while runs any other partition that is behind. That evens out the load, and
 * a thread that the operating system has descheduled holds nobody up unless it was inside a step.
 */
final class ParallelScheduler extends Scheduler {
  /** About 30 microseconds, which is more than moving a lightly loaded partition would gain. */
  private static final int SPIN_COUNT_BEFORE_HELP = 1_000;

  private static final int YIELD_COUNT_BEFORE_SLEEP = 20;
  private static final long SLEEP_NANOS = 100_000;

  private final long lookaheadNanos;
  private final long stepNanos;
  private final int workerCount;
  private final Exchange exchange;
  private final Outbox[] outboxes;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile long endNanos;
  private volatile boolean isClosed;

  ParallelScheduler(int partitionCount, long lookaheadNanos, int workerCount) {
    super(partitionCount, lookaheadNanos);
    this.lookaheadNanos = lookaheadNanos;
    this.workerCount = workerCount;
    // Publishing the clock between short steps lets the others go on while this partition is busy.
    stepNanos = (lookaheadNanos + 1) / 2;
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
    endNanos = timeNanos;
    runWorker(0);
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

  /** Worker 0 returns when the run is complete; the others stay for the next run. */
  private void runWorker(int worker) {
    int first = worker * partitions.length / workerCount;
    int ownCount = (worker + 1) * partitions.length / workerCount - first;
    int idleCount = 0;
    while (!isClosed) {
      long runEndNanos = endNanos;
      long earliestNanos = findEarliestClock();
      if (worker == 0 && earliestNanos >= runEndNanos) {
        return;
      }
      long horizonNanos = Math.min(runEndNanos, earliestNanos + lookaheadNanos);
      if (stepOwn(first, ownCount, horizonNanos)
          || awaitProgress(earliestNanos, runEndNanos)
          || stepOthers(first, horizonNanos)) {
        idleCount = 0;
      } else {
        backOff(++idleCount);
      }
    }
  }

  private long findEarliestClock() {
    long earliestNanos = Long.MAX_VALUE;
    for (int index = 0; index < partitions.length; index++) {
      earliestNanos = Math.min(earliestNanos, exchange.getClock(index));
    }
    return earliestNanos;
  }

  /** Steps each of the worker's own partitions once; returns whether any advanced. */
  private boolean stepOwn(int first, int count, long horizonNanos) {
    boolean hasAdvanced = false;
    for (int index = first; index < first + count; index++) {
      hasAdvanced |= tryStep(index, horizonNanos);
    }
    return hasAdvanced;
  }

  /** Steps each other partition once, the nearest first; returns whether any advanced. */
  private boolean stepOthers(int first, long horizonNanos) {
    boolean hasAdvanced = false;
    for (int offset = partitions.length - 1; offset > 0; offset--) {
      hasAdvanced |= tryStep((first + offset) % partitions.length, horizonNanos);
    }
    return hasAdvanced;
  }

  /** Returns true as soon as the horizon can have moved, or false after a short wait. */
  private boolean awaitProgress(long earliestNanos, long runEndNanos) {
    // Reading one clock at a time leaves the cache lines of the others to their writers.
    int laggard = 0;
    for (int spinCount = 0; spinCount < SPIN_COUNT_BEFORE_HELP; spinCount++) {
      while (exchange.getClock(laggard) > earliestNanos) {
        if (++laggard == partitions.length) {
          return true;
        }
      }
      if (endNanos != runEndNanos) {
        return true;
      }
      Thread.onSpinWait();
    }
    return false;
  }

  private boolean tryStep(int index, long horizonNanos) {
    if (exchange.getClock(index) >= horizonNanos || !exchange.tryLock(index)) {
      return false;
    }
    try {
      if (exchange.getClock(index) < horizonNanos) {
        step(index, horizonNanos);
      }
      exchange.unlock(index);
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
      isClosed = true;
    }
    return true;
  }

  private void step(int index, long horizonNanos) {
    Partition partition = partitions[index];
    // The horizon was read before the inbox, which therefore holds every event before it.
    Event event = exchange.takeInbox(index);
    while (event != null) {
      Event next = event.next;
      event.next = null;
      partition.queue.put(event, event.timeNanos);
      event = next;
    }
    long startNanos = Math.min(horizonNanos, partition.queue.getFirstNanos());
    partition.runUntil(Math.min(horizonNanos, startNanos + stepNanos));
    outboxes[index].post();
    exchange.publishClock(index, Math.min(horizonNanos, partition.queue.getFirstNanos()));
  }

  @SuppressWarnings("ThreadPriorityCheck") // The awaited thread may need this very core.
  private static void backOff(int idleCount) {
    if (idleCount < YIELD_COUNT_BEFORE_SLEEP) {
      Thread.yield();
    } else {
      LockSupport.parkNanos(SLEEP_NANOS);
    }
  }
}
