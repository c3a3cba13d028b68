package io.kinetra.core.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * What an outbox stores once for all its messages of one type: their schema, and possibly the
 * suffix that each of them has. That is the last component of a record, so a message is valid
 * without it.
 *
 * <p>Layout: the schema; then, only with a suffix, the offset of that record's length in a message
 * (one byte) and the suffix. Release 0.4.0 keeps and ignores what follows a schema.
 */
public final class MessageSchema {
  /** Implemented by a codec whose messages can have a suffix in common. */
  public interface Provider {
    MessageSchema getMessageSchema(Object message);
  }

  private final byte[] schema;
  private final byte[] encoded;

  private MessageSchema(byte[] schema, byte[] encoded) {
    this.schema = schema;
    this.encoded = encoded;
  }

  public static MessageSchema of(Object codec, Object message) {
    if (codec instanceof Provider provider) {
      return provider.getMessageSchema(message);
    }
    byte[] schema = StoredValues.getSchema(codec);
    return new MessageSchema(schema, schema);
  }

  /** {@code lengthOffset} is that of the length of the record that ends with {@code suffix}. */
  public static MessageSchema withSuffix(byte[] schema, int lengthOffset, byte[] suffix) {
    WireWriter writer = new WireWriter();
    writer.writeRawBytes(schema, 0, schema.length);
    writer.writeByte(lengthOffset);
    writer.writeRawBytes(suffix, 0, suffix.length);
    return new MessageSchema(schema, writer.toByteArray());
  }

  public static MessageSchema fromBytes(byte[] encoded) {
    try {
      return new MessageSchema(
          encoded.length == 0 ? encoded : Schema.fromBytes(encoded).toBytes(), encoded);
    } catch (MalformedMessageException e) {
      return new MessageSchema(encoded, encoded); // The receiver refuses it, so it is kept.
    }
  }

  /** The caller must not modify the result. */
  public byte[] toBytes() {
    return encoded;
  }

  /** Returns no bytes for a hand-written codec. */
  public byte[] getSchema() {
    return schema;
  }

  public byte[] removeSuffix(byte[] message) {
    return getSuffixLength() == 0 ? message : resizeMessage(message, -getSuffixLength());
  }

  /** Reverses {@link #removeSuffix}. */
  public byte[] restoreSuffix(byte[] stored) {
    if (getSuffixLength() == 0) {
      return stored;
    }
    byte[] message = resizeMessage(stored, getSuffixLength());
    System.arraycopy(encoded, schema.length + 1, message, stored.length, getSuffixLength());
    return message;
  }

  private int getSuffixLength() {
    return Math.max(0, encoded.length - schema.length - 1);
  }

  private byte[] resizeMessage(byte[] message, int lengthDelta) {
    ByteBuffer resized =
        ByteBuffer.wrap(Arrays.copyOf(message, message.length + lengthDelta))
            .order(ByteOrder.LITTLE_ENDIAN);
    int lengthOffset = encoded[schema.length];
    return resized.putInt(lengthOffset, resized.getInt(lengthOffset) + lengthDelta).array();
  }
}
