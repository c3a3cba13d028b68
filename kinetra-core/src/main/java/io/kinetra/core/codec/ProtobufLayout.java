package io.kinetra.core.codec;

import static io.kinetra.core.codec.ProtobufSchema.getProperty;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields of one of this release's Protobuf messages, as a {@link ProtobufScan} needs them. */
final class ProtobufLayout {
  static final int VARINT = 0;
  static final int FIXED_64 = 1;
  static final int LENGTH_DELIMITED = 2;
  static final int START_GROUP = 3;
  static final int END_GROUP = 4;
  static final int FIXED_32 = 5;
  static final int WIRE_TYPE_BITS = 3;
  static final int WIRE_TYPE_MASK = (1 << WIRE_TYPE_BITS) - 1;
  static final int NO_ONEOF = -1;

  /**
   * One field.
   *
   * @param message null unless its type is a message
   * @param constants null unless its type is an enum
   */
  record Field(
      String fullName,
      int number,
      int wireType,
      boolean isRepeated,
      boolean isMap,
      int oneofIndex,
      @Nullable ProtobufLayout message,
      @Nullable IntSet constants) {}

  private final Int2ObjectOpenHashMap<Field> fieldsByNumber = new Int2ObjectOpenHashMap<>();
  private int oneofCount;

  private ProtobufLayout() {}

  /** Returns the layout of the message that has {@code descriptor}. */
  static ProtobufLayout of(Object descriptor) throws ReflectiveOperationException {
    return addMessage(descriptor, new LinkedHashMap<>());
  }

  private static ProtobufLayout addMessage(
      Object descriptor, Map<Object, ProtobufLayout> layoutsByName)
      throws ReflectiveOperationException {
    ProtobufLayout layout = new ProtobufLayout();
    ProtobufLayout known =
        layoutsByName.putIfAbsent(getProperty(descriptor, "getFullName"), layout);
    if (known != null) {
      return known;
    }
    for (Object fieldDescriptor : (List<?>) getProperty(descriptor, "getFields")) {
      Field field = createField(fieldDescriptor, layoutsByName);
      layout.fieldsByNumber.put(field.number(), field);
      layout.oneofCount = Math.max(layout.oneofCount, field.oneofIndex() + 1);
    }
    return layout;
  }

  private static Field createField(Object field, Map<Object, ProtobufLayout> layoutsByName)
      throws ReflectiveOperationException {
    String type = getProperty(field, "getType").toString();
    Object oneof = ProtobufSchema.findOneof(field);
    return new Field(
        (String) getProperty(field, "getFullName"),
        (Integer) getProperty(field, "getNumber"),
        switch (type) {
          case "MESSAGE", "STRING", "BYTES" -> LENGTH_DELIMITED;
          case "DOUBLE", "FIXED64", "SFIXED64" -> FIXED_64;
          case "FLOAT", "FIXED32", "SFIXED32" -> FIXED_32;
          default -> VARINT;
        },
        (Boolean) getProperty(field, "isRepeated"),
        (Boolean) getProperty(field, "isMapField"),
        oneof == null ? NO_ONEOF : (Integer) getProperty(oneof, "getIndex"),
        type.equals("MESSAGE")
            ? addMessage(getProperty(field, "getMessageType"), layoutsByName)
            : null,
        type.equals("ENUM") ? listConstants(getProperty(field, "getEnumType")) : null);
  }

  private static IntSet listConstants(Object enumType) throws ReflectiveOperationException {
    IntSet numbers = new IntOpenHashSet();
    for (Object constant : (List<?>) getProperty(enumType, "getValues")) {
      numbers.add((int) (Integer) getProperty(constant, "getNumber"));
    }
    return numbers;
  }

  /** Returns null if the parser treats {@code tag} as an unknown field. */
  @Nullable Field findField(int tag) {
    Field field = fieldsByNumber.get(tag >>> WIRE_TYPE_BITS);
    int wireType = tag & WIRE_TYPE_MASK;
    return field != null
            && (wireType == field.wireType()
                || (wireType == LENGTH_DELIMITED && field.isRepeated()))
        ? field
        : null;
  }

  int getOneofCount() {
    return oneofCount;
  }

  /** Reads any length prefix after {@code tag}, and returns the size of the field's value. */
  static int readLength(int tag, WireReader reader) {
    return switch (tag & WIRE_TYPE_MASK) {
      case VARINT -> {
        int length = 1;
        while (length <= reader.getRemaining()
            && reader.getBuffer()[reader.getPosition() + length - 1] < 0) {
          length++;
        }
        yield length;
      }
      case FIXED_64 -> Long.BYTES;
      case LENGTH_DELIMITED -> reader.readVarInt();
      case START_GROUP -> measureGroup(reader);
      case FIXED_32 -> Integer.BYTES;
      default ->
          throw new MalformedMessageException(
              "a Protobuf field has wireType=" + (tag & WIRE_TYPE_MASK));
    };
  }

  /** No supported type has a group, but an unknown field may be one. */
  private static int measureGroup(WireReader reader) {
    WireReader copy =
        new WireReader().wrap(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    for (int openCount = 1; openCount > 0; ) {
      int tag = (int) copy.readVarLong();
      switch (tag & WIRE_TYPE_MASK) {
        case START_GROUP -> openCount++;
        case END_GROUP -> openCount--;
        default -> copy.skip(readLength(tag, copy));
      }
    }
    return reader.getRemaining() - copy.getRemaining();
  }

  /** Returns whether the rest of {@code reader}, a value after {@code tag}, is zero or empty. */
  static boolean isZero(int tag, WireReader reader) {
    boolean isZero = (tag & WIRE_TYPE_MASK) != LENGTH_DELIMITED || reader.getRemaining() == 0;
    for (int index = 0; isZero && index < reader.getRemaining(); index++) {
      isZero = reader.getBuffer()[reader.getPosition() + index] == 0;
    }
    return isZero;
  }
}
