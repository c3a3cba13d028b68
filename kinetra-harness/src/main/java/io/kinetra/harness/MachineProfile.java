package io.kinetra.harness;

import io.kinetra.harness.child.NodeReport;
import io.kinetra.node.support.DaemonThreads;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the progress of this host's nodes and the use of its cores, as rows of a CSV file. */
final class MachineProfile implements Closeable {
  static final String FILE_NAME = "machine-profile.csv";

  private static final Logger LOGGER = LoggerFactory.getLogger(MachineProfile.class);
  private static final long INTERVAL_MILLIS = 500;
  private static final long MILLIS_PER_CLOCK_TICK = 10;

  private static final List<String> NODE_COLUMNS =
      List.of("processes", "started", "leased", "registered", "members", "actors", "handled");

  /** In the order of /proc/stat. */
  private static final List<String> CPU_COLUMNS =
      List.of(
          "user_ms",
          "nice_ms",
          "system_ms",
          "idle_ms",
          "iowait_ms",
          "irq_ms",
          "softirq_ms",
          "steal_ms");

  private final Writer output;
  private final Queue<NodeProcess> processes = new ConcurrentLinkedQueue<>();
  private final ThreadTimes threadTimes = new ThreadTimes();
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("profile"));

  MachineProfile(Path outputDirectory) throws IOException {
    output = Files.newBufferedWriter(outputDirectory.resolve(FILE_NAME));
    writeRow(
        Stream.of(List.of("unix_ms"), NODE_COLUMNS, CPU_COLUMNS, ThreadTimes.listColumns())
            .flatMap(List::stream)
            .toList());
    var unused =
        sampler.scheduleAtFixedRate(this::writeSample, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Includes {@code process} in the samples until it ends, and returns it. */
  NodeProcess addProcess(NodeProcess process) {
    processes.add(process);
    return process;
  }

  private void writeSample() {
    processes.removeIf(process -> !process.isAlive());
    List<Long> values = new ArrayList<>(List.of(System.currentTimeMillis()));
    values.addAll(sumReports(processes.stream().map(NodeProcess::getReport).toList()));
    try {
      Stream.of(Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1))
          .skip(1)
          .limit(CPU_COLUMNS.size())
          .forEach(ticks -> values.add(Long.parseLong(ticks) * MILLIS_PER_CLOCK_TICK));
      values.addAll(threadTimes.readTotals(processes.stream().map(NodeProcess::getId).toList()));
      writeRow(values);
    } catch (IOException e) {
      LOGGER.info("{} ends here: {}", FILE_NAME, e.toString());
      sampler.shutdown();
    }
  }

  private static List<Long> sumReports(List<NodeReport> reports) {
    return List.of(
        (long) reports.size(),
        reports.stream().filter(report -> report.hasReached(NodeReport.Stage.STARTED)).count(),
        reports.stream().filter(NodeReport::isLeased).count(),
        reports.stream().filter(report -> report.hasReached(NodeReport.Stage.REGISTERED)).count(),
        reports.stream().mapToLong(NodeReport::memberCount).min().orElse(0),
        reports.stream().mapToLong(NodeReport::actorCount).sum(),
        reports.stream().mapToLong(NodeReport::handledCount).sum());
  }

  private void writeRow(List<?> values) throws IOException {
    output.write(values.stream().map(Object::toString).collect(Collectors.joining(",", "", "\n")));
    output.flush();
  }

  @Override
  public void close() throws IOException {
    DaemonThreads.shutDown(sampler, 5);
    output.close();
  }
}
