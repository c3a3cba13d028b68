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

  /** The types of a state that no derived codec has encoded. */
  public static final StateTypes NONE = new StateTypes(List.of(), false, NO_BYTES);

  /**
   * One type.
   *
   * @param className empty if the state came under wire version 4
   * @param fingerprint the length and hashes of its first value, which only wire version 4 carries
   */
  public record Type(String className, byte[] schema, byte[] fingerprint) {}

  public StateTypes(List<Type> types, boolean isTyped, byte[] senderSchema) {
    this(types, isTyped, senderSchema, /* isDiscardable= */ false);
  }

  public static StateTypes read(WireReader reader) {
    return new StateTypes(
        reader.readList(source -> new Type(source.readString(), source.readBytes(), NO_BYTES)),
        reader.readBoolean(),
        reader.readBytes(),
        reader.readBoolean());
  }

  public WireWriter write(WireWriter writer) {
    return writer
        .writeList(
            types, (type, target) -> target.writeString(type.className).writeBytes(type.schema))
        .writeBoolean(isTyped)
        .writeBytes(senderSchema)
        .writeBoolean(isDiscardable);
  }
}
