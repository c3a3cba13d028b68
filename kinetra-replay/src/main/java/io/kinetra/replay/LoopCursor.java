package io.kinetra.replay;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.recording.Entry;
import io.kinetra.node.recording.EntryType;
import io.kinetra.node.recording.EventDecoder;
import io.kinetra.node.recording.RecordedDatagram;
import io.kinetra.replay.infer.InferredScenario;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.DatagramLog;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.source.EntryStream;
import io.kinetra.verify.scenario.FaultTimeline;
import io.kinetra.verify.trace.DropReason;
import io.kinetra.verify.trace.NodeAddresses;
import io.kinetra.verify.trace.NodeTrace;
import io.kinetra.verify.trace.TraceWriter;
import org.jspecify.annotations.Nullable;

/** One recorded loop's position in the merge, which writes that loop's entries as trace events. */
final class LoopCursor {
  /** What the cursors of one merge share. */
  record Context(
      ClusterHistory history,
      InferredScenario inferred,
      FaultTimeline timeline,
      TraceWriter writer,
      int[] writtenSendCounts) {}

  /** How long a receipt waits for its sender; longer would mean that the pairing is wrong. */
  private static final long MAX_WAIT_NANOS = 100_000_000;

  private static final long WAIT_STEP_NANOS = 20_000;

  private final Context context;
  private final ProcessHistory process;
  private final Channel channel;
  private final EntryStream entries;
  private final ActivationFilter activations;
  private final EventDecoder decoder;
  private long timeNanos;
  private int receiptCount;

  LoopCursor(Context context, ProcessHistory process, Channel channel) {
    this.context = context;
    this.process = process;
    this.channel = channel;
    entries = new EntryStream(process.process(), channel, context.history().warnings());
    // A postponed receipt postpones the events that follow it, but not a lease's expiry.
    NodeTrace trace =
        new NodeTrace(
            context.writer(),
            process.node(),
            channel,
            context.history().nodes(),
            process.clock()::toRunTime);
    activations = new ActivationFilter(trace);
    decoder =
        new EventDecoder(
            channel == Channel.CONTROL
                ? new ControlEventWriter(trace, context.history().nodes())
                : activations);
    // The data loop follows the control loop, whose first entry holds the lease.
    timeNanos = process.startNanos() + (channel == Channel.CONTROL ? 0 : 1);
  }

  /** Returns the time of the next step. */
  long getTimeNanos() {
    return timeNanos;
  }

  /** Writes the entries of one instant, or postpones them; returns false at the end. */
  boolean step() {
    Entry entry = entries.peek();
    while (entry != null && process.clock().toRunTime(entry.getTimeNanos()) <= timeNanos) {
      if (isAheadOfSender(entry)) {
        timeNanos += WAIT_STEP_NANOS;
        return true;
      }
      try {
        write(entry);
      } catch (MalformedMessageException e) {
        entries.reportMalformedEntry(e);
      }
      entries.advance();
      entry = entries.peek();
    }
    if (!activations.isOpen()) {
      activations.open(process.process().getHeader().startNanos());
    }
    if (entry != null) {
      timeNanos = process.clock().toRunTime(entry.getTimeNanos());
    }
    return entry != null;
  }

  private boolean isAheadOfSender(Entry entry) {
    if (channel != Channel.CONTROL
        || entry.getType() != EntryType.DATAGRAM
        || receiptCount >= process.received().getCount()) {
      return false;
    }
    long send = process.received().getMatch(receiptCount);
    return send != DatagramLog.NO_MATCH
        && context.writtenSendCounts()[DatagramLog.getProcessIndex(send)]
            <= DatagramLog.getIndex(send)
        && timeNanos - process.clock().toRunTime(entry.getTimeNanos()) < MAX_WAIT_NANOS;
  }

  private void write(Entry entry) {
    if (channel == Channel.DATA && !activations.isOpen()) {
      decoder.decode(entry, entries.isAfterGap());
    } else if (entry.getType() == EntryType.DATAGRAM) {
      RecordedDatagram datagram = RecordedDatagram.read(entry);
      receiptCount++;
      context
          .writer()
          .recordDelivered(
              timeNanos,
              channel,
              context.history().nodes().findIndex(datagram.peer()),
              process.node(),
              datagram.buffer(),
              datagram.offset(),
              datagram.length());
    } else if (entry.getType() == EntryType.SEND) {
      writeSend(RecordedDatagram.read(entry));
    } else if (entry.getType() == EntryType.APPLICATION_FAILURE) {
      context
          .writer()
          .recordNote(
              timeNanos, process.node(), entry.openPayload().readString() + " threw an exception");
    } else {
      decoder.decode(entry, entries.isAfterGap());
    }
  }

  private void writeSend(RecordedDatagram datagram) {
    int destination = context.history().nodes().findIndex(datagram.peer());
    context
        .writer()
        .recordSent(
            timeNanos,
            channel,
            process.node(),
            destination,
            datagram.buffer(),
            datagram.offset(),
            datagram.length());
    if (channel == Channel.CONTROL
        && process.sent().getMatch(context.writtenSendCounts()[process.process().index()]++)
            == DatagramLog.NO_MATCH) {
      DropReason reason =
          destination == NodeAddresses.NO_NODE ? null : inferDropReason(destination);
      if (reason != null) {
        context
            .writer()
            .recordDropped(
                timeNanos,
                process.node(),
                reason,
                channel,
                process.node(),
                destination,
                datagram.buffer(),
                datagram.offset(),
                datagram.length());
      }
    }
  }

  /**
   * Returns why a datagram sent now has no receipt, or null if the receipt may just be unrecorded.
   */
  private @Nullable DropReason inferDropReason(int destination) {
    if (context
        .timeline()
        .isPartitioned(timeNanos - context.inferred().originNanos(), process.node(), destination)) {
      return DropReason.PARTITION;
    } else if (context.history().findListener(destination, timeNanos, timeNanos + MAX_WAIT_NANOS)
        != null) {
      return DropReason.LOSS;
    }
    boolean isDown =
        context.history().processesByNode().get(destination).stream()
            .filter(other -> other.startNanos() <= timeNanos)
            .reduce((earlier, later) -> later)
            .filter(latest -> latest.endNanos() <= timeNanos)
            .isPresent();
    return isDown ? DropReason.NO_PROCESS : null;
  }
}
