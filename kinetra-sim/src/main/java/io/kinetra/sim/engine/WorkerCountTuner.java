package io.kinetra.sim.engine;

import java.util.stream.IntStream;

/**
 * Chooses how many threads run partitions. All threads wait for the slowest, so one that has to
 * share its core costs more than it adds; the best count depends on what else the machine is doing.
 *
 * <p>The tuner regularly tries a lower or a higher count, and compares its cost with that of the
 * present count just before and after.
 */
final class WorkerCountTuner {
  private static final long MIN_SAMPLE_NANOS = 30_000_000;
  private static final int MIN_SAMPLE_RUN_COUNT = 2;

  /** The samples at the present count before a trial, unless the last trial succeeded. */
  private static final int SETTLED_SAMPLE_COUNT = 8;

  /** A lower count must be clearly faster, so that noise does not reduce it on an idle machine. */
  private static final double MAX_LOWER_COST_RATIO = 0.9;

  private static final int BEFORE = 0;
  private static final int TRIAL = 1;
  private static final int AFTER = 2;

  /** The candidates in descending order. */
  private final int[] workerCounts;

  private final double[] nanosPerEvent = new double[AFTER + 1];
  private int presentIndex;
  private int direction = 1;

  /** The present sample's position in the comparison; negative while none is under way. */
  private int phase = -SETTLED_SAMPLE_COUNT;

  private long sampleNanos;
  private long sampleEventCount;
  private int sampleRunCount;

  /** Creates a tuner that starts with {@code maxWorkerCount}, which must be at least 2. */
  WorkerCountTuner(int maxWorkerCount) {
    workerCounts =
        IntStream.iterate(maxWorkerCount, count -> count > 0, count -> count * 4 / 5).toArray();
  }

  /** Returns the count for the next run. */
  int getWorkerCount() {
    return workerCounts[phase == TRIAL ? presentIndex + direction : presentIndex];
  }

  /** Adds a run on {@link #getWorkerCount} threads. */
  void addRun(long wallNanos, long eventCount) {
    sampleNanos += wallNanos;
    sampleEventCount += eventCount;
    if (++sampleRunCount < MIN_SAMPLE_RUN_COUNT || sampleNanos < MIN_SAMPLE_NANOS) {
      return;
    }
    nanosPerEvent[Math.max(BEFORE, phase)] = (double) sampleNanos / Math.max(1, sampleEventCount);
    sampleNanos = 0;
    sampleEventCount = 0;
    sampleRunCount = 0;
    if (++phase > AFTER) {
      completeTrial();
    }
  }

  private void completeTrial() {
    double limit =
        direction > 0
            ? MAX_LOWER_COST_RATIO * Math.min(nanosPerEvent[BEFORE], nanosPerEvent[AFTER])
            : (nanosPerEvent[BEFORE] + nanosPerEvent[AFTER]) / 2;
    if (nanosPerEvent[TRIAL] < limit) {
      presentIndex += direction;
      phase = BEFORE;
    } else {
      direction = -direction;
      phase = -SETTLED_SAMPLE_COUNT;
    }
    if (presentIndex + direction < 0 || presentIndex + direction == workerCounts.length) {
      direction = -direction;
    }
  }
}
