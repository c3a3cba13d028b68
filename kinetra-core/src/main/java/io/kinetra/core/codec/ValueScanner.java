package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One pass over an encoded value, which finds the set components that the reader's type lacks. */
final class ValueScanner {
  private static final int MAX_DEPTH = 1_024;

  private final Schema writtenSchema;
  private final Schema ownSchema;
  private final WireReader reader;
  private final List<Member> path = new ArrayList<>();
  private final LongOpenHashSet comparedPairs = new LongOpenHashSet();

  /** The unknown components of the outermost record; empty unless one of them is set. */
  byte[] outermostBytes = {};

  /** The path of the first set component among {@link #outermostBytes}. */
  @Nullable String outermostPath;

  /** The path of the first other unknown component that is set. */
  @Nullable String nestedPath;

  /**
   * Advances {@code reader} over one value.
   *
   * @throws IncompatibleSchemaException if {@code ownSchema} would misread or reject it
   */
  ValueScanner(Schema writtenSchema, Schema ownSchema, WireReader reader) {
    this.writtenSchema = writtenSchema;
    this.ownSchema = ownSchema;
    this.reader = reader;
    scanValue(0, 0);
  }

  private void scanValue(int writtenIndex, int ownIndex) {
    Node written = writtenSchema.nodes().get(writtenIndex);
    Node own = ownSchema.nodes().get(ownIndex);
    if (comparedPairs.add((long) writtenIndex << Integer.SIZE | ownIndex)) {
      String conflict = SchemaComparison.findConflict(written, own, formatPath());
      if (conflict != null) {
        throw new IncompatibleSchemaException(conflict);
      }
    }
    switch (own.kind()) {
      case RECORD -> scanRecord(written, own);
      case CHOICE -> {
        Member alternative = ValueSkipper.readAlternative(written, reader);
        Member ownAlternative = own.findAlternative(alternative.getTag());
        if (ownAlternative == null) {
          throw new IncompatibleSchemaException(
              formatPath() + " is " + alternative.name() + ", which this release does not have");
        }
        scanMember(alternative, ownAlternative);
      }
      case LIST, SET, OPTIONAL, MAP -> {
        ContainerHeader header = ContainerHeader.read(reader);
        for (int count = header.count(); count > 0; count--) {
          for (int index = 0; index < own.members().size(); index++) {
            if (header.readPresence(reader)) {
              scanMember(written.members().get(index), own.members().get(index));
            }
          }
        }
      }
      case BYTES -> scanBytes(written, own);
      case BYTE, SHORT, INT -> checkRange(own, reader.readSignedVarLong());
      default -> ValueSkipper.skipValue(writtenSchema, written, reader);
    }
  }

  private void scanMember(Member written, Member own) {
    if (path.size() >= MAX_DEPTH) {
      throw new MalformedMessageException("the state is nested deeper than " + MAX_DEPTH);
    }
    path.add(own);
    scanValue(written.nodeIndex(), own.nodeIndex());
    path.remove(path.size() - 1);
  }

  private void scanRecord(Node written, Node own) {
    int outerLimit = reader.enter(reader.readInt());
    int commonCount = Math.min(written.members().size(), own.members().size());
    for (int index = 0; index < commonCount && reader.getRemaining() > 0; index++) {
      Member member = own.members().get(index);
      if (!member.isNullable() || reader.readBoolean()) {
        scanMember(written.members().get(index), member);
      }
    }
    int start = reader.getPosition();
    String setName = null;
    for (int index = commonCount;
        index < written.members().size() && reader.getRemaining() > 0 && setName == null;
        index++) {
      Member member = written.members().get(index);
      setName = ValueSkipper.skipComponent(writtenSchema, member, reader) ? null : member.name();
    }
    if (setName == null && reader.getRemaining() > 0) {
      setName = "(a component that was saved without a schema)";
    }
    reader.leave(outerLimit);
    if (setName != null && path.isEmpty() && commonCount == own.members().size()) {
      outermostBytes = Arrays.copyOfRange(reader.getBuffer(), start, reader.getPosition());
      outermostPath = formatPath() + "." + setName;
    } else if (setName != null && nestedPath == null) {
      nestedPath = formatPath() + "." + setName;
    }
  }

  private void scanBytes(Node written, Node own) {
    int outerLimit = reader.enter(reader.readVarInt());
    if (!written.members().isEmpty()) {
      String unknownPath =
          ProtobufSchema.findUnknownField(
              writtenSchema, written, ownSchema, own, reader, formatPath());
      nestedPath = nestedPath == null ? unknownPath : nestedPath;
    }
    reader.leave(outerLimit);
  }

  private void checkRange(Node own, long value) {
    long narrowed =
        own.kind() == Kind.BYTE
            ? (byte) value
            : own.kind() == Kind.SHORT ? (short) value : (int) value;
    if (narrowed != value) {
      throw new IncompatibleSchemaException(
          formatPath() + " does not fit in " + SchemaComparison.describe(own));
    }
  }

  private String formatPath() {
    String text = "state";
    for (Member member : path) {
      text = SchemaComparison.extendPath(text, member);
    }
    return text;
  }
}
