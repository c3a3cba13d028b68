package io.kinetra.core.wire.link;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The reusable codec for the fields between the envelope and the segments of a stream datagram.
 *
 * <p>Layout: flags (uint8: the ack mode in bits 0 and 1, a gap report in bit 2, reordering in bit
 * 3), {@link #nodeLevel} and {@link #networkLevel} (uint8 each), {@link #ackSequence}, {@link
 * #endSequence}, {@link #timestamp} and {@link #echo} (int32 each), and in a gap report a
 * length-prefixed bitmap whose bit i says that segment {@code ackSequence + i} is buffered.
 * Sequence numbers and timestamps wrap around, so they are compared by subtraction.
 */
public final class StreamHeader {
  public static final int FIXED_LENGTH = 3 + 4 * Integer.BYTES;

  /** The limit on the unacknowledged segments of one link. */
  public static final int MAX_WINDOW_SEGMENT_COUNT = 768;

  /** The same before wire version 7, when a receiver may reject a larger window. */
  public static final int V6_WINDOW_SEGMENT_COUNT = 512;

  private static final int ACK_MODE_MASK = 3;
  private static final int GAP_FLAG = 4;
  private static final int REORDERING_FLAG = 8;
  private static final int TICK_SHIFT = 10;

  public AckMode ackMode = AckMode.LAZY;

  /** Whether the sender knows of segments that it has not received. */
  public boolean isGapReport;

  /** Whether the sender has received a datagram so late that it was probably taken for lost. */
  public boolean hasReordering;

  /** The levels of the sender's admit shares, for its input and for its network. */
  public int nodeLevel;

  public int networkLevel;

  /** The first segment that the sender has not delivered to its listener. */
  public int ackSequence;

  /** The first segment that the sender has never sent. */
  public int endSequence;

  /** The sender's clock, in ticks. */
  public int timestamp;

  /** The last timestamp that the sender received, plus the ticks since it arrived. */
  public int echo;

  public final byte[] bitmap = new byte[MAX_WINDOW_SEGMENT_COUNT / Byte.SIZE];
  public int bitmapLength;

  /** Converts a time to ticks of 1,024 ns. */
  public static int toTicks(long nanos) {
    return (int) (nanos >> TICK_SHIFT);
  }

  public static long toNanos(int ticks) {
    return (long) ticks << TICK_SHIFT;
  }

  public int getLength() {
    return FIXED_LENGTH + (isGapReport ? 1 + bitmapLength : 0);
  }

  public boolean isBuffered(int index) {
    return index >> 3 < bitmapLength && (bitmap[index >> 3] >> (index & 7) & 1) != 0;
  }

  /** Sets bit {@code index}, which must not be below any bit that is already set. */
  public void markBuffered(int index) {
    while (bitmapLength <= index >> 3) {
      bitmap[bitmapLength++] = 0;
    }
    bitmap[index >> 3] |= (byte) (1 << (index & 7));
  }

  public void write(WireWriter writer) {
    writer.writeByte(
        AckMode.ALL.indexOf(ackMode)
            | (isGapReport ? GAP_FLAG : 0)
            | (hasReordering ? REORDERING_FLAG : 0));
    writer.writeByte(nodeLevel).writeByte(networkLevel);
    writer.writeInt(ackSequence).writeInt(endSequence).writeInt(timestamp).writeInt(echo);
    if (isGapReport) {
      writer.writeByte(bitmapLength).writeRawBytes(bitmap, 0, bitmapLength);
    }
  }

  public void read(WireReader reader) {
    int flags = reader.readUnsignedByte();
    ackMode = AckMode.ALL.get(flags & ACK_MODE_MASK);
    isGapReport = (flags & GAP_FLAG) != 0;
    hasReordering = (flags & REORDERING_FLAG) != 0;
    nodeLevel = reader.readUnsignedByte();
    networkLevel = reader.readUnsignedByte();
    ackSequence = reader.readInt();
    endSequence = reader.readInt();
    timestamp = reader.readInt();
    echo = reader.readInt();
    bitmapLength = isGapReport ? reader.readUnsignedByte() : 0;
    if (flags > (ACK_MODE_MASK | GAP_FLAG | REORDERING_FLAG) || bitmapLength > bitmap.length) {
      throw new MalformedMessageException(
          "invalid flags=" + flags + " or bitmapLength=" + bitmapLength);
    }
    System.arraycopy(reader.getBuffer(), reader.skip(bitmapLength), bitmap, 0, bitmapLength);
  }
}
