package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a Protobuf message in a {@link Schema}. A message or an enum is a node of {@link
 * Kind#BYTES} with members, which release 0.3.0 can skip. A member's name is the field's JSON name,
 * and its {@code formerName} has the number and the type, as in {@code 2 repeated int64}.
 */
final class ProtobufSchema {
  private static final String ENUM_VALUE = " constant";
  private static final int VARINT = 0;
  private static final int FIXED_64 = 1;
  private static final int LENGTH_DELIMITED = 2;
  private static final int FIXED_32 = 5;
  private static final int WIRE_TYPE_BITS = 3;

  /** Protobuf's own parser accepts 100. */
  private static final int MAX_DEPTH = 128;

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
    String name = descriptor == null ? "" : (String) getProperty(descriptor, "FullName");
    Integer knownIndex = indexesByName.get(name);
    if (knownIndex != null) {
      return knownIndex;
    }
    if (descriptor != null
        && !isEnum
        && (Boolean) descriptor.getClass().getMethod("isExtendable").invoke(descriptor)) {
      throw new IllegalArgumentException(
          "the Protobuf message " + name + " has extensions, which are unsupported");
    }
    List<Member> members = new ArrayList<>();
    int index = nodeAdder.applyAsInt(new Node(Kind.BYTES, members));
    indexesByName.put(name, index);
    if (descriptor != null) {
      for (Object part : (List<?>) getProperty(descriptor, isEnum ? "Values" : "Fields")) {
        members.add(isEnum ? createConstant(part) : createField(part));
      }
    }
    return index;
  }

  private Member createConstant(Object value) throws ReflectiveOperationException {
    return new Member(
        (String) getProperty(value, "Name"),
        getProperty(value, "Number") + ENUM_VALUE,
        addType(null, false),
        false);
  }

  private Member createField(Object field) throws ReflectiveOperationException {
    String type = getProperty(field, "Type").toString().toLowerCase(Locale.ROOT);
    int nodeIndex =
        switch (type) {
          case "message" -> addType(getProperty(field, "MessageType"), false);
          case "enum" -> addType(getProperty(field, "EnumType"), true);
          case "group" ->
              throw new IllegalArgumentException(
                  "the Protobuf field "
                      + getProperty(field, "FullName")
                      + " is a group, which is unsupported");
          default -> addType(null, false);
        };
    boolean isRepeated = (Boolean) field.getClass().getMethod("isRepeated").invoke(field);
    boolean isInOneof = field.getClass().getMethod("getRealContainingOneof").invoke(field) != null;
    String label = isRepeated ? " repeated " : isInOneof ? " oneof " : " ";
    return new Member(
        (String) getProperty(field, "JsonName"),
        getProperty(field, "Number") + label + type,
        nodeIndex,
        false);
  }

  private static Object getProperty(Object owner, String name) throws ReflectiveOperationException {
    return owner.getClass().getMethod("get" + name).invoke(owner);
  }

  /** Returns the member of {@code node} that has the name and the number of {@code member}. */
  static @Nullable Member findCounterpart(Node node, Member member) {
    return node.members().stream().filter(other -> isSame(member, other)).findFirst().orElse(null);
  }

  /** Returns why a field or constant of {@code written} would be misread, or null. */
  static @Nullable String findConflict(Node written, Node read, String path) {
    for (Member member : written.members()) {
      if (findCounterpart(read, member) != null) {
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
    return null;
  }

  static boolean isConstant(Member member) {
    return member.formerName().endsWith(ENUM_VALUE);
  }

  /**
   * Reads the rest of {@code reader} as a message, and returns the path of the first set field that
   * the reader's type lacks, or null.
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
    scan.scanMessage(written, own, path, 0);
    return scan.unknownPath;
  }

  private static final class Scan {
    private final Schema writtenSchema;
    private final Schema ownSchema;
    private final WireReader reader;
    private @Nullable String unknownPath;

    Scan(Schema writtenSchema, Schema ownSchema, WireReader reader) {
      this.writtenSchema = writtenSchema;
      this.ownSchema = ownSchema;
      this.reader = reader;
    }

    void scanMessage(Node written, Node own, String path, int depth) {
      checkNodes(written, own, path);
      if (depth > MAX_DEPTH) {
        throw new MalformedMessageException("the message is nested deeper than " + MAX_DEPTH);
      }
      while (reader.getRemaining() > 0) {
        long tag = reader.readVarLong();
        Member field = findByNumber(written, tag >>> WIRE_TYPE_BITS);
        Member ownField = field == null ? null : findCounterpart(own, field);
        int outerLimit = reader.enter(readLength((int) tag & ((1 << WIRE_TYPE_BITS) - 1)));
        if (field != null && ownField != null) {
          scanField(field, ownField, path + "." + field.name(), depth);
        } else if (field != null && unknownPath == null) {
          unknownPath = path + "." + field.name();
        }
        reader.leave(outerLimit);
      }
    }

    private void scanField(Member field, Member ownField, String path, int depth) {
      Node written = writtenSchema.getNode(field);
      Node own = ownSchema.getNode(ownField);
      if (field.formerName().endsWith(" message")) {
        scanMessage(written, own, path, depth + 1);
      } else if (field.formerName().endsWith(" enum")) {
        checkNodes(written, own, path);
        while (reader.getRemaining() > 0) {
          Member constant = findByNumber(written, reader.readVarLong());
          if (constant != null && findByNumber(own, getNumber(constant)) == null) {
            throw new IncompatibleSchemaException(
                path + " is " + constant.name() + ", which this release does not have");
          }
        }
      }
    }

    private int readLength(int wireType) {
      return switch (wireType) {
        case VARINT -> {
          WireReader copy =
              new WireReader()
                  .wrap(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
          long unusedValue = copy.readVarLong();
          yield reader.getRemaining() - copy.getRemaining();
        }
        case FIXED_64 -> Long.BYTES;
        case LENGTH_DELIMITED -> reader.readVarInt();
        case FIXED_32 -> Integer.BYTES;
        default -> throw new MalformedMessageException("a Protobuf field has wireType=" + wireType);
      };
    }

    private static void checkNodes(Node written, Node own, String path) {
      String conflict = findConflict(written, own, path);
      if (conflict != null) {
        throw new IncompatibleSchemaException(conflict);
      }
    }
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
