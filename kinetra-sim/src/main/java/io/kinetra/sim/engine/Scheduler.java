package io.kinetra.sim.engine;

/** Advances all partitions to a common time. */
public abstract sealed class Scheduler implements AutoCloseable
    permits SerialScheduler, ParallelScheduler {
  final Partition[] partitions;
  private long nowNanos;
  private boolean isUsable = true;

  Scheduler(int partitionCount, long lookaheadNanos) {
    if (partitionCount < 1 || lookaheadNanos < 1) {
      throw new IllegalArgumentException(
          "partitionCount="
              + partitionCount
              + " and lookaheadNanos="
              + lookaheadNanos
              + " must be >= 1");
    }
    partitions = new Partition[partitionCount];
  }

  /**
   * Creates a scheduler on up to {@code threadCount} threads, for partitions that share nothing.
   */
  public static Scheduler createParallel(int partitionCount, long lookaheadNanos, int threadCount) {
    int workerCount = Math.min(partitionCount, threadCount);
    if (workerCount <= 1) {
      return new SerialScheduler(partitionCount, lookaheadNanos, lookaheadNanos);
    }
    ParallelScheduler scheduler =
        new ParallelScheduler(partitionCount, lookaheadNanos, workerCount);
    scheduler.startThreads();
    return scheduler;
  }

  /**
   * Creates a scheduler that fires all events in time order on the calling thread, so that they may
   * share state, such as a test's counters or a fake database.
   */
  public static Scheduler createSequential(int partitionCount, long lookaheadNanos) {
    return new SerialScheduler(partitionCount, lookaheadNanos, 1);
  }

  public final Partition getPartition(int index) {
    return partitions[index];
  }

  /**
   * Returns the time that the last run reached, or in a sequential run the present event's time.
   */
  public final long getNowNanos() {
    long latestNanos = nowNanos;
    for (Partition partition : partitions) {
      latestNanos = Math.max(latestNanos, partition.getNowNanos());
    }
    return latestNanos;
  }

  /** Returns the number of events fired so far. */
  public final long getEventCount() {
    long count = 0;
    for (Partition partition : partitions) {
      count += partition.getEventCount();
    }
    return count;
  }

  /** Fires every event before {@code timeNanos}. An event's exception ends the scheduler. */
  public final void runUntil(long timeNanos) {
    if (!isUsable) {
      throw new IllegalStateException(
          "time cannot advance from inside an event or after a failed one");
    }
    if (timeNanos < nowNanos) {
      throw new IllegalArgumentException(
          "timeNanos=" + timeNanos + " must be >= nowNanos=" + nowNanos);
    }
    isUsable = false;
    fireEvents(timeNanos);
    isUsable = true;
    nowNanos = timeNanos;
    for (Partition partition : partitions) {
      partition.advanceClock(timeNanos);
    }
  }

  abstract void fireEvents(long endNanos);

  @Override
  public void close() {}
}
