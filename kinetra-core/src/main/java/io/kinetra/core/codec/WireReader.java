package io.kinetra.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * A reusable cursor that reads what {@link WireWriter} wrote. Every read validates its bounds
 * before it allocates, and throws {@link MalformedMessageException} on bad input.
 */
public final class WireReader {
  private byte[] buffer = new byte[0];
  private int position;
  private int limit;
  private int wireVersion = WireVersions.OLDEST;

  public WireReader wrap(byte[] source) {
    return wrap(source, 0, source.length);
  }

  public WireReader wrap(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    buffer = source;
    position = offset;
    limit = offset + length;
    return this;
  }

  /** Returns the version whose layout the message has. Its first byte sets that. */
  public int getWireVersion() {
    return wireVersion;
  }

  public WireReader setWireVersion(int version) {
    wireVersion = version;
    return this;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the index in {@link #getBuffer} of the next byte. */
  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Advances by {@code count} bytes and returns the previous position. */
  public int skip(int count) {
    if (count < 0 || count > limit - position) {
      throw new MalformedMessageException(
          "count=" + count + " exceeds remaining=" + getRemaining());
    }
    int start = position;
    position += count;
    return start;
  }

  /**
   * Restricts reading to the next {@code count} bytes, and returns the argument of {@link #leave}.
   */
  int enter(int count) {
    int outerLimit = limit;
    position = skip(count);
    limit = position + count;
    return outerLimit;
  }

  /** Skips the rest of the range that {@link #enter} began. */
  void leave(int outerLimit) {
    position = limit;
    limit = outerLimit;
  }

  public int readUnsignedByte() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readUnsignedByte() != 0;
  }

  /** Reads one byte as an index into {@code values}. */
  public <T> T readChoice(List<T> values) {
    int index = readUnsignedByte();
    if (index >= values.size()) {
      throw new MalformedMessageException("index=" + index + " must be < " + values.size());
    }
    return values.get(index);
  }

  public int readInt() {
    return (int) WireWriter.INT.get(buffer, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) WireWriter.LONG.get(buffer, skip(Long.BYTES));
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public long readVarLong() {
    int first = buffer[skip(1)];
    return first >= 0 ? first : readLongVarLong(first);
  }

  /** Decodes up to eight bytes at once, since a loop over them would mispredict its end. */
  private long readLongVarLong(int first) {
    int start = position - 1;
    int wordOffset = Math.min(start, buffer.length - Long.BYTES);
    // At the end of the array zeros are shifted in, and the limit then rejects a number that uses
    // them.
    long word =
        wordOffset < 0
            ? -1
            : (long) WireWriter.LONG.get(buffer, wordOffset) >>> Byte.SIZE * (start - wordOffset);
    long endBits = ~word & WireWriter.CONTINUATION_BITS;
    int end = start + 1 + Long.numberOfTrailingZeros(endBits) / Byte.SIZE;
    if (endBits == 0 || end > limit) {
      return readVarLongTail(first & 0x7F);
    }
    position = end;
    long groups = word & (endBits ^ endBits - 1);
    groups = groups & 0x007F_007F_007F_007FL | (groups & 0x7F00_7F00_7F00_7F00L) >>> 1;
    groups = groups & 0x3FFF_0000_3FFFL | (groups & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return groups & 0xFFF_FFFFL | (groups & 0x0FFF_FFFF_0000_0000L) >>> 4;
  }

  /** Keeps the index in a register, because storing it for each byte makes the loads wait. */
  private long readVarLongTail(int lowBits) {
    long value = lowBits;
    int index = position;
    for (int shift = 7; shift < Long.SIZE; shift += 7) {
      if (index == limit) {
        throw new MalformedMessageException("variable-length number exceeds the remaining bytes");
      }
      int next = buffer[index++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = index;
        return value;
      }
    }
    throw new MalformedMessageException("variable-length number exceeds 10 bytes");
  }

  /** Reads a variable-length number between 0 and {@code Integer.MAX_VALUE}. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedMessageException("value=" + value + " is not a non-negative int32");
    }
    return (int) value;
  }

  /** Reads a variable-length number up to {@code maxValue}; {@code name} labels it in the error. */
  public int readVarInt(String name, int maxValue) {
    int value = readVarInt();
    if (value > maxValue) {
      throw new MalformedMessageException(name + "=" + value + " must be <= " + maxValue);
    }
    return value;
  }

  public long readSignedVarLong() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  public byte[] readRawBytes(int count) {
    int start = skip(count);
    return Arrays.copyOfRange(buffer, start, start + count);
  }

  public byte[] readBytes() {
    return readRawBytes(readVarInt());
  }

  /** Reads a count and that many elements, each of which must take at least one byte. */
  public <T> List<T> readList(Function<WireReader, T> decoder) {
    List<T> elements = new ArrayList<>();
    for (int count = readVarInt(); count > 0; count--) {
      elements.add(decoder.apply(this));
    }
    return elements;
  }

  public String readString() {
    int count = readVarInt();
    return Wtf8.decodeString(buffer, skip(count), count);
  }
}
