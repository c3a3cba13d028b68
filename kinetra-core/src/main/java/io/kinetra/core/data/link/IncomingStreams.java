package io.kinetra.core.data.link;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.wire.QueueTime;
import io.kinetra.core.wire.link.AckMode;
import io.kinetra.core.wire.link.Records;
import io.kinetra.core.wire.link.StreamHeader;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Orders, deduplicates and reassembles the segments of all links, and schedules their acks.
 *
 * <p>Buffered data is delivered only while an admitted datagram of the same link is handled, so the
 * admission checks cover it. A segment that would exceed a memory limit stays unacknowledged.
 */
final class IncomingStreams {
  /** The estimated memory of a buffered segment beyond its bytes. */
  private static final int SEGMENT_OVERHEAD_BYTES = 32;

  private final LinkTable table;
  private final MachineRouter router;
  private final WireReader segmentReader = new WireReader();
  private final WireReader messageReader = new WireReader();

  /** Whether the listener is handling a message that has come on its sender's own link. */
  private boolean isDelivering;

  /** The timestamp of the latest datagram, on its sender's clock. */
  private int senderTicks;

  private long bufferedBytes;
  private long partialMessageBytes;

  IncomingStreams(LinkTable table, MachineRouter router) {
    this.router = router;
    this.table = table;
  }

  /**
   * Throws unless {@code header} and the rest of {@code reader} are well formed for {@code link}.
   */
  void validate(Link link, StreamHeader header, WireReader reader) {
    if (header.ackSequence - link.getEndSequence() > 0
        || header.endSequence - link.nextReceiveSequence > StreamHeader.MAX_WINDOW_SEGMENT_COUNT) {
      throw new MalformedMessageException(
          "ackSequence="
              + header.ackSequence
              + " or endSequence="
              + header.endSequence
              + " is outside the window");
    }
    segmentReader.wrap(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    for (int length = Records.readSegmentLength(segmentReader);
        length > 0;
        length = Records.readSegmentLength(segmentReader)) {
      int age = header.endSequence - segmentReader.readInt();
      if (age < 1 || age > StreamHeader.MAX_WINDOW_SEGMENT_COUNT) {
        throw new MalformedMessageException("segment age=" + age + " is outside the window");
      }
      Records.validate(reader.getBuffer(), segmentReader.skip(length), length);
    }
  }

  /** Handles the validated segments in {@code reader}. */
  void handleSegments(long nowNanos, Link link, StreamHeader header, WireReader reader) {
    boolean hasSegments = reader.getRemaining() > 0;
    boolean isEndAdvanced = header.endSequence - link.peerEndSequence > 0;
    if (isEndAdvanced) {
      link.peerEndSequence = header.endSequence;
    }
    senderTicks = header.timestamp;
    link.echoOffsetTicks = header.timestamp - StreamHeader.toTicks(nowNanos);
    int previousSequence = link.nextReceiveSequence;
    for (int length = Records.readSegmentLength(reader);
        length > 0;
        length = Records.readSegmentLength(reader)) {
      int sequence = reader.readInt();
      handleSegment(link, sequence, reader.getBuffer(), reader.skip(length), length);
    }
    if (hasSegments) {
      link.ackDeadlineNanos =
          Math.min(link.ackDeadlineNanos, nowNanos + getAckDelayNanos(link, header.ackMode));
      link.isUrgentAckPending |=
          header.ackMode != AckMode.LAZY && link.nextReceiveSequence != previousSequence;
    }
    if (!link.hasGap()) {
      link.gapReportDeadlineNanos = Link.NEVER;
    } else if (hasSegments || isEndAdvanced) {
      link.gapReportDeadlineNanos =
          nowNanos + StreamHeader.toNanos(link.path.getReorderTicks() * 3 / 2);
    }
  }

  /** Releases everything that {@code link} has received but not delivered. */
  void discardBuffers(Link link) {
    if (link.bufferedSegments != null) {
      for (byte[] segment : link.bufferedSegments.values()) {
        bufferedBytes -= segment.length + SEGMENT_OVERHEAD_BYTES;
      }
      link.bufferedSegments = null;
    }
    discardPartialMessage(link);
  }

  private long getAckDelayNanos(Link link, AckMode ackMode) {
    if (ackMode == AckMode.LAZY) {
      return table.config.lazyAckDelayNanos();
    }
    if (ackMode == AckMode.IMMEDIATE && link.trunk != null) {
      return table.config.routerFlushDelayNanos(); // Frames in the other direction will carry it.
    }
    return ackMode == AckMode.DELAYED ? table.config.ackDelayNanos() : 0;
  }

  private void handleSegment(Link link, int sequence, byte[] buffer, int offset, int length) {
    int distance = sequence - link.nextReceiveSequence;
    if (distance == 0
        && (link.bufferedSegments == null || !link.bufferedSegments.containsKey(sequence))) {
      tryDeliverSegment(link, buffer, offset, length);
    } else if (distance > 0 && distance < StreamHeader.MAX_WINDOW_SEGMENT_COUNT) {
      bufferSegment(link, sequence, buffer, offset, length);
    }
    if (link.bufferedSegments != null) {
      deliverBufferedSegments(link, link.bufferedSegments);
    }
  }

  private void bufferSegment(Link link, int sequence, byte[] buffer, int offset, int length) {
    if (bufferedBytes + length + SEGMENT_OVERHEAD_BYTES > table.config.receiveBufferBytes()) {
      return;
    }
    if (link.bufferedSegments == null) {
      link.bufferedSegments = new Int2ObjectOpenHashMap<>(2);
    }
    if (!link.bufferedSegments.containsKey(sequence)) {
      link.bufferedSegments.put(
          sequence, segmentReader.wrap(buffer, offset, length).readRawBytes(length));
      bufferedBytes += length + SEGMENT_OVERHEAD_BYTES;
    }
  }

  private void deliverBufferedSegments(Link link, Int2ObjectOpenHashMap<byte[]> segments) {
    byte[] segment = segments.get(link.nextReceiveSequence);
    while (segment != null && tryDeliverSegment(link, segment, 0, segment.length)) {
      segments.remove(link.nextReceiveSequence - 1);
      bufferedBytes -= segment.length + SEGMENT_OVERHEAD_BYTES;
      segment = segments.get(link.nextReceiveSequence);
    }
    if (segments.isEmpty()) {
      link.bufferedSegments = null;
    }
  }

  private boolean tryDeliverSegment(Link link, byte[] buffer, int offset, int length) {
    if (Records.getType(buffer, offset) == Records.START
        && !tryAdmitAnnounced(link, Records.getAnnouncedLength(buffer, offset))) {
      return false;
    }
    int position = offset;
    while (position < offset + length) {
      int payloadOffset = position + Records.HEADER_LENGTH;
      int payloadLength = Records.getPayloadLength(buffer, position);
      switch (Records.getType(buffer, position)) {
        case Records.WHOLE -> deliverMessage(link, buffer, payloadOffset, payloadLength);
        case Records.FRAME -> deliverFrame(link, buffer, payloadOffset, payloadLength);
        case Records.START -> startMessage(link, buffer, position);
        default -> addFragment(link, buffer, payloadOffset, payloadLength);
      }
      position = payloadOffset + payloadLength;
    }
    link.nextReceiveSequence++;
    return true;
  }

  /** One message is always admitted, so that a limit below its length cannot block it for ever. */
  private boolean tryAdmitAnnounced(Link link, int messageLength) {
    if (messageLength > ReassemblyBacklog.MIN_LARGE_LENGTH) {
      table.getGate(link.slot).recordLargeInput(table.nowNanos);
    }
    return partialMessageBytes == 0
        || partialMessageBytes + messageLength <= table.config.receiveBufferBytes();
  }

  private void startMessage(Link link, byte[] buffer, int recordOffset) {
    discardPartialMessage(link);
    int length = Records.getAnnouncedLength(buffer, recordOffset);
    link.partialMessage = new Link.PartialMessage(table.pool.acquire(length), length);
    partialMessageBytes += length;
    table.backlog.reassembly.addMissingBytes(length);
    addFragment(
        link,
        buffer,
        recordOffset + Records.START_HEADER_LENGTH,
        Records.getPayloadLength(buffer, recordOffset) - Integer.BYTES);
  }

  private void addFragment(Link link, byte[] buffer, int offset, int length) {
    Link.PartialMessage message = link.partialMessage;
    if (message == null || length > message.length - message.receivedLength) {
      discardPartialMessage(link); // No conforming sender produces this; the stream continues.
      return;
    }
    System.arraycopy(buffer, offset, message.buffer, message.receivedLength, length);
    message.receivedLength += length;
    table.backlog.reassembly.addFragment(length, message.length);
    if (message.receivedLength == message.length) {
      deliverMessage(link, message.buffer, 0, message.length);
      discardPartialMessage(link);
    }
  }

  private void discardPartialMessage(Link link) {
    if (link.partialMessage != null) {
      partialMessageBytes -= link.partialMessage.length;
      table.backlog.reassembly.addMissingBytes(
          link.partialMessage.receivedLength - link.partialMessage.length);
      table.pool.release(link.partialMessage.buffer);
      link.partialMessage = null;
    }
  }

  private void deliverFrame(Link link, byte[] buffer, int offset, int length) {
    try {
      router.handleFrame(link, messageReader.wrap(buffer, offset, length));
    } catch (MalformedMessageException e) {
      // No conforming sender produces this; the stream continues.
      table.counters.droppedFrameCount++;
    }
  }

  private void deliverMessage(Link link, byte[] buffer, int offset, int length) {
    table.counters.receivedMessageCount++;
    isDelivering = true;
    table.listener.onMessage(
        link.slot, link.peerRefutation, messageReader.wrap(buffer, offset, length));
    isDelivering = false;
  }

  long computeAgeNanos(int queueTime) {
    return isDelivering ? QueueTime.computeAgeNanos(queueTime, senderTicks) : 0;
  }
}
