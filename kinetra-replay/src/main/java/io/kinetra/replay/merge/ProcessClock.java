package io.kinetra.replay.merge;

/**
 * Maps one process's monotonic clock to the common time of a replay.
 *
 * @param anchorNanos a local time, at which the common time is {@code anchorNanos + offsetNanos}
 * @param drift the common time that the local clock loses per unit of time
 */
public record ProcessClock(long anchorNanos, long offsetNanos, double drift) {
  public long toRunTime(long localNanos) {
    return localNanos + offsetNanos + Math.round((localNanos - anchorNanos) * drift);
  }

  /** Returns how far the wall clock of the surveyed process was ahead of the common time. */
  long measureSkewNanos(ProcessSurvey survey) {
    long localNanos = survey.firstNanos + (survey.lastNanos - survey.firstNanos) / 2;
    return localNanos + survey.process.computeWallOffsetNanos() - toRunTime(localNanos);
  }

  /**
   * Returns this clock for a common time that runs at the rate of a clock with {@code otherDrift}.
   */
  ProcessClock removeDrift(double otherDrift) {
    long correctionNanos = Math.round(toRunTime(anchorNanos) * otherDrift / (1 + otherDrift));
    return new ProcessClock(
        anchorNanos, offsetNanos - correctionNanos, (drift - otherDrift) / (1 + otherDrift));
  }

  ProcessClock shift(long nanos) {
    return new ProcessClock(anchorNanos, offsetNanos + nanos, drift);
  }
}
