package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;

/** Passes over encoded values by their schema alone, without their classes. */
final class ValueSkipper {
  private ValueSkipper() {}

  static void skipValue(Schema schema, Node node, WireReader reader) {
    switch (node.kind()) {
      case CONSTANT -> {}
      case BOOLEAN -> reader.skip(1);
      case BYTE, SHORT, INT, LONG, CHAR -> reader.readVarLong();
      case FLOAT -> reader.skip(Float.BYTES);
      case DOUBLE -> reader.skip(Double.BYTES);
      case UUID -> reader.skip(2 * Long.BYTES);
      case STRING, BYTES -> reader.skip(reader.readVarInt());
      case RECORD -> reader.skip(reader.readInt());
      case INSTANT, DURATION -> {
        reader.readVarLong();
        reader.readVarLong();
      }
      case DECIMAL, ACTOR_REF -> {
        reader.skip(node.kind() == Kind.ACTOR_REF ? Integer.BYTES : 0);
        reader.readVarLong();
        reader.skip(reader.readVarInt());
      }
      case CHOICE -> skipValue(schema, schema.getNode(readAlternative(node, reader)), reader);
      case LIST, SET, OPTIONAL, MAP -> {
        ContainerHeader header = ContainerHeader.read(reader);
        for (int count = header.count(); count > 0; count--) {
          for (Member member : node.members()) {
            if (header.readPresence(reader)) {
              skipValue(schema, schema.getNode(member), reader);
            }
          }
        }
      }
    }
  }

  static Member readAlternative(Node choice, WireReader reader) {
    int tag = reader.readInt();
    Member alternative = choice.findAlternative(tag);
    if (alternative == null) {
      throw new MalformedMessageException("tag=" + tag + " is no alternative in the schema");
    }
    return alternative;
  }

  /** Skips a component, and returns whether it equals what a reader fills in for a missing one. */
  static boolean skipComponent(Schema schema, Member component, WireReader reader) {
    Node node = schema.getNode(component);
    if (component.isNullable() && !reader.readBoolean()) {
      return !node.kind().hasZeroValue();
    }
    int start = reader.getPosition();
    skipValue(schema, node, reader);
    boolean isDefault = node.kind().hasZeroValue();
    for (int index = start; isDefault && index < reader.getPosition(); index++) {
      isDefault = reader.getBuffer()[index] == 0;
    }
    return isDefault;
  }
}
