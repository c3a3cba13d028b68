package io.kinetra.sim.fabric;

import io.kinetra.core.random.SeededRandom;

/**
 * The processor of a checkpoint store. Its running batches share it in time slices, as the
 * processes of a database server do. All nodes must run on one thread.
 */
public final class StoreCapacity {
  private static final int SLICE_ROW_COUNT = 4;

  private final long rowNanos;
  private final long latencyNanos;
  private final long jitterNanos;
  private final SeededRandom random = new SeededRandom(1);
  private long idleNanos = Long.MIN_VALUE;

  /**
   * A {@code rowsPerSecond} of 0 is unlimited. Each latency is up to {@code jitterNanos} longer.
   */
  public StoreCapacity(int rowsPerSecond, long latencyNanos, long jitterNanos) {
    rowNanos = rowsPerSecond == 0 ? 0 : 1_000_000_000L / rowsPerSecond;
    this.latencyNanos = latencyNanos;
    this.jitterNanos = jitterNanos;
  }

  /**
   * Runs {@code task} on {@code node} one latency after the store has processed {@code rowCount}
   * rows.
   */
  void runAfterRows(SimulatedNode node, int rowCount, Runnable task) {
    int sliceCount = Math.min(rowCount, SLICE_ROW_COUNT);
    idleNanos = Math.max(idleNanos, node.getNowNanos()) + sliceCount * rowNanos;
    node.schedule(
        sliceCount == rowCount
            ? idleNanos + latencyNanos + random.nextLong(jitterNanos + 1)
            : idleNanos,
        sliceCount == rowCount ? task : () -> runAfterRows(node, rowCount - sliceCount, task));
  }
}
