package io.kinetra.core.codec;

import java.lang.ref.WeakReference;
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

  /** What is known about the values of one codec. */
  static final class DecodedType {
    /** Null until the sender's type is identified. */
    @Nullable Schema sentSchema;

    /** Whether {@link #sentSchema} leaves out the components of a conflicting release. */
    boolean isTruncated;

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

  final byte[] encodedDescriptions;
  @Nullable RecordTracker layoutTracker;
  long stateHash;
  private final List<ValueDescription> descriptions;
  private final Map<byte[], DecodedType> types = new TreeMap<>(Arrays::compare);
  private @Nullable CodecSupport support;

  /** The conflict of each described value whose bytes a codec of an incompatible type has read. */
  private final Map<Integer, String> conflictsByIndex = new TreeMap<>();

  /** The described values for which a codec of a compatible type has run. */
  private final BitSet matchedIndexes = new BitSet(0);

  private StateRestorer(
      byte[] layoutSchema,
      @Nullable UnknownComponents layoutComponents,
      byte[] encodedDescriptions) {
    this.layoutSchema = layoutSchema;
    this.layoutComponents = layoutComponents;
    this.encodedDescriptions = encodedDescriptions;
    descriptions = ValueDescription.decodeAll(encodedDescriptions);
  }

  /**
   * Returns the restorer of a state whose first value has the encoded {@code schema} and {@code
   * components}. {@code descriptions} has no bytes unless the state has values of other types.
   */
  public static StateRestorer createForLayout(
      byte[] schema, @Nullable UnknownComponents components, byte[] descriptions) {
    return new StateRestorer(schema, components, descriptions);
  }

  /** Returns the restorer of a state that came with {@link SavedState#getDescriptions}. */
  public static StateRestorer createForDescriptions(byte[] descriptions) {
    return new StateRestorer(new byte[0], null, descriptions);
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
      if (layoutTracker == null) {
        layoutTracker = RecordTracker.create(layoutComponents, codec, value, maps);
      }
      return value;
    }
    DecodedType type = types.computeIfAbsent(codec.getEncodedSchema(), unused -> new DecodedType());
    type.valueCount++;
    if (type.sentSchema == null) {
      identifyType(type, codec, reader);
    }
    Schema sentSchema = type.sentSchema;
    boolean isTracked = type.valueCount <= MAX_TRACKED_VALUE_COUNT;
    if (!isTracked) {
      type.tracker = null;
      type.trackedValue = null;
      type.trackersByValue = null;
    }
    if (sentSchema == null
        || ((sentSchema == codec.getSchema() || !isTracked) && !type.isTruncated)) {
      return readValue(codec, reader);
    }
    int start = reader.getPosition();
    byte[] bytes;
    UnknownComponents components;
    try {
      WireReader ahead = new WireReader().wrap(reader.getBuffer(), start, reader.getRemaining());
      ValueSkipper.skipValue(sentSchema, sentSchema.getRoot(), ahead);
      bytes = Arrays.copyOfRange(reader.getBuffer(), start, ahead.getPosition());
      components =
          UnknownComponents.extract(truncateValue(type, bytes), sentSchema, codec.getSchema());
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      return readValue(codec, reader); // The codec rejects a value that it cannot hold.
    }
    reader.skip(bytes.length);
    byte[] readBytes = truncateValue(type, bytes);
    Object value = readValue(codec, new WireReader().wrap(readBytes));
    RecordTracker tracker =
        components.isEmpty() || !isTracked
            ? null
            : RecordTracker.create(components, codec, value, maps);
    if (tracker != null && type.tracker == null) {
      type.tracker = tracker;
      type.trackedValue = new WeakReference<>(value);
    } else if (tracker != null) {
      if (type.trackersByValue == null) {
        type.trackersByValue = maps.createIdentityMap();
      }
      type.trackersByValue.put(
          value,
          tracker.hasMovableRecords() || readBytes.length > MAX_KEPT_LENGTH
              ? () -> tracker
              : () -> createTracker(readBytes, sentSchema, codec, value));
    }
    return value;
  }

  private RecordTracker createTracker(
      byte[] bytes, Schema sentSchema, ValueFormats.Provider codec, Object value) {
    UnknownComponents components = UnknownComponents.extract(bytes, sentSchema, codec.getSchema());
    return Objects.requireNonNull(
        RecordTracker.create(components, codec, value, Objects.requireNonNull(support)));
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
        type.sentSchema =
            Schema.fromBytes(type.isTruncated ? getSenderSchema(sent) : sent.schema());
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

  private static @Nullable String findConflict(byte[] sentSchema, Schema ownSchema) {
    List<String> conflicts =
        new SchemaComparison(Schema.fromBytes(sentSchema), ownSchema).getConflicts();
    return conflicts.isEmpty() ? null : conflicts.get(0);
  }
}
