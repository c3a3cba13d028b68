package io.kinetra.verify.check;

import io.kinetra.trace.BlockFileWriter;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.TraceDigest;
import io.kinetra.trace.TraceWriter;
import io.kinetra.verify.history.IndexBuilder;
import io.kinetra.verify.input.BatchedStreams;
import io.kinetra.verify.input.TaskPool;
import io.kinetra.verify.model.FigureWindow;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Hashes, checks and optionally stores the trace of a simulation while it runs. Each partition's
 * writer is confined to the thread that runs the partition; the methods of this class are called
 * while no writer is in use. All events of a node, its {@code process} events included, must go to
 * one partition.
 */
public final class TraceSession implements AutoCloseable {
  private final RunManifest manifest;
  private final @Nullable RunDirectory directory;
  private final TaskPool pool;
  private final BatchedStreams streams;
  private final HistoryChecker checker;
  private final TraceDigest digest;
  private final List<BlockFileWriter> files = new ArrayList<>();
  private final long wallStartNanos = System.nanoTime();
  private final @Nullable IndexBuilder index;
  private long completedNanos;
  private long traceLength;

  /**
   * Starts a session.
   *
   * @param threadCount with 1, all work happens in the calls; otherwise in the background
   * @param outputDirectory where to store the trace; null to hash and check only
   */
  public TraceSession(
      RunManifest manifest, int partitionCount, int threadCount, @Nullable Path outputDirectory)
      throws IOException {
    this.manifest = manifest;
    directory = outputDirectory == null ? null : RunDirectory.create(outputDirectory, manifest);
    for (int i = 0; directory != null && i <= partitionCount; i++) {
      String streamName = i == 0 ? "faults" : String.format(Locale.ROOT, "partition-%04d", i - 1);
      files.add(new BlockFileWriter(directory, streamName));
    }
    index =
        directory == null
            ? null
            : new IndexBuilder(directory.getHistoryPath(), manifest.nodeCount());
    pool = new TaskPool(threadCount);
    streams = new BatchedStreams(partitionCount, pool, this::processBatch);
    checker = new HistoryChecker(manifest, partitionCount, pool, FigureWindow.WHOLE, new BitSet());
    digest = new TraceDigest(partitionCount + 1);
  }

  /** Returns the writer of the events without a node: faults, conditions and phases. */
  public TraceWriter getGlobalWriter() {
    return streams.getGlobalWriter();
  }

  public TraceWriter getPartitionWriter(int partition) {
    return streams.getPartitionWriter(partition);
  }

  /** Reports that every event before {@code timeNanos} is written. It is cheap to call often. */
  public void completeEpoch(long timeNanos) {
    completedNanos = timeNanos;
    streams.submitIfDue(timeNanos);
  }

  /**
   * Returns the violations up to the last epoch, except those that only the end of a run reveals.
   */
  public List<Violation> getViolations() {
    streams.submit(completedNanos, false);
    pool.drain();
    return checker.summarize(completedNanos).listViolations();
  }

  /** Completes the checks and the files, and closes the session. */
  public Report finish(long endNanos, double cpuSeconds) throws IOException {
    streams.submit(endNanos, true);
    pool.drain();
    closeFiles();
    double wallSeconds = Limits.toSeconds(System.nanoTime() - wallStartNanos);
    Report report =
        checker
            .summarize(endNanos)
            .build(digest.format(), new RunManifest.Usage(wallSeconds, cpuSeconds), List.of());
    if (directory != null && index != null) {
      index.finish(report, traceLength, endNanos);
      directory.writeManifest(manifest.withUsage(wallSeconds, cpuSeconds));
    }
    close();
    return report;
  }

  @Override
  public void close() throws IOException {
    pool.close();
    closeFiles();
    if (index != null) {
      index.close();
    }
  }

  private void closeFiles() throws IOException {
    while (!files.isEmpty()) {
      files.remove(files.size() - 1).close();
    }
  }

  private void processBatch(List<TraceWriter.Chunk> chunks, long endNanos, boolean isFinal) {
    traceLength += chunks.stream().mapToLong(chunk -> chunk.bytes().getLength()).sum();
    pool.runAll(
        () -> checker.process(chunks, endNanos, isFinal),
        () -> pool.run(chunks.size(), streamIndex -> store(streamIndex, chunks.get(streamIndex))),
        () -> {
          if (index != null) {
            index.add(chunks, true);
          }
        });
  }

  private void store(int streamIndex, TraceWriter.Chunk chunk) {
    digest.update(streamIndex, chunk.bytes().getBuffer(), chunk.bytes().getLength());
    if (!files.isEmpty()) {
      try {
        files.get(streamIndex).append(chunk);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
