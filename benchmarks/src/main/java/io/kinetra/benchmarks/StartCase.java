package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Measurement;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The time from the launch of a host until it answers warm callers' design load within 5 ms. */
record StartCase(
    Map<String, String> config,
    Path logDirectory,
    int firstCore,
    int coreCount,
    ResultTable table) {
  private static final String ARCHIVE_PROPERTY = "kinetra.class_archive";
  private static final int STEADY_STEP_COUNT = 5;
  private static final int MAX_STEP_COUNT = 40;
  private static final int MAX_WARM_UP_SECONDS = 120;
  private static final Load STEP =
      Load.createOpen(Load.Names.UNIFORM, Trial.NAME_COUNT, Trial.PEAK_RATE, 1);

  void measure() throws IOException, InterruptedException {
    try (BenchmarkCluster cluster =
        new BenchmarkCluster(SystemName.KINETRA, config, logDirectory)) {
      Path archives = Files.createDirectory(cluster.getDirectory().resolve("archives"));
      System.setProperty(ARCHIVE_PROPERTY, archives.resolve("host").toAbsolutePath().toString());
      List<String> options = JvmLauncher.chooseCoreOptions(coreCount);
      cluster.startHostAndCallers(firstCore, coreCount, options, coreCount);
      for (int second = 0; second < MAX_WARM_UP_SECONDS && !hasArchive(archives); second++) {
        ScaleCase.runCallers(cluster, STEP);
      }
      measureStart(cluster, "with its class archive");
      System.clearProperty(ARCHIVE_PROPERTY);
      measureStart(cluster, "for the first time");
    } finally {
      System.clearProperty(ARCHIVE_PROPERTY);
    }
  }

  private void measureStart(BenchmarkCluster cluster, String condition)
      throws IOException, InterruptedException {
    long launchNanos =
        cluster.replaceHost(firstCore, coreCount, JvmLauncher.chooseCoreOptions(coreCount));
    long firstStepNanos = System.nanoTime();
    long steadyNanos = firstStepNanos;
    long unansweredCount = 0;
    int goodCount = 0;
    for (int step = 0; step < MAX_STEP_COUNT && goodCount < STEADY_STEP_COUNT; step++) {
      Measurement result = ScaleCase.runCallers(cluster, STEP).callers();
      unansweredCount += result.sentCount - result.replyCount;
      goodCount = Trial.meetsLatencyLimit(result) ? goodCount + 1 : 0;
      steadyNanos = goodCount == 0 ? System.nanoTime() : steadyNanos;
    }
    String label = coreCount + " cores start " + condition + ": ";
    table.addSample(
        SystemName.KINETRA, label + "until the load, s", (firstStepNanos - launchNanos) / 1e9);
    table.addSample(
        SystemName.KINETRA,
        label + "until p99 <= 5 ms, s",
        goodCount < STEADY_STEP_COUNT ? Double.NaN : (steadyNanos - launchNanos) / 1e9);
    table.addSample(SystemName.KINETRA, label + "unanswered requests", (double) unansweredCount);
  }

  private static boolean hasArchive(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.anyMatch(file -> file.toString().matches(".*\\.(jsa|aot)"));
    }
  }
}
