package io.kinetra.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A state for a move, with what the codecs have encoded while the actor saved it. */
public final class SavedState extends CodecInterceptor {
  /** The values of one codec. */
  private static final class EncodedType {
    final ValueFormats.Provider codec;
    final Object firstValue;
    final ValueDescription description;
    int valueCount;

    EncodedType(ValueFormats.Provider codec, Object firstValue, ValueDescription description) {
      this.codec = codec;
      this.firstValue = firstValue;
      this.description = description;
    }
  }

  private final @Nullable StateRestorer restorer;

  /** The save without unknown components, if this one repeats it to insert them. */
  private final @Nullable SavedState plainSave;

  private final Map<byte[], EncodedType> types = new TreeMap<>(Arrays::compare);
  private byte @Nullable [] state;
  private byte @Nullable [] mergedState;
  private byte[] descriptions = {};
  private boolean isForwarded;
  private @Nullable UnknownComponents layoutComponents;

  private SavedState(@Nullable StateRestorer restorer, @Nullable SavedState plainSave) {
    this.restorer = restorer;
    this.plainSave = plainSave;
  }

  /**
   * Runs {@code callback}, and again if the values inside its bytes have unknown components. A
   * recording gets the first result, because a replay does not have those components.
   *
   * @param checkpointTracker follows the state that the actor has restored from a store
   */
  public static SavedState saveState(
      Supplier<byte @Nullable []> callback,
      @Nullable StateRestorer restorer,
      @Nullable RecordTracker checkpointTracker,
      @Nullable CodecSupport support) {
    SavedState saved = new SavedState(restorer, null);
    byte[] state = saved.runCallback(callback, support);
    if (state == null) {
      return saved;
    }
    saved.locateComponents(
        restorer == null || restorer.layoutComponents == null
            ? checkpointTracker
            : restorer.layoutTracker);
    if (restorer == null) {
      return saved;
    } else if (saved.types.isEmpty()
        && ValueDescription.computeHash(state, 0, state.length) == restorer.stateHash) {
      saved.descriptions = restorer.encodeDescriptions();
      saved.isForwarded = true;
    } else if (restorer.hasTrackedValues()) {
      saved.state = state.clone(); // The callback may reuse its array.
      saved.repeatWithComponents(callback, support);
    }
    return saved;
  }

  /** Sets {@link #mergedState}, unless {@code callback} is not repeatable. */
  private void repeatWithComponents(
      Supplier<byte @Nullable []> callback, @Nullable CodecSupport support) {
    try {
      // A callback that consumes the state, such as a queue, gives all of it only the first time.
      if (Arrays.equals(state, callback.get())) {
        SavedState merged = new SavedState(restorer, this);
        mergedState = merged.runCallback(callback, support);
        descriptions = mergedState == null ? descriptions : merged.descriptions;
      }
    } catch (RuntimeException | AssertionError e) {
      // The callback refuses a repetition or has no room for longer values, so the first result
      // moves.
      mergedState = null;
    }
  }

  /** Returns the actor's own bytes, or null if it cannot move. */
  public byte @Nullable [] getState() {
    return state;
  }

  /** Returns the bytes with the unknown components of a state of unknown layout, if it has any. */
  public byte @Nullable [] getMergedState() {
    return mergedState;
  }

  /** Returns whether the bytes have components from a state that arrived without a layout. */
  public boolean isLayoutUnknown() {
    return (isForwarded || mergedState != null)
        && restorer != null
        && restorer.layoutSchema.length == 0;
  }

  /** Returns {@link #getDescriptions}, or no bytes if a layout covers the state's only type. */
  public byte[] getDescriptionsBesideLayout() {
    return isForwarded || types.size() > 1 ? descriptions : new byte[0];
  }

  /** Returns the encoded types of the state, or no bytes if it has used no derived codec. */
  public byte[] getDescriptions() {
    return descriptions;
  }

  /** Returns the unknown components of a state of known layout, if its records were followed. */
  public @Nullable UnknownComponents getLayoutComponents() {
    return layoutComponents;
  }

  private byte @Nullable [] runCallback(
      Supplier<byte @Nullable []> callback, @Nullable CodecSupport support) {
    state = runWith(support, this, callback);
    List<ValueDescription> all = new ArrayList<>();
    types.values().forEach(type -> all.add(type.description));
    descriptions = ValueDescription.encodeAll(all);
    return state;
  }

  private void locateComponents(@Nullable RecordTracker tracker) {
    for (EncodedType type : types.values()) {
      if (tracker != null && type.valueCount == 1 && tracker.canTrack(type.codec)) {
        layoutComponents = tracker.locateComponents(type.codec, type.firstValue);
      }
    }
  }

  @Override
  void handleEncoded(ValueFormats.Provider codec, Object value, WireWriter writer, int start) {
    StateRestorer.DecodedType decoded =
        plainSave == null || restorer == null ? null : restorer.findType(codec);
    RecordTracker anyTracker = decoded == null ? null : decoded.tracker;
    if (plainSave != null && decoded != null && anyTracker != null) {
      EncodedType plainType = plainSave.types.get(codec.getEncodedSchema());
      boolean isOnlyValue =
          decoded.valueCount == 1 && plainType != null && plainType.valueCount == 1;
      RecordTracker tracker = isOnlyValue ? anyTracker : decoded.findTracker(value);
      UnknownComponents components =
          tracker == null ? null : tracker.locateComponents(codec, value);
      if (components != null) {
        byte[] merged =
            components.insertInto(
                Arrays.copyOfRange(writer.getBuffer(), start, writer.getLength()));
        writer.truncate(start);
        writer.writeRawBytes(merged, 0, merged.length);
      }
    }
    EncodedType type = types.get(codec.getEncodedSchema());
    if (type == null) {
      byte[] ownSchema = codec.getEncodedSchema();
      type =
          new EncodedType(
              codec,
              value,
              anyTracker == null
                  ? ValueDescription.describeValue(writer, start, ownSchema, new byte[0])
                  : ValueDescription.describeValue(
                      writer, start, anyTracker.createMergedSchema().toBytes(), ownSchema));
      types.put(codec.getEncodedSchema(), type);
    }
    type.valueCount++;
  }
}
