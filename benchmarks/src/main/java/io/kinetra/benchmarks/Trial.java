package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Load.Names;
import io.kinetra.benchmarks.worker.Measurement;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;

/**
 * One started cluster, the table for its figures, and what the cases that share it have in common.
 */
final class Trial {
  static final int NAME_COUNT = Load.TRACKED_NAME_COUNT;
  static final int PEAK_RATE = 40_000;
  static final double STEP_SECONDS = 3;
  private static final double SATURATED_SECONDS = 5;
  private static final double COMPILATION_SECONDS = 10;
  private static final int PEKKO_WINDOW = 10_000;
  private static final int KINETRA_WINDOW = 2_000;

  private static final double MAX_COMPILER_PERCENT = 3;
  private static final double MAX_P99_MILLIS = 5;
  private static final double[] CAPACITY_SHARES = {
    0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3, 0.2, 0.1, 0.05
  };
  private static final double PROBE_SECONDS = 1;

  /** One timed step. */
  interface Attempt {
    Measurement run() throws IOException;
  }

  final BenchmarkCluster cluster;
  private final ResultTable table;
  private final Map<Names, Double> capacities = new EnumMap<>(Names.class);

  Trial(BenchmarkCluster cluster, ResultTable table) {
    this.cluster = cluster;
    this.table = table;
  }

  /** Repeats a step until the JIT compilers are nearly idle, and returns the last result. */
  static Measurement runUntilCompiled(int maxAttemptCount, Attempt attempt) throws IOException {
    Measurement result = attempt.run();
    for (int i = 1;
        i < maxAttemptCount && result.getCompilerPercent() > MAX_COMPILER_PERCENT;
        i++) {
      result = attempt.run();
    }
    return result;
  }

  /**
   * Lowers an open-loop rate from {@code capacity} per node until a short step and then a long one
   * answer all requests within the latency limit. Returns the long step, or an empty measurement.
   */
  static Measurement findRateAtLatencyLimit(
      BenchmarkCluster cluster, Names names, int nameCount, double capacity) throws IOException {
    for (double share : CAPACITY_SHARES) {
      int rate = (int) (share * capacity);
      if (meetsLatencyLimit(cluster.run(Load.createOpen(names, nameCount, rate, PROBE_SECONDS)))) {
        Measurement result = cluster.run(Load.createOpen(names, nameCount, rate, STEP_SECONDS));
        if (meetsLatencyLimit(result)) {
          return result;
        }
      }
    }
    return new Measurement();
  }

  static boolean meetsLatencyLimit(Measurement result) {
    return result.getLatencyMillis(99) <= MAX_P99_MILLIS && result.replyCount == result.sentCount;
  }

  boolean isPekko() {
    return cluster.getSystem().isPekko();
  }

  /** Returns the requests in flight per node that saturate the system most efficiently. */
  int getWindow() {
    return isPekko() ? PEKKO_WINDOW : KINETRA_WINDOW;
  }

  void report(String name, double value) {
    table.addSample(cluster.getSystem(), name, value);
  }

  /** Reports p99 and the answered share of the requests to unimpaired names. */
  void reportService(String label, Measurement result) {
    report(label + ": p99, ms", result.getLatencyMillis(99));
    report(label + ": answered, %", result.getAnsweredPercent());
  }

  /** Starts all actors, lets each worker learn their hosts, and compiles both kinds of load. */
  void warmUp() throws IOException {

    cluster.run(Load.createSweep(0, NAME_COUNT));
    cluster.run(Load.createOpen(Names.ZIPF, NAME_COUNT, PEAK_RATE, 1));
    cluster.run(Load.createClosed(Names.UNIFORM, NAME_COUNT, getWindow(), 1));
    cluster.run(
        Load.createClosed(
            Names.ZIPF, NAME_COUNT, getWindow(), cluster.getSystem().isKinetra() ? 3 : 9));
  }

  Measurement runSaturated(Names names) throws IOException {
    getCapacity(names);
    return cluster.run(Load.createClosed(names, NAME_COUNT, getWindow(), SATURATED_SECONDS));
  }

  /** Returns the saturated replies per second of one node, once the compilers have finished. */
  double getCapacity(Names names) throws IOException {
    if (capacities.isEmpty()) {
      // Rare branches discard compiled code for about this long, in bursts that a 2 s step can
      // miss.
      cluster.run(Load.createClosed(names, NAME_COUNT, getWindow(), COMPILATION_SECONDS));
    }
    Double capacity = capacities.get(names);
    if (capacity == null) {
      Load load = Load.createClosed(names, NAME_COUNT, getWindow(), 2);
      capacity =
          runUntilCompiled(8, () -> cluster.run(load)).getReplyRate() / cluster.getNodeCount();
      capacities.put(names, capacity);
    }
    return capacity;
  }
}
