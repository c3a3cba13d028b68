package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Load.Names;
import io.kinetra.benchmarks.worker.Measurement;
import io.kinetra.benchmarks.worker.StateSettings;
import io.kinetra.benchmarks.worker.StateSettings.Confirmation;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** What a confirmed change costs on three nodes, with a PostgreSQL server of its own. */
record ReplicationCases(
    SystemName system,
    Map<String, String> config,
    Path logDirectory,
    int firstCore,
    int coreCount,
    ResultTable table) {
  private static final int NODE_COUNT = 3;
  private static final int LARGE_LENGTH = 4_096;
  private static final int CHANGED_DIVISOR = 20;
  private static final int MATCHES_PER_NODE = 100;
  private static final int NAME_COUNT = 3_000;
  private static final int WINDOW = 500;
  private static final double WARM_UP_SECONDS = 25;
  private static final double STEP_SECONDS = 5;

  private interface Procedure {
    void run(BenchmarkCluster cluster, DatabaseServer database) throws IOException;
  }

  /**
   * Matches with 4 KiB tick 30 times a second, and publish each tick to a watcher on their node.
   */
  void measureTicks() throws IOException, InterruptedException {
    int changedLength = LARGE_LENGTH / CHANGED_DIVISOR;
    measureTick("setState", Confirmation.NOTHING, changedLength);
    measureTick("persist", Confirmation.STORE, changedLength);
    measureTick("replicate", Confirmation.COPY, changedLength);
    measureTick("replicate, every byte changed", Confirmation.COPY, LARGE_LENGTH);
  }

  /** Each request changes a twentieth of the state of one of 3,000 names. */
  void measureRequests() throws IOException, InterruptedException {
    for (int length : List.of(100, LARGE_LENGTH)) {
      measureRequest(length);
    }
  }

  private void measureTick(String method, Confirmation confirmation, int changedLength)
      throws IOException, InterruptedException {
    runCluster(
        new StateSettings(confirmation, LARGE_LENGTH, changedLength, MATCHES_PER_NODE, ""),
        (cluster, database) -> {
          cluster.run(Load.createIdle(WARM_UP_SECONDS));
          Trial.runUntilCompiled(6, () -> cluster.run(Load.createIdle(STEP_SECONDS)));
          long startNanos = database.readCpuNanos();
          Measurement result = cluster.run(Load.createIdle(2 * STEP_SECONDS));
          long cpuNanos = result.cpuNanos + database.readCpuNanos() - startNanos;
          String label = "Tick with " + method;
          report(label + ": CPU µs", cpuNanos / 1e3 / result.timelyReplyCount);
          report(
              label + ": ticks per second",
              result.getReplyRate() / (NODE_COUNT * MATCHES_PER_NODE));
        });
  }

  private void measureRequest(int length) throws IOException, InterruptedException {
    runCluster(
        new StateSettings(Confirmation.COPY, length, length / CHANGED_DIVISOR, 0, ""),
        (cluster, database) -> {
          Load closedLoop = Load.createClosed(Names.UNIFORM, NAME_COUNT, WINDOW, STEP_SECONDS);
          cluster.run(Load.createClosed(Names.UNIFORM, NAME_COUNT, WINDOW, WARM_UP_SECONDS));
          Measurement saturated = Trial.runUntilCompiled(6, () -> cluster.run(closedLoop));
          String label = "Replicated state of " + length + " bytes";
          report(label + ": saturated, per CPU-second", saturated.getRepliesPerCpuSecond());
          Measurement result =
              Trial.findRateAtLatencyLimit(
                  cluster, Names.UNIFORM, NAME_COUNT, saturated.getReplyRate() / NODE_COUNT);
          report(label + ": p99 <= 5 ms, per second", result.getReplyRate());
          report(label + ": p99 <= 5 ms, per CPU-second", result.getRepliesPerCpuSecond());
        });
  }

  private void runCluster(StateSettings state, Procedure procedure)
      throws IOException, InterruptedException {
    try (DatabaseServer database = DatabaseServer.start();
        BenchmarkCluster cluster = new BenchmarkCluster(system, config, logDirectory)) {
      cluster.setState(
          new StateSettings(
              state.confirmation(),
              state.length(),
              state.changedLength(),
              state.matchCount(),
              database.getUrl()));
      cluster.start(NODE_COUNT, firstCore, coreCount);
      procedure.run(cluster, database);
    }
  }

  private void report(String name, double value) {
    table.addSample(system, name, value);
  }
}
