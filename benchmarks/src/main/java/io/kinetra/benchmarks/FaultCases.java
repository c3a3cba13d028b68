package io.kinetra.benchmarks;

import static io.kinetra.benchmarks.Trial.NAME_COUNT;
import static io.kinetra.benchmarks.Trial.PEAK_RATE;
import static io.kinetra.benchmarks.Trial.STEP_SECONDS;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Load.Names;
import io.kinetra.benchmarks.worker.Measurement;
import io.kinetra.benchmarks.worker.ProcessMeter;
import io.kinetra.benchmarks.worker.Step;
import java.io.IOException;

/** The cases with a failed, slow or overloaded node, or a lossy network. */
final class FaultCases {
  /** Each survivor asks each of these names four times a second. */
  private static final int FAILOVER_NAME_COUNT = PEAK_RATE / 4;

  private static final double MAX_FAILOVER_SECONDS = 90;

  private static final long[] HOT_HANDLER_MICROS = {50, 1_000, 50_000};

  /** The requests per second that each node sends to other names than the hot one. */
  private static final int BYSTANDER_RATE = 4_000;

  private static final long BUSY_HANDLER_NANOS = 20_000;

  /** The slow peer receives about twice what one core can handle. */
  private static final long SLOW_HANDLER_NANOS = 75_000;

  private static final long OVERLOAD_HANDLER_NANOS = 5_000;

  private FaultCases() {}

  static void measureFailover(Trial trial) throws IOException, InterruptedException {
    BenchmarkCluster cluster = trial.cluster;
    int victim = cluster.getNodeCount() - 1;
    Measurement normal = cluster.run(createFailoverLoad(victim, STEP_SECONDS));
    Load load = createFailoverLoad(victim, MAX_FAILOVER_SECONDS).withMode(Load.Mode.FAILOVER);
    long startNanos = cluster.startSteps((index, nanos) -> new Step(nanos, load, null, false));
    ProcessMeter.sleepUntil(startNanos + 500_000_000);
    long faultNanos = System.nanoTime();
    cluster.freezeWorker(victim);
    Measurement result = cluster.collectAnswers(victim);
    double seconds =
        result.unrecoveredNameCount > 0
            ? Double.POSITIVE_INFINITY
            : (result.recoveryNanos - faultNanos) / 1e9;
    trial.report("Silent crash: until the last name answers, s", seconds);
    trial.report("Healthy names before the crash: p99, ms", normal.getLatencyMillis(99));
    trial.reportService("Healthy names during the crash", result);
  }

  /** Filters the loopback interface, so it runs only in a private network namespace. */
  static void measureLoss(Trial trial) throws IOException, InterruptedException {
    // Ordinary packet sizes, so that both systems lose the same share of their bytes.
    Commands.runCommand("ip", "link", "set", "lo", "gso_max_segs", "1");
    Commands.runCommand(
        "iptables",
        "-A",
        "INPUT",
        "-i",
        "lo",
        "-m",
        "statistic",
        "--mode",
        "random",
        "--probability",
        "0.03",
        "-j",
        "DROP");
    try {
      trial.cluster.run(Load.createOpen(Names.ZIPF, NAME_COUNT, PEAK_RATE, 1));
      trial.reportService(
          "3% loss, 40,000 requests/s per node",
          trial.cluster.run(Load.createOpen(Names.ZIPF, NAME_COUNT, PEAK_RATE, STEP_SECONDS)));
      trial.reportService(
          "3% loss, 33 requests/s per pair",
          trial.cluster.run(Load.createOpen(Names.UNIFORM, NAME_COUNT, 100, 8)));
    } finally {
      Commands.runCommand("iptables", "-F", "INPUT");
      Commands.runCommand("ip", "link", "set", "lo", "gso_max_segs", "65535");
    }
  }

  /**
   * A generator shares its node's CPU time, so it cannot offer twice the capacity of a cluster with
   * empty handlers. The second measurement therefore aims two nodes at a third with slower
   * handlers.
   */
  static void measureOverload(Trial trial) throws IOException {
    int nodeCount = trial.cluster.getNodeCount();
    Load everywhere =
        Load.createOpen(
            Names.ZIPF, NAME_COUNT, (int) (2 * trial.getCapacity(Names.ZIPF)), STEP_SECONDS);
    reportOverload(
        trial,
        "All nodes overloaded",
        trial.getCapacity(Names.ZIPF) * nodeCount,
        trial.cluster.run(everywhere));
    Load saturating = Load.createClosed(Names.IMPAIRED, NAME_COUNT, 1_000, 1.5);
    double capacity = runAgainstLastNode(trial, saturating, OVERLOAD_HANDLER_NANOS).getReplyRate();
    Load excessive =
        Load.createOpen(
            Names.IMPAIRED, NAME_COUNT, (int) (2 * capacity / (nodeCount - 1)), STEP_SECONDS);
    reportOverload(
        trial,
        "One node overloaded",
        capacity,
        runAgainstLastNode(trial, excessive, OVERLOAD_HANDLER_NANOS));
  }

  private static void reportOverload(
      Trial trial, String label, double capacity, Measurement result) {
    double seconds = result.elapsedNanos / 1e9;
    trial.report(label + ": sent, % of the peak", 100 * result.sentCount / seconds / capacity);
    trial.report(label + ": replies, % of the peak", 100 * result.getReplyRate() / capacity);
    trial.report(label + ": p99, ms", result.getLatencyMillis(99));
    long silentCount = result.sentCount - result.replyCount - result.refusedCount;
    trial.report(
        label + ": neither answered nor refused, %", 100.0 * silentCount / result.sentCount);
    trial.report(label + ": most resident MB", result.maxResidentBytes / 1e6);
  }

  /** Three nodes send one name three times what a core can handle. */
  static void measureHotName(Trial trial) throws IOException {
    for (long handlerMicros : HOT_HANDLER_MICROS) {
      Load load =
          Load.createOpen(
                  Names.HOT,
                  NAME_COUNT,
                  BYSTANDER_RATE + (int) (1_000_000 / handlerMicros),
                  STEP_SECONDS)
              .withImpairment(-1, handlerMicros * 1_000);
      String label = "Other names beside a hot name of " + handlerMicros + " us, ";
      trial.reportService(label + "first step", trial.cluster.run(load));
      trial.reportService(label + "second step", trial.cluster.run(load));
    }
  }

  /**
   * Two nodes saturate a third. Its cores are a third of {@code --cores}, so run it with 3 and with
   * 24.
   */
  static void measureBusyHandlers(Trial trial) throws IOException {
    Load load = Load.createClosed(Names.IMPAIRED, NAME_COUNT, 1_000, STEP_SECONDS);
    runAgainstLastNode(trial, load, BUSY_HANDLER_NANOS);
    trial.report(
        "Handlers of 20 us: replies per second of one node",
        runAgainstLastNode(trial, load, BUSY_HANDLER_NANOS).getReplyRate());
  }

  static void measureSlowPeer(Trial trial) throws IOException {
    Load load = Load.createOpen(Names.UNIFORM, NAME_COUNT, PEAK_RATE, STEP_SECONDS);
    trial.reportService(
        "Other nodes beside an overloaded node",
        runAgainstLastNode(trial, load, SLOW_HANDLER_NANOS));
  }

  /** Runs {@code load} on all workers but the last, whose handlers take {@code handlerNanos}. */
  private static Measurement runAgainstLastNode(Trial trial, Load load, long handlerNanos)
      throws IOException {
    int lastIndex = trial.cluster.getNodeCount() - 1;
    Load idle = Load.createIdle(load.durationNanos() / 1e9);
    return trial.cluster.runSteps(
        (index, startNanos) ->
            new Step(
                startNanos,
                (index == lastIndex ? idle : load).withImpairment(lastIndex, handlerNanos),
                null,
                false));
  }

  private static Load createFailoverLoad(int victim, double seconds) {
    return Load.createOpen(Names.SEQUENTIAL, FAILOVER_NAME_COUNT, PEAK_RATE, seconds)
        .withImpairment(victim, 0);
  }
}
