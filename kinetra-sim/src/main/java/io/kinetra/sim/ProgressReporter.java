package io.kinetra.sim;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Writes a progress line every few seconds. Nothing that it measures reaches the simulation. */
final class ProgressReporter {
  private static final long PERIOD_NANOS = 3_000_000_000L;

  private final Consumer<String> output;
  private final long startWallNanos = readWallClock();
  private long lastWallNanos = startWallNanos;
  private long loadStartWallNanos;
  private long lastRunNanos;
  private long lastEventCount;

  ProgressReporter(Consumer<String> output) {
    this.output = output;
  }

  void reportIfDue(Simulation simulation, Supplier<String> activity) {
    if (readWallClock() - lastWallNanos >= PERIOD_NANOS) {
      report(simulation, activity.get());
    }
  }

  void report(Simulation simulation, String activity) {
    long wallNanos = readWallClock();
    double periodNanos = (double) Math.max(1, wallNanos - lastWallNanos);
    output.accept(
        String.format(
            Locale.ROOT,
            "[%6.1f s] %s (%.2f x real time, %.2f M events/s)",
            (wallNanos - startWallNanos) / 1e9,
            activity,
            (simulation.getNowNanos() - lastRunNanos) / periodNanos,
            (simulation.getEventCount() - lastEventCount) * 1e3 / periodNanos));
    lastWallNanos = wallNanos;
    lastRunNanos = simulation.getNowNanos();
    lastEventCount = simulation.getEventCount();
  }

  /** Starts the interval that {@link #reportLoad} covers. */
  void startLoad() {
    loadStartWallNanos = readWallClock();
  }

  void reportLoad(long durationNanos) {
    output.accept(
        String.format(
            Locale.ROOT,
            "simulated %.3f s of load in %.2f s of wall time",
            durationNanos / 1e9,
            (readWallClock() - loadStartWallNanos) / 1e9));
  }

  private static long readWallClock() {
    return System.nanoTime();
  }
}
