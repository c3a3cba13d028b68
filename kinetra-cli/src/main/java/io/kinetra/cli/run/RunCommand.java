package io.kinetra.cli.run;

import io.kinetra.api.Application;
import io.kinetra.cli.sockets.SocketOptions;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.harness.SocketRun;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.ReportFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra run}. */
@Command(
    name = "run",
    description =
        "Run one scenario in the simulator or on real processes, and check every invariant.")
public final class RunCommand implements Callable<Integer> {
  /** Fewer nodes give a thread too little work between two synchronizations. */
  private static final int MIN_NODES_PER_THREAD = 30;

  private static final int MIN_FREE_CORE_COUNT = 4;

  enum TransportKind {
    SIM,
    SOCKETS
  }

  @Spec CommandSpec spec;
  @Mixin ScenarioOptions options = new ScenarioOptions();
  @Mixin SocketOptions socketOptions = new SocketOptions();

  @Option(
      names = "--transport",
      paramLabel = "sim|sockets",
      description = "Where the nodes run (default: sim).")
  TransportKind transport = TransportKind.SIM;

  @Option(names = "--seed", paramLabel = "N", description = "Replace the scenario's seed.")
  @Nullable Long seed;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "Store the trace here. Without it, the simulator only checks and hashes the trace, and a socket run writes to a new temporary directory.")
  @Nullable Path outputDirectory;

  @Option(names = "--json", description = "Print the report as one JSON object.")
  boolean isJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = options.readScenario();
    if (seed != null) {
      scenario = scenario.withSeed(seed);
    }
    warnOfLateFaults(scenario);
    List<Application> applications = options.loadApplications();
    int threadCount =
        options.getThreadCount(
            Math.min(
                Math.min(countFreeCores(), scenario.cluster().machineCount()),
                scenario.cluster().nodeCount() / MIN_NODES_PER_THREAD));
    return transport == TransportKind.SIM
        ? simulate(scenario, applications, threadCount)
        : runOnSockets(scenario);
  }

  /** The threads wait for each other, so one without a core of its own slows all of them down. */
  private static int countFreeCores() {
    double load = Math.max(0, ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    return Math.max(MIN_FREE_CORE_COUNT, Runtime.getRuntime().availableProcessors() - (int) load);
  }

  private void warnOfLateFaults(Scenario scenario) {
    long lateCount =
        scenario.faults().stream()
            .filter(fault -> fault.atNanos() >= scenario.durationNanos())
            .count();
    if (lateCount > 0) {
      printProgress(
          "warning: " + lateCount + " of the faults start after the duration and do not happen");
    }
  }

  private int simulate(Scenario scenario, List<Application> applications, int threadCount)
      throws IOException {
    socketOptions.requireUnused(spec.commandLine().getParseResult());
    if (outputDirectory != null) {
      Files.writeString(
          ScenarioOptions.createOutputDirectory(outputDirectory).resolve("run.yaml"),
          ScenarioWriter.write(scenario));
    }
    return printReport(
        ScenarioRunner.run(
            scenario,
            new SimulationOptions(
                threadCount, outputDirectory, applications, this::printProgress)));
  }

  private int runOnSockets(Scenario scenario) throws IOException, InterruptedException {
    Path directory =
        outputDirectory == null
            ? Files.createTempDirectory("kinetra-run-")
            : ScenarioOptions.createOutputDirectory(outputDirectory);
    SocketRun.Result result =
        socketOptions.run(scenario, directory, options.jars, this::printProgress);
    printProgress("checking the output in " + directory);
    Report report = RunChecker.check(result.directories());
    ReportFile.write(directory, report);
    int status = printReport(report);
    result.failures().forEach(failure -> printProgress("kinetra: " + failure));
    return status != ExitStatus.VIOLATION && !result.failures().isEmpty()
        ? ExitStatus.FAILURE
        : status;
  }

  private int printReport(Report report) {
    spec.commandLine().getOut().print(isJson ? report.toJson() + "\n" : report.toText());
    return ExitStatus.of(report.verdict());
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
