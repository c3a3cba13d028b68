package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.NodeClock;
import io.kinetra.core.actor.ThreadSupport;
import io.kinetra.core.actor.Turn;

/**
 * The threads, clocks and memory of a process, real or simulated. The defaults suit a driver with
 * one thread.
 */
public interface ExecutorDriver extends NodeClock, ThreadSupport {
  /** A heap for which no default limit is lowered. */
  long LARGE_HEAP_BYTES = 4L << 30;

  /** The interval at which the data loop reports its progress to the control loop. */
  long PROGRESS_INTERVAL_NANOS = 1_000_000_000;

  default int getCoreCount() {
    return 1;
  }

  /** Returns the number of data loops in the process, which is {@code node.cores}. */
  default int getMemberCount() {
    return 1;
  }

  /** Returns false if a worker would only take its time from another data loop of the process. */
  default boolean hasSpareCore() {
    return true;
  }

  /** Returns the time after which the driver stops a draining node, or else its default. */
  default long getDrainTimeoutNanos() {
    return 30_000_000_000L;
  }

  default long getMaxHeapBytes() {
    return LARGE_HEAP_BYTES;
  }

  /** Returns how many more bytes of live objects the heap can probably take. */
  default long estimateFreeHeapBytes() {
    return getMaxHeapBytes();
  }

  /**
   * Returns false if the heap has room for further restored states. Otherwise the driver measures
   * the live objects, and then calls {@code DataLoop.setHeapLow}.
   */
  default boolean tryStartHeapCheck() {
    return false;
  }

  default ActivationObserver.Factory getObservers() {
    return ActivationObserver.Factory.NONE;
  }

  @Override
  default long readWallMillis() {
    return readNanos() / 1_000_000;
  }

  /**
   * Returns whether the loop's present thread may run such turns. If one waits, the driver must
   * continue the loop on a thread that may; see {@code DataLoop.needsOtherThread}.
   */
  default boolean canRunInline(boolean isParallel) {
    return true;
  }

  /**
   * Runs {@code turn} on the calling thread, which is the data loop's. If that takes long, the
   * driver may continue the loop on another thread, starting with {@code DataLoop.handleTakeover};
   * this call then ends with a {@link ThreadAbandonedError}. For up to {@link
   * Turn#maxExcusedNanos}, the driver reports progress on the loop's behalf.
   */
  default void runInline(ActorExecutor executor, Turn turn, long nowNanos) {
    executor.run(turn, nowNanos);
  }

  /**
   * Returns the handler time of the last {@link #runInline}, without pauses of the whole process.
   */
  default long getBlockedNanos(Turn turn) {
    return turn.getHandlerNanos();
  }

  /** Runs {@code turn} on another thread, and then passes it to {@code DataLoop.handleTurn}. */
  default void startTurn(ExecutorEnvironment environment, Turn turn) {
    throw new UnsupportedOperationException(
        "this driver has one thread, so node.max_actor_threads must be 0 or 1");
  }

  /**
   * Prevents a takeover while application code calls into the loop, or throws if it has happened.
   */
  default void beginLoopAccess() {}

  /** Allows a takeover again. An access that never ends was interrupted by an error. */
  default void endLoopAccess() {}
}
