package io.kinetra.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable buffer for the frames of one WebSocket message. */
public final class FrameOutput {
  private static final int MAX_UINT_LENGTH = 8;

  private byte[] buffer = new byte[256];
  private int length;

  /** Returns one message that holds {@code frames}. */
  public static byte[] encodeFrames(Frame... frames) {
    FrameOutput output = new FrameOutput();
    for (Frame frame : frames) {
      output.writeFrame(frame);
    }
    return Arrays.copyOf(output.buffer, output.length);
  }

  /** Appends {@code frame}. */
  public FrameOutput writeFrame(Frame frame) {
    writeByte(frame.getType());
    int prefixOffset = length;
    writeByte(0);
    frame.writeFields(this);
    int fieldLength = length - prefixOffset - 1;
    int prefixLength = (Integer.SIZE - Integer.numberOfLeadingZeros(fieldLength | 1) + 6) / 7;
    reserve(2 * MAX_UINT_LENGTH);
    if (prefixLength > 1) {
      System.arraycopy(buffer, prefixOffset + 1, buffer, prefixOffset + prefixLength, fieldLength);
    }
    length = prefixOffset;
    writeUint(fieldLength);
    length += fieldLength;
    return this;
  }

  /** Returns the frames without a copy; the result is valid until the next write. */
  public ByteBuffer getFrames() {
    return ByteBuffer.wrap(buffer, 0, length);
  }

  public int getLength() {
    return length;
  }

  /** Removes the frames after the first {@code newLength} bytes, which must end a frame. */
  public void truncate(int newLength) {
    length = newLength;
  }

  public FrameOutput clear() {
    length = 0;
    return this;
  }

  FrameOutput writeByte(int value) {
    reserve(1);
    buffer[length++] = (byte) value;
    return this;
  }

  FrameOutput writeUint(long value) {
    if (value < 0 || value > Frame.MAX_UINT) {
      throw new IllegalArgumentException("value=" + value + " must be between 0 and 2^53 - 1");
    }
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      writeByte((int) rest | 0x80);
    }
    return writeByte((int) rest);
  }

  FrameOutput writeLong(long value) {
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      writeByte((int) (value >>> shift));
    }
    return this;
  }

  FrameOutput writeBytes(byte[] bytes) {
    return writeUint(bytes.length).writeRest(bytes);
  }

  FrameOutput writeText(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  FrameOutput writeRest(byte[] bytes) {
    reserve(bytes.length);
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
    return this;
  }

  private void reserve(int count) {
    if (count > buffer.length - length) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, length + count));
    }
  }
}
