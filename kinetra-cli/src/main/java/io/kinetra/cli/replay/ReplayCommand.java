package io.kinetra.cli.replay;

import io.kinetra.api.Application;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.cli.trace.PeriodOptions;
import io.kinetra.config.BadInputException;
import io.kinetra.config.PrivateFiles;
import io.kinetra.node.ApplicationLoader;
import io.kinetra.replay.Replay;
import io.kinetra.replay.ReplayReport;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.trace.ActorSelector;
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
      description = "Re-execute the recorded actors with this jar's code. May be repeated.")
  List<Path> applicationJars = new ArrayList<>();

  @Option(
      names = "--actor",
      paramLabel = "NAME",
      description = "Only this actor, as NAME or KIND/NAME. With --app, print each of its steps.")
  @Nullable String actorName;

  @Mixin PeriodOptions period;

  @Option(
      names = "--debug",
      paramLabel = "PORT",
      description = "Wait for a Java debugger on this port of 127.0.0.1; 0 takes a free one.")
  @Nullable Integer debugPort;

  @Option(names = "--json", description = "Print the report as one JSON object.")
  boolean isJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean needsMerge = outputDirectory != null || scenarioFile != null;
    if (!needsMerge && applicationJars.isEmpty()) {
      throw new BadInputException("replay needs --output DIR, --to-scenario FILE or --app JAR");
    }
    if (debugPort != null && !DebuggedProcess.isCurrent()) {
      return DebuggedProcess.run(spec.root(), debugPort);
    }
    List<Application> applications = loadApplications();
    ActorSelector selector = actorName == null ? null : new ActorSelector(actorName);
    int status = needsMerge ? mergeRecordings(applications, selector) : ExitStatus.SUCCESS;
    if (outputDirectory != null || applications.isEmpty()) {
      return status;
    }
    ActorReport report =
        new ActorReplay(applications, selector).run(directories, period.getPeriod());
    spec.commandLine().getOut().print(isJson ? report.toJson() + "\n" : report.toText());
    return ExitStatus.of(report.getVerdict());
  }

  private int mergeRecordings(List<Application> applications, @Nullable ActorSelector selector)
      throws IOException {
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
    ReplayReport report = replay.run(outputDirectory, applications, selector);
    spec.commandLine().getOut().print(isJson ? report.toJson() + "\n" : report.toText());
    return ExitStatus.of(report.getVerdict());
  }

  private List<Application> loadApplications() throws IOException {
    try {
      return ApplicationLoader.loadApplications(applicationJars);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
  }
}
