package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Measurement;
import io.kinetra.benchmarks.worker.Step;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/**
 * One host with several values of {@code node.cores}, called by as many processes on other cores.
 */
final class ScaleCase {
  private static final int MIN_CALLER_COUNT = 2;
  private static final int MAX_WINDOW_PER_CORE = 4_000;

  /** The requests in flight wait for at most this long, which is below the limit of admission. */
  private static final long MAX_QUEUE_NANOS = 10_000_000;

  private static final double WARM_UP_SECONDS = 15;
  private static final double STEP_SECONDS = 3;
  private static final double LATENCY_SECONDS = 5;

  @Option(
      names = "--scale-cores",
      split = ",",
      description =
          "The host's cores in the scale case, which needs twice as many. The first is the base of the ratios.")
  List<Integer> coreCounts = List.of(1, 8, 16);

  @Option(names = "--scale-handlers", split = ",", description = "Its handlers' microseconds.")
  List<Integer> handlerMicros = List.of(0, 2, 20);

  @Option(
      names = "--scale-collectors",
      split = ",",
      description = "Its collectors with several cores, such as Serial, Parallel, G1 and Z.")
  List<String> collectors = List.of("default");

  /** The replies per second of the first core count in the present run, by handler. */
  private final Map<Integer, Double> baseRates = new TreeMap<>();

  record Result(Measurement host, Measurement callers) {}

  /** Runs each configuration once, so that repeated calls alternate them. */
  void measure(
      SystemName system,
      Map<String, String> config,
      Path logDirectory,
      int firstCore,
      ResultTable table)
      throws IOException, InterruptedException {
    baseRates.clear();
    for (int coreCount : coreCounts) {
      int callerCount = Math.max(MIN_CALLER_COUNT, coreCount);
      if (coreCount + callerCount > Runtime.getRuntime().availableProcessors()) {
        System.out.println("Skipped node.cores=" + coreCount + ": the machine has too few cores.");
        continue;
      }
      for (String collector :
          coreCount == 1 || !system.isKinetra() ? List.of("default") : collectors) {
        try (BenchmarkCluster cluster = new BenchmarkCluster(system, config, logDirectory)) {
          cluster.startHostAndCallers(
              firstCore,
              coreCount,
              system.isKinetra() ? chooseOptions(coreCount, collector) : listPeerOptions(coreCount),
              callerCount);
          String label =
              coreCount + " cores" + (collector.equals("default") ? "" : ", " + collector);
          measureHost(new Trial(cluster, table), label, coreCount);
        }
      }
    }
  }

  private static List<String> chooseOptions(int coreCount, String collector) {
    List<String> options = new ArrayList<>(JvmLauncher.chooseCoreOptions(coreCount));
    if (!collector.equals("default")) {
      options.removeIf(option -> option.endsWith("GC"));
      options.add("-XX:+Use" + collector + "GC");
    }
    return options;
  }

  /**
   * Pekko decodes on one thread unless it has more inbound lanes. Hazelcast sizes its own pools.
   */
  private static List<String> listPeerOptions(int coreCount) {
    return List.of(
        "-Dpekko.remote.artery.advanced.inbound-lanes=" + Math.max(1, coreCount / 2),
        "-Dpekko.actor.default-dispatcher.fork-join-executor.parallelism-max=" + coreCount);
  }

  private void measureHost(Trial trial, String hostLabel, int coreCount) throws IOException {
    BenchmarkCluster cluster = trial.cluster;
    int callerCount = cluster.getNodeCount() - 1;
    cluster.awaitAllShards();
    runCallers(cluster, Load.createSweep(0, Trial.NAME_COUNT));
    Result warmUp =
        runCallers(cluster, createSaturatingLoad(coreCount, callerCount, 0, WARM_UP_SECONDS));
    int warmUpRate = (int) (warmUp.callers().getReplyRate() / 3 / callerCount);
    runCallers(
        cluster,
        Load.createOpen(Load.Names.IMPAIRED, Trial.NAME_COUNT, warmUpRate, STEP_SECONDS)
            .withImpairment(0, 0));
    for (int micros : handlerMicros) {
      String label = hostLabel + ", " + micros + " us: ";
      runCallers(cluster, createSaturatingLoad(coreCount, callerCount, micros, STEP_SECONDS));
      Result saturated =
          runCallers(cluster, createSaturatingLoad(coreCount, callerCount, micros, STEP_SECONDS));
      double rate = saturated.callers().getReplyRate();
      baseRates.putIfAbsent(micros, rate);
      trial.report(label + "replies per second", rate);
      trial.report(label + "ratio to the base", rate / baseRates.getOrDefault(micros, rate));
      trial.report(label + "host cores used", saturated.host().getCoreCount());
      trial.report(label + "caller cores used", saturated.callers().getCoreCount());
      if (micros > 0) {
        trial.report(label + "% of the handlers' limit", rate * micros / 1e4 / coreCount);
      }
      Load open =
          Load.createOpen(
                  Load.Names.IMPAIRED,
                  Trial.NAME_COUNT,
                  (int) (rate / 3 / callerCount),
                  LATENCY_SECONDS)
              .withImpairment(0, micros * 1_000L);
      Measurement third = runCallers(cluster, open).callers();
      trial.reportService(label + "a third of that rate", third);
      trial.report(label + "a third of that rate: p99.9, ms", third.getLatencyMillis(99.9));
    }
  }

  private static Load createSaturatingLoad(
      int coreCount, int callerCount, int micros, double seconds) {
    long window = Math.min(MAX_WINDOW_PER_CORE, MAX_QUEUE_NANOS / Math.max(1, micros * 1_000L));
    return Load.createClosed(
            Load.Names.IMPAIRED,
            Trial.NAME_COUNT,
            (int) (window * coreCount / callerCount),
            seconds)
        .withImpairment(0, micros * 1_000L);
  }

  /** The host sends nothing, and only takes the handlers' time from {@code load}. */
  static Result runCallers(BenchmarkCluster cluster, Load load) throws IOException {
    double seconds = load.mode() == Load.Mode.SWEEP ? 0 : load.durationNanos() / 1e9;
    Load idle = Load.createIdle(seconds).withImpairment(0, load.handlerNanos());
    cluster.startSteps(
        (index, startNanos) -> new Step(startNanos, index == 0 ? idle : load, null, false));
    return new Result(cluster.collectAnswers(1), cluster.collectAnswers(1, cluster.getNodeCount()));
  }
}
