package io.kinetra.core.codec;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Observes the codecs during the restore of a moved state. It checks each value against its
 * sender's schema, and keeps its unknown components for a {@link SavedState}.
 */
public final class StateRestorer extends CodecInterceptor {
  /** A tracker takes more heap than the bytes of a value of this length. */
  private static final int MAX_KEPT_LENGTH = 512;

  /** Each tracked value costs heap, and time within one turn of a move. */
  private static final int MAX_TRACKED_VALUE_COUNT = 4_096;

  /** The limit for a value whose elements are tracked one by one. */
  private static final int MAX_ELEMENT_TRACKING_LENGTH = 256 << 10;

  /** The limit for a value whose elements have unknown components, even if those are dropped. */
  private static final int MAX_ELEMENT_COPY_LENGTH = 4 << 20;

  /** Beyond this, the elements of a known layout are found by their content, at half the heap. */
  private static final int MAX_TRACKED_ELEMENT_COUNT = 256;

  /** What is known about the values of one codec. */
  static final class DecodedType {
    /** Null until the sender's type is identified. */
    @Nullable Schema sentSchema;

    /** Whether {@link #sentSchema} leaves out the components of a conflicting release. */
    boolean isTruncated;

    /** See {@link SchemaComparison#hasUnknownComponents}. */
    boolean hasUnknownComponents;

    boolean hasUnknownElementComponents;
    int valueCount;

    /** The tracker of the first value that has unknown components. */
    @Nullable RecordTracker tracker;

    /** That value, which may be a whole state that the actor has replaced since. */
    private @Nullable WeakReference<Object> trackedValue;

    /** The further values that have unknown components. */
    private @Nullable Map<Object, Supplier<RecordTracker>> trackersByValue;

    private @Nullable List<ValueDescription> compatibleDescriptions;

    /** Returns the tracker of {@code value} if it was decoded with unknown components. */
    @Nullable RecordTracker findTracker(Object value) {
      if (trackedValue != null && trackedValue.refersTo(value)) {
        return tracker;
      }
      Supplier<RecordTracker> source = trackersByValue == null ? null : trackersByValue.get(value);
      return source == null ? null : source.get();
    }
  }

  /** The components of a state with a known layout, which stay outside the actor's own bytes. */
  final @Nullable UnknownComponents layoutComponents;

  /** The encoded schema of a known layout, whose values need no description; or no bytes. */
  final byte[] layoutSchema;

  @Nullable RecordTracker layoutTracker;
  long stateHash;
  private final List<ValueDescription> descriptions = new ArrayList<>(1);

  /** The schemas of {@link #descriptions}. An actor can keep its restorer for life. */
  private final List<SchemaPool.Entry> sharedSchemas = new ArrayList<>(2);

  private final Map<byte[], DecodedType> types = new TreeMap<>(Arrays::compare);
  private @Nullable CodecSupport support;

  /** The conflict of each described value whose bytes a codec of an incompatible type has read. */
  private final Map<Integer, String> conflictsByIndex = new TreeMap<>();

  /** The described values for which a codec of a compatible type has run. */
  private final BitSet matchedIndexes = new BitSet(0);

  private boolean isLayoutMatched;

  private StateRestorer(
      byte[] layoutSchema,
      @Nullable UnknownComponents layoutComponents,
      byte[] encodedDescriptions,
      SchemaPool pool) {
    this.layoutSchema = layoutSchema;
    this.layoutComponents = layoutComponents;
    for (ValueDescription sent : ValueDescription.decodeAll(encodedDescriptions)) {
      descriptions.add(
          new ValueDescription(
              sent.length(),
              sent.headHash(),
              sent.hash(),
              shareSchema(sent.schema(), pool),
              shareSchema(sent.senderSchema(), pool)));
    }
  }

  private byte[] shareSchema(byte[] bytes, SchemaPool pool) {
    SchemaPool.Entry entry = pool.intern(bytes);
    sharedSchemas.add(entry);
    return entry.bytes;
  }

  private SchemaPool.Entry findSchema(byte[] bytes) {
    return sharedSchemas.stream()
        .filter(entry -> Arrays.equals(entry.bytes, bytes))
        .findFirst()
        .orElseThrow();
  }

  byte[] encodeDescriptions() {
    return ValueDescription.encodeAll(descriptions);
  }

  /**
   * Returns the restorer of a state whose first value has the encoded {@code schema} and {@code
   * components}. {@code descriptions} has no bytes unless the state has values of other types.
   */
  public static StateRestorer createForLayout(
      byte[] schema, @Nullable UnknownComponents components, byte[] descriptions, SchemaPool pool) {
    return new StateRestorer(schema, components, descriptions, pool);
  }

  /** Returns the restorer of a state that came with {@link SavedState#getDescriptions}. */
  public static StateRestorer createForDescriptions(byte[] descriptions, SchemaPool pool) {
    return new StateRestorer(new byte[0], null, descriptions, pool);
  }

  /**
   * Passes {@code state} to {@code callback}.
   *
   * @throws UnsupportedValueException if a codec would misread its value, whatever {@code callback}
   *     has made of that failure
   */
  public void restoreState(
      byte[] state, Consumer<byte[]> callback, @Nullable CodecSupport driverSupport) {
    support = driverSupport;
    stateHash = ValueDescription.computeHash(state, 0, state.length);
    try {
      runWith(
          support,
          this,
          () -> {
            callback.accept(state);
            return state;
          });
    } catch (RuntimeException e) {
      requireNoMisreadValue();
      throw e;
    }
    requireNoMisreadValue();
  }

  /** Only the whole restore can tell, because values of two types can have equal bytes. */
  private void requireNoMisreadValue() {
    conflictsByIndex.forEach(
        (index, conflict) -> {
          if (!matchedIndexes.get(index)) {
            throw new UnsupportedValueException("the moved state would be misread: " + conflict);
          }
        });
  }

  /** Returns whether a completed restore has left anything for the next save. */
  public boolean isNeededForSave() {
    return layoutComponents != null || types.isEmpty() || hasTrackedValues();
  }

  /** Returns the tracker of a state of known layout, unless a rewrite of it may lose components. */
  public @Nullable RecordTracker findRewritableTracker() {
    return layoutComponents == null || layoutComponents.getRewriteConflict() != null
        ? null
        : layoutTracker;
  }

  boolean hasTrackedValues() {
    return types.values().stream().anyMatch(type -> type.tracker != null);
  }

  @Nullable DecodedType findType(ValueFormats.Provider codec) {
    return types.get(codec.getEncodedSchema());
  }

  @Override
  Object decodeValue(ValueFormats.Provider codec, WireReader reader) {
    IdentityMaps maps = Objects.requireNonNull(support);
    if (descriptions.isEmpty() || Arrays.equals(layoutSchema, codec.getEncodedSchema())) {
      Object value = readValue(codec, reader);
      matchLayout(codec);
      if (layoutTracker == null) {
        layoutTracker =
            RecordTracker.create(
                layoutComponents, codec, value, maps, hasManyElementTails(layoutComponents));
      }
      return value;
    }
    DecodedType type = types.computeIfAbsent(codec.getEncodedSchema(), unused -> new DecodedType());
    type.valueCount++;
    if (type.sentSchema == null) {
      identifyType(type, codec, reader);
    }
    Schema sentSchema = type.sentSchema;
    boolean isTracked = type.hasUnknownComponents && type.valueCount <= MAX_TRACKED_VALUE_COUNT;
    if (!isTracked) {
      type.tracker = null;
      type.trackedValue = null;
      type.trackersByValue = null;
    }
    if (sentSchema == null || !(isTracked || type.isTruncated)) {
      return readValue(codec, reader);
    }
    int start = reader.getPosition();
    byte[] bytes;
    UnknownComponents components = null;
    try {
      WireReader ahead = new WireReader().wrap(reader.getBuffer(), start, reader.getRemaining());
      ValueSkipper.skipValue(sentSchema, sentSchema.getRoot(), ahead);
      bytes = Arrays.copyOfRange(reader.getBuffer(), start, ahead.getPosition());
      if (isTracked
          && !(type.hasUnknownElementComponents && bytes.length > MAX_ELEMENT_COPY_LENGTH)) {
        components = extractComponents(type, truncateValue(type, bytes), codec);
      }
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      return readValue(codec, reader); // The codec rejects a value that it cannot hold.
    }
    reader.skip(bytes.length);
    byte[] readBytes = truncateValue(type, bytes);
    Object value = readValue(codec, new WireReader().wrap(readBytes));
    RecordTracker tracker =
        components == null || components.isEmpty()
            ? null
            : RecordTracker.create(components, codec, value, maps);
    if (tracker != null) {
      addTracker(type, tracker, readBytes, codec, value);
    }
    return value;
  }

  private void addTracker(
      DecodedType type,
      RecordTracker tracker,
      byte[] bytes,
      ValueFormats.Provider codec,
      Object value) {
    if (type.tracker == null) {
      type.tracker = tracker;
      type.trackedValue = new WeakReference<>(value);
      return;
    }
    if (type.trackersByValue == null) {
      type.trackersByValue = Objects.requireNonNull(support).createIdentityMap();
    }
    type.trackersByValue.put(
        value,
        tracker.hasMovableRecords() || bytes.length > MAX_KEPT_LENGTH
            ? () -> tracker
            : () -> createTracker(type, bytes, codec, value));
  }

  private static boolean hasManyElementTails(@Nullable UnknownComponents components) {
    return components != null
        && components.getRewriteConflict() != null
        && components.tails.size() > MAX_TRACKED_ELEMENT_COUNT;
  }

  /** The first value of a known layout has a description too, if the state has further types. */
  private void matchLayout(ValueFormats.Provider codec) {
    if (!isLayoutMatched) {
      isLayoutMatched = true;
      for (int index = 0; index < descriptions.size(); index++) {
        byte[] sentSchema = getSenderSchema(descriptions.get(index));
        if (Arrays.equals(sentSchema, layoutSchema)
            || findConflict(sentSchema, codec.getSchema()) == null) {
          matchedIndexes.set(index);
        }
      }
    }
  }

  private RecordTracker createTracker(
      DecodedType type, byte[] bytes, ValueFormats.Provider codec, Object value) {
    UnknownComponents components = extractComponents(type, bytes, codec);
    return Objects.requireNonNull(
        RecordTracker.create(components, codec, value, Objects.requireNonNull(support)));
  }

  private static UnknownComponents extractComponents(
      DecodedType type, byte[] bytes, ValueFormats.Provider codec) {
    Schema sentSchema = Objects.requireNonNull(type.sentSchema);
    return type.hasUnknownElementComponents && bytes.length <= MAX_ELEMENT_TRACKING_LENGTH
        ? UnknownComponents.extract(bytes, sentSchema, codec.getSchema())
        : UnknownComponents.extractOutsideElements(bytes, sentSchema, codec.getSchema());
  }

  private static byte[] truncateValue(DecodedType type, byte[] bytes) {
    return type.isTruncated && type.sentSchema != null
        ? UnknownComponents.removeFrom(bytes, type.sentSchema)
        : bytes;
  }

  private void identifyType(DecodedType type, ValueFormats.Provider codec, WireReader reader) {
    Schema ownSchema = codec.getSchema();
    if (type.compatibleDescriptions == null) {
      for (int index = 0; index < descriptions.size(); index++) {
        if (Arrays.equals(descriptions.get(index).schema(), codec.getEncodedSchema())) {
          matchedIndexes.set(index);
          type.sentSchema = ownSchema;
          return;
        }
      }
      type.compatibleDescriptions =
          descriptions.stream()
              .filter(sent -> findConflict(getSenderSchema(sent), ownSchema) == null)
              .toList();
    }
    for (ValueDescription sent : type.compatibleDescriptions) {
      if (sent.isNextIn(reader)) {
        // The sender may have kept components for a release that was rolled back.
        type.isTruncated = findConflict(sent.schema(), ownSchema) != null;
        SchemaPool.Entry entry =
            findSchema(type.isTruncated ? getSenderSchema(sent) : sent.schema());
        type.sentSchema = entry.getSchema();
        SchemaComparison comparison = entry.compareWith(ownSchema);
        type.hasUnknownComponents = comparison.hasUnknownComponents;
        type.hasUnknownElementComponents = comparison.hasUnknownElementComponents;
        matchedIndexes.set(descriptions.indexOf(sent));
        return;
      }
    }
    // Values of two types can have equal bytes, so a match proves nothing beside a compatible type.
    for (ValueDescription sent : descriptions) {
      if (type.compatibleDescriptions.isEmpty() && sent.isNextIn(reader)) {
        conflictsByIndex.computeIfAbsent(
            descriptions.indexOf(sent), unused -> findConflict(sent.schema(), ownSchema));
      }
    }
  }

  private static byte[] getSenderSchema(ValueDescription sent) {
    return sent.senderSchema().length == 0 ? sent.schema() : sent.senderSchema();
  }

  private @Nullable String findConflict(byte[] sentSchema, Schema ownSchema) {
    List<String> conflicts = findSchema(sentSchema).compareWith(ownSchema).getConflicts();
    return conflicts.isEmpty() ? null : conflicts.get(0);
  }
}
