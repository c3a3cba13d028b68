package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.RecordTracker;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The content of a checkpoint. Layout: the value; the format version (uint8); the schema (with a
 * length prefix); the keeper's hash (int32); the reminders; the value's length (int32); a magic
 * number (int64). The value comes first, so a codec can read it as it is. Bytes without the magic
 * number are a value alone.
 *
 * @param value the output of the application's codec
 * @param schema the encoded {@link Schema} of {@code value}, or empty if its codec has none
 * @param reminders the encoded {@link Reminders} of a durable actor, or empty
 * @param keeperHash the hash of the last writer's own schema if it kept unknown components, or 0.
 *     In the input of a first save, it is the {@code restorerHash} of {@link
 *     StateRewriter#createForFirstSave}
 * @param unknownComponents what a {@link RecordTracker} has found for {@code value}. It is not
 *     stored
 */
record StoredState(
    byte[] value,
    byte[] schema,
    byte[] reminders,
    int keeperHash,
    @Nullable UnknownComponents unknownComponents) {
  private static final byte[] EMPTY = {};
  private static final int VERSION = 1;

  /** No string ends with this, because 0xFF is not UTF-8. */
  private static final long MAGIC = 0xFF_C0_9D_41_52_54_4E_4BL;

  private static final int FOOTER_LENGTH = Integer.BYTES + Long.BYTES;

  StoredState(byte[] value, byte[] schema, byte[] reminders) {
    this(value, schema, reminders, 0);
  }

  StoredState(byte[] value, byte[] schema, byte[] reminders, int keeperHash) {
    this(value, schema, reminders, keeperHash, null);
  }

  /** Returns this encoding of {@code state} with the components that its records have. */
  <S> StoredState locateComponents(@Nullable RecordTracker tracker, Codec<S> codec, S state) {
    return tracker == null
        ? this
        : new StoredState(
            value, schema, reminders, keeperHash, tracker.locateComponents(codec, state));
  }

  static <S> StoredState encode(Codec<S> codec, S state) {
    return new StoredState(Codecs.toBytes(codec, state), getSchema(codec), EMPTY);
  }

  static byte[] getSchema(Codec<?> codec) {
    return codec instanceof Schema.Provider provider ? provider.getEncodedSchema() : EMPTY;
  }

  static boolean hasFooter(byte[] bytes) {
    return bytes.length >= FOOTER_LENGTH
        && new WireReader().wrap(bytes, bytes.length - Long.BYTES, Long.BYTES).readLong() == MAGIC;
  }

  static StoredState fromBytes(byte[] bytes) {
    if (!hasFooter(bytes)) {
      return new StoredState(bytes, EMPTY, EMPTY);
    }
    int footerOffset = bytes.length - FOOTER_LENGTH;
    WireReader reader = new WireReader().wrap(bytes, footerOffset, FOOTER_LENGTH);
    int valueLength = reader.readInt();
    reader.wrap(bytes, 0, footerOffset).skip(valueLength);
    int version = reader.readUnsignedByte();
    if (version != VERSION) {
      throw new IncompatibleSchemaException(
          "the state has format version=" + version + ", but this release reads " + VERSION);
    }
    byte[] schema = reader.readBytes();
    int keeperHash = reader.readInt();
    return new StoredState(
        Arrays.copyOf(bytes, valueLength),
        schema,
        reader.readRawBytes(reader.getRemaining()),
        keeperHash);
  }

  /** Throws if a write would have to guess which record owns an unknown component. */
  void checkUnambiguous() {
    if (unknownComponents != null && unknownComponents.getRewriteConflict() != null) {
      throw new IncompatibleSchemaException(
          "the stored state cannot be replaced: " + unknownComponents.getRewriteConflict());
    }
  }

  StoredState withKeeperHash(int hash) {
    return new StoredState(value, schema, reminders, hash, unknownComponents);
  }

  byte[] toBytes() {
    return new WireWriter(value.length + schema.length + reminders.length + 2 * FOOTER_LENGTH)
        .writeRawBytes(value, 0, value.length)
        .writeByte(VERSION)
        .writeBytes(schema)
        .writeInt(keeperHash)
        .writeRawBytes(reminders, 0, reminders.length)
        .writeInt(value.length)
        .writeLong(MAGIC)
        .toByteArray();
  }
}
