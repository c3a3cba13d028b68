package io.kinetra.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the frames of one WebSocket message. Invalid bytes cause a {@link MalformedFrameException},
 * and no length is allocated before it has been checked against the remaining bytes.
 */
public final class FrameInput {
  private final byte[] message;
  private int offset;

  /** The end of the current frame. */
  private int limit;

  public FrameInput(byte[] message) {
    this.message = message;
  }

  /** Returns a reader of {@code fields}, which no header precedes. */
  static FrameInput wrapFields(byte[] fields) {
    FrameInput input = new FrameInput(fields);
    input.limit = fields.length;
    return input;
  }

  public boolean hasFrame() {
    return limit < message.length;
  }

  public ClientFrame readClientFrame() {
    return ClientFrame.read(readHeader(), this);
  }

  /** Returns null for a type of a later release, which a client ignores. */
  public @Nullable GatewayFrame readGatewayFrame() {
    return GatewayFrame.read(readHeader(), this);
  }

  /** Skips the unknown fields of the last frame, and returns the next one's type. */
  private int readHeader() {
    offset = limit;
    limit = message.length;
    int type = readByte();
    int length = readLength();
    limit = offset + length;
    return type;
  }

  boolean hasField() {
    return offset < limit;
  }

  int readByte() {
    if (offset == limit) {
      throw new MalformedFrameException("a frame ends within a field, at offset=" + offset);
    }
    return message[offset++] & 0xFF;
  }

  long readUint() {
    long value = 0;
    for (int shift = 0; shift < 56; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        if ((next == 0 && shift > 0) || value > Frame.MAX_UINT) {
          break;
        }
        return value;
      }
    }
    throw new MalformedFrameException(
        "the uint before offset=" + offset + " must be below 2^53 and in its shortest form");
  }

  long readLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      value |= (long) readByte() << shift;
    }
    return value;
  }

  Status readStatus() {
    return Status.fromCode(readByte());
  }

  /** Reads a byte that is an index into {@code values}. */
  <T> T readChoice(String fieldName, T[] values) {
    int index = readByte();
    if (index >= values.length) {
      throw new MalformedFrameException(fieldName + "=" + index + " must be < " + values.length);
    }
    return values[index];
  }

  byte[] readBytes() {
    return copyBytes(readLength());
  }

  byte[] readRest() {
    return copyBytes(limit - offset);
  }

  String readText() {
    int length = readLength();
    int start = offset;
    offset += length;
    String text = new String(message, start, length, StandardCharsets.UTF_8);
    try {
      // The constructor is faster, but replaces invalid bytes.
      return text.indexOf(0xFFFD) < 0
          ? text
          : StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(message, start, length))
              .toString();
    } catch (CharacterCodingException e) {
      throw new MalformedFrameException("the text at offset=" + start + " is not UTF-8");
    }
  }

  /** Passes {@code length} bytes, and returns the offset of the first. */
  int skipBytes(long length) {
    int start = offset;
    offset += checkLength(length);
    return start;
  }

  private int readLength() {
    return checkLength(readUint());
  }

  private int checkLength(long length) {
    if (length > limit - offset) {
      throw new MalformedFrameException(
          "length=" + length + " exceeds the remaining " + (limit - offset) + " bytes");
    }
    return (int) length;
  }

  private byte[] copyBytes(int length) {
    offset += length;
    return Arrays.copyOfRange(message, offset - length, offset);
  }
}
