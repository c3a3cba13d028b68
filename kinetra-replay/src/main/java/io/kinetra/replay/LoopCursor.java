package io.kinetra.replay;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.Channel;
import io.kinetra.recording.Entry;
import io.kinetra.recording.EntryType;
import io.kinetra.recording.EventDecoder;
import io.kinetra.recording.RecordedDatagram;
import io.kinetra.replay.infer.InferredScenario;
import io.kinetra.replay.merge.CausalClocks;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.DatagramLog;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.source.EntryStream;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorException;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.DropReason;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.TraceWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** One recorded loop's position in the merge, which writes that loop's entries as trace events. */
final class LoopCursor {
  /** What the cursors of one merge share. */
  record Context(
      ClusterHistory history,
      InferredScenario inferred,
      FaultTimeline timeline,
      CausalClocks clocks,
      @Nullable ActorSelector selector) {
    /** Returns whether the trace holds the events of this actor. */
    boolean isSelected(ActorName actor) {
      return selector == null || selector.matches(actor.kindName(), actor.name());
    }
  }

  /** A datagram without a receipt counts as lost if its destination listened for this long. */
  private static final long LOSS_MARGIN_NANOS = 100_000_000;

  private final Context context;
  private final ProcessHistory process;
  private final Channel channel;
  private final EntryStream entries;
  private final TraceWriter writer;
  private final PeriodFilter filter;
  private final EventDecoder decoder;
  private final LongSet callerHashes = new LongOpenHashSet(0);

  /** Postponing one node's activations would reorder them with the others on the same clock. */
  private final boolean isPostponable;

  private long timeNanos;
  private long baselineNanos;
  private int sendCount;
  private boolean isOpen;

  LoopCursor(Context context, TraceWriter writer, ProcessHistory process, Channel channel) {
    this.context = context;
    this.writer = writer;
    this.process = process;
    this.channel = channel;
    entries = new EntryStream(process.process(), channel, context.history().warnings());
    NodeTrace trace =
        new NodeTrace(
            writer, process.node(), channel, context.history().nodes(), this::toEventTime);
    filter =
        channel == Channel.CONTROL
            ? new ControlEventWriter(
                trace, context.history().nodes(), process.process().getAddress())
            : new ActivationFilter(trace, context.selector(), process.beginsWithoutLease());
    decoder = new EventDecoder(filter);
    isPostponable = channel == Channel.CONTROL || !context.history().sharesClock(process.node());
    // The data loop follows the control loop, whose first entry holds the lease.
    timeNanos = process.startNanos() + (channel == Channel.CONTROL ? 0 : 1);
  }

  /** Returns the time of the next step. */
  long getTimeNanos() {
    return timeNanos;
  }

  /** Writes the entries of one instant; returns false at the end. */
  boolean step() {
    Entry entry = entries.peek();
    for (; entry != null && toTraceTime(entry) <= timeNanos; entry = entries.peek()) {
      if (channel == Channel.CONTROL && entry.getTimeNanos() >= process.process().fromNanos()) {
        open(entry.getTimeNanos());
      }
      try {
        write(entry);
      } catch (MalformedMessageException e) {
        entries.reportMalformedEntry(e);
      }
      entries.advance();
    }
    open(Math.max(process.process().fromNanos(), process.process().getHeader().startNanos()));
    if (entry == null) {
      entries.close();
      return false;
    }
    timeNanos = toTraceTime(entry);
    return true;
  }

  private void open(long localNanos) {
    if (!isOpen) {
      isOpen = true;
      filter.open(localNanos);
    }
  }

  private long toTraceTime(Entry entry) {
    if (entry.getTimeNanos() < process.process().fromNanos()) {
      return 0;
    }
    return isPostponable
        ? Math.min(
            context.clocks().toTraceTime(process, entry.getTimeNanos()),
            process.getLatestNanos() - 1)
        : process.clock().toRunTime(entry.getTimeNanos());
  }

  /** A postponed receipt postpones the events that follow it, but not a lease's expiry. */
  private long toEventTime(long localNanos) {
    return Math.max(timeNanos, process.clock().toRunTime(localNanos));
  }

  private void write(Entry entry) {
    if (isOpen && entry.getType() == EntryType.DATAGRAM) {
      RecordedDatagram datagram = RecordedDatagram.read(entry);
      writer.recordDelivered(
          timeNanos,
          channel,
          context.history().nodes().findIndex(datagram.peer()),
          process.node(),
          datagram.buffer(),
          datagram.offset(),
          datagram.length());
    } else if (isOpen && entry.getType() == EntryType.SEND) {
      writeSend(RecordedDatagram.read(entry));
    } else if (isOpen && entry.getType() == EntryType.APPLICATION_FAILURE) {
      writeException(entry.openPayload());
    } else if (entry.getType() == EntryType.CALLER) {
      writeCaller(entry);
    } else if (entry.getType() == EntryType.RUNNING_ACTORS) {
      decoder.decode(entry, entries.isAfterGap() || hasGapSinceBaseline());
      baselineNanos = timeNanos;
    } else {
      decoder.decode(entry, entries.isAfterGap());
    }
  }

  /** A trace does not say which loop has a gap, so that of the control loop counts too. */
  private boolean hasGapSinceBaseline() {
    return process.gaps().stream()
        .anyMatch(gap -> baselineNanos < gap.endNanos() && gap.endNanos() <= timeNanos);
  }

  private void writeException(WireReader payload) {
    ActorName actor = ActorName.parse(payload.readString());
    if (context.isSelected(actor)) {
      new ActorException(
              actor,
              payload.getRemaining() > 0
                  ? payload.readString()
                  : "an exception (stack trace not recorded)")
          .write(writer, timeNanos, process.node());
    }
  }

  /** Each segment notes a player anew, and the trace only once. */
  private void writeCaller(Entry entry) {
    WireReader payload = entry.openPayload();
    long hash = Hashing.komihash5_0().hashBytesToLong(payload.getBuffer());
    ActorName actor = new ActorName(payload.readString(), payload.readString());
    if (context.isSelected(actor) && callerHashes.add(hash)) {
      boolean isEarlier = entry.getTimeNanos() < process.process().fromNanos();
      new ActorCaller(actor, payload.readVarLong(), payload.readString(), isEarlier)
          .write(writer, timeNanos, process.node());
    }
  }

  private void writeSend(RecordedDatagram datagram) {
    int destination = context.history().nodes().findIndex(datagram.peer());
    writer.recordSent(
        timeNanos,
        channel,
        process.node(),
        destination,
        datagram.buffer(),
        datagram.offset(),
        datagram.length());
    if (channel == Channel.CONTROL
        && !DatagramLog.isExitNotice(datagram)
        && process.sent().getMatch(sendCount++) == DatagramLog.NO_MATCH) {
      DropReason reason =
          destination == NodeAddresses.NO_NODE ? null : inferDropReason(destination);
      if (reason != null) {
        writer.recordDropped(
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
    } else if (context.history().findListener(destination, timeNanos, timeNanos + LOSS_MARGIN_NANOS)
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
