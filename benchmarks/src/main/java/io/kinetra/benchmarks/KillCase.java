package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Load.Names;
import io.kinetra.benchmarks.worker.Measurement;
import io.kinetra.benchmarks.worker.ProcessMeter;
import io.kinetra.benchmarks.worker.StateSettings;
import io.kinetra.benchmarks.worker.StateSettings.Confirmation;
import io.kinetra.benchmarks.worker.Step;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/**
 * The time from {@code kill -9} of a node until every survivor has an answer from each of its
 * names, whose states are replicated. The cluster loses one node after another.
 */
record KillCase(
    SystemName system,
    Map<String, String> config,
    Path logDirectory,
    int firstCore,
    int coreCount,
    ResultTable table) {
  private static final int NODE_COUNT = 8;
  private static final int MIN_NODE_COUNT = 3;
  private static final int STATE_LENGTH = 100;

  /** Each node asks each of these names every 32 ms, which the figure includes. */
  private static final int ASKED_NAME_COUNT = 64;

  private static final int RATE = 2_000;

  /** These fail over too, but get no requests. */
  private static final int IDLE_NAME_COUNT = 8_000;

  private static final double WARM_UP_SECONDS = 20;
  private static final double REPAIR_SECONDS = 5;
  private static final double MAX_FAILOVER_SECONDS = 90;
  private static final long KILL_DELAY_NANOS = 500_000_000;

  void measure() throws IOException, InterruptedException {
    try (DatabaseServer database = DatabaseServer.start();
        BenchmarkCluster cluster = new BenchmarkCluster(system, config, logDirectory)) {
      cluster.setState(new StateSettings(Confirmation.COPY, STATE_LENGTH, 5, 0, database.getUrl()));
      cluster.start(NODE_COUNT, firstCore, coreCount);
      cluster.awaitAllShards();
      cluster.activateNames(Load.TRACKED_NAME_COUNT, IDLE_NAME_COUNT, /* isHeapMeasured= */ false);
      cluster.run(createLoad(WARM_UP_SECONDS));
      while (cluster.getNodeCount() > MIN_NODE_COUNT) {
        cluster.run(createLoad(REPAIR_SECONDS));
        cluster.run(Load.createSweep(0, ASKED_NAME_COUNT));
        table.addSample(system, "Failover after kill -9, s", measureKill(cluster));
      }
    }
  }

  private static double measureKill(BenchmarkCluster cluster) throws IOException {
    int victim = cluster.getNodeCount() - 1;
    Load load =
        createLoad(MAX_FAILOVER_SECONDS).withImpairment(victim, 0).withMode(Load.Mode.FAILOVER);
    long startNanos = cluster.startSteps((index, nanos) -> new Step(nanos, load, null, false));
    ProcessMeter.sleepUntil(startNanos + KILL_DELAY_NANOS);
    long killNanos = System.nanoTime();
    cluster.killLastWorker();
    Measurement result = cluster.collectAnswers(victim);
    if (result.unrecoveredNameCount == 0 && result.recoveryNanos < killNanos) {
      throw new IllegalStateException("worker=" + victim + " hosted none of the asked names");
    }
    return result.unrecoveredNameCount > 0
        ? Double.POSITIVE_INFINITY
        : (result.recoveryNanos - killNanos) / 1e9;
  }

  private static Load createLoad(double seconds) {
    return Load.createOpen(Names.SEQUENTIAL, ASKED_NAME_COUNT, RATE, seconds);
  }
}
