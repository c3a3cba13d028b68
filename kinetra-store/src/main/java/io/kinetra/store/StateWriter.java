package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.ReplicaEffects.StoreWait;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.actor.Tracing;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.store.CheckpointStore.WakeUp;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes versions of a {@link DurableState} durable. One write is in flight, and the next one takes
 * all changes made meanwhile. The actor does not move while a required version is not durable.
 *
 * <p>A replicated actor's version is durable once it is copied, unless it has a {@code persist}. A
 * write for which only a stream waits, and a copy behind a {@code persist}, run beside the others.
 */
final class StateWriter {
  static final String NO_ANSWER = "the checkpoint store does not answer";

  private static final String NO_COPY = "neither a backup nor the checkpoint store answers";

  /** Leaves half of the promised 0.5 s to the write that is in flight, and to the network. */
  private static final long COPY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int TIMER_FLAG = 1;
  private static final int COPY_TIMER_FLAG = 2;
  private static final int DOUBT_FLAG = 4;

  private final ActorContext<?, ?> context;
  private final DurableState<?> state;
  private final OutputGate gate;
  private final boolean isRestarted;
  private final boolean isReplicated;
  private final Supplier<WakeUp> wakeUpSource;
  private final Runnable listener;
  private final Consumer<Runnable> guard;
  private final CheckpointSession session;
  private final StoreClaim claim;
  private List<CheckpointSession.WriteCallback> backgroundCallbacks = List.of();
  private @Nullable Cancellable migrationHold;

  /** The required version until it is durable. A later callback may change the value, and throw. */
  private @Nullable EncodedVersion pending;

  /** What the latest callback with a {@code setState} has left, unless a later write has that. */
  private @Nullable EncodedVersion completed;

  /** The saved state as a further version, if the store may lack it and nothing has changed it. */
  private @Nullable EncodedVersion doubted;

  private @Nullable WriteSpans spans;
  private String failure = NO_ANSWER;
  private long requiredVersion;
  private long durableVersion;

  /** The latest version for which a replicated actor's copy is not enough. */
  private long persistedVersion;

  /** The same, without the running callback. */
  private long requiredPersistedVersion;

  /** The latest version that the store is known to have. */
  private long storedVersion;

  /** The latest version of a replicated actor that a stream needs in the store. */
  private long streamVersion;

  /** The latest version that a replicated actor has passed to its node. */
  private long sentVersion;

  /** The latest version that confirms an input or advances the outbox. No output waits for it. */
  private long requestedVersion;

  /** The latest such version whose write starts without a delay. */
  private long urgentVersion;

  private long waitStartNanos;
  private long retryNanos = Checkpoints.MIN_RETRY_NANOS;
  private long streamRetryNanos = Checkpoints.MIN_RETRY_NANOS;
  private boolean isBusy;
  private boolean isSavingStreams;
  private boolean isOverdue;
  private boolean isTimerArmed;
  private boolean isCopyTimerArmed;
  private boolean isFrozen;

  /**
   * {@code listener} runs when the durable version rises or the store becomes overdue. {@code
   * guard} runs a step that encodes the state, and handles its exception.
   */
  StateWriter(
      ActorContext<?, ?> context,
      DurableState<?> state,
      DurableKind.Definition<?, ?, ?> definition,
      OutputGate gate,
      Supplier<WakeUp> wakeUpSource,
      Runnable listener,
      Consumer<Runnable> guard) {
    this.guard = guard;
    this.gate = gate;
    this.context = context;
    this.state = state;
    isRestarted = definition.isRestarted();
    isReplicated = definition.isReplicated();
    this.wakeUpSource = wakeUpSource;
    this.listener = listener;
    session = CheckpointSession.of(context);
    claim = context.getLocal(StoreClaim.class, StoreClaim::new);
  }

  long getRequiredVersion() {
    return requiredVersion;
  }

  long getDurableVersion() {
    return durableVersion;
  }

  long getStoredVersion() {
    return storedVersion;
  }

  /** Returns the store's fault if a required version has waited too long, or else null. */
  @Nullable String findOverdueCause() {
    if (!isOverdue) {
      return null;
    }
    return isReplicated && !needsStore() && failure.equals(NO_ANSWER) ? NO_COPY : failure;
  }

  String getFailure() {
    return failure;
  }

  boolean hasPendingVersion() {
    return pending != null;
  }

  /** Returns whether an exception of the running callback would have to wait for a write. */
  boolean hasUnsavedCallback() {
    return pending != null || completed != null || doubted != null;
  }

  /** Makes the current version one that is written until it is durable; throws if none can be. */
  void requireCurrentVersion() {
    if (isFrozen) {
      throw new IllegalStateException("the state of a callback that has thrown must not be saved");
    }
    if (state.getVersion() > Math.max(requiredVersion, durableVersion)) {
      setPending(encodeCurrentVersion());
    }
    requiredVersion = state.getVersion();
    requiredPersistedVersion = persistedVersion;
    setCompleted(null);
  }

  /**
   * Encodes the current version without a write, because a later callback may change the value in
   * place, and throw.
   */
  void keepCurrentVersion() {
    if (state.getVersion() > Math.max(requiredVersion, durableVersion)) {
      setCompleted(new EncodedVersion(state.getVersion(), state.encode(), findWakeUp()));
    }
  }

  /** Makes a move or an exception write the state again, although it is saved. */
  void markSaveInDoubt() {
    claim.isSaveInDoubt = true;
    if (doubted == null && !isFrozen && isSaved()) {
      doubted = new EncodedVersion(durableVersion + 1, state.encode(), findWakeUp());
    }
    keepDoubtfulChanges();
  }

  /** No output waits for a change of the streams, so only this encodes the state that has it. */
  private void keepDoubtfulChanges() {
    if (claim.isSaveInDoubt && !isFrozen && pending == null && completed == null) {
      keepCurrentVersion();
    }
  }

  void setCompleted(@Nullable EncodedVersion next) {
    if (completed != null) {
      DurableState.recycle(completed.state());
    }
    completed = next;
  }

  /**
   * Lets the next flush write {@code version}, at once if {@code isUrgent}, and else after a delay
   * that collects further changes.
   */
  void requestVersion(long version, boolean isUrgent) {
    requestedVersion = Math.max(requestedVersion, version);
    urgentVersion = isUrgent ? Math.max(urgentVersion, version) : urgentVersion;
  }

  /** Lets the next flush write {@code version} to the store, for which no output or copy waits. */
  void requestStore(long version) {
    if (isReplicated) {
      streamVersion = Math.max(streamVersion, version);
    } else {
      requestVersion(version, true);
    }
  }

  /** Makes the next required version wait for all of {@link #requestStore}. */
  void persistStreams() {
    if (streamVersion > storedVersion) {
      state.markStreamsChanged();
      markPersisted();
    }
  }

  /** Makes a replicated actor's next required version wait for the store too. */
  void markPersisted() {
    persistedVersion = state.getVersion();
  }

  /** Writes the state to the store again, which checks the claim. All outputs wait for that. */
  void requireStore() {
    state.markSessionsChanged();
    markPersisted();
    requireCurrentVersion();
  }

  private boolean needsStore() {
    return persistedVersion > durableVersion;
  }

  private StoreWait selectStoreWait(boolean isBackgroundSave) {
    if (needsStore()) {
      return StoreWait.PERSIST;
    }
    return isBackgroundSave ? StoreWait.BACKGROUND : StoreWait.NONE;
  }

  /** Requires what the completed callbacks have left, and excludes all else from further writes. */
  void freeze() {
    completed = completed == null && pending == null ? doubted : completed;
    doubted = null;
    if (completed != null && completed.isWritable(session)) {
      setPending(completed);
      requiredVersion = completed.version();
    }
    completed = null;
    isFrozen = true;
    persistedVersion = requiredPersistedVersion;
    urgentVersion = 0;
    streamVersion = 0;
    backgroundCallbacks = List.of();
  }

  boolean isSaved() {
    return isFrozen ? pending == null : durableVersion == state.getVersion();
  }

  /**
   * Returns what a successor must write before it restores, or no bytes. A replicated actor's node
   * passes its state on.
   */
  byte[] encodeUnsavedState() {
    boolean isRepeated = isSaved() && claim.isSaveInDoubt && !isFrozen;
    if ((isSaved() && !isRepeated) || isReplicated) {
      return new byte[0];
    }
    StoredState unsaved = isRepeated ? state.encode() : encodeCurrentVersion().state();
    if (isRepeated && !new EncodedVersion(0, unsaved, null).isWritable(session)) {
      return new byte[0];
    }
    session.setMovedStateSaved(isRepeated);
    return session
        .addUnknownComponents(unsaved == null ? state.encodeInitialValue() : unsaved)
        .toBytes();
  }

  void addBackgroundCallback(CheckpointSession.WriteCallback callback) {
    backgroundCallbacks = backgroundCallbacks.isEmpty() ? new ArrayList<>(1) : backgroundCallbacks;
    backgroundCallbacks.add(callback);
  }

  /** Removes the callbacks for which no write has started. Each task passes one the last fault. */
  List<Runnable> takeBackgroundCallbacks() {
    List<CheckpointSession.WriteCallback> callbacks = backgroundCallbacks;
    backgroundCallbacks = List.of();
    return callbacks.stream().<Runnable>map(callback -> () -> callback.complete(failure)).toList();
  }

  /**
   * Starts the next write if one is needed; it must not run inside a callback that may yet throw.
   */
  void flush() {
    if (Tracing.getTrace(context) == null) {
      startNeededWrites();
      return;
    }
    long version = Math.max(requiredVersion, urgentVersion);
    if (version > durableVersion) {
      spans = Objects.requireNonNullElseGet(spans, WriteSpans::new);
      spans.startWait(context, isReplicated && !needsStore() ? "replicate" : "save", version);
    }
    Tracing.runInTrace(context, null, this::startNeededWrites);
  }

  private void startNeededWrites() {
    doubted = isSaved() ? doubted : null;
    keepDoubtfulChanges();
    boolean isRequired = requiredVersion > durableVersion;
    if (isRequired && migrationHold == null) {
      migrationHold = context.holdMigration();
      claim.isHoldingMigration = true;
      waitStartNanos = context.getNanoTime();
      armTimer();
    }
    if (isReplicated && !backgroundCallbacks.isEmpty()) {
      startBackgroundSave();
    }
    // The write of a persist takes the streams along.
    if (streamVersion > storedVersion && !isSavingStreams && !needsStore()) {
      saveStreams();
    }
    if (!isBusy
        && (isRequired || urgentVersion > durableVersion || !backgroundCallbacks.isEmpty())) {
      startWrite();
    } else if ((isReplicated || requestedVersion > durableVersion) && !isSaved()) {
      armCopyTimer();
    }
  }

  /** It runs beside a replicated actor's other writes, which must not wait for the store. */
  private void startBackgroundSave() {
    EncodedVersion encoded = encodeCurrentVersion();
    List<CheckpointSession.WriteCallback> callbacks = backgroundCallbacks;
    backgroundCallbacks = List.of();
    sendToNode(
        encoded,
        selectStoreWait(/* isBackgroundSave= */ true),
        /* isUrgent= */ false,
        cause -> callbacks.forEach(callback -> callback.complete(cause)));
  }

  private void saveStreams() {
    long version = state.getVersion();
    isSavingStreams = true;
    sendInBackground(
        StoreWait.BACKGROUND,
        cause -> {
          if (cause == null) {
            storedVersion = Math.max(storedVersion, version);
            streamRetryNanos = Checkpoints.MIN_RETRY_NANOS;
            listener.run();
            resumeStreamSaves();
          } else {
            context.runAsStart(
                () ->
                    context.schedule(streamRetryNanos, (StoreClaim.Task) this::resumeStreamSaves));
            streamRetryNanos = Math.min(2 * streamRetryNanos, Checkpoints.MAX_RETRY_NANOS);
          }
        });
  }

  private void resumeStreamSaves() {
    isSavingStreams = false;
    guard.accept(this::flush);
  }

  /** Sends the current version in a call for which no move waits, since a successor repeats it. */
  private void sendInBackground(StoreWait storeWait, CheckpointSession.WriteCallback callback) {
    sendToNode(
        encodeCurrentVersion(),
        storeWait,
        gate.hasReply(),
        cause -> {
          claim.backgroundCallCount--;
          callback.complete(cause);
        });
    claim.backgroundCallCount++;
  }

  private void sendToNode(
      EncodedVersion encoded,
      StoreWait storeWait,
      boolean isUrgent,
      CheckpointSession.WriteCallback callback) {
    sentVersion = Math.max(sentVersion, encoded.version());
    ReplicaSession.write(context, encoded, storeWait, isUrgent, callback);
    recycleUnlessPending(encoded);
  }

  private void armCopyTimer() {
    if (!isCopyTimerArmed) {
      isCopyTimerArmed = true;
      context.runAsStart(() -> context.schedule(COPY_DELAY_NANOS, new CopyTask()));
    }
  }

  /** A replay tells the timers of a snapshot apart by the classes of their callbacks. */
  private final class CopyTask implements StoreClaim.Task {
    @Override
    public void run() {
      guard.accept(StateWriter.this::copyChanges);
    }
  }

  private void copyChanges() {
    isCopyTimerArmed = false;
    if (!isBusy && !isSaved()) {
      startWrite();
    } else if (isReplicated && !isFrozen && needsStore() && state.getVersion() > sentVersion) {
      // The write in flight may wait for the store. This one makes no version durable.
      sendInBackground(
          persistedVersion > sentVersion ? StoreWait.PERSIST : StoreWait.NONE, cause -> {});
    }
  }

  /** Writes the current version, even behind a write in flight. */
  void startWrite() {
    EncodedVersion encoded = encodeCurrentVersion();
    long version = encoded.version();
    isBusy = true;
    List<CheckpointSession.WriteCallback> callbacks = backgroundCallbacks;
    backgroundCallbacks = List.of();
    StoreWait storeWait = selectStoreWait(!callbacks.isEmpty());
    CheckpointSession.WriteCallback completion =
        cause -> {
          if (cause == null && (!isReplicated || storeWait != StoreWait.NONE)) {
            storedVersion = Math.max(storedVersion, version);
          }
          handleResult(version, cause);
          callbacks.forEach(callback -> callback.complete(cause));
        };
    if (isReplicated) {
      sendToNode(encoded, storeWait, gate.hasReply(), completion);
    } else {
      session.write(encoded.state(), encoded.wakeUp(), completion);
    }
  }

  private void setPending(@Nullable EncodedVersion next) {
    EncodedVersion previous = pending;
    pending = next;
    if (previous != null) {
      recycleUnlessPending(previous);
    }
  }

  /** A replicated actor's write copies the state at once, whereas a session may keep it. */
  private void recycleUnlessPending(EncodedVersion encoded) {
    if (isReplicated && (pending == null || pending.version() != encoded.version())) {
      DurableState.recycle(encoded.state());
    }
  }

  EncodedVersion encodeCurrentVersion() {
    if (isFrozen) {
      return Objects.requireNonNull(pending, "a frozen writer has no version to write");
    }
    WakeUp wakeUp = findWakeUp();
    if (pending != null && pending.version() == state.getVersion()) {
      return new EncodedVersion(pending.version(), pending.state(), wakeUp);
    }
    StoredState stored = state.encode();
    EncodedVersion encoded = new EncodedVersion(state.getVersion(), stored, wakeUp);
    encoded.checkWritable(session);
    return encoded;
  }

  /** Returns null if a write need not change the wake-up. */
  @Nullable WakeUp findWakeUp() {
    // An unchanged wake-up is repeated, because a rollback of the store may have taken it back.
    boolean needsWakeUp =
        state.getWakeUpVersion() > durableVersion
            || isRestarted
            || (state.hasOutbox()
                && state.getOutbox().needsRenewal(context.getWallTime().toEpochMilli()))
            || state.reminders.findEarliest() != null;
    return needsWakeUp ? wakeUpSource.get() : null;
  }

  /** Returns whether no write is in flight or waits for a retry. */
  boolean isIdle() {
    return !isBusy
        && !isSavingStreams
        && migrationHold == null
        && requestedVersion <= durableVersion
        && streamVersion <= storedVersion;
  }

  /** Requires {@link #isIdle}. */
  void writeSnapshot(WireWriter snapshot) {
    snapshot
        .writeVarLong(requiredVersion)
        .writeVarLong(durableVersion)
        .writeByte(
            (isTimerArmed ? TIMER_FLAG : 0)
                | (isCopyTimerArmed ? COPY_TIMER_FLAG : 0)
                | (claim.isSaveInDoubt ? DOUBT_FLAG : 0));
  }

  /** Reverses {@link #writeSnapshot}. */
  void readSnapshot(WireReader snapshot) {
    requiredVersion = snapshot.readVarLong();
    durableVersion = snapshot.readVarLong();
    backgroundCallbacks = List.of();
    int flags = snapshot.readUnsignedByte();
    claim.isSaveInDoubt = false;
    doubted = null;
    if ((flags & DOUBT_FLAG) != 0) {
      markSaveInDoubt();
    }
    if ((flags & TIMER_FLAG) != 0) {
      waitStartNanos = context.getNanoTime();
      armTimer();
    }
    persistedVersion = 0;
    requiredPersistedVersion = 0;
    storedVersion = durableVersion;
    streamVersion = 0;
    if ((flags & COPY_TIMER_FLAG) != 0) {
      armCopyTimer();
    }
  }

  private void handleResult(long version, @Nullable String cause) {
    if (cause != null) {
      failure = cause;
      context.schedule(retryNanos, (StoreClaim.Task) this::resumeWriting);
      retryNanos = Math.min(2 * retryNanos, Checkpoints.MAX_RETRY_NANOS);
      return;
    }
    durableVersion = Math.max(durableVersion, version);
    if (spans != null) {
      spans.endWaits(durableVersion, null);
    }
    if (completed != null && completed.version() <= durableVersion) {
      setCompleted(null);
    }
    if (version >= requiredVersion) {
      setPending(null);
    }
    claim.isSaveInDoubt = false;
    doubted = null;
    failure = NO_ANSWER;
    isOverdue = false;
    retryNanos = Checkpoints.MIN_RETRY_NANOS;
    if (migrationHold != null) {
      migrationHold.cancel();
      migrationHold = null;
      claim.isHoldingMigration = false;
    }
    listener.run();
    resumeWriting();
  }

  private void resumeWriting() {
    isBusy = false;
    guard.accept(this::flush);
  }

  /** One timer serves many writes, so that a busy actor does not start and cancel one for each. */
  private void armTimer() {
    if (!isTimerArmed) {
      isTimerArmed = true;
      long delayNanos =
          waitStartNanos + StoreClaim.getTimeouts(context).getWriteNanos() - context.getNanoTime();
      // The timer outlasts its write, and must not keep the actor from moving.
      context.runAsStart(() -> context.schedule(delayNanos, (StoreClaim.Task) this::checkOverdue));
    }
  }

  private void checkOverdue() {
    isTimerArmed = false;
    if (migrationHold == null) {
      return;
    }
    if (context.getNanoTime() - waitStartNanos < StoreClaim.getTimeouts(context).getWriteNanos()) {
      armTimer();
    } else {
      isOverdue = true;
      if (spans != null) {
        spans.endWaits(Long.MAX_VALUE, failure);
      }
      listener.run();
    }
  }
}
