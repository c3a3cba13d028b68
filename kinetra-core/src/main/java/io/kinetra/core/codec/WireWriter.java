package io.kinetra.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Appends little-endian and variable-length values to a growing, reusable array. */
public class WireWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_VARINT_LENGTH = 10;

  private byte[] buffer;
  private int length;

  public WireWriter() {
    this(256);
  }

  public WireWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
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
    byte[] target = buffer;
    int index = length;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      target[index++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[index] = (byte) rest;
    length = index + 1;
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
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  private void reserve(int count) {
    if (buffer.length - length < count) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(length, count), buffer.length * 2));
    }
  }
}
