package io.kinetra.sim.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Advances all partitions to a common time. The calling thread is the first worker. */
public final class Scheduler implements AutoCloseable {
  private final Partition[] partitions;
  private final List<Worker> workers = new ArrayList<>();
  private final Exchange exchange;
  private final Phaser phaser;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final long stepNanos;
  private long nowNanos;

  /** The end of the current run; the phaser publishes it to the other threads. */
  private long endNanos;

  private Scheduler(int partitionCount, long lookaheadNanos, int threadCount, long stepNanos) {
    if (partitionCount < 1 || lookaheadNanos < 1 || threadCount < 1) {
      throw new IllegalArgumentException(
          "partitionCount="
              + partitionCount
              + ", lookaheadNanos="
              + lookaheadNanos
              + " and threadCount="
              + threadCount
              + " must be >= 1");
    }
    // Threads that would not shorten the longest range of partitions only add synchronization.
    int rangeLength = (partitionCount + threadCount - 1) / threadCount;
    int workerCount = (partitionCount + rangeLength - 1) / rangeLength;
    int[] workersByPartition = new int[partitionCount];
    Arrays.setAll(workersByPartition, partition -> partition / rangeLength);
    this.stepNanos = stepNanos;
    partitions = new Partition[partitionCount];
    exchange = new Exchange(workerCount);
    phaser = new Phaser(workerCount);
    for (int index = 0; index < workerCount; index++) {
      workers.add(new Worker(index, exchange, partitions, workersByPartition, lookaheadNanos));
    }
  }

  /**
   * Creates a scheduler on up to {@code threadCount} threads, for partitions that share nothing.
   */
  public static Scheduler createParallel(int partitionCount, long lookaheadNanos, int threadCount) {
    // Half steps let a worker begin its next step while a slower one is still in the previous step.
    long stepNanos = threadCount == 1 ? lookaheadNanos : (lookaheadNanos + 1) / 2;
    Scheduler scheduler = new Scheduler(partitionCount, lookaheadNanos, threadCount, stepNanos);
    scheduler.startThreads();
    return scheduler;
  }

  /**
   * Creates a scheduler that fires all events in time order on the calling thread, so that they may
   * share state, such as a test's counters or a fake database.
   */
  public static Scheduler createSequential(int partitionCount, long lookaheadNanos) {
    return new Scheduler(partitionCount, lookaheadNanos, 1, 1);
  }

  public Partition getPartition(int index) {
    return partitions[index];
  }

  /**
   * Returns the time that the last run reached, or in a sequential run the present event's time.
   */
  public long getNowNanos() {
    long latestNanos = nowNanos;
    for (Partition partition : partitions) {
      latestNanos = Math.max(latestNanos, partition.getNowNanos());
    }
    return latestNanos;
  }

  /** Returns the number of events fired so far. */
  public long getEventCount() {
    return Arrays.stream(partitions).mapToLong(Partition::getEventCount).sum();
  }

  /** Fires every event before {@code timeNanos}. An event's exception ends the scheduler. */
  public void runUntil(long timeNanos) {
    if (timeNanos < nowNanos) {
      throw new IllegalArgumentException(
          "timeNanos=" + timeNanos + " must be >= nowNanos=" + nowNanos);
    }
    if (exchange.isAborted()) {
      throw new IllegalStateException("the scheduler is closed or has failed", failure.get());
    }
    endNanos = timeNanos;
    workers.forEach(Worker::postEvents);
    phaser.arriveAndAwaitAdvance();
    runWorker(workers.get(0));
    phaser.arriveAndAwaitAdvance();
    rethrowFailure();
    nowNanos = timeNanos;
    for (Partition partition : partitions) {
      partition.advanceClock(timeNanos);
    }
  }

  @Override
  public void close() {
    exchange.abort();
    phaser.forceTermination();
  }

  private void startThreads() {
    for (int index = 1; index < workers.size(); index++) {
      Worker worker = workers.get(index);
      Thread thread = new Thread(() -> serveRuns(worker), "kinetra-sim-" + index);
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void serveRuns(Worker worker) {
    while (phaser.arriveAndAwaitAdvance() >= 0) {
      runWorker(worker);
      phaser.arriveAndAwaitAdvance();
    }
  }

  private void runWorker(Worker worker) {
    try {
      worker.runUntil(endNanos, stepNanos);
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
      exchange.abort();
    }
  }

  private void rethrowFailure() {
    Throwable cause = failure.get();
    if (cause instanceof RuntimeException exception) {
      throw exception;
    }
    if (cause instanceof Error error) {
      throw error;
    }
  }
}
