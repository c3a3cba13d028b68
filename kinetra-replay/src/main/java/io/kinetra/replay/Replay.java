package io.kinetra.replay;

import io.kinetra.api.Application;
import io.kinetra.config.BadInputException;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.node.storage.PrivateFiles;
import io.kinetra.replay.infer.InferredScenario;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.source.RecordingSet;
import io.kinetra.replay.verify.Divergence;
import io.kinetra.replay.verify.LoopReplayer;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.scenario.Scenario;
import io.kinetra.verify.trace.RunDirectory;
import io.kinetra.verify.trace.RunManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** The recordings of one cluster, aligned and ready to be re-executed or turned into a scenario. */
public final class Replay {
  private final long startNanos = System.nanoTime();
  private final Consumer<String> progress;
  private final ClusterHistory history;
  private final InferredScenario inferred;

  /** Reads the recordings below {@code directories}, or throws {@link BadInputException}. */
  public Replay(List<Path> directories, Consumer<String> progress) throws IOException {
    this.progress = progress;
    RecordingSet recordings = RecordingSet.scan(directories);
    progress.accept("aligning the recordings of " + recordings.processes().size() + " processes");
    history = ClusterHistory.build(recordings);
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

  /**
   * Re-executes every loop that has recorded inputs, writes the merged trace and checks it.
   *
   * @param applications the applications of the recorded nodes, for their data loops
   */
  public ReplayReport run(Path outputDirectory, List<Application> applications) throws IOException {
    requireReplaceable(outputDirectory);
    progress.accept("re-executing the recorded inputs");
    List<LoopReplayer.Result> results =
        history.processes().parallelStream()
            .map(process -> LoopReplayer.replay(process.process(), history.warnings()))
            .toList();
    List<ReplayReport.Difference> divergences =
        results.stream()
            .flatMap(result -> result.divergences().stream())
            .map(this::locate)
            .sorted(Comparator.comparingLong(ReplayReport.Difference::timeNanos))
            .toList();
    progress.accept("merging and checking the trace");
    Scenario scenario = inferred.scenario();
    RunManifest manifest =
        RunManifest.of(
                scenario.name(),
                RunManifest.REPLAY,
                scenario.seed(),
                scenario.cluster().nodeCount(),
                scenario.cluster().machineCount(),
                scenario.config().get(ControlConfig.POLICY) == OwnershipPolicy.EXCLUSIVE)
            .withHost(0, 0, history.clockErrorNanos());
    // The trace and its index hold actor names, like the recordings.
    PrivateFiles.createDirectories(outputDirectory);
    RunDirectory directory = RunDirectory.create(outputDirectory, manifest);
    new TraceMerger(history, inferred, divergences).writeTo(directory);
    directory.writeManifest(manifest.withUsage((System.nanoTime() - startNanos) / 1e9, 0));
    if (outputDirectory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      for (Path file : List.of(directory.getManifestPath(), directory.getLengthsPath())) {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      }
    }
    return new ReplayReport(
        RunChecker.check(List.of(outputDirectory)),
        history.processes().size(),
        results.stream().mapToLong(LoopReplayer.Result::replayedCount).sum(),
        results.stream().mapToLong(LoopReplayer.Result::skippedCount).sum(),
        divergences,
        getWarnings());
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
