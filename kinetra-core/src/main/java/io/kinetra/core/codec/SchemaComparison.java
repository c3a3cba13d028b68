package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the schema that wrote values with the one that reads them, type by type. */
public final class SchemaComparison {
  private static final int NO_NODE = -1;

  final Schema writer;
  final Schema reader;
  private final List<Node> mergedNodes = new ArrayList<>();
  private final Long2IntOpenHashMap mergedIndexes = new Long2IntOpenHashMap();
  private final List<String> conflicts = new ArrayList<>();
  private final List<String> restrictions = new ArrayList<>();
  private final List<String> nestedPaths = new ArrayList<>();
  private @Nullable String outermostPath;
  private volatile byte @Nullable [] encodedMergedSchema;

  public SchemaComparison(Schema writer, Schema reader) {
    this.writer = writer;
    this.reader = reader;
    mergeNodes(0, 0, "value", false);
  }

  /** Returns the differences with which the reader misreads or rejects the writer's values. */
  public List<String> getConflicts() {
    return conflicts;
  }

  /** Returns the differences that matter only for some values, such as a new enum constant. */
  public List<String> getRestrictions() {
    return restrictions;
  }

  /** Returns the components of the writer's nested records that the reader lacks. */
  public List<String> getUnknownNestedPaths() {
    return nestedPaths;
  }

  /** Returns any component of the writer that the reader lacks, or null. */
  public @Nullable String findUnknownPath() {
    return nestedPaths.isEmpty() ? outermostPath : nestedPaths.get(0);
  }

  /** Returns the reader's schema with what the writer has appended to the outermost record. */
  byte[] getEncodedMergedSchema() {
    byte[] encoded = encodedMergedSchema;
    if (encoded == null) {
      encoded = new Schema(mergedNodes).toBytes();
      encodedMergedSchema = encoded;
    }
    return encoded;
  }

  /** Returns why values of {@code written} cannot be read as {@code read}, ignoring their parts. */
  static @Nullable String findConflict(Node written, Node read, String path) {
    if (written.kind() != read.kind() && !(written.kind().isInteger() && read.kind().isInteger())) {
      return path + " is written as " + describe(written) + " and read as " + describe(read);
    }
    if (written.kind() == Kind.BYTES) {
      return ProtobufSchema.findConflict(written, read, path);
    }
    int commonCount = Math.min(written.members().size(), read.members().size());
    for (int index = 0; written.kind() == Kind.RECORD && index < commonCount; index++) {
      Member writtenMember = written.members().get(index);
      Member readMember = read.members().get(index);
      if (!writtenMember.matches(readMember)) {
        return "component "
            + index
            + " of "
            + path
            + " is written as "
            + describe(writtenMember)
            + " and read as "
            + describe(readMember);
      }
    }
    return null;
  }

  /** Merges two nodes, of which either may be {@link #NO_NODE}, and returns the result's index. */
  private int mergeNodes(int writtenIndex, int readIndex, String path, boolean isNested) {
    long pair =
        (long) writtenIndex << Integer.SIZE
            | Integer.toUnsignedLong(2 * readIndex + (isNested ? 1 : 0));
    int index = mergedIndexes.getOrDefault(pair, NO_NODE);
    if (index != NO_NODE) {
      return index;
    }
    index = mergedNodes.size();
    mergedIndexes.put(pair, index);
    Node read = readIndex == NO_NODE ? null : reader.nodes().get(readIndex);
    Node source = read == null ? writer.nodes().get(writtenIndex) : read;
    List<Member> members = new ArrayList<>();
    mergedNodes.add(new Node(source.kind(), members));
    if (read != null && writtenIndex != NO_NODE) {
      Node written = writer.nodes().get(writtenIndex);
      String conflict = findConflict(written, read, path);
      if (conflict == null) {
        mergeMembers(written, read, members, path, isNested);
        return index;
      }
      conflicts.add(conflict);
    }
    for (Member member : source.members()) {
      members.add(copyMember(member, read == null));
    }
    return index;
  }

  private void mergeMembers(
      Node written, Node read, List<Member> members, String path, boolean isNested) {
    Set<Member> unknownMembers = new ObjectLinkedOpenHashSet<>(written.members());
    Int2ObjectOpenHashMap<Member> alternativesByTag = new Int2ObjectOpenHashMap<>(0);
    if (read.kind() == Kind.CHOICE) {
      written.members().forEach(member -> alternativesByTag.putIfAbsent(member.getTag(), member));
    }
    for (Member member : read.members()) {
      int position = members.size();
      Member counterpart =
          switch (read.kind()) {
            case CHOICE -> alternativesByTag.get(member.getTag());
            case BYTES -> ProtobufSchema.findCounterpart(written, member);
            default -> position < written.members().size() ? written.members().get(position) : null;
          };
      unknownMembers.remove(counterpart);
      if (read.kind() == Kind.BYTES
          && counterpart != null
          && ProtobufSchema.losesPresence(counterpart, read, member)) {
        nestedPaths.add(extendPath(path, member));
        restrictions.add(extendPath(path, member) + " loses its presence if it is zero");
      }
      members.add(
          member.withNodeIndex(
              mergeNodes(
                  counterpart == null ? NO_NODE : counterpart.nodeIndex(),
                  member.nodeIndex(),
                  extendPath(path, member),
                  true)));
    }
    if (written.kind().compareTo(read.kind()) > 0) {
      restrictions.add(path + " may not fit in " + describe(read));
    }
    unknownMembers.removeIf(ProtobufSchema::isDefault);
    for (Member member : unknownMembers) {
      if (read.kind() == Kind.CHOICE || ProtobufSchema.isConstant(member)) {
        restrictions.add(path + " may be " + member.name() + ", which the reader does not have");
        continue;
      }
      if (isNested) {
        nestedPaths.add(extendPath(path, member));
        restrictions.add(extendPath(path, member) + " cannot be kept by the reader's rewrite");
      } else {
        members.add(copyMember(member, true));
        outermostPath = outermostPath == null ? extendPath(path, member) : outermostPath;
      }
    }
  }

  private Member copyMember(Member member, boolean isWriters) {
    int index = member.nodeIndex();
    return member.withNodeIndex(
        mergeNodes(isWriters ? index : NO_NODE, isWriters ? NO_NODE : index, "", true));
  }

  static String extendPath(String path, Member member) {
    return member.name().isEmpty() ? path + "[]" : path + "." + member.name();
  }

  static String describe(Node node) {
    return node.kind().name().toLowerCase(Locale.ROOT);
  }

  private static String describe(Member component) {
    return (component.isNullable() ? "the reference '" : "the primitive '")
        + component.name()
        + "'";
  }
}
