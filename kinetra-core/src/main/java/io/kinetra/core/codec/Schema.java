package io.kinetra.core.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a type's encoding, as a table of nodes that refer to each other by index. The root
 * has index 0. Its encoding is stored with states, so it never changes.
 */
public record Schema(List<Node> nodes) {
  /** Stored by ordinal: constants may only be appended. */
  public enum Kind {
    BOOLEAN,
    BYTE,
    SHORT,
    INT,
    LONG,
    CHAR,
    FLOAT,
    DOUBLE,
    STRING,
    BYTES,
    /** An enum constant, which has no content. */
    CONSTANT,
    RECORD,
    /** An enum or a sealed interface. */
    CHOICE,
    /** A list, a deque or an array. */
    LIST,
    SET,
    OPTIONAL,
    MAP,
    UUID,
    INSTANT,
    DURATION,
    DECIMAL,
    ACTOR_REF;

    boolean isInteger() {
      return compareTo(BYTE) >= 0 && compareTo(LONG) <= 0;
    }

    /** Returns whether a missing component of this kind is zero or empty, rather than null. */
    boolean hasZeroValue() {
      return compareTo(DOUBLE) <= 0 || (compareTo(LIST) >= 0 && compareTo(MAP) <= 0);
    }
  }

  /** One type, with its components, alternatives or element types. */
  public record Node(Kind kind, List<Member> members) {
    /** Returns the alternative whose name has the hash code {@code tag}. */
    @Nullable Member findAlternative(int tag) {
      return members.stream().filter(member -> member.getTag() == tag).findFirst().orElse(null);
    }
  }

  /**
   * A record component, an alternative or an element type.
   *
   * @param formerName the component's name in earlier releases, or empty
   * @param isNullable whether a presence byte precedes the value
   */
  public record Member(String name, String formerName, int nodeIndex, boolean isNullable) {
    static Member of(String name, int nodeIndex) {
      return new Member(name, "", nodeIndex, false);
    }

    int getTag() {
      return name.hashCode();
    }

    Member withNodeIndex(int index) {
      return new Member(name, formerName, index, isNullable);
    }

    /** Returns whether both are the same component, in either order of their releases. */
    boolean matches(Member other) {
      return isNullable == other.isNullable
          && (name.equals(other.name)
              || name.equals(other.formerName)
              || formerName.equals(other.name));
    }
  }

  /** Implemented by a codec that knows its layout. */
  public interface Provider {
    Schema getSchema();

    /** Returns {@code getSchema().toBytes()}, which the caller must not modify. */
    byte[] getEncodedSchema();
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  Node getNode(Member member) {
    return nodes.get(member.nodeIndex());
  }

  Node getRoot() {
    return nodes.get(0);
  }

  /** Returns this schema without enum constants, which may be thousands and never conflict. */
  public Schema withoutConstants() {
    Predicate<Member> isKept = member -> getNode(member).kind() != Kind.CONSTANT;
    return new Schema(
        nodes.stream()
            .map(node -> new Node(node.kind(), node.members().stream().filter(isKept).toList()))
            .toList());
  }

  public byte[] toBytes() {
    WireWriter writer = new WireWriter().writeVarLong(nodes.size());
    for (Node node : nodes) {
      writer.writeByte(node.kind().ordinal()).writeVarLong(node.members().size());
      for (Member member : node.members()) {
        writer.writeString(member.name()).writeString(member.formerName());
        writer.writeVarLong(member.nodeIndex()).writeBoolean(member.isNullable());
      }
    }
    return writer.toByteArray();
  }

  /** Decodes the result of {@link #toBytes}, or throws {@link MalformedMessageException}. */
  public static Schema fromBytes(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    List<Node> nodes = new ArrayList<>();
    int nodeCount = reader.readVarInt();
    do {
      Kind kind = reader.readChoice(KINDS);
      List<Member> members = new ArrayList<>();
      for (int count = reader.readVarInt(); count > 0; count--) {
        members.add(
            new Member(
                reader.readString(),
                reader.readString(),
                reader.readVarInt("nodeIndex", nodeCount - 1),
                reader.readBoolean()));
      }
      nodes.add(new Node(kind, members));
    } while (nodes.size() < nodeCount);
    return new Schema(nodes);
  }
}
