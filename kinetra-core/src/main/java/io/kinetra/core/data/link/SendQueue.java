package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.wire.link.Records;
import java.util.Arrays;

/**
 * The unacknowledged records of one link: first the segments in flight, then unsent records. A link
 * holds one only while it is not empty. Segments are addressed by their index among those in
 * flight.
 */
final class SendQueue {
  private static final int SHRINKABLE_LENGTH = 1 << 20;
  private static final int INITIAL_SEGMENT_CAPACITY = 2;

  // The fields of one entry in `segments`, and the values of STATE.
  private static final int POSITION = 0;
  private static final int LENGTH = 1;
  private static final int SENT_TICKS = 2;
  private static final int STATE = 3;
  private static final int FIELD_COUNT = 4;
  private static final int IN_FLIGHT = 0;
  private static final int LOST = 1;
  private static final int BUFFERED = 2;

  /** The start of the current wait: the last cumulative ack, or the first send after it. */
  long waitStartNanos;

  /** The start of the running retransmission timer. */
  long timerStartNanos;

  long nextStallReportNanos;

  /** Whether the unsent records are only a trunk's frames, which may wait for more. */
  boolean canWait;

  /** The number of probes since the last cumulative ack. */
  int probeCount;

  /**
   * Where {@link DatagramSender} continues its search for a relay, or -1 before the first attempt.
   */
  int nextRelaySlot = -1;

  /** The same among the members that are not preferred as relays. */
  int nextFallbackRelaySlot;

  /** The attempts of that search so far. */
  int relayAttemptCount;

  /** The relay that was tried because it had worked for another link, or -1. */
  int triedRelaySlot = -1;

  /** The number of leading segments that end with the last one whose ack is expected promptly. */
  int urgentSegmentCount;

  /** Whether an {@link AckBarrier} waits for the unsent records. */
  boolean hasBarrier;

  /** Whether the timer runs only because a barrier waits for segments that were sent as lazy. */
  boolean isAckHurried;

  /** Whether something since the last probe suggests that the next one will be answered. */
  boolean isBackoffSuspended;

  private final BufferPool pool;
  private final WireWriter recordWriter = new WireWriter(0);
  private byte[] buffer;
  private int headOffset;
  private int unsentOffset;
  private int tailOffset;

  /** The stream position of {@code buffer[0]}, so that moving the bytes leaves segments valid. */
  private int basePosition;

  private int[] segments = new int[INITIAL_SEGMENT_CAPACITY * FIELD_COUNT];
  private int firstSegmentOffset;
  private int segmentCount;
  private int lostCount;
  private int bufferedBytes;
  private boolean hasFragments;

  /** The stream position that ended the {@link #markerBytes} unsent at {@link #markerNanos}. */
  private int markerPosition;

  private int markerBytes;
  private long markerNanos;

  /** How slowly the records before the previous marker were sent. */
  private float nanosPerByte;

  SendQueue(BufferPool pool) {
    this.pool = pool;
    buffer = pool.acquire(BufferPool.MIN_LENGTH);
    recordWriter.wrap(buffer);
  }

  int getQueuedBytes() {
    return tailOffset - headOffset;
  }

  int getUnsentBytes() {
    return tailOffset - unsentOffset;
  }

  /** Returns the bytes that were sent and are not known to have arrived. */
  int getFlightBytes() {
    return unsentOffset - headOffset - bufferedBytes;
  }

  /** Returns how long the unsent records need to leave, by their age and the recent rate. */
  long estimateWaitNanos(long nowNanos) {
    if (getUnsentBytes() <= AdmissionGate.EMPTY_QUEUE_BYTES) {
      forgetDrainRate();
      return 0;
    }
    if (markerBytes == 0 || basePosition + unsentOffset - markerPosition >= 0) {
      nanosPerByte = markerBytes == 0 ? 0 : (float) (nowNanos - markerNanos) / markerBytes;
      markerPosition = basePosition + tailOffset;
      markerBytes = getUnsentBytes();
      markerNanos = nowNanos;
    }
    return Math.max(nowNanos - markerNanos, (long) (nanosPerByte * getUnsentBytes()));
  }

  void forgetDrainRate() {
    markerBytes = 0;
  }

  int getSegmentCount() {
    return segmentCount;
  }

  int getSegmentLength(int index) {
    return segments[getEntryOffset(index) + LENGTH];
  }

  /** Appends a message and returns its encoded length. */
  int append(byte[] source, int offset, int length, int maxPayloadLength) {
    int encodedLength = Records.getEncodedLength(length, maxPayloadLength);
    if (buffer.length - tailOffset < encodedLength) {
      relocate(encodedLength);
    }
    Records.write(source, offset, length, maxPayloadLength, buffer, tailOffset);
    hasFragments |= length > maxPayloadLength;
    tailOffset += encodedLength;
    return encodedLength;
  }

  /**
   * Returns a writer for one message, which it writes in place if that has at most {@code
   * maxLength} bytes.
   */
  WireWriter beginRecord(int maxLength) {
    if (buffer.length - tailOffset < Records.HEADER_LENGTH + maxLength) {
      relocate(Records.HEADER_LENGTH + maxLength);
    }
    return recordWriter.truncate(tailOffset + Records.HEADER_LENGTH);
  }

  /** Appends what was written since {@link #beginRecord}, and returns its encoded length. */
  int endRecord(int maxPayloadLength) {
    int length = recordWriter.getLength() - tailOffset - Records.HEADER_LENGTH;
    byte[] written = recordWriter.getBuffer();
    if (written != buffer || length > maxPayloadLength) {
      byte[] message =
          Arrays.copyOfRange(written, recordWriter.getLength() - length, recordWriter.getLength());
      recordWriter.wrap(buffer);
      return append(message, 0, length, maxPayloadLength);
    }
    tailOffset = Records.writeHeader(Records.WHOLE, length, buffer, tailOffset) + length;
    return Records.HEADER_LENGTH + length;
  }

  /** Appends a frame that consists of {@code header} and the given bytes; returns its length. */
  int appendFrame(WireWriter header, byte[] source, int offset, int length) {
    int encodedLength = Records.HEADER_LENGTH + header.getLength() + length;
    if (buffer.length - tailOffset < encodedLength) {
      relocate(encodedLength);
    }
    int position =
        Records.writeHeader(Records.FRAME, header.getLength() + length, buffer, tailOffset);
    System.arraycopy(header.getBuffer(), 0, buffer, position, header.getLength());
    System.arraycopy(source, offset, buffer, position + header.getLength(), length);
    tailOffset += encodedLength;
    return encodedLength;
  }

  /** Turns unsent records of up to {@code maxLength} bytes into a segment, if any fits. */
  boolean tryCutSegment(int maxLength) {
    int end =
        getUnsentBytes() <= maxLength && !hasFragments ? tailOffset : findSegmentEnd(maxLength);
    if (end == unsentOffset) {
      return false;
    }
    if (segmentCount * FIELD_COUNT == segments.length) {
      growSegments();
    }
    int entryOffset = getEntryOffset(segmentCount++);
    segments[entryOffset + POSITION] = basePosition + unsentOffset;
    segments[entryOffset + LENGTH] = end - unsentOffset;
    segments[entryOffset + STATE] = IN_FLIGHT;
    unsentOffset = end;
    return true;
  }

  /** Encodes a segment and records that it is in flight since {@code nowTicks}. */
  void writeSegment(int index, int sequence, int nowTicks, WireWriter writer) {
    int entryOffset = getEntryOffset(index);
    int length = segments[entryOffset + LENGTH];
    writer.writeVarLong(length).writeInt(sequence);
    writer.writeRawBytes(buffer, segments[entryOffset + POSITION] - basePosition, length);
    segments[entryOffset + SENT_TICKS] = nowTicks;
    if (segments[entryOffset + STATE] == LOST) {
      setState(entryOffset, IN_FLIGHT);
    }
  }

  /** Removes the first {@code count} segments and returns their total length. */
  int removeSegments(int count) {
    int previousHeadOffset = headOffset;
    for (int index = 0; index < count; index++) {
      int entryOffset = getEntryOffset(index);
      setState(entryOffset, IN_FLIGHT);
      headOffset += segments[entryOffset + LENGTH];
    }
    firstSegmentOffset = getEntryOffset(count);
    segmentCount -= count;
    urgentSegmentCount = Math.max(0, urgentSegmentCount - count);
    int removedBytes = headOffset - previousHeadOffset;
    if (buffer.length > SHRINKABLE_LENGTH && getQueuedBytes() < buffer.length / 16) {
      relocate(0);
    }
    return removedBytes;
  }

  /** Records that the peer holds a segment that it cannot deliver yet. */
  void markBuffered(int index) {
    setState(getEntryOffset(index), BUFFERED);
  }

  /** Schedules a retransmission if the segment is in flight since {@code ticks} or earlier. */
  boolean tryMarkLost(int index, int ticks) {
    int entryOffset = getEntryOffset(index);
    boolean isLost =
        segments[entryOffset + STATE] == IN_FLIGHT
            && ticks - segments[entryOffset + SENT_TICKS] >= 0;
    if (isLost) {
      setState(entryOffset, LOST);
    }
    return isLost;
  }

  boolean hasLostSegment() {
    return lostCount > 0;
  }

  boolean isLost(int index) {
    return segments[getEntryOffset(index) + STATE] == LOST;
  }

  /** Discards all content and returns large arrays, for reuse by another link. */
  void reset() {
    nextRelaySlot = -1;
    triedRelaySlot = -1;
    if (buffer.length > 2 * BufferPool.MIN_LENGTH) {
      pool.release(buffer);
      buffer = pool.acquire(BufferPool.MIN_LENGTH);
      recordWriter.wrap(buffer);
    }
    headOffset = 0;
    unsentOffset = 0;
    tailOffset = 0;
    segmentCount = 0;
    lostCount = 0;
    hasFragments = false;
    bufferedBytes = 0;
    probeCount = 0;
    urgentSegmentCount = 0;
    hasBarrier = false;
    isAckHurried = false;
    forgetDrainRate();
  }

  private int findSegmentEnd(int maxLength) {
    int end = unsentOffset;
    while (end < tailOffset
        && (end == unsentOffset || Records.getType(buffer, end) != Records.START)) {
      int nextEnd = end + Records.HEADER_LENGTH + Records.getPayloadLength(buffer, end);
      if (nextEnd - unsentOffset > maxLength) {
        break;
      }
      end = nextEnd;
    }
    return end;
  }

  private void setState(int entryOffset, int state) {
    int previousState = segments[entryOffset + STATE];
    int length = segments[entryOffset + LENGTH];
    lostCount += (state == LOST ? 1 : 0) - (previousState == LOST ? 1 : 0);
    bufferedBytes += (state == BUFFERED ? length : 0) - (previousState == BUFFERED ? length : 0);
    segments[entryOffset + STATE] = state;
  }

  private int getEntryOffset(int index) {
    return (firstSegmentOffset + index * FIELD_COUNT) & (segments.length - 1);
  }

  private void growSegments() {
    int[] grown = new int[segments.length * 2];
    int firstPartLength = segments.length - firstSegmentOffset;
    System.arraycopy(segments, firstSegmentOffset, grown, 0, firstPartLength);
    System.arraycopy(segments, 0, grown, firstPartLength, firstSegmentOffset);
    segments = grown;
    firstSegmentOffset = 0;
  }

  /** Moves the content to the start of an array whose spare room pays for the copy. */
  private void relocate(int extraLength) {
    int queuedBytes = getQueuedBytes();
    int requiredLength = Math.addExact(queuedBytes + queuedBytes / 2, extraLength);
    boolean isSuitable =
        requiredLength <= buffer.length
            && buffer.length / 8 <= requiredLength + BufferPool.MIN_LENGTH;
    byte[] target = isSuitable ? buffer : pool.acquire(requiredLength);
    System.arraycopy(buffer, headOffset, target, 0, queuedBytes);
    if (!isSuitable) {
      pool.release(buffer);
      buffer = target;
      recordWriter.wrap(buffer);
    }
    basePosition += headOffset;
    unsentOffset -= headOffset;
    tailOffset = queuedBytes;
    headOffset = 0;
  }
}
