package io.kinetra.replay;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.storage.PrivateFiles;
import io.kinetra.replay.infer.InferredScenario;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.merge.ProcessSurvey;
import io.kinetra.verify.scenario.FaultTimeline;
import io.kinetra.verify.trace.BlockFileWriter;
import io.kinetra.verify.trace.FaultRecorder;
import io.kinetra.verify.trace.ProcessEvent;
import io.kinetra.verify.trace.RunDirectory;
import io.kinetra.verify.trace.TraceWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * Merges all recorded loops into one trace stream in time order, in which no control datagram is
 * delivered before it is sent. The inferred faults and process events are merged in as well.
 */
final class TraceMerger {
  private static final int CHUNK_LENGTH = 64 << 10;

  /** A recording that begins or ends this far inside the others leaves its node unobserved. */
  private static final long MIN_MISSING_NANOS = 2_000_000_000;

  private record Mark(long timeNanos, Runnable action) {}

  private final ClusterHistory history;
  private final TraceWriter writer = new TraceWriter();
  private final FaultRecorder faults;
  private final List<Mark> marks = new ArrayList<>();
  private final PriorityQueue<LoopCursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(LoopCursor::getTimeNanos));

  TraceMerger(
      ClusterHistory history,
      InferredScenario inferred,
      List<ReplayReport.Difference> divergences) {
    this.history = history;
    for (ReplayReport.Difference divergence : divergences) {
      String text =
          "the replay of the " + divergence.loop() + " loop diverges after " + divergence.input();
      marks.add(
          new Mark(
              divergence.timeNanos(),
              () -> writer.recordNote(divergence.timeNanos(), divergence.node(), text)));
    }
    FaultTimeline timeline = FaultTimeline.resolve(inferred.scenario());
    faults = new FaultRecorder(writer, inferred.scenario(), timeline, inferred.originNanos());
    LoopCursor.Context context =
        new LoopCursor.Context(
            history, inferred, timeline, writer, new int[history.processes().size()]);
    for (int node = 0; node < history.addresses().size(); node++) {
      markNode(node);
    }
    for (ProcessHistory process : history.processes()) {
      markProcess(process);
      Stream.of(Channel.values())
          .forEach(channel -> cursors.add(new LoopCursor(context, process, channel)));
    }
    marks.sort(Comparator.comparingLong(Mark::timeNanos));
  }

  void writeTo(RunDirectory directory) throws IOException {
    PrivateFiles.createFile(directory.getStreamPath("replay")).close();
    try (BlockFileWriter file = new BlockFileWriter(directory, "replay")) {
      Deque<Mark> pendingMarks = new ArrayDeque<>(marks);
      while (!cursors.isEmpty() || !pendingMarks.isEmpty()) {
        long cursorNanos = cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().getTimeNanos();
        if (!pendingMarks.isEmpty() && pendingMarks.element().timeNanos() <= cursorNanos) {
          faults.recordUntil(pendingMarks.element().timeNanos());
          pendingMarks.remove().action().run();
        } else {
          faults.recordUntil(cursorNanos);
          LoopCursor cursor = cursors.remove();
          if (cursor.step()) {
            cursors.add(cursor);
          }
        }
        if (writer.getBufferedLength() >= CHUNK_LENGTH) {
          file.append(writer.takeChunk(new WireWriter(2 * CHUNK_LENGTH)));
        }
      }
      faults.recordUntil(history.endNanos() + history.clockErrorNanos());
      file.append(writer.takeChunk(new WireWriter()));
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
    } else if (!processes.get(0).hasStart() && processes.get(0).startNanos() > MIN_MISSING_NANOS) {
      markGap(node, new Interval(0, processes.get(0).startNanos()), "the recording begins later");
    }
  }

  private void markProcess(ProcessHistory process) {
    int node = process.node();
    markEvent(process.startNanos(), node, ProcessEvent.START);
    for (Interval pause : process.pauses()) {
      markEvent(pause.startNanos() + 1, node, ProcessEvent.PAUSE);
      markEvent(pause.endNanos(), node, ProcessEvent.RESUME);
    }
    process.gaps().forEach(gap -> markGap(node, gap, "gap in the recording"));
    if (process.endNanos() != ProcessSurvey.NEVER) {
      // The last entries may have been postponed by up to the clock error.
      markEvent(
          process.endNanos() + history.clockErrorNanos(),
          node,
          process.hasLeft() ? ProcessEvent.STOP : ProcessEvent.CRASH);
    } else if (process.gaps().isEmpty()
        && history.endNanos() - process.recordedEndNanos() > MIN_MISSING_NANOS) {
      markGap(
          node, new Interval(process.recordedEndNanos(), history.endNanos()), "the recording ends");
    }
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
