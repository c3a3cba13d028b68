package io.kinetra.replay;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.transport.Channel;
import io.kinetra.replay.infer.InferredScenario;
import io.kinetra.replay.merge.CausalClocks;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.merge.ProcessSurvey;
import io.kinetra.replay.source.Parallel;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.BlockFileWriter;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.TraceWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the recorded loops of some nodes as one trace stream in time order, with their inferred
 * process events and gaps. The streams of a replay are independent, so they are written in
 * parallel.
 */
final class TraceMerger {
  /** Enough to keep all cores busy, and few enough for a reader to merge quickly. */
  private static final int MAX_STREAM_COUNT = 96;

  private static final int CHUNK_LENGTH = 64 << 10;

  /** A recording that begins or ends this far inside the others leaves its node unobserved. */
  private static final long MIN_MISSING_NANOS = 2_000_000_000;

  private record Mark(long timeNanos, Runnable action) {}

  private final LoopCursor.Context context;
  private final ClusterHistory history;
  private final TraceWriter writer = new TraceWriter();
  private final List<Mark> marks = new ArrayList<>();
  private final PriorityQueue<LoopCursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(LoopCursor::getTimeNanos));

  private TraceMerger(LoopCursor.Context context) {
    this.context = context;
    history = context.history();
  }

  /** Writes all streams; each of {@code extraEvents} is written at its time. */
  static void writeTrace(
      ClusterHistory history,
      InferredScenario inferred,
      @Nullable ActorSelector selector,
      List<ExtraEvent> extraEvents,
      RunDirectory directory) {
    FaultTimeline timeline = FaultTimeline.resolve(inferred.scenario());
    LoopCursor.Context context =
        new LoopCursor.Context(history, inferred, timeline, new CausalClocks(history), selector);
    int streamCount = Math.min(MAX_STREAM_COUNT, history.addresses().size());
    List<TraceMerger> mergers =
        Stream.generate(() -> new TraceMerger(context)).limit(streamCount).toList();
    long[] lengths = new long[streamCount];
    for (int node = 0; node < history.addresses().size(); node++) {
      mergers.get(node % streamCount).markNode(node);
    }
    for (ProcessHistory process : history.processes()) {
      mergers.get(process.node() % streamCount).addProcess(process);
      lengths[process.node() % streamCount] += process.process().computeLength();
    }
    for (ExtraEvent event : extraEvents) {
      TraceMerger merger = mergers.get(event.node() % streamCount);
      merger.marks.add(new Mark(event.timeNanos(), () -> event.action().accept(merger.writer)));
    }
    Parallel.mapLongestFirst(
        IntStream.range(0, streamCount).boxed().toList(),
        index -> lengths[index],
        index ->
            mergers
                .get(index)
                .writeStream(directory, String.format(Locale.ROOT, "nodes-%02d", index)));
    TraceMerger faults = new TraceMerger(context);
    new FaultRecorder(faults.writer, inferred.scenario(), timeline, inferred.originNanos())
        .recordUntil(history.endNanos() + history.clockErrorNanos());
    faults.writeStream(directory, "faults");
  }

  private Path writeStream(RunDirectory directory, String name) {
    marks.sort(Comparator.comparingLong(Mark::timeNanos));
    Deque<Mark> pendingMarks = new ArrayDeque<>(marks);
    try {
      PrivateFiles.createFile(directory.getStreamPath(name)).close();
      try (BlockFileWriter file = new BlockFileWriter(directory, name)) {
        WireWriter spare = new WireWriter();
        while (!cursors.isEmpty() || !pendingMarks.isEmpty()) {
          writeNext(pendingMarks);
          if (writer.getBufferedLength() >= CHUNK_LENGTH) {
            TraceWriter.Chunk chunk = writer.takeChunk(spare);
            file.append(chunk);
            spare = chunk.bytes();
          }
        }
        file.append(writer.takeChunk(spare));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return directory.getStreamPath(name);
  }

  private void writeNext(Deque<Mark> pendingMarks) {
    long cursorNanos = cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().getTimeNanos();
    if (!pendingMarks.isEmpty() && pendingMarks.element().timeNanos() <= cursorNanos) {
      pendingMarks.remove().action().run();
    } else {
      LoopCursor cursor = cursors.remove();
      if (cursor.step()) {
        cursors.add(cursor);
      }
    }
  }

  private void markNode(int node) {
    marks.add(
        new Mark(
            0,
            () ->
                writer.recordNote(0, node, "address " + history.addresses().get(node).toString())));
    List<ProcessHistory> processes = history.processesByNode().get(node);
    if (processes.isEmpty()) {
      markGap(node, new Interval(0, history.endNanos()), "no recording");
    }
    long previousEndNanos = 0;
    for (ProcessHistory process : processes) {
      boolean followsUnrecorded =
          process.equals(processes.get(0)) && history.unrecordedEnds().containsKey(node);
      long sinceNanos =
          followsUnrecorded || process.launchNanos() == ProcessSurvey.NEVER
              ? previousEndNanos
              : Math.max(previousEndNanos, process.launchNanos());
      if (process.startNanos() - MIN_MISSING_NANOS > sinceNanos) {
        if (sinceNanos > 0) {
          marks.add(
              new Mark(sinceNanos, () -> writer.recordStart(sinceNanos, node, process.disk())));
        }
        markGap(node, new Interval(sinceNanos, process.startNanos()), "the recording begins later");
      }
      previousEndNanos =
          process.endNanos() == ProcessSurvey.NEVER
              ? ProcessSurvey.NEVER
              : computeExitNanos(process);
    }
  }

  private void addProcess(ProcessHistory process) {
    int node = process.node();
    cursors.add(new LoopCursor(context, writer, process, Channel.CONTROL));
    cursors.add(new LoopCursor(context, writer, process, Channel.DATA));
    if (process.hasStart()) {
      marks.add(
          new Mark(
              process.startNanos(),
              () -> writer.recordStart(process.startNanos(), node, process.disk())));
    } else {
      marks.add(
          new Mark(
              process.startNanos(), () -> writer.recordRunningProcess(process.startNanos(), node)));
    }
    if (process.isDataLate()) {
      marks.add(
          new Mark(
              process.startNanos(),
              () ->
                  writer.recordNote(
                      process.startNanos(), node, Records.UNRECORDED_ACTIVATIONS_NOTE)));
    }
    for (Interval pause : process.pauses()) {
      markEvent(pause.startNanos() + 1, node, ProcessEvent.PAUSE);
      if (!process.isPeriodEnd(pause.endNanos())) {
        markEvent(pause.endNanos(), node, ProcessEvent.RESUME);
      }
    }
    process.gaps().forEach(gap -> markGap(node, gap, "gap in the recording"));
    if (process.endNanos() != ProcessSurvey.NEVER) {
      markEvent(
          computeExitNanos(process),
          node,
          process.hasLeft() ? ProcessEvent.STOP : ProcessEvent.CRASH);
      markUnflushed(process, process.endNanos());
    } else if (process.gaps().isEmpty()
        && history.endNanos() - process.recordedEndNanos() > MIN_MISSING_NANOS) {
      markGap(
          node, new Interval(process.recordedEndNanos(), history.endNanos()), "the recording ends");
    } else {
      markUnflushed(process, process.recordedEndNanos());
    }
  }

  /** The last entries may have been postponed by up to the clock error, but not past a restart. */
  private long computeExitNanos(ProcessHistory process) {
    return history.processesByNode().get(process.node()).stream()
        .filter(other -> other.startNanos() > process.startNanos())
        .mapToLong(other -> other.startNanos() - 1)
        .reduce(
            Math.min(process.endNanos() + history.clockErrorNanos(), process.getLatestNanos()),
            Math::min);
  }

  private void markUnflushed(ProcessHistory process, long endNanos) {
    if (process.isDataComplete()) {
      return;
    }
    long timeNanos = Math.max(process.startNanos(), endNanos - ProcessSurvey.MAX_UNFLUSHED_NANOS);
    marks.add(
        new Mark(
            timeNanos, () -> writer.recordNote(timeNanos, process.node(), Records.UNFLUSHED_NOTE)));
  }

  private void markEvent(long timeNanos, int node, ProcessEvent event) {
    marks.add(new Mark(timeNanos, () -> writer.recordProcess(timeNanos, node, event)));
  }

  private void markGap(int node, Interval gap, String cause) {
    marks.add(
        new Mark(
            gap.startNanos(),
            () -> writer.recordGap(gap.startNanos(), node, gap.endNanos(), cause)));
  }
}
