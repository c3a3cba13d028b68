package io.kinetra.benchmarks;

import static io.kinetra.benchmarks.ResultTable.Goal.HIGH;
import static io.kinetra.benchmarks.ResultTable.Goal.LOW;
import static io.kinetra.benchmarks.Trial.NAME_COUNT;
import static io.kinetra.benchmarks.Trial.STEP_SECONDS;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Load.Names;
import io.kinetra.benchmarks.worker.Measurement;
import java.io.IOException;

/** The cases without faults. */
final class ThroughputCases {
  static final String HEADLINE = "Saturated, Zipf: replies per CPU-second";

  private static final double MAX_P99_MILLIS = 5;
  private static final double[] CAPACITY_SHARES = {0.8, 0.6, 0.45, 0.33, 0.24, 0.16, 0.1, 0.05};
  private static final int CREATED_COUNT = 600_000;
  private static final int SPARSE_RATE_PER_PAIR = 33;
  private static final int SPARSE_NAME_COUNT = 30_000;

  private ThroughputCases() {}

  static void measureSaturation(Trial trial) throws IOException {
    Measurement zipf = trial.runSaturated(Names.ZIPF);
    trial.report(HEADLINE, HIGH, zipf.getRepliesPerCpuSecond());
    trial.report("Saturated, Zipf: replies per second", HIGH, zipf.getReplyRate());
    trial.report(
        "Saturated, uniform: replies per CPU-second",
        HIGH,
        trial.runSaturated(Names.UNIFORM).getRepliesPerCpuSecond());
  }

  static void measureLatency(Trial trial) throws IOException {
    trial.cluster.run(Load.createOpen(Names.ZIPF, NAME_COUNT, Trial.PEAK_RATE, 2));
    Measurement result =
        trial.cluster.run(Load.createOpen(Names.ZIPF, NAME_COUNT, Trial.PEAK_RATE, 4));
    String label = "40,000 requests/s per node";
    trial.reportService(label, result);
    trial.report(label + ": p50, ms", LOW, result.getLatencyMillis(50));
    trial.report(label + ": p99.9, ms", LOW, result.getLatencyMillis(99.9));
    trial.report(label + ": cores used", LOW, result.getCoreCount());
    trial.cluster.run(Load.createIdle(4));
    measureIdleCost(trial, "Idle node after uneven load");
  }

  /** Lowers an open-loop rate until all requests are answered within the latency limit. */
  static void measureRateAtLatencyLimit(Trial trial) throws IOException {
    String label = "Highest rate with p99 <= 5 ms";
    for (double share : CAPACITY_SHARES) {
      int rate = (int) (share * trial.getCapacity());
      Measurement result = trial.cluster.run(Load.createOpen(Names.ZIPF, NAME_COUNT, rate, 1.5));
      if (result.getLatencyMillis(99) <= MAX_P99_MILLIS && result.replyCount == result.sentCount) {
        trial.report(label + ": per node", HIGH, rate);
        trial.report(label + ": per core used", HIGH, result.getRepliesPerCpuSecond());
        return;
      }
    }
    trial.report(label + ": per node", HIGH, 0);
    trial.report(label + ": per core used", HIGH, 0);
  }

  static void measureCreation(Trial trial) throws IOException {
    int warmUpCount = CREATED_COUNT / 2;
    long heapBytes =
        trial.cluster.activateNames(NAME_COUNT, warmUpCount, /* isHeapMeasured= */ true).heapBytes;
    Measurement result =
        trial.cluster.activateNames(
            NAME_COUNT + warmUpCount, CREATED_COUNT, /* isHeapMeasured= */ true);
    trial.report("Actor creations per CPU-second", HIGH, result.getRepliesPerCpuSecond());
    trial.report(
        "Heap per idle actor, bytes",
        LOW,
        (double) (result.heapBytes - heapBytes) / result.replyCount);
  }

  static void measureIdleNode(Trial trial) throws IOException {
    trial.cluster.run(Load.createIdle(10));
    measureIdleCost(trial, "Idle node");
  }

  private static void measureIdleCost(Trial trial, String label) throws IOException {
    Measurement result = trial.cluster.run(Load.createIdle(5));
    trial.report(
        label + ": % of a core", LOW, 100 * result.getCoreCount() / trial.cluster.getNodeCount());
    trial.report(label + ": most resident MB", LOW, result.maxResidentBytes / 1e6);
  }

  static void measureSparseTraffic(Trial trial) throws IOException {
    trial.cluster.activateNames(0, SPARSE_NAME_COUNT, /* isHeapMeasured= */ false);
    int rate = SPARSE_RATE_PER_PAIR * trial.cluster.getNodeCount();
    // Few requests in flight keep the traffic sparse while the compilers work.
    trial.cluster.run(
        Load.createClosed(Names.UNIFORM, SPARSE_NAME_COUNT, 16, trial.isPekko() ? 50 : 20));
    Measurement busy =
        trial.cluster.run(Load.createClosed(Names.UNIFORM, SPARSE_NAME_COUNT, 16, STEP_SECONDS));
    trial.report(
        "Sparse, 16 in flight per node: replies per CPU-second",
        HIGH,
        busy.getRepliesPerCpuSecond());
    Load load = Load.createOpen(Names.UNIFORM, SPARSE_NAME_COUNT, rate, 5);
    Measurement result = Trial.runUntilCompiled(6, () -> trial.cluster.run(load));
    trial.report("Sparse: JIT compilers, % of the CPU time", LOW, result.getCompilerPercent());
    trial.report("Sparse: replies per CPU-second", HIGH, result.getRepliesPerCpuSecond());
    trial.report("Sparse: replies per second", HIGH, result.getReplyRate());
    trial.reportService("Sparse", result);
    // In a node's first minute the JIT compilers use up to half of its idle CPU time.
    trial.cluster.run(Load.createIdle(3));
    measureIdleCost(trial, "Idle node after sparse traffic");
  }
}
