package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.wire.link.AckMode;
import io.kinetra.core.wire.link.Records;
import io.kinetra.core.wire.link.StreamHeader;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Packs the due ack, retransmissions and new segments of a link into as few datagrams as it can.
 */
final class DatagramAssembler {
  /** The datagrams that one link sends before the other links take their turns. */
  private static final int TURN_DATAGRAM_COUNT = 40;

  /** Gives the datagrams of a burst one length, so that a socket can send them as one message. */
  private static final int MAX_PADDING_LENGTH = Records.MAX_BODY_LENGTH / 3;

  private static final byte[] PADDING = new byte[JumboPath.SEGMENT_COUNT * MAX_PADDING_LENGTH];

  private final LinkTable table;
  private final OutgoingStreams outgoing;
  private final DatagramSender sender;
  private final StreamHeader header = new StreamHeader();

  /** The indexes of the segments chosen for the current datagram. */
  private final int[] segmentIndexes =
      new int[Records.MAX_BODY_LENGTH / Records.SEGMENT_HEADER_LENGTH];

  private int segmentCount;
  private int freeLength;

  /** By how much the current datagram may exceed an ordinary one. */
  private int jumboLength;

  /** A retransmission is not padded, because the padding may be why the original was lost. */
  private boolean isRetransmission;

  /**
   * By how much the first segment may exceed {@link #freeLength}, if it was made for a longer
   * datagram.
   */
  private int excessLength;

  DatagramAssembler(LinkTable table, OutgoingStreams outgoing, DatagramSender sender) {
    this.table = table;
    this.outgoing = outgoing;
    this.sender = sender;
  }

  /** Sends what is due on {@code link} and sets its timer, or schedules another turn. */
  void flush(long nowNanos, Link link) {
    boolean isAckDue = nowNanos >= Math.min(link.ackDeadlineNanos, link.gapReportDeadlineNanos);
    int datagramCount = 0;
    if (link.queue != null && nowNanos >= outgoing.getProbeDeadlineNanos(link)) {
      if (link.queue.isAckHurried) {
        // The ack is not overdue, so this is no timeout and costs no token of the retry budget.
        OutgoingStreams.restartTimer(nowNanos, link.queue);
        sendOldestSegments(nowNanos, link, link.queue);
        datagramCount++;
      } else {
        outgoing.handleTimeout(nowNanos, link, link.queue);
        // The budget protects a machine from the probes of thousands of sparse links over the
        // network.
        if (link.isHop || sender.isSharingMemory(link)) {
          sendProbe(nowNanos, link, link.queue, /* hasRelayCopy= */ link.isStalled);
          datagramCount++;
        }
      }
    }
    if (link.queue != null && getGrantNanos(nowNanos, link) == nowNanos) {
      sendProbe(nowNanos, link, link.queue, link.budget.spendProbe(nowNanos, link.isStalled));
      datagramCount++;
    }
    while (hasSendableSegment(link) || (isAckDue && datagramCount == 0)) {
      if (datagramCount == JumboPath.SEGMENT_COUNT - 1) {
        sender.probeJumboIfDue(nowNanos, link);
      }
      if (datagramCount == TURN_DATAGRAM_COUNT) {
        table.scheduleFlush(link);
        return;
      }
      sendData(nowNanos, link, /* canReportGap= */ datagramCount++ == 0);
    }
    outgoing.updateWindowLimited(link);
    long ackDeadlineNanos = Math.min(link.ackDeadlineNanos, link.gapReportDeadlineNanos);
    long probeDeadlineNanos =
        Math.min(outgoing.getProbeDeadlineNanos(link), getGrantNanos(nowNanos, link));
    table.setDeadline(
        link, Math.min(Math.min(ackDeadlineNanos, probeDeadlineNanos), getHoldEndNanos(link)));
  }

  private long getHoldEndNanos(Link link) {
    SendQueue queue = link.queue;
    return queue != null && queue.getUnsentBytes() > 0 && outgoing.isHeld(link, queue)
        ? link.holdEndNanos
        : Link.NEVER;
  }

  private static long getGrantNanos(long nowNanos, Link link) {
    return link.isProbePending ? link.budget.getGrantNanos(nowNanos, link) : Link.NEVER;
  }

  private boolean hasSendableSegment(Link link) {
    SendQueue queue = link.queue;
    return queue != null
        && (queue.hasLostSegment()
            || (outgoing.canSendNewSegment(link, queue) && !outgoing.isHeld(link, queue)));
  }

  private void sendProbe(long nowNanos, Link link, SendQueue queue, boolean hasRelayCopy) {
    table.setProbePending(link, false);
    sendOldestSegments(nowNanos, link, queue);
    if (hasRelayCopy) {
      sender.sendCopyThroughRelay(link, queue);
    }
  }

  /** Sends the oldest segments again; the answer reveals any other loss. */
  private void sendOldestSegments(long nowNanos, Link link, SendQueue queue) {
    beginDatagram(link, /* canReportGap= */ true);
    if (!tryAddSegment(queue, 0)) {
      sendDatagram(nowNanos, link, AckMode.LAZY);
      beginDatagram(link, /* canReportGap= */ false);
      tryAddSegment(queue, 0);
    }
    int index = 1;
    while (index < queue.getSegmentCount() && tryAddSegment(queue, index)) {
      index++;
    }
    isRetransmission = true;
    table.counters.retransmittedDatagramCount++;
    if (link.isStalled && link.condition != null) {
      link.condition.relaySlot = PathCondition.NO_RELAY;
    }
    if (queue.probeCount > (link.hasCarriedLongSegment ? 2 : 0)) {
      suspectLength(nowNanos, link);
    }
    sendDatagram(nowNanos, link, AckMode.PROBE);
  }

  /**
   * Sends the current retransmission in halves if its length may be why it was lost. A test of the
   * full length goes with it, so the link stays short only if that gets no answer.
   */
  private void suspectLength(long nowNanos, Link link) {
    // The first transmission of a shorter segment may have been padded to the full length.
    if (link.condition == null && freeLength <= MAX_PADDING_LENGTH) {
      link.condition = new PathCondition();
      link.condition.nextProbeNanos = nowNanos;
    }
  }

  private void sendData(long nowNanos, Link link, boolean canReportGap) {
    beginDatagram(link, canReportGap);
    SendQueue queue = link.queue;
    if (queue == null) {
      sendDatagram(nowNanos, link, AckMode.LAZY);
      return;
    }
    if (queue.getSegmentCount() == 0) {
      OutgoingStreams.restartTimer(nowNanos, queue);
      link.path.expireEstimate(StreamHeader.toTicks(nowNanos), table.averagePath);
    }
    isRetransmission = addLostSegments(queue);
    int segmentLength = freeLength - Records.SEGMENT_HEADER_LENGTH;
    if (outgoing.canSendNewSegment(link, queue)
        && (queue.tryCutSegment(segmentLength)
            || (excessLength > 0 && queue.tryCutSegment(segmentLength + excessLength)))) {
      tryAddSegment(queue, queue.getSegmentCount() - 1);
      if (link.canSendJumbo() && !isRetransmission && !header.isGapReport) {
        addJumboSegments(link, queue, segmentLength);
      }
      outgoing.startHold(link);
    }
    AckMode ackMode = segmentCount == 0 ? AckMode.LAZY : chooseAckMode(link, queue);
    if (ackMode != AckMode.LAZY) {
      OutgoingStreams.markUrgent(nowNanos, queue);
    }
    if (isRetransmission && !link.hasCarriedLongSegment) {
      suspectLength(nowNanos, link);
    }
    queue.hasBarrier &= queue.getUnsentBytes() > 0;
    sendDatagram(nowNanos, link, ackMode);
  }

  /** Extends the datagram by the room of one ordinary datagram for each further segment. */
  private void addJumboSegments(Link link, SendQueue queue, int segmentLength) {
    while (segmentCount < JumboPath.SEGMENT_COUNT
        && outgoing.canSendNewSegment(link, queue)
        && queue.tryCutSegment(segmentLength)) {
      freeLength += Records.SEGMENT_HEADER_LENGTH + segmentLength;
      jumboLength += Records.SEGMENT_HEADER_LENGTH + segmentLength;
      tryAddSegment(queue, queue.getSegmentCount() - 1);
    }
  }

  private AckMode chooseAckMode(Link link, SendQueue queue) {
    if (queue.hasBarrier
        || queue.getFlightBytes() >= outgoing.getWindowBytes(link) / 2
        || queue.getSegmentCount() >= StreamHeader.V6_WINDOW_SEGMENT_COUNT / 2) {
      return AckMode.IMMEDIATE;
    }
    return link.isUrgentAckPending && !isRetransmission ? AckMode.LAZY : AckMode.DELAYED;
  }

  private boolean addLostSegments(SendQueue queue) {
    if (!queue.hasLostSegment()) {
      return false;
    }
    for (int index = 0; index < queue.getSegmentCount(); index++) {
      if (queue.isLost(index) && !tryAddSegment(queue, index)) {
        break;
      }
    }
    table.counters.retransmittedDatagramCount += Math.min(segmentCount, 1);
    return true;
  }

  private boolean tryAddSegment(SendQueue queue, int index) {
    int length = Records.SEGMENT_HEADER_LENGTH + queue.getSegmentLength(index);
    if (length > freeLength + excessLength) {
      return false;
    }
    excessLength = 0;
    freeLength -= length;
    segmentIndexes[segmentCount++] = index;
    return true;
  }

  /**
   * Starts a datagram. A gap report may leave no room for a full segment, so a turn has only one.
   */
  private void beginDatagram(Link link, boolean canReportGap) {
    header.isGapReport = canReportGap && link.hasGap();
    header.bitmapLength = 0;
    Int2ObjectOpenHashMap<byte[]> bufferedSegments = link.bufferedSegments;
    if (header.isGapReport && bufferedSegments != null) {
      for (int index = 0; index < link.peerEndSequence - link.nextReceiveSequence; index++) {
        if (bufferedSegments.containsKey(link.nextReceiveSequence + index)) {
          header.markBuffered(index);
        }
      }
    }
    segmentCount = 0;
    jumboLength = 0;
    isRetransmission = false;
    freeLength = link.getMaxBodyLength() - header.getLength();
    excessLength = Records.MAX_BODY_LENGTH - link.getMaxBodyLength();
  }

  private void sendDatagram(long nowNanos, Link link, AckMode ackMode) {
    header.ackMode = link.needsRepeat ? AckMode.PROBE : ackMode;
    link.needsRepeat = false;
    header.hasReordering = link.hasReordering;
    link.hasReordering = false;
    header.nodeLevel = table.backlog.node.share.getLevel(nowNanos);
    header.networkLevel = table.backlog.network.share.getLevel(nowNanos);
    header.ackSequence = link.nextReceiveSequence;
    header.endSequence = link.getEndSequence();
    header.timestamp = StreamHeader.toTicks(nowNanos);
    header.echo = header.timestamp + link.echoOffsetTicks;
    WireWriter writer = sender.beginStream(link);
    int fullLength = writer.getLength() + link.getMaxBodyLength() + jumboLength;
    if (isRetransmission && link.jumbo != null) {
      link.jumbo.isConfirmed = false;
    }
    header.write(writer);
    SendQueue queue = link.queue;
    for (int i = 0; queue != null && i < segmentCount; i++) {
      int index = segmentIndexes[i];
      queue.writeSegment(index, link.firstUnackedSequence + index, header.timestamp, writer);
    }
    if (segmentCount == 0) {
      table.counters.ackOnlyDatagramCount++;
    } else if (freeLength > 0
        && !isRetransmission
        && fullLength > writer.getLength()
        && freeLength <= (jumboLength == 0 ? MAX_PADDING_LENGTH : PADDING.length) - 2 * segmentCount
        && hasSendableSegment(link)) {
      writer.writeRawBytes(PADDING, 0, fullLength - writer.getLength());
    }
    link.ackDeadlineNanos = Link.NEVER;
    link.isUrgentAckPending = false;
    if (nowNanos >= link.gapReportDeadlineNanos) {
      link.gapReportDeadlineNanos = Link.NEVER;
    }
    sender.sendStream(nowNanos, link);
  }
}
