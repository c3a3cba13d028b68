package io.kinetra.core.data;

import java.util.function.IntSupplier;

/**
 * Work that grows with a node's actors or names, spread over turns of the data loop. Each turn runs
 * one step: parts of the work, until they add up to {@link LoopTime#getStepSize} records. That
 * follows the clock readings of the polls, so a replay repeats the steps. See
 * journal/bounded-turns.md.
 */
public final class IncrementalTask {
  /** What a part returns if no work is left. */
  public static final int COMPLETE = -1;

  /** The largest step takes a few milliseconds if each record misses the cache several times. */
  public static final int STEP_SIZE = 2_048;

  private final LoopTime time;
  private final IntSupplier part;
  private boolean isRunning;

  /**
   * Creates a task that is not running.
   *
   * @param part processes a bounded number of records, and returns that number or {@link #COMPLETE}
   */
  public IncrementalTask(LoopTime time, IntSupplier part) {
    this.time = time;
    this.part = part;
  }

  /** Runs the first step at once, unless the task is running. */
  public void start() {
    if (!isRunning) {
      isRunning = true;
      runStep();
    }
  }

  public boolean isRunning() {
    return isRunning;
  }

  private void runStep() {
    for (int recordCount = 0; recordCount < time.getStepSize(); ) {
      int partSize = part.getAsInt();
      if (partSize == COMPLETE) {
        isRunning = false;
        return;
      }
      recordCount += Math.max(1, partSize);
      time.stepRecordCount += partSize;
    }
    time.defer(this::runStep);
  }
}
