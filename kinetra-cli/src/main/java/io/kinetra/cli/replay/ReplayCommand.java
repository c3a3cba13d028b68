package io.kinetra.cli.replay;

import io.kinetra.api.Application;
import io.kinetra.cli.ExitStatus;
import io.kinetra.cli.trace.PeriodOptions;
import io.kinetra.config.BadInputException;
import io.kinetra.node.ApplicationLoader;
import io.kinetra.node.storage.PrivateFiles;
import io.kinetra.replay.Replay;
import io.kinetra.replay.ReplayReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code kinetra replay}. */
@Command(
    name = "replay",
    description =
        "Re-execute real nodes' recordings and merge them into a trace, or derive a scenario from them.")
public final class ReplayCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "RECORDINGS_DIR",
      description = "Searched for recordings at any depth.")
  List<Path> directories = List.of();

  @Option(names = "--output", paramLabel = "DIR", description = "Where to write the merged trace.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--to-scenario",
      paramLabel = "FILE",
      description = "Write the recorded faults as a scenario.")
  @Nullable Path scenarioFile;

  @Option(
      names = "--app",
      paramLabel = "JAR",
      description =
          "The nodes' actors, for recordings with recording.data_inputs. May be repeated.")
  List<Path> applicationJars = new ArrayList<>();

  @Mixin PeriodOptions period;

  @Option(names = "--json", description = "Print the report as one JSON object.")
  boolean isJson;

  @Override
  public Integer call() throws IOException {
    if (outputDirectory == null && scenarioFile == null) {
      throw new BadInputException("replay needs --output DIR, --to-scenario FILE or both");
    }
    List<Application> applications = loadApplications();
    PrintWriter err = spec.commandLine().getErr();
    Replay replay = new Replay(directories, period.getPeriod(), err::println);
    if (scenarioFile != null) {
      if (Files.notExists(scenarioFile)) {
        PrivateFiles.createFile(scenarioFile).close();
      }
      Files.writeString(scenarioFile, replay.formatScenario());
      err.println(
          "wrote "
              + scenarioFile
              + " with "
              + replay.getInferredScenario().rerun().faults().size()
              + " faults");
      replay.getInferredScenario().caveats().forEach(caveat -> err.println("warning: " + caveat));
    }
    if (outputDirectory == null) {
      replay.getWarnings().forEach(warning -> err.println("warning: " + warning));
      return ExitStatus.SUCCESS;
    }
    ReplayReport report = replay.run(outputDirectory, applications);
    spec.commandLine().getOut().print(isJson ? report.toJson() + "\n" : report.toText());
    return report.isClean() ? ExitStatus.SUCCESS : ExitStatus.VIOLATION;
  }

  private List<Application> loadApplications() throws IOException {
    try {
      return ApplicationLoader.loadApplications(applicationJars);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
  }
}
