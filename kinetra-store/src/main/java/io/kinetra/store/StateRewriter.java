package io.kinetra.store;

import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Checks a stored state against this release's schema, and keeps its unknown components. */
final class StateRewriter {
  private final byte[] ownSchema;
  private @Nullable UnknownComponents unknownComponents;
  private @Nullable String readConflict;
  private @Nullable String rewriteConflict;
  private int keeperHash;

  /** The stored state, kept for {@link #writeSnapshot} only if it has unknown components. */
  private byte @Nullable [] keptBytes;

  /** {@code storedBytes} is null for an absent checkpoint. */
  StateRewriter(byte @Nullable [] storedBytes, byte[] ownSchema) {
    this.ownSchema = ownSchema;
    try {
      if (storedBytes != null) {
        inspect(StoredState.fromBytes(storedBytes));
        keptBytes = unknownComponents == null || unknownComponents.isEmpty() ? null : storedBytes;
      }
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      readConflict = e.getMessage();
      rewriteConflict = readConflict;
    }
  }

  /**
   * Returns the rewriter for a save without a restore. If an older release kept components in the
   * store, it could not keep them in the state that it passed on in a move, so this save would
   * reset them.
   */
  static StateRewriter createForFirstSave(byte @Nullable [] storedBytes, byte[] ownSchema) {
    StateRewriter rewriter = new StateRewriter(storedBytes, ownSchema);
    if (rewriter.keeperHash != 0 && rewriter.keeperHash != rewriter.computeOwnHash()) {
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
    if (unknownComponents == null || unknownComponents.isEmpty() || !hasSchema(state.schema())) {
      return state;
    }
    return new StoredState(
        unknownComponents.insertInto(state.value()),
        unknownComponents.createMergedSchema().toBytes(),
        state.reminders(),
        computeOwnHash());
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
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      if (hasStoredSchema) {
        throw e;
      }
      // Nothing says what the bytes mean, so the codec alone decides whether they can be read.
    }
  }
}
