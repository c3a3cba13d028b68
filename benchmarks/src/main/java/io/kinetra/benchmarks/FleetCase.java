package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Load.Names;
import io.kinetra.benchmarks.worker.Measurement;
import io.kinetra.benchmarks.worker.Step;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/**
 * One member that calls 1,200 emulated peers, which call it as often. Hardly any two messages share
 * a datagram.
 */
record FleetCase(
    Map<String, String> config,
    Path logDirectory,
    int firstCore,
    int coreCount,
    ResultTable table) {
  private static final int MEMBER_CORE_COUNT = 2;
  private static final int[] WARM_UP_RATES = {2_000, 5_000, 10_000, 20_000};
  private static final double STEP_SECONDS = 5;

  private record Result(Measurement member, Measurement peers) {}

  void measure() throws IOException, InterruptedException {
    try (BenchmarkCluster cluster =
        new BenchmarkCluster(SystemName.KINETRA, config, logDirectory)) {
      cluster.startFleet(firstCore, MEMBER_CORE_COUNT, Math.max(1, coreCount - MEMBER_CORE_COUNT));
      for (int rate : WARM_UP_RATES) {
        run(cluster, rate);
      }
      Trial.runUntilCompiled(8, () -> run(cluster, Trial.PEAK_RATE).member());
      Result result = run(cluster, Trial.PEAK_RATE);
      String label = "Among 1,200 peers: ";
      report(label + "CPU µs per reply", 1e6 / result.member().getRepliesPerCpuSecond());
      report(label + "p99 of its calls, ms", result.member().getLatencyMillis(99));
      report(label + "its calls answered, %", result.member().getAnsweredPercent());
      report(label + "their calls answered, %", result.peers().getAnsweredPercent());
    }
  }

  private static Result run(BenchmarkCluster cluster, int rate) throws IOException {
    int workerCount = cluster.getNodeCount();
    Load outbound = Load.createOpen(Names.UNIFORM, Trial.NAME_COUNT, rate, STEP_SECONDS);
    Load inbound =
        Load.createOpen(
            Names.UNIFORM, Load.FLEET_MEMBER_NAME_COUNT, rate / (workerCount - 1), STEP_SECONDS);
    cluster.startSteps(
        (index, startNanos) -> new Step(startNanos, index == 0 ? outbound : inbound, null, false));
    return new Result(cluster.collectAnswers(1), cluster.collectAnswers(1, workerCount));
  }

  private void report(String name, double value) {
    table.addSample(SystemName.KINETRA, name, value);
  }
}
