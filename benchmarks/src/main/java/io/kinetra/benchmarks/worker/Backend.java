package io.kinetra.benchmarks.worker;

import java.util.function.BooleanSupplier;

/** An actor system under test. A lane is a serial context that receives replies and may send. */
interface Backend {
  int getLaneCount();

  /** Blocks until the node is in a cluster of the expected size. */
  void awaitCluster() throws InterruptedException;

  /** Returns the number of updates from this worker's matches, which count as replies. */
  default long getConfirmedTickCount() {
    return 0;
  }

  void execute(int lane, Runnable task);

  /**
   * Runs {@code task} periodically, by the system's cheapest precise timer, until it returns false.
   */
  void repeat(long periodNanos, BooleanSupplier task);

  /** Sends from a lane or a repeated task; the outcome reaches the generator on {@code lane}. */
  void send(int lane, Request request);
}
