package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.RecordTracker;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Checks a stored state against this release's schema, and keeps its unknown components. */
final class StateRewriter {
  /**
   * The restorer hash of a state that has every component of its checkpoint. Real hashes are odd.
   */
  static final int COMPLETE = 2;

  private final byte[] ownSchema;
  private @Nullable UnknownComponents unknownComponents;
  private @Nullable String readConflict;
  private @Nullable String rewriteConflict;
  private int keeperHash;

  /** The latest state, kept for {@link #writeSnapshot} only if it has unknown components. */
  private byte @Nullable [] keptBytes;

  /** {@code storedBytes} is null for an absent checkpoint. */
  StateRewriter(byte @Nullable [] storedBytes, byte[] ownSchema) {
    this.ownSchema = ownSchema;
    try {
      if (storedBytes != null) {
        inspect(StoredState.fromBytes(storedBytes));
        keptBytes = unknownComponents == null ? null : storedBytes;
      }
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      readConflict = e.getMessage();
      rewriteConflict = readConflict;
    }
  }

  /**
   * Returns the rewriter for a save without a restore. An older release may have passed the state
   * on without the components that it does not know, and this save would then reset them.
   *
   * @param restorerHash the {@link #computeRestorerHash} that came with the state, or 0 to judge by
   *     the checkpoint's last writer
   */
  static StateRewriter createForFirstSave(
      byte @Nullable [] storedBytes, byte[] ownSchema, int restorerHash) {
    StateRewriter rewriter = new StateRewriter(storedBytes, ownSchema);
    int hash = restorerHash == 0 || storedBytes == null ? rewriter.keeperHash : restorerHash;
    if (hash != 0 && hash != COMPLETE && hash != rewriter.computeOwnHash()) {
      rewriter.rewriteConflict = "it has components that an older release kept; restore it first";
    }
    return rewriter;
  }

  /** Ends {@code snapshot} with what a replay needs to write the same unknown components. */
  void writeSnapshot(WireWriter snapshot) {
    if (keptBytes != null) {
      snapshot.writeBytes(keptBytes).writeBytes(ownSchema);
    }
  }

  static StateRewriter readSnapshot(WireReader snapshot) {
    return snapshot.getRemaining() == 0
        ? new StateRewriter(null, new byte[0])
        : new StateRewriter(snapshot.readBytes(), snapshot.readBytes());
  }

  /**
   * Returns the unknown components if a state that moves with {@code movedSchema} can take them
   * along.
   */
  @Nullable UnknownComponents findMovableComponents(byte[] movedSchema) {
    return hasSchema(movedSchema) ? unknownComponents : null;
  }

  /**
   * Returns this schema's hash if the restored state moves without some components, {@link
   * #COMPLETE} if it moves with all, and 0 if it moves without a schema, and so may lose later
   * ones.
   */
  int computeRestorerHash(byte[] movedSchema) {
    if (unknownComponents != null && !hasSchema(movedSchema)) {
      return computeOwnHash();
    }
    return movedSchema.length == 0 ? 0 : COMPLETE;
  }

  boolean hasSchema(byte[] schema) {
    return Arrays.equals(ownSchema, schema);
  }

  void checkReadable() {
    if (readConflict != null) {
      throw new IncompatibleSchemaException("the stored state cannot be read: " + readConflict);
    }
  }

  void checkRewritable() {
    if (rewriteConflict != null) {
      throw new IncompatibleSchemaException(
          "the stored state cannot be replaced: " + rewriteConflict);
    }
  }

  /** Returns {@code state} with the stored state's unknown components. */
  StoredState rewrite(StoredState state) {
    checkRewritable();
    if (unknownComponents == null || !hasSchema(state.schema())) {
      return state;
    }
    UnknownComponents located = state.unknownComponents();
    UnknownComponents kept = located == null ? unknownComponents : located;
    StoredState merged =
        kept.isEmpty()
            ? state
            : new StoredState(
                kept.insertInto(state.value()),
                kept.createMergedSchema().toBytes(),
                state.reminders(),
                computeOwnHash());
    if (located != null) {
      keptBytes = merged.toBytes();
      unknownComponents.retainLocations(located); // A move without a tracker inserts these.
    }
    return merged;
  }

  /**
   * Returns the tracker of {@code value}, which {@code codec} has decoded from the stored state.
   */
  @Nullable RecordTracker createTracker(Codec<?> codec, @Nullable Object value) {
    return RecordTracker.create(unknownComponents, codec, value, IdentityHashMap::new);
  }

  private int computeOwnHash() {
    return Arrays.hashCode(ownSchema) | 1;
  }

  private void inspect(StoredState stored) {
    if (ownSchema.length == 0) {
      return;
    }
    keeperHash = stored.keeperHash();
    Schema schema = Schema.fromBytes(ownSchema);
    boolean hasStoredSchema = stored.schema().length > 0;
    try {
      unknownComponents =
          UnknownComponents.extract(
              stored.value(), hasStoredSchema ? Schema.fromBytes(stored.schema()) : schema, schema);
      rewriteConflict = unknownComponents.getRewriteConflict();
      // The extraction holds a copy of the value.
      unknownComponents = unknownComponents.isEmpty() ? null : unknownComponents;
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      if (hasStoredSchema) {
        throw e;
      }
      // Nothing says what the bytes mean, so the codec alone decides whether they can be read.
    }
  }
}
