package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The record components of a stored value that a later release appended. {@link #extract} verifies
 * that this release can read the value, and {@link #insertInto} puts them back into a rewrite.
 *
 * <p>A record is found again by its location: the component indexes, alternatives and map keys that
 * lead to it. Its unknown components end when a rewrite has no record there. An element of a list
 * or set is found again only by its known components, so while those are unchanged.
 */
public final class UnknownComponents {
  private static final int MAX_DEPTH = 1_024;

  private final Schema storedSchema;
  private final Schema ownSchema;
  private final boolean tracksElements;
  private final WireWriter location = new WireWriter(16);
  private Map<String, byte[]> tailsByLocation = new TreeMap<>();
  private @Nullable String rewriteConflict;

  private UnknownComponents(Schema storedSchema, Schema ownSchema, boolean tracksElements) {
    this.tracksElements = tracksElements;
    this.storedSchema = storedSchema;
    this.ownSchema = ownSchema;
  }

  /**
   * Reads {@code value}, which {@code storedSchema} describes.
   *
   * @throws IncompatibleSchemaException if {@code ownSchema} would misread or reject it
   */
  public static UnknownComponents extract(byte[] value, Schema storedSchema, Schema ownSchema) {
    UnknownComponents result =
        new UnknownComponents(storedSchema, ownSchema, !storedSchema.equals(ownSchema));
    result.scanValue(
        storedSchema.getRoot(),
        ownSchema.getRoot(),
        new WireReader().wrap(value),
        new Position("state", true, 0));
    return result;
  }

  /** Returns {@code value} without the components that {@code schema} lacks. */
  public static byte[] removeFrom(byte[] value, Schema schema) {
    return new UnknownComponents(schema, schema, false).insertInto(value);
  }

  public boolean isEmpty() {
    return tailsByLocation.isEmpty();
  }

  /** Returns why a rewrite may lose components, or null. */
  public @Nullable String getRewriteConflict() {
    return rewriteConflict;
  }

  /** Returns the schema of the results of {@link #insertInto}. */
  public Schema createMergedSchema() {
    return new SchemaComparison(storedSchema, ownSchema).getMergedSchema();
  }

  /** Returns {@code value}, which this release encoded, with the unknown components. */
  public byte[] insertInto(byte[] value) {
    WireWriter output = new WireWriter();
    Map<String, byte[]> keptTails = new TreeMap<>();
    WireReader reader = new WireReader().wrap(value);
    copyValue(ownSchema.getRoot(), reader, output, keptTails);
    output.writeRawBytes(value, reader.getPosition(), reader.getRemaining());
    tailsByLocation = keptTails;
    return output.toByteArray();
  }

  /** {@code hasIdentity} is as in {@link SchemaComparison#hasIdentity}, for the whole path. */
  private record Position(String path, boolean hasIdentity, int depth) {
    Position enter(Node node, Member member, int index) {
      if (depth >= MAX_DEPTH) {
        throw new MalformedMessageException("the state is nested deeper than " + MAX_DEPTH);
      }
      return new Position(
          SchemaComparison.extendPath(path, member),
          hasIdentity && SchemaComparison.hasIdentity(node, index),
          depth + 1);
    }
  }

  private void scanValue(Node stored, Node own, WireReader reader, Position position) {
    String conflict = SchemaComparison.findConflict(stored, own, position.path());
    if (conflict != null) {
      throw new IncompatibleSchemaException(conflict);
    }
    int locationLength = location.getLength();
    switch (own.kind()) {
      case RECORD -> scanRecord(stored, own, reader, position);
      case CHOICE -> {
        Member alternative = ValueSkipper.readAlternative(stored, reader);
        Member ownAlternative = own.findAlternative(alternative.getTag());
        if (ownAlternative == null) {
          throw new IncompatibleSchemaException(
              position.path() + " is " + alternative.name() + ", which this release does not have");
        }
        location.writeInt(alternative.getTag());
        scanMember(alternative, ownAlternative, reader, position.enter(own, alternative, 0));
      }
      case LIST, SET, OPTIONAL, MAP -> {
        Map<String, Integer> occurrences = new TreeMap<>();
        for (int count = reader.readVarInt(); count > 0; count--) {
          enterElement(own, reader, occurrences);
          for (int index = 0; index < own.members().size(); index++) {
            Member member = own.members().get(index);
            location.writeByte(index);
            scanMember(
                stored.members().get(index), member, reader, position.enter(own, member, index));
          }
          location.truncate(locationLength);
        }
      }
      case BYTE, SHORT, INT -> checkRange(own, reader.readSignedVarLong(), position);
      default -> ValueSkipper.skipValue(storedSchema, stored, reader);
    }
    location.truncate(locationLength);
  }

  private void scanMember(Member stored, Member own, WireReader reader, Position position) {
    scanValue(storedSchema.getNode(stored), ownSchema.getNode(own), reader, position);
  }

  private void scanRecord(Node stored, Node own, WireReader reader, Position position) {
    int outerLimit = reader.enter(reader.readInt());
    int locationLength = location.getLength();
    int commonCount = Math.min(stored.members().size(), own.members().size());
    for (int index = 0; index < commonCount && reader.getRemaining() > 0; index++) {
      Member member = own.members().get(index);
      if (!member.isNullable() || reader.readBoolean()) {
        location.writeVarLong(index);
        scanMember(stored.members().get(index), member, reader, position.enter(own, member, index));
        location.truncate(locationLength);
      }
    }
    int tailStart = reader.getPosition();
    List<String> setNames = new ArrayList<>();
    for (Member member : stored.members().subList(commonCount, stored.members().size())) {
      if (reader.getRemaining() > 0 && !ValueSkipper.skipComponent(storedSchema, member, reader)) {
        setNames.add(member.name());
      }
    }
    if (reader.getRemaining() > 0) {
      setNames.add("(saved without a schema)");
    }
    reader.leave(outerLimit);
    if (!setNames.isEmpty() && commonCount == own.members().size()) {
      tailsByLocation.put(
          getLocation(), Arrays.copyOfRange(reader.getBuffer(), tailStart, reader.getPosition()));
    }
    if (!setNames.isEmpty() && !(position.hasIdentity() && commonCount == own.members().size())) {
      rewriteConflict =
          position.path() + " has the components " + setNames + ", which this release would lose";
    }
  }

  private static void checkRange(Node own, long value, Position position) {
    long narrowed =
        own.kind() == Kind.BYTE
            ? (byte) value
            : own.kind() == Kind.SHORT ? (short) value : (int) value;
    if (narrowed != value) {
      throw new IncompatibleSchemaException(
          position.path() + " does not fit in " + SchemaComparison.describe(own));
    }
  }

  private void copyValue(
      Node node, WireReader reader, WireWriter output, Map<String, byte[]> keptTails) {
    int locationLength = location.getLength();
    switch (node.kind()) {
      case RECORD -> copyRecord(node, reader, output, keptTails);
      case CHOICE -> {
        Member alternative = ValueSkipper.readAlternative(node, reader);
        location.writeInt(alternative.getTag());
        copyValue(
            ownSchema.getNode(alternative),
            reader,
            output.writeInt(alternative.getTag()),
            keptTails);
      }
      case LIST, SET, OPTIONAL, MAP -> {
        Map<String, Integer> occurrences = new TreeMap<>();
        int count = reader.readVarInt();
        output.writeVarLong(count);
        for (; count > 0; count--) {
          if (!isEmpty()) {
            enterElement(node, reader, occurrences);
          }
          for (int index = 0; index < node.members().size(); index++) {
            location.writeByte(index);
            copyValue(ownSchema.getNode(node.members().get(index)), reader, output, keptTails);
          }
          location.truncate(locationLength);
        }
      }
      default -> {
        int start = reader.getPosition();
        ValueSkipper.skipValue(ownSchema, node, reader);
        output.writeRawBytes(reader.getBuffer(), start, reader.getPosition() - start);
      }
    }
    location.truncate(locationLength);
  }

  private void copyRecord(
      Node node, WireReader reader, WireWriter output, Map<String, byte[]> keptTails) {
    int outerLimit = reader.enter(reader.readInt());
    int start = output.writeInt(0).getLength();
    int locationLength = location.getLength();
    for (int index = 0; index < node.members().size() && reader.getRemaining() > 0; index++) {
      Member member = node.members().get(index);
      boolean isPresent = !member.isNullable() || reader.readBoolean();
      if (member.isNullable()) {
        output.writeBoolean(isPresent);
      }
      if (isPresent) {
        location.writeVarLong(index);
        copyValue(ownSchema.getNode(member), reader, output, keptTails);
        location.truncate(locationLength);
      }
    }
    reader.leave(outerLimit);
    byte[] tail = tailsByLocation.get(getLocation());
    if (tail != null) {
      output.writeRawBytes(tail, 0, tail.length);
      keptTails.put(getLocation(), tail);
    }
    output.setInt(start - Integer.BYTES, output.getLength() - start);
  }

  /** Extends the location by the next key or element, and by the number of equal ones before it. */
  private void enterElement(Node container, WireReader reader, Map<String, Integer> occurrences) {
    if (container.kind() == Kind.OPTIONAL || (container.kind() != Kind.MAP && !tracksElements)) {
      return;
    }
    WireWriter known = new WireWriter(16);
    try {
      new UnknownComponents(ownSchema, ownSchema, false)
          .copyValue(
              ownSchema.getNode(container.members().get(0)),
              new WireReader()
                  .wrap(reader.getBuffer(), reader.getPosition(), reader.getRemaining()),
              known,
              tailsByLocation);
    } catch (MalformedMessageException e) {
      return; // The scan of the element names the cause.
    }
    location.writeBytes(known.toByteArray());
    location.writeVarLong(occurrences.merge(getLocation(), 1, Integer::sum));
  }

  private String getLocation() {
    return new String(location.getBuffer(), 0, location.getLength(), StandardCharsets.ISO_8859_1);
  }
}
