package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.link.Frames;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the frames of routed streams, and retains each message until its ack.
 *
 * <p>Every hop is reliable, so a message is lost only with a router. The order holds across a
 * change of path: a stream goes to its own link by repeating its retained messages there first, and
 * returns to the routers only when that link has delivered everything.
 */
final class RoutedSender {
  /** A stream that retains more messages can fill datagrams by itself, and needs a window. */
  private static final int MAX_RETAINED_COUNT = 128;

  /** The bound for a stream that retains many only because its peer is slow. */
  private static final int MAX_OVERDUE_COUNT = 1_024;

  private static final long DIRECT_HOLD_NANOS = 1_000_000_000;

  final SendLog log = new SendLog();

  /** The peers that are owed an ack since the last sweep, and those from the sweep before. */
  private BitSet newAckSlots = new BitSet();

  private BitSet dueAckSlots = new BitSet();
  private final ObjectArrayList<RoutedStream> returningStreams = new ObjectArrayList<>();
  private final LinkTable table;
  private final OutgoingStreams outgoing;
  private final RouterSelector selector;
  private final MachineRouter router;
  private final Runnable tickStarter;

  RoutedSender(
      LinkTable table,
      OutgoingStreams outgoing,
      RouterSelector selector,
      MachineRouter router,
      Runnable tickStarter) {
    this.tickStarter = tickStarter;
    this.table = table;
    this.outgoing = outgoing;
    this.selector = selector;
    this.router = router;
  }

  /**
   * Returns whether a new message may go through routers. If it would overtake a direct one, it
   * waits for that; a busy link is never empty by itself, so otherwise the stream could never
   * return.
   */
  boolean canRoute(RoutedStream stream) {
    if (!stream.isDirect || stream.oldMessages != null) {
      return true;
    }
    Link link = table.findLink(stream.getSlot());
    return table.nowNanos >= stream.directEndNanos
        && (link == null
            || table.hasDeliveredMessages(link.slot)
            || (table.nowNanos >= stream.nextReturnNanos && !link.isStalled));
  }

  /** Sends or retains a message; returns false if it must go over the stream's own link. */
  boolean trySendMessage(RoutedStream stream, byte[] buffer, int offset, int length) {
    if (!canRoute(stream)) {
      return false;
    }
    if (stream.nextSendSequence - stream.getFirstRetainedSequence()
        >= (stream.recovery == null ? MAX_RETAINED_COUNT : MAX_OVERDUE_COUNT)) {
      switchToDirect(stream);
      stream.directEndNanos = table.nowNanos + DIRECT_HOLD_NANOS;
      return false;
    }
    if (stream.isDirect && stream.oldMessages == null) {
      startReturn(stream);
    }
    long sequence = stream.nextSendSequence++;
    if (stream.isDirect) {
      stream.addOldMessage(
          new RoutedStream.Message(sequence, Arrays.copyOfRange(buffer, offset, offset + length)));
    } else {
      transmitMessage(stream, sequence, buffer, offset, length);
    }
    return true;
  }

  /** Sends a frame without a message. */
  void sendControlFrame(RoutedStream stream, int type) {
    Link hop = findOpenHop(stream);
    if (hop != null) {
      WireWriter header =
          beginBody(router.beginFrame(hop, getSource(), stream.endpoint), stream, type);
      if (type == Frames.PROBE) {
        header.writeVarLong(stream.isDirect ? stream.ackedSequence : stream.nextSendSequence);
      }
      router.finishFrame(hop, Frames.NO_BYTES, 0, 0);
    }
  }

  /** Sends an ack over the stream's own link, and returns the position after it. */
  long testDirectLink(RoutedStream stream) {
    Link link = table.getOrCreateLink(stream.getSlot());
    beginBody(router.beginAddressedFrame(getSource(), stream.endpoint), stream, Frames.ACK);
    router.finishFrame(link, Frames.NO_BYTES, 0, 0);
    return link.getEndPosition();
  }

  /** Sends every unacknowledged message through the routers again, which ends a recovery. */
  void repeatMessages(RoutedStream stream) {
    for (RoutedStream.Message message : takeRetainedMessages(stream)) {
      transmitMessage(stream, message.sequence(), message.bytes(), 0, message.bytes().length);
    }
  }

  /** Gives every unacknowledged message to the stream's own link, which ends a recovery. */
  void switchToDirect(RoutedStream stream) {
    stream.isDirect = true;
    if (stream.getFirstRetainedSequence() == stream.nextSendSequence) {
      return;
    }
    Link link = table.getOrCreateLink(stream.getSlot());
    for (RoutedStream.Message message : takeRetainedMessages(stream)) {
      beginBody(router.beginAddressedFrame(getSource(), stream.endpoint), stream, Frames.MESSAGE)
          .writeVarLong(message.sequence());
      router.finishFrame(link, message.bytes(), 0, message.bytes().length);
    }
    stream.takeoverEndSequence = stream.nextSendSequence;
    stream.takeoverEndPosition = link.getEndPosition();
    link.messageEndPosition = link.getEndPosition();
  }

  void oweAck(int slot) {
    newAckSlots.set(slot);
  }

  boolean isAckOwed() {
    return !newAckSlots.isEmpty() || !dueAckSlots.isEmpty();
  }

  /** Sends the acks that no frame has carried since the sweep before the last one. */
  void sweepAcks(@Nullable RoutedStream[] streams) {
    for (int slot = dueAckSlots.nextSetBit(0); slot >= 0; slot = dueAckSlots.nextSetBit(slot + 1)) {
      RoutedStream stream = streams[slot];
      if (stream != null) {
        sendControlFrame(stream, Frames.ACK);
      }
    }
    BitSet swept = dueAckSlots;
    swept.clear();
    dueAckSlots = newAckSlots;
    newAckSlots = swept;
  }

  /** Releases the messages of the returning streams whose links have delivered everything. */
  void finishReturns() {
    for (int index = returningStreams.size() - 1; index >= 0; index--) {
      RoutedStream stream = returningStreams.get(index);
      boolean isWaiting = stream.isDirect && stream.oldMessages != null && !stream.isDropped;
      if (isWaiting && !table.hasDeliveredMessages(stream.getSlot())) {
        continue;
      }
      returningStreams.remove(index);
      if (isWaiting) {
        stream.isDirect = false;
        repeatMessages(stream);
      }
    }
  }

  private void startReturn(RoutedStream stream) {
    if (table.hasDeliveredMessages(stream.getSlot())) {
      stream.isDirect = false;
      return;
    }
    stream.nextReturnNanos = table.nowNanos + DIRECT_HOLD_NANOS;
    returningStreams.add(stream);
    outgoing.hurryAck(table.getOrCreateLink(stream.getSlot()));
  }

  private Collection<RoutedStream.Message> takeRetainedMessages(RoutedStream stream) {
    if (stream.oldMessages == null
        || stream.oldMessages.getLast().sequence() + 1 < stream.nextSendSequence) {
      log.extractMessages(stream);
    }
    Collection<RoutedStream.Message> messages =
        stream.oldMessages == null ? List.of() : stream.oldMessages;
    stream.oldMessages = null;
    stream.recovery = null;
    return messages;
  }

  private void transmitMessage(
      RoutedStream stream, long sequence, byte[] buffer, int offset, int length) {
    log.append(stream, sequence, buffer, offset, length);
    tickStarter.run();
    Link hop = findOpenHop(stream);
    if (hop != null) {
      beginBody(router.beginFrame(hop, getSource(), stream.endpoint), stream, Frames.MESSAGE)
          .writeVarLong(sequence);
      router.finishFrame(hop, buffer, offset, length);
    }
  }

  private @Nullable Link findOpenHop(RoutedStream stream) {
    Link hop = selector.findFirstHop(stream.getSlot());
    return hop != null && outgoing.hasRoomForFrame(hop) ? hop : null;
  }

  private WireWriter beginBody(WireWriter header, RoutedStream stream, int type) {
    newAckSlots.clear(stream.getSlot());
    dueAckSlots.clear(stream.getSlot());
    return header.writeVarLong(stream.nextReceiveSequence << Frames.TYPE_BIT_COUNT | type);
  }

  private long getSource() {
    ClusterState state = table.getState();
    return Frames.createEndpoint(
        state.selfSlot(), state.generation(), Math.min(state.refutation(), Frames.MAX_REFUTATION));
  }
}
