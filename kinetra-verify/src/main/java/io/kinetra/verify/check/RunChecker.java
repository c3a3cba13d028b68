package io.kinetra.verify.check;

import io.kinetra.config.BadInputException;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.trace.NodeAddresses;
import io.kinetra.verify.trace.RunManifest;
import io.kinetra.verify.trace.Trace;
import io.kinetra.verify.trace.TraceEvent;
import io.kinetra.verify.trace.TraceReader;
import io.kinetra.verify.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Checks the stored trace of a finished run, from one directory or from one for each machine. */
public final class RunChecker {
  private static final int MAX_PARTITION_COUNT = 32;
  private static final long EPOCH_NANOS = 10 * Limits.MILLISECOND;

  private final Trace trace;
  private final RunManifest manifest;
  private final int partitionCount;
  private final HistoryChecker checker;
  private final BatchedStreams streams;

  private RunChecker(Trace trace, TaskPool pool) {
    this.trace = trace;
    long clockErrorNanos =
        trace.getManifests().stream().mapToLong(RunManifest::clockErrorNanos).max().orElse(0);
    manifest = trace.getManifest().withHost(0, 0, clockErrorNanos);
    partitionCount = Math.min(MAX_PARTITION_COUNT, manifest.nodeCount());
    checker = new HistoryChecker(manifest, partitionCount, pool);
    streams = new BatchedStreams(partitionCount, pool, checker::process);
  }

  /** Returns the report; throws {@link BadInputException} unless the paths hold one run. */
  public static Report check(List<Path> directories) throws IOException {
    try (TaskPool pool = new TaskPool(Runtime.getRuntime().availableProcessors())) {
      return new RunChecker(Trace.open(directories), pool).run(pool);
    }
  }

  private Report run(TaskPool pool) {
    GapInference gaps = new GapInference(trace, this::getWriter);
    TraceReader reader = trace.read();
    long nowNanos = 0;
    for (TraceEvent event = reader.readNext(); event != null; event = reader.readNext()) {
      if (event.getTimeNanos() / EPOCH_NANOS > nowNanos / EPOCH_NANOS) {
        streams.submitIfDue(event.getTimeNanos() / EPOCH_NANOS * EPOCH_NANOS);
      }
      nowNanos = event.getTimeNanos();
      gaps.inspect(event, reader.getHostPosition());
      getWriter(event.getNode()).copy(event);
    }
    streams.submit(nowNanos + 1, true);
    pool.drain();
    return checker.summarize().build(nowNanos + 1, reader.formatDigest(), sumUsage());
  }

  private TraceWriter getWriter(int node) {
    if (node >= manifest.nodeCount()) {
      throw new BadInputException(
          "the trace has an event of node=" + node + ", but node_count=" + manifest.nodeCount());
    }
    return node == NodeAddresses.NO_NODE
        ? streams.getGlobalWriter()
        : streams.getPartitionWriter(node % partitionCount);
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
