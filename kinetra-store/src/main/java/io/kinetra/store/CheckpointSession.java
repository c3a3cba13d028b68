package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.WakeUp;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One activation's claim on its checkpoint. One write is in flight at a time, and one waits behind
 * it; a further write replaces the waiting one. If another activation holds the claim, this one
 * stops as lost and its callbacks do not run.
 */
final class CheckpointSession implements ActorLocal {
  /** Receives null for a durable write, or else why the store failed. */
  interface WriteCallback {
    void complete(@Nullable String failure);
  }

  static final String CLAIM_LOST = "another activation has claimed its checkpoint";

  private static final long MAX_CHECK_HOLD_NANOS = 500_000_000;
  private static final Codec<long[]> TOKENS_CODEC = Codecs.forType(long[].class);
  private static final byte[] NO_SCHEMA = {};
  private static final String TOO_LARGE = "the checkpoint exceeds actor.max_message_size";

  private final ActorContext<?, ?> context;
  private final StoreClaim claim;
  private Writer writer;
  private List<WriteCallback> waitingCallbacks = List.of();
  private @Nullable StoredState waitingState;
  private @Nullable WakeUp waitingWakeUp;

  /** Null until this activation has seen the stored state. */
  private @Nullable StateRewriter rewriter;

  /** See {@link StateRewriter#createForFirstSave}. It moves behind the claim's tokens. */
  private int restorerHash;

  /** Whether the state that moves was saved before an outage. It follows {@link #restorerHash}. */
  private boolean isMovedStateSaved;

  /** What a {@link SavedCheckpoint} in doubt passes to a successor, or no bytes. */
  private byte[] movedCheckpoint = NO_SCHEMA;

  /** Whether a restore or a deletion has replaced any state that has moved here. */
  private boolean isRestored;

  private final DiscardDecision decision;

  /** The schema of the state in the latest attempt to move, or no bytes. */
  private byte[] movedSchema = NO_SCHEMA;

  private long sequence;
  private boolean isWriting;
  private boolean isClaimConfirmed;

  /** Whether the load was {@link Loaded#isNew}, and nothing has been written. */
  private boolean isNameNew;

  /**
   * The same for this activation and those from which it has moved. It follows a moved checkpoint.
   */
  private boolean isNameUnused;

  private CheckpointSession(ActorContext<?, ?> context) {
    this.context = context;
    claim = context.getLocal(StoreClaim.class, StoreClaim::new);
    claim.checker = this::checkClaimBeforeMessages;
    claim.periodicChecker = this::checkClaimOnce;
    claim.moveListener = this::prepareMove;
    decision = StoreClaim.getDiscardDecision(context);
    decodeClaimSuffix();
    writer =
        new Writer(
            context.getSelf().kind().name(),
            context.getSelf().getName(),
            context.getFencingToken(),
            1 + (int) Long.remainderUnsigned(context.getRandom().nextLong(), Writer.MAX_CLAIM_ID));
  }

  static CheckpointSession of(ActorContext<?, ?> context) {
    return context.getLocal(CheckpointSession.class, () -> new CheckpointSession(context));
  }

  /** Makes one attempt to load; {@code onLoaded} receives null for an absent checkpoint. */
  void load(
      byte[] schema,
      BiConsumer<byte @Nullable [], StateRewriter> onLoaded,
      Consumer<String> onFailure) {
    StoreClaim.checkAccess(context);
    beginRestore();
    context.runEffect(
        CheckpointStore.LOAD,
        writer,
        outcome -> {
          if (!(outcome instanceof Outcome.Ok<Loaded> ok)) {
            onFailure.accept(describeFailure(outcome));
          } else if (checkOwner(ok.value())) {
            boolean isAbsent = ok.value().state() == null;
            isNameNew = (ok.value().isNew() || (isNameUnused && isAbsent)) && sequence == 0;
            setNameUnused(isNameNew);
            onLoaded.accept(ok.value().state(), inspectState(ok.value().state(), schema));
          }
        });
  }

  /** Returns the rewriter of a restored state, whose unknown components later writes keep. */
  StateRewriter inspectState(byte @Nullable [] state, byte[] schema) {
    StateRewriter loaded = new StateRewriter(state, schema, decision);
    setRestoredRewriter(rewriter == null || !rewriter.hasSchema(schema) ? loaded : rewriter);
    return loaded;
  }

  boolean isNameNew() {
    return isNameNew;
  }

  boolean isNameUnused() {
    return isNameUnused;
  }

  void setNameUnused(boolean isUnused) {
    if (isUnused != isNameUnused) {
      isNameUnused = isUnused;
      encodeClaim(decodeTokens());
    }
  }

  int getClaimId() {
    return writer.claimId();
  }

  long getWriteCount() {
    return sequence;
  }

  boolean isMovedStateSaved() {
    return isMovedStateSaved;
  }

  void setMovedStateSaved(boolean isSaved) {
    if (isSaved != isMovedStateSaved) {
      isMovedStateSaved = isSaved;
      encodeClaim(decodeTokens());
    }
  }

  byte[] getMovedCheckpoint() {
    return movedCheckpoint;
  }

  void setMovedCheckpoint(byte[] bytes) {
    if (bytes.length > 0 || movedCheckpoint.length > 0) {
      movedCheckpoint = bytes;
      encodeClaim(decodeTokens());
    }
  }

  /** Leaves the last state of this activation, which is ending, to {@link RetainedSaves}. */
  void retainState(@Nullable StoredState state, @Nullable WakeUp wakeUp) {
    sequence++;
    context.runEffect(StoreEffects.RETAIN, createRetainedWrite(state, wakeUp), unused -> {});
  }

  /**
   * The same for an activation that continues. It reuses the latest write's sequence, because the
   * store would reject that write after a higher one, and so stop the activation.
   */
  void retainRunningState(@Nullable StoredState state, @Nullable WakeUp wakeUp) {
    sequence = Math.max(1, sequence);
    context.runEffect(
        StoreEffects.RETAIN_RUNNING, createRetainedWrite(state, wakeUp), unused -> {});
  }

  private StoreEffects.MovedWrite createRetainedWrite(
      @Nullable StoredState state, @Nullable WakeUp wakeUp) {
    return new StoreEffects.MovedWrite(
        isClaimConfirmed ? new long[0] : listSourceTokens(),
        encodeWrite(state, wakeUp),
        rewriter != null || state == null);
  }

  /** Removes the row of a name that has only been read. No call may follow. */
  void releaseUnusedClaim() {
    if (isNameNew) {
      context.runEffect(StoreEffects.RELEASE, writer, unused -> {});
    }
  }

  /** Replaces {@link #checkClaim}. */
  void setClaimChecker(Runnable checker) {
    claim.checker = checker;
  }

  /**
   * Stops the activation unless it, or the source of its moved state, holds the claim. {@code
   * callback} receives each failure of the store, and at last null.
   */
  void checkClaim(WriteCallback callback) {
    attemptCheck(Checkpoints.MIN_RETRY_NANOS, callback);
  }

  /** A plain actor decides by itself what waits in an outage, so the hold is brief. */
  private void checkClaimBeforeMessages() {
    Cancellable hold = context.holdMessages();
    Cancellable timer = context.schedule(MAX_CHECK_HOLD_NANOS, (StoreClaim.Task) hold::cancel);
    checkClaim(
        failure -> {
          timer.cancel();
          hold.cancel();
        });
  }

  private void checkClaimOnce() {
    claim.backgroundCallCount++;
    if (!tryCheckClaim(failure -> claim.backgroundCallCount--)) {
      claim.backgroundCallCount--;
    }
  }

  private void attemptCheck(long retryNanos, WriteCallback callback) {
    StoreClaim.Task retry =
        () -> attemptCheck(Math.min(2 * retryNanos, Checkpoints.MAX_RETRY_NANOS), callback);
    boolean isStarted =
        tryCheckClaim(
            failure -> {
              if (failure != null) {
                context.schedule(retryNanos, retry);
              }
              callback.complete(failure);
            });
    if (!isStarted) {
      context.schedule(retryNanos, retry);
    }
  }

  /** Makes one attempt, unless the store may not have this activation's first claim yet. */
  private boolean tryCheckClaim(WriteCallback callback) {
    long[] sourceTokens = listSourceTokens();
    boolean hasSource = sourceTokens.length > 0;
    if (decodeTokens().length == 0 || (hasSource && sourceTokens[0] < 0)) {
      callback.complete(null); // The state in memory continues no checkpoint.
      return true;
    } else if (!isClaimConfirmed && !hasSource) {
      return false;
    }
    context.runEffect(
        StoreEffects.CHECK_CLAIM,
        new StoreEffects.MovedWrite(
            hasSource ? beginClaim() : decodeTokens(), new Write(writer, 0, null), true),
        outcome -> {
          if (!(outcome instanceof Outcome.Ok<Boolean> ok)) {
            callback.complete(describeFailure(outcome));
          } else if (ok.value()) {
            callback.complete(null);
          } else {
            claim.stopAsFenced(context);
          }
        });
    return true;
  }

  StoredState addUnknownComponents(StoredState state) {
    StoredState stamped = state.withDecision(decision);
    return rewriter == null ? stamped : rewriter.rewrite(stamped);
  }

  void discardUnknownComponents() {
    setRestoredRewriter(StateRewriter.createEmpty());
  }

  /** Records that the state in memory lacks the unknown components of {@code restored}. */
  private void setRestoredRewriter(StateRewriter restored) {
    rewriter = restored;
    isRestored = true;
    restorerHash = restored.computeRestorerHash(movedSchema);
    encodeClaim(decodeTokens());
  }

  /** See {@link StoreClaim#moveListener}. */
  private @Nullable UnknownComponents prepareMove(byte[] schema) {
    movedSchema = schema;
    // A typed state that has only moved here moves on with the components that it arrived with.
    if (rewriter == null || (!isRestored && schema.length > 0)) {
      return null;
    }
    StateRewriter restored = rewriter;
    setRestoredRewriter(restored);
    return restored.findMovableComponents(schema);
  }

  void checkRewritable() {
    if (rewriter != null) {
      rewriter.checkRewritable();
    }
  }

  /** Throws if a write of {@code state} could never succeed. */
  void checkWritable(StoredState state, @Nullable WakeUp wakeUp) {
    StoredState merged = addUnknownComponents(state);
    long maxBytes = StoreClaim.getMaxWriteBytes(context);
    // The exact size costs two more copies, so it is computed only near the limit.
    if (merged.value().length + merged.reminders().length + merged.streams().getLength()
        > maxBytes / 2) {
      Write write = new Write(writer, sequence + 1, merged.toBytes(), wakeUp);
      byte[] encoded =
          CodecInterceptor.runUnobserved(
              () -> Codecs.toBytes(CheckpointStore.SAVE.inputCodec(), write));
      if (encoded.length > maxBytes) {
        throw new IllegalArgumentException(TOO_LARGE);
      }
    }
  }

  /** Writes {@code state} and {@code wakeUp}, for which null means as in {@link Write}. */
  void write(@Nullable StoredState state, @Nullable WakeUp wakeUp, WriteCallback callback) {
    StoreClaim.checkAccess(context);
    if (state == null || state.streams().isDeleted()) {
      discardUnknownComponents();
    }
    checkRewritable();
    isNameNew = false;
    setNameUnused(false);
    waitingState = state;
    waitingWakeUp = wakeUp;
    waitingCallbacks = waitingCallbacks.isEmpty() ? new ArrayList<>(2) : waitingCallbacks;
    waitingCallbacks.add(callback);
    if (!isWriting) {
      startWaitingWrite();
    }
  }

  @Override
  public void onStop() {
    startWaitingWrite();
  }

  @Override
  public byte[] saveSnapshot() {
    WireWriter snapshot =
        new WireWriter()
            .writeVarLong(writer.claimId())
            .writeVarLong(sequence)
            .writeBoolean(rewriter != null && !isNameNew);
    if (isNameNew) {
      snapshot.writeBoolean(true); // Its rewriter is empty. A rewriter's fields must come last.
    } else if (rewriter != null) {
      rewriter.writeSnapshot(snapshot);
    }
    return snapshot.toByteArray();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    WireReader reader = new WireReader().wrap(snapshot);
    writer = new Writer(writer.kind(), writer.name(), writer.fencingToken(), reader.readVarInt());
    sequence = reader.readVarLong();
    isClaimConfirmed = Arrays.equals(decodeTokens(), new long[] {writer.fencingToken()});
    decodeClaimSuffix();
    rewriter = reader.readBoolean() ? StateRewriter.readSnapshot(reader, decision) : null;
    isNameNew = rewriter == null && reader.getRemaining() > 0 && reader.readBoolean();
    rewriter = isNameNew ? StateRewriter.createEmpty() : rewriter;
    waitingCallbacks = List.of();
    isWriting = false;
  }

  private void startWaitingWrite() {
    List<WriteCallback> callbacks = waitingCallbacks;
    StoredState state = waitingState;
    isWriting = !callbacks.isEmpty();
    if (!isWriting) {
      return;
    }
    waitingCallbacks = List.of();
    waitingState = null;
    int sentHash = restorerHash; // A restore may change the field before the result arrives.
    Write write = createWrite(state, waitingWakeUp);
    byte[] schema = state == null ? NO_SCHEMA : state.schema();
    long[] sourceTokens = beginClaim();
    boolean hasMoved = sourceTokens.length > 0;
    Consumer<Outcome<Loaded>> onFirstSaved =
        outcome -> {
          if (!(outcome instanceof Outcome.Ok<Loaded> ok)) {
            completeWrite(outcome, callbacks);
          } else if (checkOwner(ok.value())) {
            handleFirstSaved(
                StateRewriter.createForFirstSave(ok.value().state(), schema, sentHash, decision),
                hasMoved);
            completeWrite(outcome, callbacks);
          }
        };
    if (hasMoved) {
      context.runEffect(
          StoreEffects.TRANSFER_AND_SAVE,
          new StoreEffects.MovedWrite(sourceTokens, write, rewriter != null),
          onFirstSaved);
    } else if (rewriter != null || state == null) {
      context.runEffect(CheckpointStore.SAVE, write, outcome -> handleSaved(outcome, callbacks));
    } else {
      context.runEffect(StoreEffects.LOAD_AND_SAVE, write, onFirstSaved);
    }
  }

  private Write createWrite(@Nullable StoredState state, @Nullable WakeUp wakeUp) {
    sequence++;
    return encodeWrite(state, wakeUp);
  }

  private Write encodeWrite(@Nullable StoredState state, @Nullable WakeUp wakeUp) {
    StoredState sent =
        state != null && rewriter == null ? state.withKeeperHash(restorerHash) : state;
    return new Write(
        writer, sequence, sent == null ? null : addUnknownComponents(sent).toBytes(), wakeUp);
  }

  private void handleSaved(Outcome<Boolean> outcome, List<WriteCallback> callbacks) {
    if (outcome instanceof Outcome.Ok<Boolean> ok && !ok.value()) {
      claim.stopAsFenced(context);
    } else {
      if (outcome instanceof Outcome.Ok) {
        confirmClaim();
      }
      completeWrite(outcome, callbacks);
    }
  }

  /** Throws if the store has written nothing because of {@code loaded}'s conflict. */
  private void handleFirstSaved(StateRewriter loaded, boolean hasMoved) {
    loaded.checkRewritable();
    if (rewriter != null) {
      return;
    }
    if (hasMoved) {
      rewriter = loaded;
    } else {
      setRestoredRewriter(loaded);
    }
  }

  private void completeWrite(Outcome<?> outcome, List<WriteCallback> callbacks) {
    String failure = outcome instanceof Outcome.Ok ? null : describeFailure(outcome);
    startWaitingWrite();
    callbacks.forEach(callback -> callback.complete(failure));
  }

  /**
   * Until its first restore has ended, the state in memory continues no checkpoint. If it moves
   * then, it takes along the negated token, which holds no claim, so no successor can save it over
   * a checkpoint without a restore of its own.
   */
  private void beginRestore() {
    long[] tokens = decodeTokens();
    if (tokens.length == 0) {
      encodeClaim(new long[] {-writer.fencingToken()});
    } else if (tokens[0] > 0) {
      long[] unusedSourceTokens = beginClaim();
    }
  }

  /**
   * Returns the tokens of the predecessors whose claim this activation may take over, oldest first.
   * Its own token joins them, because it may move on before it learns the result. Any of them may
   * hold the claim, so none is dropped before the store has answered.
   */
  private long[] beginClaim() {
    if (isClaimConfirmed) {
      return new long[0];
    }
    long[] sourceTokens = listSourceTokens();
    encodeClaim(
        LongStream.concat(Arrays.stream(sourceTokens), LongStream.of(writer.fencingToken()))
            .toArray());
    return sourceTokens;
  }

  private long[] listSourceTokens() {
    return Arrays.stream(decodeTokens())
        .filter(token -> Math.abs(token) != writer.fencingToken())
        .toArray();
  }

  private void encodeClaim(long[] tokens) {
    WireWriter encoded = new WireWriter(32);
    claim.encoded =
        CodecInterceptor.runUnobserved(
            () -> {
              TOKENS_CODEC.encode(tokens, encoded);
              encoded.writeInt(restorerHash);
              if (isMovedStateSaved || movedCheckpoint.length > 0 || isNameUnused) {
                encoded.writeBoolean(isMovedStateSaved).writeBytes(movedCheckpoint);
                encoded.writeBoolean(isNameUnused);
              }
              return encoded.toByteArray();
            });
  }

  private void decodeClaimSuffix() {
    WireReader reader = new WireReader().wrap(claim.encoded == null ? new byte[0] : claim.encoded);
    if (reader.getRemaining() > 0) {
      long[] unusedTokens = readTokens(reader);
    }
    restorerHash = reader.getRemaining() == 0 ? 0 : reader.readInt();
    isMovedStateSaved = reader.getRemaining() > 0 && reader.readBoolean();
    movedCheckpoint = reader.getRemaining() > 0 ? reader.readBytes() : NO_SCHEMA;
    isNameUnused = reader.getRemaining() > 0 && reader.readBoolean();
  }

  private long[] decodeTokens() {
    return claim.encoded == null ? new long[0] : readTokens(new WireReader().wrap(claim.encoded));
  }

  private static long[] readTokens(WireReader reader) {
    return CodecInterceptor.runUnobserved(() -> TOKENS_CODEC.decode(reader));
  }

  private void confirmClaim() {
    if (!isClaimConfirmed) {
      isClaimConfirmed = true;
      encodeClaim(new long[] {writer.fencingToken()});
    }
  }

  /** Stops the activation unless it holds the claim; its successor then gets a higher token. */
  private boolean checkOwner(Loaded loaded) {
    if (loaded.isOwner()) {
      confirmClaim();
    } else {
      context.raiseFencingTokenFloor(Math.max(0, loaded.fencingToken()));
      claim.stopAsFenced(context);
    }
    return loaded.isOwner();
  }

  /** Returns the cause of a failed call, or fails the actor if no repetition could succeed. */
  static String describeFailure(Outcome<?> outcome) {
    if (outcome instanceof Outcome.Unknown<?> unknown) {
      return unknown.cause();
    }
    Outcome.Refused<?> refused = (Outcome.Refused<?>) outcome;
    if (refused.detail().equals(Call.STORE_BUSY_CAUSE)) {
      return Call.STORE_BUSY_CAUSE;
    }
    Refusal reason = refused.reason();
    if (reason == Refusal.UNKNOWN_KIND) {
      throw new IllegalStateException("this node has no CheckpointStore among its applications");
    }
    if (reason == Refusal.TOO_LARGE) {
      throw new IllegalArgumentException(TOO_LARGE);
    }
    return "the node refused the call to the checkpoint store: " + reason;
  }
}
