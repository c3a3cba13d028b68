package io.kinetra.api;

/** A fixed-rate task. */
@FunctionalInterface
public interface Tick {
  /**
   * Runs one tick.
   *
   * @param skippedCount the number of periods since the previous tick that had no tick
   * @param latenessNanos the time since this tick was due
   */
  void run(long skippedCount, long latenessNanos);
}
