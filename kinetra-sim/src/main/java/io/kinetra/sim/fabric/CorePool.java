package io.kinetra.sim.fabric;

/**
 * The cores that a machine's loops share. A pass takes the first free one, and keeps it to its end.
 */
final class CorePool {
  private final long[] idleAtNanos;
  private int acquiredIndex;

  /** Creates a pool; with a {@code coreCount} of 0, each loop has a core of its own. */
  CorePool(int coreCount) {
    idleAtNanos = new long[coreCount];
  }

  /** Returns when a pass that is ready at {@code nowNanos} can start. */
  long acquireCore(long nowNanos) {
    if (idleAtNanos.length == 0) {
      return nowNanos;
    }
    for (int index = 0; index < idleAtNanos.length; index++) {
      acquiredIndex = idleAtNanos[index] < idleAtNanos[acquiredIndex] ? index : acquiredIndex;
    }
    return Math.max(nowNanos, idleAtNanos[acquiredIndex]);
  }

  /** Ends the pass that last acquired a core. */
  void releaseCore(long endNanos) {
    if (idleAtNanos.length > 0) {
      idleAtNanos[acquiredIndex] = endNanos;
    }
  }
}
