package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the records of a decoded value through its changes. A decoded object keeps its unknown
 * components wherever it goes. A record that the application has constructed is an update of the
 * previous one at its location, as {@link ValueCopier} defines that.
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
   * @param storedNode describes {@code tail}
   * @param children the nearest nested records, by their locations within this one
   */
  private record Entry(
      Object value,
      byte @Nullable [] tail,
      @Nullable Node storedNode,
      Map<String, Entry> children) {}

  /** The nearest enclosing record, whose location ends at {@code offset}. */
  private record Parent(Map<String, Entry> previous, Map<String, Entry> next, int offset) {}

  private final UnknownComponents components;
  private final IdentityMaps maps;
  private final Map<Object, Entry> decodedEntries;
  private Map<Object, Entry> previousEntries = Collections.emptyMap();
  private Map<String, Entry> previousRoot = Collections.emptyMap();

  private boolean hasMovedRecord;

  private RecordTracker(UnknownComponents components, IdentityMaps maps) {
    this.maps = maps;
    decodedEntries = maps.createIdentityMap();
    this.components = components;
  }

  /**
   * Returns the tracker of {@code value}, which {@code codec} has just decoded from the bytes of
   * {@code components}, or null if there is nothing to follow.
   */
  public static @Nullable RecordTracker create(
      @Nullable UnknownComponents components,
      Object codec,
      @Nullable Object value,
      IdentityMaps maps) {
    if (components == null || components.isEmpty() || value == null) {
      return null;
    }
    RecordTracker tracker = new RecordTracker(components, maps);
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

  /** Returns whether a decoded record has ever been found at another location. */
  public boolean hasMovedRecord() {
    return hasMovedRecord;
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
      visitValue(
          components.ownSchema.getRoot(), components.storedSchema.getRoot(), value, root, true);
      for (Object record : updatedRecords) {
        if (entries.containsKey(record)) {
          reportConflict(record, "has moved, and a new one at its location may be a copy of it");
        }
      }
      previousRoot = root.next();
      previousEntries = entries;
    }

    private void visitValue(
        Node own, @Nullable Node stored, Object value, Parent parent, boolean hasIdentity) {
      int locationLength = location.getLength();
      switch (own.kind()) {
        case RECORD -> visitRecord(own, stored, value, parent, hasIdentity);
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
      if (own != null && value != null) {
        Node ownNode = components.ownSchema.getNode(own);
        Node storedNode = stored == null ? null : components.storedSchema.getNode(stored);
        boolean isComparable =
            storedNode != null && SchemaComparison.findConflict(storedNode, ownNode, "") == null;
        visitValue(ownNode, isComparable ? storedNode : null, value, parent, hasIdentity);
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
        Node own, @Nullable Node stored, Object value, Parent parent, boolean hasIdentity) {
      String relativeLocation = getLocation(parent.offset());
      Entry source =
          isDecoded
              ? new Entry(
                  value, components.tails.get(getLocation(0)), stored, Collections.emptyMap())
              : findSource(value, parent.previous().get(relativeLocation));
      Entry entry = new Entry(value, source.tail(), source.storedNode(), new TreeMap<>());
      parent.next().put(relativeLocation, entry);
      boolean isShared = entries.put(value, entry) != null;
      if (isDecoded && isShared) {
        decodedEntries.remove(value); // A constructor has substituted a constant.
      } else if (isDecoded || decodedEntries.containsKey(value)) {
        decodedEntries.put(value, entry);
      }
      if (entry.tail() != null && !isDecoded) {
        addTail(entry, stored, hasIdentity);
      }
      Parent self = new Parent(source.children(), entry.children(), location.getLength());
      for (int index = 0; index < own.members().size(); index++) {
        Member member = own.members().get(index);
        if (member.isNullable()) {
          location.writeVarLong(index);
          visitMember(
              member, findMember(stored, index), getComponent(value, index), self, hasIdentity);
          location.truncate(self.offset());
        }
      }
    }

    /**
     * Returns what {@code value} continues; {@code previous} is the last record at its location.
     */
    private Entry findSource(Object value, @Nullable Entry previous) {
      if (previous != null && previous.value() == value) {
        return previous;
      }
      Entry decoded = decodedEntries.get(value);
      if (decoded != null) {
        hasMovedRecord = true;
        return decoded;
      }
      Entry source =
          previous == null ? new Entry(value, null, null, Collections.emptyMap()) : previous;
      Entry elsewhere = previousEntries.get(value);
      if (elsewhere != null && !Arrays.equals(elsewhere.tail(), source.tail())) {
        reportConflict(
            value, "was constructed by this release, and may have moved or be a constant");
      }
      if (source.tail() != null) {
        updatedRecords.add(source.value());
      }
      return source;
    }

    private void addTail(Entry entry, @Nullable Node stored, boolean hasIdentity) {
      if (stored == null
          || !(hasIdentity || components.tracksElements)
          || !components.storedSchema.hasEqualLayout(stored, entry.storedNode())) {
        reportConflict(entry.value(), "is at a location whose stored type has other components");
        return;
      }
      if (!hasIdentity) {
        reportConflict(entry.value(), "is in a list, a set or a key");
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
