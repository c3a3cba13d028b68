package io.kinetra.replay;

import io.kinetra.api.Application;
import io.kinetra.config.BadInputException;
import io.kinetra.config.PrivateFiles;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.recording.ActorSegment;
import io.kinetra.replay.actor.ActivationResult;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.replay.infer.InferredScenario;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.source.Parallel;
import io.kinetra.replay.source.RecordingSet;
import io.kinetra.replay.verify.Divergence;
import io.kinetra.replay.verify.LoopReplayer;
import io.kinetra.scenario.Scenario;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.CheckSettings;
import io.kinetra.trace.Period;
import io.kinetra.trace.ReplayedActor;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.ReportText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The recordings of one cluster, aligned and ready to be re-executed or turned into a scenario. */
public final class Replay {
  private final long startNanos = System.nanoTime();
  private final List<Path> directories;
  private final Consumer<String> progress;
  private final ClusterHistory history;
  private final InferredScenario inferred;

  /** Reads the recordings below {@code directories}, or throws {@link BadInputException}. */
  public Replay(List<Path> directories, Consumer<String> progress) throws IOException {
    this(directories, Period.WHOLE, progress);
  }

  /** Reads only {@code period}, whose durations count from the earliest recorded entry. */
  public Replay(List<Path> directories, Period period, Consumer<String> progress)
      throws IOException {
    this.directories = directories;
    this.progress = progress;
    RecordingSet recordings = RecordingSet.scan(directories);
    progress.accept("aligning the recordings of " + recordings.processes().size() + " processes");
    history = ClusterHistory.build(recordings, period);
    progress.accept("inferring the faults");
    inferred = InferredScenario.infer(history);
  }

  public InferredScenario getInferredScenario() {
    return inferred;
  }

  /** Returns the text of the inferred scenario's file. */
  public String formatScenario() {
    return inferred.toYaml(history);
  }

  public List<String> getWarnings() {
    return history.warnings().toList();
  }

  /** Runs with every actor. */
  public ReplayReport run(Path outputDirectory, List<Application> applications) throws IOException {
    return run(outputDirectory, applications, null);
  }

  /**
   * Re-executes the control loops and the recorded actors, writes the merged trace and checks it.
   *
   * @param applications the applications of the recorded nodes; without any, no actor is
   *     re-executed
   * @param selector the only actor that is re-executed and enters the trace, or null for all
   */
  public ReplayReport run(
      Path outputDirectory, List<Application> applications, @Nullable ActorSelector selector)
      throws IOException {
    requireReplaceable(outputDirectory);
    progress.accept("re-executing the recorded inputs");
    List<LoopReplayer.Result> results =
        Parallel.mapLongestFirst(
            history.processes(),
            process -> process.process().computeLength(),
            process -> LoopReplayer.replay(process.process(), history.warnings()));
    List<ReplayReport.Difference> divergences =
        results.stream()
            .flatMap(result -> result.divergences().stream())
            .map(this::locate)
            .sorted(Comparator.comparingLong(ReplayReport.Difference::timeNanos))
            .toList();
    List<ExtraEvent> extraEvents =
        new ArrayList<>(divergences.stream().map(Replay::createNote).toList());
    ActorReport actors = replayActors(applications, selector, extraEvents);
    progress.accept("writing the trace");
    Scenario scenario = inferred.scenario();
    RunManifest manifest =
        RunManifest.of(
                scenario.name(),
                RunManifest.REPLAY,
                scenario.seed(),
                scenario.cluster().nodeCount(),
                scenario.cluster().machineCount(),
                scenario.config().get(ControlConfig.POLICY) == OwnershipPolicy.EXCLUSIVE)
            .withHost(0, 0, history.clockErrorNanos())
            .withChecks(CheckSettings.DEFAULT.withClockIndexes(history.clockIndexes()));
    // The trace and its index hold actor names, like the recordings.
    PrivateFiles.createDirectories(outputDirectory);
    RunDirectory directory = RunDirectory.create(outputDirectory, manifest);
    TraceMerger.writeTrace(history, inferred, selector, extraEvents, directory);
    directory.writeWallClock(history.wallClock());
    directory.writeAddresses(history.addresses().stream().map(Object::toString).toList());
    if (selector != null && actors != null) {
      directory.writeReplayedActor(describeActor(selector, actors));
    }
    directory.writeManifest(manifest.withUsage((System.nanoTime() - startNanos) / 1e9, 0));
    restrictPermissions(directory);
    progress.accept("checking the trace");
    Report check = RunChecker.check(List.of(outputDirectory));
    if (selector != null
        && RunChecker.openIndex(List.of(outputDirectory), () -> {}).readActor(selector).isEmpty()) {
      throw new BadInputException(
          "the recordings have no actor with name="
              + ReportText.escape(selector.text())
              + " in this period");
    }
    return new ReplayReport(
        check,
        history.wallClock(),
        history.processes().size(),
        results.stream().mapToLong(LoopReplayer.Result::replayedCount).sum(),
        results.stream().mapToLong(LoopReplayer.Result::skippedCount).sum(),
        divergences,
        actors,
        getWarnings());
  }

  private static void restrictPermissions(RunDirectory directory) throws IOException {
    if (directory.path().getFileSystem().supportedFileAttributeViews().contains("posix")) {
      for (Path file :
          List.of(
              directory.getManifestPath(),
              directory.getLengthsPath(),
              directory.getWallClockPath(),
              directory.getAddressesPath(),
              directory.getReplayedActorPath())) {
        if (Files.exists(file)) {
          Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        }
      }
    }
  }

  /**
   * A socket run's own trace holds requests, which a replay of its recordings cannot bring back.
   */
  private static void requireReplaceable(Path outputDirectory) throws IOException {
    if (Files.exists(outputDirectory.resolve("manifest.json"))
        && !new RunDirectory(outputDirectory)
            .readManifest()
            .transport()
            .equals(RunManifest.REPLAY)) {
      throw new BadInputException(
          "--output " + outputDirectory + " holds the trace of a run; choose another directory");
    }
  }

  private @Nullable ActorReport replayActors(
      List<Application> applications, @Nullable ActorSelector selector, List<ExtraEvent> steps)
      throws IOException {
    if (applications.isEmpty()) {
      if (!RecordingSet.listFiles(directories, ActorSegment.EXTENSION).isEmpty()) {
        history
            .warnings()
            .add("the recorded actors are not re-executed; pass their jar with --app");
      }
      return null;
    }
    progress.accept("re-executing the actors");
    Map<Long, ProcessHistory> processesById = new HashMap<>();
    history
        .processes()
        .forEach(
            process -> processesById.put(process.process().getHeader().process().id(), process));
    ActorReport report =
        new ActorReplay(applications, selector)
            .run(
                directories,
                header -> {
                  ProcessHistory process = processesById.get(header.process().id());
                  return process == null
                      ? new Interval(Long.MAX_VALUE, Long.MIN_VALUE)
                      : new Interval(process.process().fromNanos(), process.process().toNanos());
                });
    for (ActivationResult result : report.activations()) {
      ProcessHistory process = Objects.requireNonNull(processesById.get(result.getProcess().id()));
      for (ActivationResult.TimedStep timed : result.getSteps()) {
        long timeNanos = Math.max(0, process.clock().toRunTime(timed.localNanos()));
        steps.add(
            new ExtraEvent(
                timeNanos,
                process.node(),
                writer -> timed.step().write(writer, timeNanos, process.node())));
      }
    }
    return report;
  }

  private ReplayedActor describeActor(ActorSelector selector, ActorReport report) {
    return new ReplayedActor(
        selector.text(),
        report.activations().stream()
            .map(
                result ->
                    new ReplayedActor.Activation(
                        history.addresses().indexOf(result.getProcess().address()),
                        result.getFencingToken(),
                        result.getVersion(),
                        result.getMissingSteps()))
            .toList());
  }

  private static ExtraEvent createNote(ReplayReport.Difference divergence) {
    String text =
        "the replay of the " + divergence.loop() + " loop diverges after " + divergence.input();
    return new ExtraEvent(
        divergence.timeNanos(),
        divergence.node(),
        writer -> writer.recordNote(divergence.timeNanos(), divergence.node(), text));
  }

  private ReplayReport.Difference locate(Divergence divergence) {
    ProcessHistory process = history.processes().get(divergence.process().index());
    return new ReplayReport.Difference(
        process.clock().toRunTime(divergence.localNanos()),
        process.node(),
        divergence.process().getAddress().toString(),
        divergence.channel().name().toLowerCase(Locale.ROOT),
        divergence.entryIndex(),
        divergence.input(),
        divergence.expected(),
        divergence.actual());
  }
}
