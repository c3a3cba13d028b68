package io.kinetra.verify.check;

import io.kinetra.config.BadInputException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceWriter;
import io.kinetra.verify.history.IndexBuilder;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.verify.input.BatchedStreams;
import io.kinetra.verify.input.TaskPool;
import io.kinetra.verify.input.TracePartitioner;
import io.kinetra.verify.model.FigureWindow;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks the stored trace of a finished run, from one directory or from one for each machine. */
public final class RunChecker {
  private static final int MAX_PARTITION_COUNT = 32;

  private final Trace trace;
  private final RunManifest manifest;

  private final TracePartitioner partitioner;
  private final HistoryChecker checker;
  private final BatchedStreams streams;

  private final @Nullable IndexBuilder index;
  private final TaskPool pool;

  private RunChecker(
      Trace trace, TaskPool pool, @Nullable IndexBuilder index, FigureWindow window) {
    this.trace = trace;
    this.pool = pool;
    this.index = index;
    long clockErrorNanos =
        trace.getManifests().stream().mapToLong(RunManifest::clockErrorNanos).max().orElse(0);
    manifest = trace.getManifest().withHost(0, 0, clockErrorNanos);
    int partitionCount = Math.min(MAX_PARTITION_COUNT, manifest.nodeCount());
    if (index != null) {
      index.reserveSources(trace.getSourceCount());
    }
    partitioner =
        new TracePartitioner(
            trace,
            partitionCount,
            pool,
            index == null ? (sourceIndex, node) -> {} : index::noteSource);
    checker =
        new HistoryChecker(manifest, partitionCount, pool, window, partitioner.getAssumedNodes());
    streams = new BatchedStreams(partitionCount, pool, this::processBatch);
  }

  /**
   * Returns the report; throws {@link BadInputException} unless the paths hold one run. It also
   * writes the viewer's index to the first machine's directory, if that lacks one and is writable.
   */
  public static Report check(List<Path> directories) throws IOException {
    Trace trace = Trace.open(directories);
    Path indexPath = trace.getDirectories().get(0).getHistoryPath();
    return check(
        trace,
        isWritable(trace) && TraceIndex.tryOpen(trace, indexPath) == null ? indexPath : null,
        FigureWindow.WHOLE);
  }

  /** Checks the whole run, but takes the figures of the load from {@code window} only. */
  public static Report check(List<Path> directories, FigureWindow window) throws IOException {
    return window.equals(FigureWindow.WHOLE)
        ? check(directories)
        : check(Trace.open(directories), null, window);
  }

  /** Opens the index of a run. If there is none, it calls {@code onBuild} and builds one. */
  public static TraceIndex openIndex(List<Path> directories, Runnable onBuild) throws IOException {
    Trace trace = Trace.open(directories);
    Path indexPath = trace.getDirectories().get(0).getHistoryPath();
    TraceIndex index = TraceIndex.tryOpen(trace, indexPath);
    if (index != null) {
      return index;
    }
    onBuild.run();
    if (!isWritable(trace)) {
      indexPath = Files.createTempFile("kinetra-", ".index");
      indexPath.toFile().deleteOnExit();
    }
    check(trace, indexPath, FigureWindow.WHOLE);
    return Objects.requireNonNull(TraceIndex.tryOpen(trace, indexPath));
  }

  private static boolean isWritable(Trace trace) {
    return Files.isWritable(trace.getDirectories().get(0).path());
  }

  private static Report check(Trace trace, @Nullable Path indexPath, FigureWindow window)
      throws IOException {
    try (IndexBuilder index =
            indexPath == null
                ? null
                : new IndexBuilder(indexPath, trace.getManifest().nodeCount());
        TaskPool pool = new TaskPool(Runtime.getRuntime().availableProcessors())) {
      return new RunChecker(trace, pool, index, window).run();
    } catch (MalformedMessageException e) {
      throw new BadInputException("the trace has a damaged record: " + e.getMessage());
    }
  }

  private void processBatch(List<TraceWriter.Chunk> chunks, long endNanos, boolean isFinal) {
    pool.runAll(
        () -> checker.process(chunks, endNanos, isFinal),
        () -> {
          if (index != null) {
            index.add(chunks.parallelStream().map(IndexBuilder::removeBulkEvents).toList(), false);
          }
        });
  }

  private Report run() throws IOException {
    long endNanos = partitioner.submitAll(streams);
    pool.drain();
    List<String> defects =
        trace.getTornFiles().stream()
            .map(
                file ->
                    file.path()
                        + " is truncated or missing, so nothing after time_ns="
                        + file.timeNanos()
                        + " was checked")
            .toList();
    Report report =
        checker.summarize(endNanos).build(partitioner.formatDigest(), sumUsage(), defects);
    if (index != null) {
      index.finish(report, trace.computeLength(), endNanos);
    }
    return report;
  }

  private RunManifest.Usage sumUsage() {
    double wallSeconds = 0;
    double cpuSeconds = 0;
    for (RunManifest part : trace.getManifests()) {
      if (part.usage() != null) {
        wallSeconds = Math.max(wallSeconds, part.usage().wallSeconds());
        cpuSeconds += part.usage().cpuSeconds();
      }
    }
    return new RunManifest.Usage(wallSeconds, cpuSeconds);
  }
}
