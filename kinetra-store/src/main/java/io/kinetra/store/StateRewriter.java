package io.kinetra.store;

import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Checks a stored state against this release's schema, and keeps the unknown components of its
 * outermost record.
 */
final class StateRewriter {
  /**
   * The restorer hash of a state that has every component of its checkpoint. Real hashes are odd.
   */
  static final int COMPLETE = 2;

  private final byte[] ownSchema;

  /** Null unless the outermost record has such components. */
  private @Nullable UnknownComponents unknownComponents;

  private @Nullable String readConflict;
  private @Nullable String rewriteConflict;
  private int keeperHash;

  /** The latest state, kept for {@link #writeSnapshot} only if its components affect a rewrite. */
  private byte @Nullable [] keptBytes;

  /** Null unless {@link #keepDurableParts} has found some. */
  private @Nullable DurableParts durableParts;

  /** {@code storedBytes} is null for an absent checkpoint. */
  StateRewriter(byte @Nullable [] storedBytes, byte[] ownSchema, DiscardDecision decision) {
    this.ownSchema = ownSchema;
    try {
      if (storedBytes != null) {
        inspect(StoredState.fromBytes(storedBytes), decision);
        keptBytes = unknownComponents == null && rewriteConflict == null ? null : storedBytes;
      }
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      readConflict = e.getMessage();
      rewriteConflict = readConflict;
    }
  }

  static StateRewriter createEmpty() {
    return new StateRewriter(null, new byte[0], DiscardDecision.NONE);
  }

  /**
   * Returns the rewriter for a save without a restore. An older release may have passed the state
   * on without the components that it does not know, and this save would then reset them.
   *
   * @param restorerHash the {@link #computeRestorerHash} that came with the state, or 0 to judge by
   *     the checkpoint's last writer
   */
  static StateRewriter createForFirstSave(
      byte @Nullable [] storedBytes, byte[] ownSchema, int restorerHash, DiscardDecision decision) {
    StateRewriter rewriter = new StateRewriter(storedBytes, ownSchema, decision);
    rewriter.keepDurableParts(storedBytes);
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
    } else if (durableParts != null) {
      StoredState parts = durableParts.addTo(new StoredState(new byte[0], ownSchema, new byte[0]));
      snapshot.writeBytes(parts.toBytes()).writeBytes(ownSchema);
    }
  }

  static StateRewriter readSnapshot(WireReader snapshot, DiscardDecision decision) {
    if (snapshot.getRemaining() == 0) {
      return createEmpty();
    }
    byte[] storedBytes = snapshot.readBytes();
    StateRewriter rewriter = new StateRewriter(storedBytes, snapshot.readBytes(), decision);
    rewriter.keepDurableParts(storedBytes);
    return rewriter;
  }

  /** Keeps the reminders and streams of {@code storedBytes} for the saves that lack them. */
  void keepDurableParts(byte @Nullable [] storedBytes) {
    if (storedBytes != null && readConflict == null) {
      durableParts = DurableParts.find(StoredState.fromBytes(storedBytes));
    }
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

  /** Returns what a rewrite of a readable state would lose, or null. */
  @Nullable String findLoss() {
    return readConflict == null ? rewriteConflict : null;
  }

  void checkRewritable() {
    if (rewriteConflict != null) {
      throw new IncompatibleSchemaException(
          "the stored state cannot be replaced: " + rewriteConflict);
    }
  }

  /**
   * Returns {@code state} with the stored state's unknown components, and if its streams are
   * partial, with the {@link DurableParts}.
   */
  StoredState rewrite(StoredState state) {
    checkRewritable();
    if (!state.streams().isPartial()) {
      durableParts = null; // A durable actor has its own.
      return addComponents(state);
    }
    return addComponents(
        durableParts == null
            ? state.withStreams(StoredStreams.ofSessions(state.streams().sessions()))
            : durableParts.addTo(state));
  }

  private StoredState addComponents(StoredState state) {
    if (unknownComponents == null || !hasSchema(state.schema())) {
      return state;
    }
    return new StoredState(
        unknownComponents.appendTo(state.value()),
        unknownComponents.getMergedSchema(),
        state.reminders(),
        computeOwnHash(),
        state.decision(),
        state.streams());
  }

  private int computeOwnHash() {
    return Arrays.hashCode(ownSchema) | 1;
  }

  private void inspect(StoredState stored, DiscardDecision decision) {
    if (ownSchema.length == 0 || stored.streams().isDeleted()) {
      return;
    }
    keeperHash = stored.keeperHash();
    if (keeperHash == 0 && hasSchema(stored.schema())) {
      return;
    }
    Schema schema = Schema.fromBytes(ownSchema);
    boolean hasStoredSchema = stored.schema().length > 0;
    try {
      UnknownComponents components =
          new UnknownComponents(
              new WireReader().wrap(stored.value()),
              new SchemaComparison(
                  hasStoredSchema ? Schema.fromBytes(stored.schema()) : schema, schema));
      unknownComponents = components.getOutermostPath() == null ? null : components;
      if (components.getNestedPath() != null && !decision.coversState(stored.getDecision())) {
        rewriteConflict = UnknownComponents.describeLoss(components.getNestedPath());
      }
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      if (hasStoredSchema) {
        throw e;
      }
      // Nothing says what the bytes mean, so the codec alone decides whether they can be read.
    }
  }
}
