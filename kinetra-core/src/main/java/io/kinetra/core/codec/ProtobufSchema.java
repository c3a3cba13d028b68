package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a Protobuf message in a {@link Schema}. A message or an enum is a node of {@link
 * Kind#BYTES} with members, which release 0.3.0 can skip. A member's name is the field's JSON name,
 * and its {@code formerName} has the number and the type, as in {@code 2 repeated int64}. It is
 * nullable if the field has explicit presence.
 *
 * <p>A message has a further member for each default value other than zero, with the field's
 * negated number, and one with number 0, which says that defaults and presence are recorded.
 * Release 0.4.0 records neither, and takes these members for enum constants that no value uses.
 */
final class ProtobufSchema {
  private static final String ENUM_VALUE = " constant";
  private static final String DEFAULT_VALUE = " default" + ENUM_VALUE;

  /** No JSON name begins like this, so release 0.4.0 matches no field with a default value. */
  private static final String DEFAULT_PREFIX = "= ";

  /** The name of member 0 in a map's entry, which always has its key and value. */
  private static final String MAP_ENTRY = DEFAULT_PREFIX + "entry";

  private static final String ZERO = "0";

  private final ToIntFunction<Node> nodeAdder;
  private final Map<String, Integer> indexesByName = new LinkedHashMap<>();

  private ProtobufSchema(ToIntFunction<Node> nodeAdder) {
    this.nodeAdder = nodeAdder;
  }

  /**
   * Passes the nodes of the generated class {@code type} to {@code nodeAdder}, which returns their
   * indexes, and returns that of the message.
   */
  static int addMessage(Class<?> type, ToIntFunction<Node> nodeAdder)
      throws ReflectiveOperationException {
    Object descriptor = type.getMethod("getDescriptor").invoke(null);
    return new ProtobufSchema(nodeAdder).addType(descriptor, /* isEnum= */ false);
  }

  /** {@code descriptor} is null for all scalars. */
  private int addType(@Nullable Object descriptor, boolean isEnum)
      throws ReflectiveOperationException {
    String name = descriptor == null ? "" : (String) getProperty(descriptor, "getFullName");
    Integer knownIndex = indexesByName.get(name);
    if (knownIndex != null) {
      return knownIndex;
    }
    if (descriptor != null && !isEnum && (Boolean) getProperty(descriptor, "isExtendable")) {
      throw new IllegalArgumentException(
          "the Protobuf message " + name + " has extensions, which are unsupported");
    }
    List<Member> members = new ArrayList<>();
    int index = nodeAdder.applyAsInt(new Node(Kind.BYTES, members));
    indexesByName.put(name, index);
    if (descriptor != null && isEnum) {
      for (Object value : (List<?>) getProperty(descriptor, "getValues")) {
        members.add(createConstant(value));
      }
    } else if (descriptor != null) {
      addFields(descriptor, members);
    }
    return index;
  }

  private void addFields(Object descriptor, List<Member> members)
      throws ReflectiveOperationException {
    boolean isMapEntry =
        (Boolean) getProperty(getProperty(descriptor, "getOptions"), "getMapEntry");
    List<Member> defaults = new ArrayList<>();
    defaults.add(
        new Member(isMapEntry ? MAP_ENTRY : "", 0 + DEFAULT_VALUE, addType(null, false), false));
    for (Object field : (List<?>) getProperty(descriptor, "getFields")) {
      Member member = createField(field, isMapEntry);
      members.add(member);
      String value = isMapEntry || !hasDefault(member) ? ZERO : formatDefault(field);
      if (!value.equals(ZERO)) {
        defaults.add(
            new Member(
                DEFAULT_PREFIX + value,
                -getNumber(member) + DEFAULT_VALUE,
                addType(null, false),
                false));
      }
    }
    members.addAll(defaults);
  }

  private static boolean hasDefault(Member field) {
    return !isRepeated(field) && !isMessage(field) && !isConstant(field);
  }

  /** Returns the same text on each JDK, and {@link #ZERO} for each type's zero value. */
  private static String formatDefault(Object field) throws ReflectiveOperationException {
    Object value = getProperty(field, "getDefaultValue");
    return switch (getProperty(field, "getJavaType").toString()) {
      case "ENUM" -> getProperty(value, "getNumber").toString();
      case "BOOLEAN" -> (Boolean) value ? "true" : ZERO;
      case "FLOAT", "DOUBLE" -> {
        double number = ((Number) value).doubleValue();
        yield Double.doubleToLongBits(number) == 0 ? ZERO : Double.toHexString(number);
      }
      case "STRING" -> value.equals("") ? ZERO : "\"" + value + "\"";
      case "BYTE_STRING" -> {
        byte[] bytes = (byte[]) getProperty(value, "toByteArray");
        yield bytes.length == 0 ? ZERO : "0x" + HexFormat.of().formatHex(bytes);
      }
      default -> value.toString();
    };
  }

  private Member createConstant(Object value) throws ReflectiveOperationException {
    return new Member(
        (String) getProperty(value, "getName"),
        getProperty(value, "getNumber") + ENUM_VALUE,
        addType(null, false),
        false);
  }

  private Member createField(Object field, boolean isInMapEntry)
      throws ReflectiveOperationException {
    String type = getProperty(field, "getType").toString().toLowerCase(Locale.ROOT);
    int nodeIndex =
        switch (type) {
          case "message" -> addType(getProperty(field, "getMessageType"), false);
          case "enum" -> addType(getProperty(field, "getEnumType"), true);
          case "group" ->
              throw new IllegalArgumentException(
                  "the Protobuf field "
                      + getProperty(field, "getFullName")
                      + " is a group, which is unsupported");
          default -> addType(null, false);
        };
    boolean isRepeated = (Boolean) getProperty(field, "isRepeated");
    String label = isRepeated ? " repeated " : findOneof(field) != null ? " oneof " : " ";
    Method presenceGetter = field.getClass().getDeclaredMethod("hasPresence");
    presenceGetter.setAccessible(true); // Older versions of the library do not export it.
    return new Member(
        (String) getProperty(field, "getJsonName"),
        getProperty(field, "getNumber") + label + type,
        nodeIndex,
        !isInMapEntry && (Boolean) presenceGetter.invoke(field));
  }

  static Object getProperty(Object owner, String getterName) throws ReflectiveOperationException {
    return owner.getClass().getMethod(getterName).invoke(owner);
  }

  static @Nullable Object findOneof(Object field) throws ReflectiveOperationException {
    return field.getClass().getMethod("getRealContainingOneof").invoke(field);
  }

  /** Returns the member of {@code node} that has the name and the number of {@code member}. */
  static @Nullable Member findCounterpart(Node node, Member member) {
    return node.members().stream().filter(other -> isSame(member, other)).findFirst().orElse(null);
  }

  /** Returns why a field or constant of {@code written} would be misread, or null. */
  static @Nullable String findConflict(Node written, Node read, String path) {
    for (Member member : written.members()) {
      if (isDefault(member) || findCounterpart(read, member) != null) {
        continue;
      }
      Member other = findByNumber(read, getNumber(member));
      other =
          other != null
              ? other
              : read.members().stream()
                  .filter(own -> own.name().equals(member.name()))
                  .findFirst()
                  .orElse(null);
      if (other != null) {
        return "a field of "
            + path
            + " is written as "
            + describe(member)
            + " and read as "
            + describe(other);
      }
    }
    return findDefaultConflict(written, read, path);
  }

  private static @Nullable String findDefaultConflict(Node written, Node read, String path) {
    if (!recordsDefaults(written) || !recordsDefaults(read)) {
      return null;
    }
    for (Member field : written.members()) {
      if (hasDefault(field)
          && findCounterpart(read, field) != null
          && !getDefault(written, field).equals(getDefault(read, field))) {
        return describeDefaults(
            SchemaComparison.extendPath(path, field),
            getDefault(written, field),
            getDefault(read, field));
      }
    }
    return null;
  }

  private static boolean recordsDefaults(Node node) {
    return !node.members().isEmpty() && isDefault(node.members().get(node.members().size() - 1));
  }

  private static String getDefault(Node message, Member field) {
    Member value = findByNumber(message, -getNumber(field));
    return value == null ? ZERO : value.name().substring(DEFAULT_PREFIX.length());
  }

  /** Returns whether a rewrite as {@code ownField} unsets {@code field} if that is set to zero. */
  static boolean losesPresence(Member field, Node own, Member ownField) {
    return field.isNullable()
        && !ownField.isNullable()
        && recordsDefaults(own)
        && own.members().stream().noneMatch(member -> member.name().equals(MAP_ENTRY));
  }

  /** Returns whether {@code member} is a default value instead of a field or a constant. */
  static boolean isDefault(Member member) {
    return member.formerName().endsWith(DEFAULT_VALUE);
  }

  private static boolean isRepeated(Member field) {
    return field.formerName().contains(" repeated ");
  }

  private static boolean isMessage(Member field) {
    return field.formerName().endsWith(" message");
  }

  private static boolean isEnum(Member field) {
    return field.formerName().endsWith(" enum");
  }

  static boolean isConstant(Member member) {
    return member.formerName().endsWith(ENUM_VALUE);
  }

  /**
   * Reads the rest of {@code reader} as a message, and returns the path of the first set field that
   * a rewrite with the reader's type would lose, or null. The caller has compared the two nodes.
   *
   * @throws IncompatibleSchemaException if that type would misread the message
   */
  static @Nullable String findUnknownField(
      Schema writtenSchema,
      Node written,
      Schema ownSchema,
      Node own,
      WireReader reader,
      String path) {
    Scan scan = new Scan(writtenSchema, ownSchema, reader);
    scan.scanMessage(written, own, scan.listUnsetConflicts(written, own), path, 0);
    return scan.unknownPath;
  }

  /** Why the getter of the field with {@code number} returns another value while that is unset. */
  private record UnsetConflict(long number, String description) {}

  private static final class Scan {
    private final Schema writtenSchema;
    private final Schema ownSchema;
    private final WireReader reader;
    private final LongOpenHashSet comparedPairs = new LongOpenHashSet();
    private final Long2ObjectOpenHashMap<List<UnsetConflict>> unsetConflictsByPair =
        new Long2ObjectOpenHashMap<>();
    private @Nullable String unknownPath;

    Scan(Schema writtenSchema, Schema ownSchema, WireReader reader) {
      this.writtenSchema = writtenSchema;
      this.ownSchema = ownSchema;
      this.reader = reader;
    }

    void scanMessage(
        Node written, Node own, List<UnsetConflict> unsetConflicts, String path, int depth) {
      if (depth > ProtobufEncoding.MAX_READ_DEPTH) {
        throw new MalformedMessageException(
            "the message is nested deeper than " + ProtobufEncoding.MAX_READ_DEPTH);
      }
      List<UnsetConflict> remainingConflicts = new ArrayList<>(unsetConflicts);
      while (reader.getRemaining() > 0) {
        int tag = (int) reader.readVarLong();
        remainingConflicts.removeIf(
            conflict -> conflict.number() == tag >>> ProtobufLayout.WIRE_TYPE_BITS);
        Member field = findByNumber(written, tag >>> ProtobufLayout.WIRE_TYPE_BITS);
        Member ownField = field == null ? null : findCounterpart(own, field);
        int outerLimit = reader.enter(ProtobufLayout.readLength(tag, reader));
        boolean isLost =
            field != null
                && (ownField == null
                    || (losesPresence(field, own, ownField) && ProtobufLayout.isZero(tag, reader)));
        if (field != null && isLost && unknownPath == null) {
          unknownPath = path + "." + field.name();
        }
        if (field != null && ownField != null && (isMessage(field) || isEnum(field))) {
          scanField(field, ownField, path + "." + field.name(), depth);
        }
        reader.leave(outerLimit);
      }
      if (!remainingConflicts.isEmpty()) {
        throw new IncompatibleSchemaException(
            path + " has an unset field: " + remainingConflicts.get(0).description());
      }
    }

    private void scanField(Member field, Member ownField, String path, int depth) {
      Node written = writtenSchema.getNode(field);
      Node own = ownSchema.getNode(ownField);
      String conflict =
          comparedPairs.add(combineIndexes(field, ownField))
              ? findConflict(written, own, path)
              : null;
      if (conflict != null) {
        throw new IncompatibleSchemaException(conflict);
      }
      if (isMessage(field)) {
        scanMessage(written, own, getUnsetConflicts(field, ownField), path, depth + 1);
        return;
      }
      while (reader.getRemaining() > 0) {
        Member constant = findByNumber(written, reader.readVarLong());
        if (constant != null && findByNumber(own, getNumber(constant)) == null) {
          throw new IncompatibleSchemaException(
              path + " is " + constant.name() + ", which this release does not have");
        }
      }
    }

    private List<UnsetConflict> getUnsetConflicts(Member field, Member ownField) {
      long pair = combineIndexes(field, ownField);
      if (unsetConflictsByPair.putIfAbsent(pair, List.of()) == null) {
        unsetConflictsByPair.put(
            pair, listUnsetConflicts(writtenSchema.getNode(field), ownSchema.getNode(ownField)));
      }
      return unsetConflictsByPair.get(pair);
    }

    /** An unset enum or message has no bytes to scan, but its getter returns a default value. */
    List<UnsetConflict> listUnsetConflicts(Node written, Node own) {
      List<UnsetConflict> conflicts = new ArrayList<>();
      for (Member field : written.members()) {
        boolean isCandidate = !isRepeated(field) && (isEnum(field) || isMessage(field));
        Member ownField = isCandidate ? findCounterpart(own, field) : null;
        if (ownField != null) {
          String conflict =
              isEnum(field)
                  ? findDefaultConstantConflict(written, field, own, ownField)
                  : findDefaultMessageConflict(field, ownField);
          if (conflict != null) {
            conflicts.add(new UnsetConflict(getNumber(field), conflict));
          }
        }
      }
      return conflicts;
    }

    private @Nullable String findDefaultMessageConflict(Member field, Member ownField) {
      List<UnsetConflict> conflicts = getUnsetConflicts(field, ownField);
      if (!conflicts.isEmpty()) {
        return conflicts.get(0).description();
      }
      Node written = writtenSchema.getNode(field);
      // Release 0.4.0 has opened its states whatever the type of an unset message was.
      return recordsDefaults(written)
          ? findConflict(written, ownSchema.getNode(ownField), field.name())
          : null;
    }

    private @Nullable String findDefaultConstantConflict(
        Node written, Member field, Node own, Member ownField) {
      Node writtenEnum = writtenSchema.getNode(field);
      Node ownEnum = ownSchema.getNode(ownField);
      Member ownConstant = findByNumber(ownEnum, Long.parseLong(getDefault(own, ownField)));
      if (ownConstant == null) {
        return null;
      }
      // Release 0.4.0 has recorded no explicit default, but its first constant.
      Member constant =
          !recordsDefaults(written) && ownConstant.equals(ownEnum.members().get(0))
              ? writtenEnum.members().get(0)
              : findByNumber(writtenEnum, getNumber(ownConstant));
      // It has also opened its states after that constant was renamed.
      return constant != null
              && getNumber(constant) == getNumber(ownConstant)
              && (!recordsDefaults(written) || findCounterpart(ownEnum, constant) != null)
          ? null
          : describeDefaults(
              field.name(),
              constant == null ? "another constant" : describe(constant),
              describe(ownConstant));
    }

    private static long combineIndexes(Member field, Member ownField) {
      return (long) field.nodeIndex() << Integer.SIZE | ownField.nodeIndex();
    }
  }

  private static String describeDefaults(String path, String written, String read) {
    return "the default value of " + path + " is written as " + written + " and read as " + read;
  }

  private static boolean isSame(Member first, Member second) {
    return first.name().equals(second.name()) && first.formerName().equals(second.formerName());
  }

  private static @Nullable Member findByNumber(Node node, long number) {
    return node.members().stream()
        .filter(member -> getNumber(member) == number)
        .findFirst()
        .orElse(null);
  }

  private static long getNumber(Member member) {
    try {
      return Long.parseLong(
          member.formerName(), 0, Math.max(0, member.formerName().indexOf(' ')), 10);
    } catch (NumberFormatException e) {
      throw new MalformedMessageException(
          "the Protobuf field " + member.name() + " has no number", e);
    }
  }

  private static String describe(Member member) {
    return "'" + member.name() + "' (" + member.formerName() + ")";
  }
}
