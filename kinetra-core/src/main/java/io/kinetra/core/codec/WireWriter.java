package io.kinetra.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Appends little-endian and variable-length values to a growing, reusable array. */
public class WireWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;
  private static final int MAX_VARINT_LENGTH = 10;

  private byte[] buffer;
  private int length;
  private int wireVersion = WireVersions.OLDEST;

  public WireWriter() {
    this(256);
  }

  public WireWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /** Continues in {@code target}, which is not copied. */
  public WireWriter wrap(byte[] target) {
    buffer = target;
    return this;
  }

  /** Returns the version in which messages are written. */
  public int getWireVersion() {
    return wireVersion;
  }

  public WireWriter setWireVersion(int version) {
    wireVersion = version;
    return this;
  }

  /** Returns the backing array, which a later write may replace. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }

  /** Discards everything after the first {@code newLength} bytes. */
  public WireWriter truncate(int newLength) {
    length = newLength;
    return this;
  }

  public WireWriter clear() {
    return truncate(0);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, length);
  }

  public WireWriter writeByte(int value) {
    reserve(1);
    buffer[length++] = (byte) value;
    return this;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public WireWriter writeInt(int value) {
    reserve(Integer.BYTES);
    INT.set(buffer, length, value);
    length += Integer.BYTES;
    return this;
  }

  /** Overwrites four bytes that were written earlier, such as a length. */
  public void setInt(int offset, int value) {
    INT.set(buffer, offset, value);
  }

  public WireWriter writeLong(long value) {
    reserve(Long.BYTES);
    LONG.set(buffer, length, value);
    length += Long.BYTES;
    return this;
  }

  public WireWriter writeDouble(double value) {
    return writeLong(Double.doubleToLongBits(value));
  }

  /** Writes an unsigned LEB128 number: one byte below 128, ten bytes if negative. */
  public WireWriter writeVarLong(long value) {
    reserve(MAX_VARINT_LENGTH);
    if ((value & ~0x7FL) == 0) {
      buffer[length++] = (byte) value;
      return this;
    }
    // A loop over the bytes would mispredict its end; journal/fleet-cpu-time.md has the figures.
    long groups = value & 0xFFF_FFFFL | (value & 0xFF_FFFF_F000_0000L) << 4;
    groups = groups & 0x3FFF_0000_3FFFL | (groups & 0x0FFF_C000_0FFF_C000L) << 2;
    groups = groups & 0x007F_007F_007F_007FL | (groups & 0x3F80_3F80_3F80_3F80L) << 1;
    int byteCount = (Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7;
    int continuedCount = Math.min(byteCount - 1, Long.BYTES);
    LONG.set(
        buffer, length, groups | CONTINUATION_BITS >>> Byte.SIZE * (Long.BYTES - continuedCount));
    if (byteCount > Long.BYTES) {
      buffer[length + Long.BYTES] = (byte) (value >>> 56);
      buffer[length + Long.BYTES + 1] = 1;
    }
    length += byteCount;
    return this;
  }

  /** Writes a zigzag-encoded number, which is short for small magnitudes of either sign. */
  public WireWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes bytes without a length prefix. */
  public WireWriter writeRawBytes(byte[] source, int offset, int count) {
    reserve(count);
    System.arraycopy(source, offset, buffer, length, count);
    length += count;
    return this;
  }

  /** Writes a length prefix and the bytes. */
  public WireWriter writeBytes(byte[] value) {
    return writeVarLong(value.length).writeRawBytes(value, 0, value.length);
  }

  public WireWriter writeString(String value) {
    return writeBytes(Wtf8.encodeString(value));
  }

  /** Writes a count and the elements. */
  public <T> WireWriter writeList(List<T> elements, BiConsumer<T, WireWriter> encoder) {
    writeVarLong(elements.size());
    elements.forEach(element -> encoder.accept(element, this));
    return this;
  }

  private void reserve(int count) {
    if (buffer.length - length < count) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(length, count), buffer.length * 2));
    }
  }
}
