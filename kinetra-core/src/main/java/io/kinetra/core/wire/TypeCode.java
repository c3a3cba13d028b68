package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.stream.Stream;

/**
 * The first byte of a message: the code of its type, and a flag if the rest has the layout of
 * version 6. A message names its own layout, because a link can send it after an upgrade.
 *
 * @param minWireVersion the first version that has the type
 * @param hasV6Layout whether the type, or one of its components, is {@link Since} version 6
 */
record TypeCode(int code, int minWireVersion, boolean hasV6Layout) {
  /** Every code is lower. */
  static final int V6_FLAG = 0x80;

  static TypeCode of(int code, Class<?> messageClass) {
    Since since = messageClass.getAnnotation(Since.class);
    return new TypeCode(
        code,
        since == null ? WireVersions.OLDEST : since.value(),
        since != null || hasAddedComponent(messageClass));
  }

  /** Returns the code, and sets the version of {@code reader} to that of the message's layout. */
  static int read(WireReader reader) {
    int flaggedCode = reader.readUnsignedByte();
    reader.setWireVersion(flaggedCode < V6_FLAG ? WireVersions.OLDEST : WireVersions.V6);
    return flaggedCode % V6_FLAG;
  }

  /**
   * Writes the byte for the version of {@code writer}.
   *
   * @throws IllegalStateException if that version lacks the type
   */
  WireWriter write(WireWriter writer) {
    int version = writer.getWireVersion();
    if (version < minWireVersion) {
      throw new IllegalStateException(
          "code=" + code + " needs wire version " + minWireVersion + ", not " + version);
    }
    return writer.writeByte(hasV6Layout && version >= WireVersions.V6 ? code | V6_FLAG : code);
  }

  private static boolean hasAddedComponent(Type type) {
    if (type instanceof ParameterizedType list) {
      return hasAddedComponent(list.getActualTypeArguments()[0]);
    }
    if (type == LeaseMessages.Relayable.class) {
      return Stream.of(LeaseMessages.Relayable.class.getPermittedSubclasses())
          .anyMatch(TypeCode::hasAddedComponent);
    }
    return type instanceof Class<?> record
        && record.isRecord()
        && Stream.of(record.getRecordComponents())
            .anyMatch(
                component ->
                    component.isAnnotationPresent(Since.class)
                        || hasAddedComponent(component.getGenericType()));
  }
}
