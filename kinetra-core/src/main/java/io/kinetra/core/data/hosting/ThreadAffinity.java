package io.kinetra.core.data.hosting;

/**
 * Decides which classes of {@link RunQueues} the loop may run on its present thread. The serial
 * actors keep one thread, and a parallel actor, which may never return, stays off it.
 */
final class ThreadAffinity {
  private final ExecutorDriver driver;
  private final RunQueues runQueues;

  /** The parallel classes that run on the loop's thread; without workers, the slow one does too. */
  private final int inlineParallelClasses;

  /** False once a serial actor is stuck, after which no code that shares its state may run. */
  boolean hasSerialThread = true;

  ThreadAffinity(ExecutorDriver driver, RunQueues runQueues, boolean hasWorkers) {
    this.driver = driver;
    this.runQueues = runQueues;
    inlineParallelClasses = RunQueues.PARALLEL | (hasWorkers ? 0 : RunQueues.SLOW_PARALLEL);
  }

  boolean canRunInline(boolean isParallel) {
    return (isParallel || hasSerialThread) && driver.canRunInline(isParallel);
  }

  /** Returns the classes whose turns can start now. */
  int getRunnableClasses(boolean hasFreeWorker) {
    return (canRunInline(false) ? RunQueues.SERIAL : 0)
        | (canRunInline(true) ? inlineParallelClasses : 0)
        | (hasFreeWorker ? RunQueues.SLOW_PARALLEL : 0);
  }

  /** Returns whether a turn waits for the loop to continue on its other thread. */
  boolean needsOtherThread() {
    int inlineClasses = (hasSerialThread ? RunQueues.SERIAL : 0) | inlineParallelClasses;
    int otherClasses = inlineClasses & ~getRunnableClasses(false);
    return otherClasses != 0 && runQueues.selectQueue(false, otherClasses) != null;
  }
}
