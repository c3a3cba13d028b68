package io.kinetra.core.actor;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;

/**
 * What the sender of a moved state knows about its types.
 *
 * @param types one for each derived codec that {@code saveState} has used
 * @param isTyped whether the state is exactly one value of the only type
 * @param senderSchema the sender's own schema if it has kept components of a typed state, or empty
 * @param isDiscardable whether the sender passes on the unchanged bytes of an earlier host, whose
 *     new components an operator has given up
 */
public record StateTypes(
    List<Type> types, boolean isTyped, byte[] senderSchema, boolean isDiscardable) {
  static final byte[] NO_BYTES = {};

  private static final int DISCARDABLE_FLAG = 1;

  /** The fingerprints follow the flags. Release 0.4.0 never sets it, and cannot read them. */
  private static final int FINGERPRINTS_FLAG = 2;

  /** The types of a state that no derived codec has encoded. */
  public static final StateTypes NONE = new StateTypes(List.of(), false, NO_BYTES);

  /**
   * One type.
   *
   * @param className empty if the state came under wire version 4
   * @param fingerprint the length and hashes of one of its values; wire version 6 omits it
   */
  public record Type(String className, byte[] schema, byte[] fingerprint) {}

  public StateTypes(List<Type> types, boolean isTyped, byte[] senderSchema) {
    this(types, isTyped, senderSchema, /* isDiscardable= */ false);
  }

  /** Returns these types as wire version 6 carries them. */
  public StateTypes withoutFingerprints() {
    return new StateTypes(
        types.stream().map(type -> new Type(type.className, type.schema, NO_BYTES)).toList(),
        isTyped,
        senderSchema,
        isDiscardable);
  }

  public static StateTypes read(WireReader reader) {
    List<Type> types =
        reader.readList(source -> new Type(source.readString(), source.readBytes(), NO_BYTES));
    boolean isTyped = reader.readBoolean();
    byte[] senderSchema = reader.readBytes();
    int flags = reader.readUnsignedByte();
    if ((flags & FINGERPRINTS_FLAG) != 0) {
      types.replaceAll(type -> new Type(type.className, type.schema, reader.readBytes()));
    }
    return new StateTypes(types, isTyped, senderSchema, (flags & DISCARDABLE_FLAG) != 0);
  }

  public WireWriter write(WireWriter writer) {
    // A typed state is its only value, so it needs no fingerprint.
    boolean hasFingerprints =
        !isTyped && types.stream().anyMatch(type -> type.fingerprint.length > 0);
    writer
        .writeList(
            types, (type, target) -> target.writeString(type.className).writeBytes(type.schema))
        .writeBoolean(isTyped)
        .writeBytes(senderSchema)
        .writeByte(
            (isDiscardable ? DISCARDABLE_FLAG : 0) | (hasFingerprints ? FINGERPRINTS_FLAG : 0));
    if (hasFingerprints) {
      types.forEach(type -> writer.writeBytes(type.fingerprint));
    }
    return writer;
  }
}
