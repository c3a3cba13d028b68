package io.kinetra.cli.run;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.replay.SimulatedRecording;
import io.kinetra.scenario.Scenario;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra recordings simulate}. */
@Command(
    name = "simulate",
    description = "Run a scenario in the simulator, and write what its nodes would record.")
public final class RecordCommand implements Callable<Integer> {
  private static final int MIN_NODES_PER_THREAD = 20;

  @Spec CommandSpec spec;
  @Mixin ScenarioOptions options;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Receives one directory for each node.")
  Path outputDirectory = Path.of("");

  @Override
  public Integer call() throws IOException {
    Scenario scenario = options.readScenario();
    Instant origin = Instant.now();
    Report report =
        SimulatedRecording.record(
            scenario,
            new SimulationOptions(
                options.getThreadCount(scenario.cluster().nodeCount() / MIN_NODES_PER_THREAD),
                null,
                options.loadApplications(),
                spec.commandLine().getErr()::println),
            ScenarioOptions.createOutputDirectory(outputDirectory),
            node -> origin);
    spec.commandLine().getOut().print(report.toText());
    return ExitStatus.of(report.verdict());
  }
}
