package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the records of a decoded value through its changes. A decoded object keeps its unknown
 * components wherever it goes. A record that the application has constructed is an update of the
 * previous one at its location, as {@link ValueCopier} defines that.
 *
 * <p>Only types that can contain unknown components are visited, and a record whose type has one
 * possible location is found by that location alone.
 */
public final class RecordTracker {
  private static final ClassValue<List<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
          List<Method> accessors =
              Stream.of(type.getRecordComponents()).map(RecordComponent::getAccessor).toList();
          accessors.forEach(accessor -> accessor.setAccessible(true));
          return accessors;
        }
      };

  /**
   * A record in one version of the value.
   *
   * @param value null if the record is not found by its identity
   * @param storedNode describes {@code tail}
   * @param children the nearest nested records, by their locations within this one
   */
  private record Entry(
      @Nullable Object value,
      byte @Nullable [] tail,
      @Nullable Node storedNode,
      Map<String, Entry> children) {}

  /** The nearest enclosing record, whose location ends at {@code offset}. */
  private record Parent(Map<String, Entry> previous, Map<String, Entry> next, int offset) {}

  /** The entry of all decoded records that neither have nor contain a tail. */
  private static final Entry EMPTY_DECODED = new Entry(null, null, null, Collections.emptyMap());

  /** Like {@link #EMPTY_DECODED}, for constructed records. They are compared by identity. */
  private static final Entry EMPTY_CONSTRUCTED =
      new Entry(null, null, null, Collections.emptyMap());

  private final UnknownComponents components;
  private final IdentityMaps maps;
  private final BitSet trackedNodes;
  private final BitSet singleLocationNodes;

  /** The decoded records that have or contain a tail, including removed ones. */
  private final Map<Object, Entry> decodedEntries;

  private Map<Object, Entry> previousEntries = Collections.emptyMap();
  private Map<String, Entry> previousRoot = Collections.emptyMap();

  private boolean hasMovedRecord;

  /** The locations of the decoded tails that are tracked; null unless elements are skipped. */
  private final @Nullable Set<String> trackedLocations;

  private RecordTracker(UnknownComponents components, IdentityMaps maps, boolean skipsElements) {
    trackedLocations = skipsElements ? new TreeSet<>() : null;
    this.maps = maps;
    decodedEntries = maps.createIdentityMap();
    this.components = components;
    trackedNodes = components.ownSchema.findEnclosingNodes(components.nodesWithTails);
    singleLocationNodes = components.ownSchema.findSingleLocationNodes();
  }

  /**
   * Returns the tracker of {@code value}, which {@code codec} has just decoded from the bytes of
   * {@code components}, or null if there is nothing to follow. Empty {@code components} get a
   * tracker, which reports that none is left.
   */
  public static @Nullable RecordTracker create(
      @Nullable UnknownComponents components,
      Object codec,
      @Nullable Object value,
      IdentityMaps maps) {
    return create(components, codec, value, maps, false);
  }

  /** With {@code skipsElements}, the elements of lists and sets cost no heap beyond their tails. */
  static @Nullable RecordTracker create(
      @Nullable UnknownComponents components,
      Object codec,
      @Nullable Object value,
      IdentityMaps maps,
      boolean skipsElements) {
    if (components == null || value == null) {
      return null;
    }
    RecordTracker tracker = new RecordTracker(components, maps, skipsElements);
    if (!tracker.canTrack(codec)) {
      return null;
    }
    tracker.new Traversal(((ValueFormats.Provider) codec).getFormats(), true).visitRoot(value);
    return tracker;
  }

  boolean canTrack(Object codec) {
    return codec instanceof ValueFormats.Provider provider
        && provider.getSchema().equals(components.ownSchema);
  }

  /**
   * Returns whether a decoded record has ever taken a tail to another location, or displaced one.
   */
  public boolean hasMovedRecord() {
    return hasMovedRecord;
  }

  /** Returns whether a record with unknown components has more than one possible location. */
  boolean hasMovableRecords() {
    return !previousEntries.isEmpty();
  }

  Schema createMergedSchema() {
    return components.createMergedSchema();
  }

  /**
   * Takes {@code value} as the next version, and returns the components at their locations in it,
   * or null if {@code codec} has another type. The result has a rewrite conflict if the owner of a
   * component is ambiguous.
   */
  public @Nullable UnknownComponents locateComponents(Object codec, Object value) {
    if (!canTrack(codec)) {
      return null;
    }
    Traversal traversal = new Traversal(((ValueFormats.Provider) codec).getFormats(), false);
    traversal.visitRoot(value);
    Set<String> tracked = trackedLocations;
    if (tracked != null) {
      components.tails.forEach(
          (location, tail) -> {
            if (!tracked.contains(location)) {
              traversal.tails.put(location, tail);
            }
          });
    }
    return components.withTails(traversal.tails, traversal.conflict);
  }

  private final class Traversal {
    final Map<String, byte[]> tails = new TreeMap<>();
    @Nullable String conflict;
    private final ValueFormats formats;
    private final boolean isDecoded;
    private final WireWriter location = new WireWriter(16);
    private final Map<Object, Entry> entries = maps.createIdentityMap();

    /** The records with a tail whose locations now have a constructed record. */
    private final List<Object> updatedRecords = new ArrayList<>();

    Traversal(ValueFormats formats, boolean isDecoded) {
      this.formats = formats;
      this.isDecoded = isDecoded;
    }

    void visitRoot(Object value) {
      Parent root = new Parent(previousRoot, new TreeMap<>(), 0);
      visitValue(0, components.storedSchema.getRoot(), value, root, true);
      for (Object record : updatedRecords) {
        if (entries.containsKey(record)) {
          reportConflict(record, "has moved, and a new one at its location may be a copy of it");
        }
      }
      previousRoot = root.next();
      previousEntries = entries;
    }

    private void visitValue(
        int nodeIndex, @Nullable Node stored, Object value, Parent parent, boolean hasIdentity) {
      Node own = components.ownSchema.nodes().get(nodeIndex);
      int locationLength = location.getLength();
      switch (own.kind()) {
        case RECORD -> visitRecord(nodeIndex, stored, value, parent, hasIdentity);
        case CHOICE -> {
          if (value instanceof Record) {
            int tag = value.getClass().getSimpleName().hashCode();
            location.writeInt(tag);
            visitMember(
                own.findAlternative(tag),
                stored == null ? null : stored.findAlternative(tag),
                value,
                parent,
                hasIdentity);
          }
        }
        case LIST, SET, OPTIONAL, MAP -> visitContainer(own, stored, value, parent, hasIdentity);
        default -> {}
      }
      location.truncate(locationLength);
    }

    private void visitMember(
        @Nullable Member own,
        @Nullable Member stored,
        @Nullable Object value,
        Parent parent,
        boolean hasIdentity) {
      if (own != null
          && value != null
          && trackedNodes.get(own.nodeIndex())
          && (hasIdentity || trackedLocations == null)) {
        Node ownNode = components.ownSchema.getNode(own);
        Node storedNode = stored == null ? null : components.storedSchema.getNode(stored);
        boolean isComparable =
            storedNode != null && SchemaComparison.findConflict(storedNode, ownNode, "") == null;
        visitValue(own.nodeIndex(), isComparable ? storedNode : null, value, parent, hasIdentity);
      }
    }

    private void visitContainer(
        Node own, @Nullable Node stored, Object container, Parent parent, boolean hasIdentity) {
      Collection<?> items;
      if (container instanceof Map<?, ?> map) {
        items = map.entrySet();
      } else if (container instanceof Optional<?> optional) {
        items = optional.stream().toList();
      } else {
        items = container instanceof Collection<?> collection ? collection : List.of();
      }
      boolean isMap = own.kind() == Kind.MAP;
      boolean hasKeys = isMap || (own.kind() != Kind.OPTIONAL && components.tracksElements);
      int locationLength = location.getLength();
      Map<String, Integer> occurrences = new TreeMap<>();
      for (Object item : items) {
        for (int index = 0; index < own.members().size(); index++) {
          Object part = item;
          if (isMap) {
            Map.Entry<?, ?> entry = (Map.Entry<?, ?>) item;
            part = index == 0 ? entry.getKey() : entry.getValue();
          }
          Member member = own.members().get(index);
          if (index == 0) {
            location.writeBoolean(part != null);
          }
          if (part != null) {
            if (index == 0 && hasKeys) {
              WireWriter key = new WireWriter(16);
              formats.getFormat(member).write(part, key, 0);
              location.writeBytes(key.toByteArray());
              location.writeVarLong(
                  occurrences.merge(getLocation(locationLength), 1, Integer::sum));
            }
            location.writeByte(index);
            visitMember(
                member,
                findMember(stored, index),
                part,
                parent,
                hasIdentity && SchemaComparison.hasIdentity(own, index));
          }
        }
        location.truncate(locationLength);
      }
    }

    private void visitRecord(
        int nodeIndex, @Nullable Node stored, Object value, Parent parent, boolean hasIdentity) {
      boolean isMovable = !singleLocationNodes.get(nodeIndex);
      String relativeLocation = getLocation(parent.offset());
      Entry source = parent.previous().getOrDefault(relativeLocation, EMPTY_CONSTRUCTED);
      if (isDecoded) {
        source =
            new Entry(value, components.tails.get(getLocation(0)), stored, Collections.emptyMap());
        if (trackedLocations != null && source.tail() != null) {
          trackedLocations.add(getLocation(0));
        }
      } else if (isMovable) {
        source = findSource(value, source);
      }
      if (source.tail() != null && !isDecoded) {
        addTail(value, source, stored, hasIdentity);
      }
      Parent self = new Parent(source.children(), new TreeMap<>(), location.getLength());
      List<Member> members = components.ownSchema.nodes().get(nodeIndex).members();
      for (int index = 0; index < members.size(); index++) {
        Member member = members.get(index);
        if (trackedNodes.get(member.nodeIndex()) && member.isNullable()) {
          location.writeVarLong(index);
          visitMember(
              member, findMember(stored, index), getComponent(value, index), self, hasIdentity);
          location.truncate(self.offset());
        }
      }
      Entry entry = null;
      if (source.tail() != null || !self.next().isEmpty()) {
        entry =
            new Entry(
                isMovable ? value : null,
                source.tail(),
                source.storedNode(),
                self.next().isEmpty() ? Collections.emptyMap() : self.next());
        parent.next().put(relativeLocation, entry);
      }
      if (isMovable) {
        addIdentity(value, entry);
      }
    }

    /** {@code entry} is null if {@code value} neither has nor contains a tail. */
    private void addIdentity(Object value, @Nullable Entry entry) {
      // A record that is decoded twice is a constant, which a constructor has substituted.
      boolean isDecodedRecord =
          isDecoded ? !entries.containsKey(value) : findDecoded(value) != null;
      if (isDecodedRecord && entry != null) {
        decodedEntries.put(value, entry);
      } else {
        decodedEntries.remove(value);
      }
      Entry other = entries.get(value);
      if (isDecodedRecord) {
        entries.put(value, entry == null ? EMPTY_DECODED : entry);
      } else {
        // Locations without a tail are not kept, so a constant may have been at any of them.
        boolean isEmpty = entry == null || (other != null && other.value() == null);
        entries.put(value, isEmpty ? EMPTY_CONSTRUCTED : entry);
      }
    }

    @SuppressWarnings("ReferenceEquality") // Both empty entries have equal components.
    private @Nullable Entry findDecoded(Object value) {
      Entry decoded = decodedEntries.get(value);
      if (decoded != null) {
        return decoded;
      }
      return previousEntries.get(value) == EMPTY_DECODED || entries.get(value) == EMPTY_DECODED
          ? EMPTY_DECODED
          : null;
    }

    /**
     * Returns what {@code value} continues; {@code previous} is the last record at its location.
     */
    private Entry findSource(Object value, Entry previous) {
      if (previous.value() == value) {
        return previous;
      }
      Entry decoded = findDecoded(value);
      if (decoded != null) {
        hasMovedRecord |= decoded.value() != null || previous.value() != null;
        return decoded;
      }
      Entry elsewhere = previousEntries.get(value);
      if (elsewhere != null && !Arrays.equals(elsewhere.tail(), previous.tail())) {
        reportConflict(
            value, "was constructed by this release, and may have moved or be a constant");
      }
      if (previous.tail() != null) {
        updatedRecords.add(previous.value());
      }
      return previous;
    }

    private void addTail(Object value, Entry entry, @Nullable Node stored, boolean hasIdentity) {
      if (stored == null
          || !(hasIdentity || components.tracksElements)
          || !components.storedSchema.hasEqualLayout(stored, entry.storedNode())) {
        reportConflict(value, "is at a location whose stored type has other components");
        return;
      }
      if (!hasIdentity) {
        reportConflict(value, "is in a list, a set or a key");
      }
      tails.put(getLocation(0), entry.tail());
    }

    private void reportConflict(Object record, String cause) {
      conflict =
          "a record of type="
              + record.getClass().getSimpleName()
              + " has components that this release does not know, and "
              + cause;
    }

    private String getLocation(int offset) {
      return new String(
          location.getBuffer(), offset, location.getLength() - offset, StandardCharsets.ISO_8859_1);
    }
  }

  private static @Nullable Member findMember(@Nullable Node node, int index) {
    return node == null || index >= node.members().size() ? null : node.members().get(index);
  }

  private static @Nullable Object getComponent(Object record, int index) {
    try {
      return ACCESSORS.get(record.getClass()).get(index).invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "an accessor of " + record.getClass().getName() + " failed", e);
    }
  }
}
