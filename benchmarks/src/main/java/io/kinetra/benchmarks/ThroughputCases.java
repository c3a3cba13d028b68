package io.kinetra.benchmarks;

import static io.kinetra.benchmarks.Trial.NAME_COUNT;
import static io.kinetra.benchmarks.Trial.STEP_SECONDS;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Load.Names;
import io.kinetra.benchmarks.worker.Measurement;
import java.io.IOException;
import java.util.List;

/** The cases without faults. */
final class ThroughputCases {
  static final String HEADLINE = "p99 <= 5 ms, Zipf: replies per CPU-second";

  private static final int[] LIGHT_RATES = {200, 2_000, 10_000};
  private static final int[] LIGHT_WINDOWS = {1, 64};
  private static final int CREATED_COUNT = 600_000;
  private static final int SPARSE_RATE_PER_PAIR = 33;
  private static final int SPARSE_NAME_COUNT = 30_000;

  private ThroughputCases() {}

  static void measureSaturation(Trial trial) throws IOException {
    Measurement zipf = trial.runSaturated(Names.ZIPF);
    trial.report("Saturated, Zipf: replies per CPU-second", zipf.getRepliesPerCpuSecond());
    trial.report("Saturated, Zipf: replies per second", zipf.getReplyRate());
    trial.report(
        "Saturated, uniform: replies per CPU-second",
        trial.runSaturated(Names.UNIFORM).getRepliesPerCpuSecond());
  }

  /** The main figure: an open loop at the highest rate with p99 <= 5 ms, and at the design load. */
  static void measureEfficiency(Trial trial) throws IOException {
    for (Names names : List.of(Names.ZIPF, Names.UNIFORM)) {
      String label = "p99 <= 5 ms, " + (names == Names.ZIPF ? "Zipf" : "uniform");
      double capacity = trial.getCapacity(names);
      Load warmUp = Load.createOpen(names, NAME_COUNT, (int) (capacity / 2), 2);
      Trial.runUntilCompiled(8, () -> trial.cluster.run(warmUp));
      Measurement result = Trial.findRateAtLatencyLimit(trial.cluster, names, NAME_COUNT, capacity);
      trial.report(label + ": replies per CPU-second", result.getRepliesPerCpuSecond());
      trial.report(
          label + ": requests/s per node", result.getReplyRate() / trial.cluster.getNodeCount());
    }
    Load peak = Load.createOpen(Names.ZIPF, NAME_COUNT, Trial.PEAK_RATE, STEP_SECONDS);
    Trial.runUntilCompiled(4, () -> trial.cluster.run(peak));
    Measurement result = trial.cluster.run(peak);
    String label = "40,000 requests/s per node";
    trial.report(label + ": replies per CPU-second", result.getRepliesPerCpuSecond());
    trial.reportService(label, result);
  }

  /** Light loads, which batches must not delay, and the idle node after them. */
  static void measureLatency(Trial trial) throws IOException {
    trial.getCapacity(Names.ZIPF);
    for (int rate : LIGHT_RATES) {
      Measurement result =
          trial.cluster.run(Load.createOpen(Names.ZIPF, NAME_COUNT, rate, STEP_SECONDS));
      trial.report(rate + " requests/s per node: p50, ms", result.getLatencyMillis(50));
      trial.report(rate + " requests/s per node: p99, ms", result.getLatencyMillis(99));
    }
    for (int window : LIGHT_WINDOWS) {
      Measurement result =
          trial.cluster.run(Load.createClosed(Names.ZIPF, NAME_COUNT, window, STEP_SECONDS));
      trial.report(window + " in flight per node: replies per second", result.getReplyRate());
    }
    trial.cluster.run(Load.createIdle(4));
    measureIdleCost(trial, "Idle node after uneven load");
  }

  static void measureCreation(Trial trial) throws IOException {
    int warmUpCount = CREATED_COUNT / 2;
    long heapBytes =
        trial.cluster.activateNames(NAME_COUNT, warmUpCount, /* isHeapMeasured= */ true).heapBytes;
    Measurement result =
        trial.cluster.activateNames(
            NAME_COUNT + warmUpCount, CREATED_COUNT, /* isHeapMeasured= */ true);
    trial.report("Actor creations per CPU-second", result.getRepliesPerCpuSecond());
    trial.report(
        "Heap per idle actor, bytes", (double) (result.heapBytes - heapBytes) / result.replyCount);
  }

  static void measureIdleNode(Trial trial) throws IOException {
    trial.cluster.run(Load.createIdle(10));
    measureIdleCost(trial, "Idle node");
  }

  private static void measureIdleCost(Trial trial, String label) throws IOException {
    Measurement result = trial.cluster.run(Load.createIdle(5));
    trial.report(
        label + ": % of a core", 100 * result.getCoreCount() / trial.cluster.getNodeCount());
    trial.report(label + ": most resident MB", result.maxResidentBytes / 1e6);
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
        "Sparse, 16 in flight per node: replies per CPU-second", busy.getRepliesPerCpuSecond());
    Load load = Load.createOpen(Names.UNIFORM, SPARSE_NAME_COUNT, rate, 5);
    Measurement result = Trial.runUntilCompiled(6, () -> trial.cluster.run(load));
    trial.report("Sparse: JIT compilers, % of the CPU time", result.getCompilerPercent());
    trial.report("Sparse: replies per CPU-second", result.getRepliesPerCpuSecond());
    trial.report("Sparse: replies per second", result.getReplyRate());
    trial.reportService("Sparse", result);
    // In a node's first minute the JIT compilers use up to half of its idle CPU time.
    trial.cluster.run(Load.createIdle(3));
    measureIdleCost(trial, "Idle node after sparse traffic");
  }
}
