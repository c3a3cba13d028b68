package io.kinetra.sim.engine;

import java.util.Arrays;

/** Runs the partitions in turn on the calling thread, and skips the time without events. */
final class SerialScheduler extends Scheduler {
  private final long stepNanos;

  /** Creates a scheduler in which one partition runs at most {@code stepNanos} ahead of another. */
  SerialScheduler(int partitionCount, long lookaheadNanos, long stepNanos) {
    super(partitionCount, lookaheadNanos);
    this.stepNanos = stepNanos;
    Partition.Outlet outlet =
        (index, event, timeNanos) -> partitions[index].queue.put(event, timeNanos);
    Arrays.setAll(partitions, index -> new Partition(outlet, lookaheadNanos));
  }

  @Override
  void fireEvents(long endNanos) {
    for (long startNanos = findFirstEventNanos();
        startNanos < endNanos;
        startNanos = findFirstEventNanos()) {
      long limitNanos = Math.min(endNanos, startNanos + stepNanos);
      for (Partition partition : partitions) {
        partition.runUntil(limitNanos);
      }
    }
  }

  private long findFirstEventNanos() {
    long firstNanos = Long.MAX_VALUE;
    for (Partition partition : partitions) {
      firstNanos = Math.min(firstNanos, partition.queue.getFirstNanos());
    }
    return firstNanos;
  }
}
