package io.kinetra.benchmarks;

import io.kinetra.benchmarks.ResultTable.Goal;
import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Load.Names;
import io.kinetra.benchmarks.worker.Measurement;
import java.io.IOException;

/**
 * One started cluster, the table for its figures, and what the cases that share it have in common.
 */
final class Trial {
  static final int NAME_COUNT = Load.TRACKED_NAME_COUNT;
  static final int PEAK_RATE = 40_000;
  static final double STEP_SECONDS = 3;
  private static final double SATURATED_SECONDS = 10;
  private static final double COMPILATION_SECONDS = 15;
  private static final int PEKKO_WINDOW = 10_000;
  private static final int KINETRA_WINDOW = 2_000;

  private static final double MAX_COMPILER_PERCENT = 5;

  /** One timed step. */
  interface Attempt {
    Measurement run() throws IOException;
  }

  final BenchmarkCluster cluster;
  private final ResultTable table;
  private double capacity;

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

  boolean isPekko() {
    return cluster.getSystem().isPekko();
  }

  /** Returns the requests in flight per node that saturate the system most efficiently. */
  int getWindow() {
    return isPekko() ? PEKKO_WINDOW : KINETRA_WINDOW;
  }

  void report(String name, Goal goal, double value) {
    table.addSample(cluster.getSystem(), name, goal, value);
  }

  /** Reports p99 and the answered share of the requests to unimpaired names. */
  void reportService(String label, Measurement result) {
    report(label + ": p99, ms", Goal.LOW, result.getLatencyMillis(99));
    report(label + ": answered, %", Goal.HIGH, result.getAnsweredPercent());
  }

  /** Starts all actors, lets each worker learn their hosts, and compiles both kinds of load. */
  void warmUp() throws IOException {

    cluster.run(Load.createSweep(0, NAME_COUNT));
    cluster.run(Load.createOpen(Names.ZIPF, NAME_COUNT, PEAK_RATE, 1));
    cluster.run(Load.createClosed(Names.UNIFORM, NAME_COUNT, getWindow(), 1));
    cluster.run(Load.createClosed(Names.ZIPF, NAME_COUNT, getWindow(), isPekko() ? 9 : 3));
  }

  Measurement runSaturated(Names names) throws IOException {
    // Rare branches discard compiled code for about this long, in bursts that a 2 s step can miss.
    cluster.run(
        Load.createClosed(names, NAME_COUNT, getWindow(), capacity == 0 ? COMPILATION_SECONDS : 1));
    runUntilCompiled(8, () -> cluster.run(Load.createClosed(names, NAME_COUNT, getWindow(), 2)));
    Measurement result =
        cluster.run(Load.createClosed(names, NAME_COUNT, getWindow(), SATURATED_SECONDS));
    capacity = names == Names.ZIPF ? result.getReplyRate() / cluster.getNodeCount() : capacity;
    return result;
  }

  /** Returns the saturated replies per second of one node, with Zipf names. */
  double getCapacity() throws IOException {
    if (capacity == 0) {
      runSaturated(Names.ZIPF);
    }
    return capacity;
  }
}
