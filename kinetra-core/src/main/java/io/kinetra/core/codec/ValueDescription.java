package io.kinetra.core.codec;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;

/**
 * One type in a moved state of unknown layout. The receiver recognizes it by the bytes of its first
 * value.
 *
 * @param headHash the hash of that value's first bytes, which rules out most others cheaply
 * @param senderSchema the sender's own schema if {@code schema} has more components, or no bytes
 */
record ValueDescription(int length, long headHash, long hash, byte[] schema, byte[] senderSchema) {
  private static final int HEAD_LENGTH = 16;

  static ValueDescription describeValue(
      WireWriter writer, int start, byte[] schema, byte[] senderSchema) {
    int length = writer.getLength() - start;
    return new ValueDescription(
        length,
        computeHash(writer.getBuffer(), start, Math.min(length, HEAD_LENGTH)),
        computeHash(writer.getBuffer(), start, length),
        schema,
        senderSchema);
  }

  static byte[] encodeAll(List<ValueDescription> descriptions) {
    WireWriter writer = new WireWriter(0);
    if (!descriptions.isEmpty()) {
      writer.writeVarLong(descriptions.size());
    }
    for (ValueDescription description : descriptions) {
      writer
          .writeVarLong(description.length)
          .writeLong(description.headHash)
          .writeLong(description.hash)
          .writeBytes(description.schema)
          .writeBytes(description.senderSchema);
    }
    return writer.toByteArray();
  }

  static List<ValueDescription> decodeAll(byte[] bytes) {
    return bytes.length == 0
        ? List.of()
        : new WireReader()
            .wrap(bytes)
            .readList(
                reader ->
                    new ValueDescription(
                        reader.readVarInt(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readBytes(),
                        reader.readBytes()));
  }

  /** Returns whether the described value is next in {@code reader}. */
  boolean isNextIn(WireReader reader) {
    byte[] buffer = reader.getBuffer();
    return reader.getRemaining() >= length
        && computeHash(buffer, reader.getPosition(), Math.min(length, HEAD_LENGTH)) == headHash
        && computeHash(buffer, reader.getPosition(), length) == hash;
  }

  static long computeHash(byte[] buffer, int offset, int length) {
    return Hashing.komihash5_0().hashBytesToLong(buffer, offset, length);
  }
}
