package io.kinetra.scenario;

/**
 * A linear rise of all rates from 0 at scenario time 0. It maps the scenario's time to the time in
 * which the full rate does the same work.
 */
public record Ramp(long lengthNanos) {
  /** Returns the time that the full rate takes for the work done until {@code scenarioNanos}. */
  public long toFullRateNanos(long scenarioNanos) {
    if (scenarioNanos >= lengthNanos) {
      return scenarioNanos - lengthNanos / 2;
    }
    return scenarioNanos <= 0
        ? scenarioNanos
        : (long) (0.5 * scenarioNanos * scenarioNanos / lengthNanos);
  }

  /** Reverses {@link #toFullRateNanos} for a time of at least 0. */
  public long toScenarioNanos(long fullRateNanos) {
    return fullRateNanos >= lengthNanos / 2
        ? fullRateNanos + lengthNanos / 2
        : (long) StrictMath.ceil(StrictMath.sqrt(2.0 * lengthNanos * fullRateNanos));
  }
}
