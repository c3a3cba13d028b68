package io.kinetra.core.wire.link;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.Transport;

/**
 * The format of segments and of the records in them.
 *
 * <p>A segment is its length (varint), its sequence number (int32) and whole records; a length of 0
 * starts padding that fills the datagram. A record is a uint16 that holds its payload length times
 * four plus its type, then the payload. A message that exceeds one record starts with a {@link
 * #START} record, which is the first of its segment.
 */
public final class Records {
  /** The limit on the length of one message. */
  public static final int MAX_MESSAGE_LENGTH = (16 << 20) + 1_024;

  /** A complete message. */
  public static final int WHOLE = 0;

  /** The length of a fragmented message (uint32), then its first bytes. */
  public static final int START = 1;

  /** The next bytes of a fragmented message. */
  public static final int FRAGMENT = 2;

  /** Routers' traffic; see {@link Frames}. */
  public static final int FRAME = 3;

  public static final int HEADER_LENGTH = 2;
  public static final int START_HEADER_LENGTH = HEADER_LENGTH + Integer.BYTES;
  public static final int SEGMENT_HEADER_LENGTH = Integer.BYTES + 2;

  /** The room for a stream header and segments in the longest datagram. */
  public static final int MAX_BODY_LENGTH =
      Transport.MAX_DATAGRAM_LENGTH - DatagramKind.MAX_ENVELOPE_LENGTH;

  /** The same in a datagram that every path carries, also after a relay has wrapped it. */
  public static final int BASE_BODY_LENGTH =
      Transport.BASE_DATAGRAM_LENGTH
          - DatagramKind.MAX_RELAY_OVERHEAD
          - DatagramKind.MAX_ENVELOPE_LENGTH;

  public static final int MAX_SEGMENT_LENGTH = getMaxPayloadLength(MAX_BODY_LENGTH) + HEADER_LENGTH;

  private Records() {}

  /**
   * Reads the length of the next segment; returns 0 at the end of the datagram or at its padding.
   */
  public static int readSegmentLength(WireReader reader) {
    return reader.getRemaining() == 0 ? 0 : reader.readVarInt();
  }

  public static int getType(byte[] buffer, int offset) {
    return buffer[offset] & 3;
  }

  public static int getPayloadLength(byte[] buffer, int offset) {
    return (buffer[offset] & 0xFF) >>> 2 | (buffer[offset + 1] & 0xFF) << 6;
  }

  /** Returns the message length in the {@link #START} record at {@code offset}. */
  public static int getAnnouncedLength(byte[] buffer, int offset) {
    int length = 0;
    for (int i = START_HEADER_LENGTH - 1; i >= HEADER_LENGTH; i--) {
      length = length << 8 | (buffer[offset + i] & 0xFF);
    }
    return length;
  }

  /** Returns the longest payload of a record that fits a datagram's {@code bodyLength}. */
  public static int getMaxPayloadLength(int bodyLength) {
    return bodyLength - StreamHeader.FIXED_LENGTH - SEGMENT_HEADER_LENGTH - HEADER_LENGTH;
  }

  /** Returns the length of the records that {@link #write} produces for a message. */
  public static int getEncodedLength(int messageLength, int maxPayloadLength) {
    if (messageLength <= maxPayloadLength) {
      return HEADER_LENGTH + messageLength;
    }
    int recordCount = (Integer.BYTES + messageLength - 1) / maxPayloadLength + 1;
    return recordCount * HEADER_LENGTH + Integer.BYTES + messageLength;
  }

  /** Encodes a message at {@code targetOffset}. */
  public static void write(
      byte[] source,
      int offset,
      int length,
      int maxPayloadLength,
      byte[] target,
      int targetOffset) {
    if (length <= maxPayloadLength) {
      System.arraycopy(
          source, offset, target, writeHeader(WHOLE, length, target, targetOffset), length);
      return;
    }
    int position = writeHeader(START, maxPayloadLength, target, targetOffset);
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      target[position++] = (byte) (length >>> shift);
    }
    int writtenLength = maxPayloadLength - Integer.BYTES;
    System.arraycopy(source, offset, target, position, writtenLength);
    position += writtenLength;
    while (writtenLength < length) {
      int fragmentLength = Math.min(maxPayloadLength, length - writtenLength);
      position = writeHeader(FRAGMENT, fragmentLength, target, position);
      System.arraycopy(source, offset + writtenLength, target, position, fragmentLength);
      position += fragmentLength;
      writtenLength += fragmentLength;
    }
  }

  /** Throws unless the given bytes are the records of one segment. */
  public static void validate(byte[] buffer, int offset, int length) {
    int end = offset + length;
    int position = offset;
    while (end - position >= HEADER_LENGTH && isValidHeader(buffer, position, offset, end)) {
      position += HEADER_LENGTH + getPayloadLength(buffer, position);
    }
    if (position != end || length == 0 || length > MAX_SEGMENT_LENGTH) {
      throw new MalformedMessageException("invalid records in a segment of length=" + length);
    }
  }

  private static boolean isValidHeader(byte[] buffer, int position, int start, int end) {
    if (getType(buffer, position) != START) {
      return true;
    }
    int payloadLength = getPayloadLength(buffer, position);
    if (position != start
        || payloadLength < Integer.BYTES
        || end - position < START_HEADER_LENGTH) {
      return false;
    }
    int messageLength = getAnnouncedLength(buffer, position);
    return messageLength > payloadLength && messageLength <= MAX_MESSAGE_LENGTH;
  }

  /** Writes a record's header and returns the offset of its payload. */
  public static int writeHeader(int type, int payloadLength, byte[] target, int offset) {
    target[offset] = (byte) (payloadLength << 2 | type);
    target[offset + 1] = (byte) (payloadLength >>> 6);
    return offset + HEADER_LENGTH;
  }
}
