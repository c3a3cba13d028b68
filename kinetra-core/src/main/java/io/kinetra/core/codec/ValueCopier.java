package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One pass over an encoded value, which removes the <em>tail</em> of each record, the components
 * that {@link #ownSchema} lacks, and appends the pending tail of that record's location.
 *
 * <p>A location consists of the component indexes, alternatives and map keys that lead to a record.
 * An element of a list or set is found again only by its known components, so while those are
 * unchanged.
 */
final class ValueCopier {
  private static final int MAX_DEPTH = 1_024;

  final Schema storedSchema;
  final Schema ownSchema;
  final boolean tracksElements;
  final Map<String, byte[]> pendingTails = new TreeMap<>();
  final Map<String, byte[]> removedTails = new TreeMap<>();

  /** The indexes in {@link #ownSchema} of the nested values that had or contained a tail. */
  final BitSet nodesWithTails = new BitSet(0);

  @Nullable String rewriteConflict;

  /** Whether the tails within keys, lists and sets are dropped. */
  boolean dropsElementTails;

  private final WireWriter location = new WireWriter(16);
  private final WireWriter output = new WireWriter(16);

  ValueCopier(Schema storedSchema, Schema ownSchema, boolean tracksElements) {
    this.storedSchema = storedSchema;
    this.ownSchema = ownSchema;
    this.tracksElements = tracksElements;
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

  /** Returns the copy, followed by any bytes that follow the value in {@code reader}. */
  byte[] copy(WireReader reader) {
    copyValue(storedSchema.getRoot(), ownSchema.getRoot(), reader, new Position("state", true, 0));
    output.writeRawBytes(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    return output.toByteArray();
  }

  private void copyValue(Node stored, Node own, WireReader reader, Position position) {
    String conflict = SchemaComparison.findConflict(stored, own, position.path());
    if (conflict != null) {
      throw new IncompatibleSchemaException(conflict);
    }
    int locationLength = location.getLength();
    switch (own.kind()) {
      case RECORD -> copyRecord(stored, own, reader, position);
      case CHOICE -> {
        Member alternative = ValueSkipper.readAlternative(stored, reader);
        Member ownAlternative = own.findAlternative(alternative.getTag());
        if (ownAlternative == null) {
          throw new IncompatibleSchemaException(
              position.path() + " is " + alternative.name() + ", which this release does not have");
        }
        location.writeInt(alternative.getTag());
        output.writeInt(alternative.getTag());
        copyMember(alternative, ownAlternative, reader, position.enter(own, alternative, 0));
      }
      case LIST, SET, OPTIONAL, MAP -> copyContainer(stored, own, reader, position);
      case BYTE, SHORT, INT ->
          output.writeSignedVarLong(checkRange(own, reader.readSignedVarLong(), position));
      default -> {
        int start = reader.getPosition();
        ValueSkipper.skipValue(storedSchema, stored, reader);
        output.writeRawBytes(reader.getBuffer(), start, reader.getPosition() - start);
      }
    }
    location.truncate(locationLength);
  }

  private void copyContainer(Node stored, Node own, WireReader reader, Position position) {
    int locationLength = location.getLength();
    Map<String, Integer> occurrences = new TreeMap<>();
    ContainerHeader header = ContainerHeader.read(reader).write(output);
    for (int count = header.count(); count > 0; count--) {
      for (int index = 0; index < own.members().size(); index++) {
        boolean isPresent = header.readPresence(reader);
        header.writePresence(isPresent, output);
        if (index == 0) {
          location.writeBoolean(isPresent);
        }
        if (isPresent) {
          if (index == 0) {
            enterElement(own, reader, occurrences);
          }
          Member member = own.members().get(index);
          location.writeByte(index);
          copyMember(
              stored.members().get(index), member, reader, position.enter(own, member, index));
        }
      }
      location.truncate(locationLength);
    }
  }

  private void copyMember(Member stored, Member own, WireReader reader, Position position) {
    int tailCount = removedTails.size();
    copyValue(storedSchema.getNode(stored), ownSchema.getNode(own), reader, position);
    if (removedTails.size() > tailCount) {
      nodesWithTails.set(own.nodeIndex());
    }
  }

  private void copyRecord(Node stored, Node own, WireReader reader, Position position) {
    int outerLimit = reader.enter(reader.readInt());
    int start = output.writeInt(0).getLength();
    int locationLength = location.getLength();
    int commonCount = Math.min(stored.members().size(), own.members().size());
    for (int index = 0; index < commonCount && reader.getRemaining() > 0; index++) {
      Member member = own.members().get(index);
      boolean isPresent = !member.isNullable() || reader.readBoolean();
      if (member.isNullable()) {
        output.writeBoolean(isPresent);
      }
      if (isPresent) {
        location.writeVarLong(index);
        copyMember(stored.members().get(index), member, reader, position.enter(own, member, index));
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
    if (!setNames.isEmpty()
        && commonCount == own.members().size()
        && (position.hasIdentity() || !dropsElementTails)) {
      removedTails.put(
          getLocation(), Arrays.copyOfRange(reader.getBuffer(), tailStart, reader.getPosition()));
    }
    if (!setNames.isEmpty() && !(position.hasIdentity() && commonCount == own.members().size())) {
      rewriteConflict =
          position.path() + " has the components " + setNames + ", which this release would lose";
    }
    byte[] tail = pendingTails.isEmpty() ? null : pendingTails.remove(getLocation());
    if (tail != null) {
      output.writeRawBytes(tail, 0, tail.length);
    }
    output.setInt(start - Integer.BYTES, output.getLength() - start);
  }

  private static long checkRange(Node own, long value, Position position) {
    long narrowed =
        own.kind() == Kind.BYTE
            ? (byte) value
            : own.kind() == Kind.SHORT ? (short) value : (int) value;
    if (narrowed != value) {
      throw new IncompatibleSchemaException(
          position.path() + " does not fit in " + SchemaComparison.describe(own));
    }
    return value;
  }

  /** Extends the location by the next key or element, and by the number of equal ones before it. */
  private void enterElement(Node container, WireReader reader, Map<String, Integer> occurrences) {
    if (container.kind() == Kind.OPTIONAL || (container.kind() != Kind.MAP && !tracksElements)) {
      return;
    }
    ValueCopier known = new ValueCopier(ownSchema, ownSchema, false);
    Node element = ownSchema.getNode(container.members().get(0));
    WireReader ahead =
        new WireReader().wrap(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    try {
      known.copyValue(element, element, ahead, new Position("", false, 0));
    } catch (MalformedMessageException | IncompatibleSchemaException e) {
      return; // The copy of the element names the cause.
    }
    location.writeBytes(known.output.toByteArray());
    location.writeVarLong(occurrences.merge(getLocation(), 1, Integer::sum));
  }

  private String getLocation() {
    return new String(location.getBuffer(), 0, location.getLength(), StandardCharsets.ISO_8859_1);
  }
}
