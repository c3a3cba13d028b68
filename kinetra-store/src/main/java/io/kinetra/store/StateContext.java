package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.codec.StreamStamp;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that change a durable actor's state, reminders and outbox. The end of the callback
 * writes what they have requested.
 */
abstract class StateContext<S, M, R> extends GatedContext<M, R>
    implements DurableContext<S, M, R>, OutboxSender.Host {
  final DurableState<S> state;
  final CheckpointSession session;
  final StateWriter writer;
  boolean isPersistRequested;
  boolean isDeleteRequested;

  /** Whether the running callback has a {@code setState} that nobody would repeat. */
  boolean isStateSet;

  /** Whether the application has called {@code stop}, which a passivation does not. */
  boolean isStopCalled;

  /** Whether the callbacks that wait behind a failed write run, as part of the stop callback. */
  boolean isEndingBackgroundSaves;

  /** The version at which the latest numbered input or keyed call reached the handler. */
  long inputVersion;

  private @Nullable OutboxSender outboxSender;

  StateContext(
      ActorContext<M, R> context,
      DurableKind.Definition<S, M, R> definition,
      DurableState<S> state) {
    super(context);
    this.state = state;
    session = CheckpointSession.of(context);
    writer =
        new StateWriter(
            context,
            state,
            definition,
            gate,
            this::createWakeUp,
            this::updateGates,
            this::runGuarded);
  }

  abstract CheckpointStore.WakeUp createWakeUp();

  /** Releases whatever the durable version allows. */
  abstract void updateGates();

  /** Runs {@code step}, and fails the actor if it throws. */
  abstract void runGuarded(Runnable step);

  @Override
  public S getState() {
    return state.getValue();
  }

  @Override
  public void persist(S value) {
    replicate(value);
    writer.markPersisted();
  }

  @Override
  public void replicate(S value) {
    beginChange();
    state.setValue(value);
    isPersistRequested = true;
  }

  @Override
  public void setState(S value) {
    beginChange();
    session.checkRewritable();
    state.setValue(value);
    isStateSet = true;
  }

  @Override
  public void deleteState() {
    beginChange();
    state.delete(getWallTime().getEpochSecond());
    writer.markPersisted();
    isDeleteRequested = true;
    isPersistRequested = true;
  }

  @Override
  public void setReminder(String name, Instant dueTime) {
    beginChange();
    requireWakeUps("setReminder");
    state.reminders.set(name, Objects.requireNonNull(dueTime, "dueTime"));
    persistWakeUp();
  }

  @Override
  public void cancelReminder(String name) {
    beginChange();
    if (state.reminders.remove(name)) {
      persistWakeUp();
    }
  }

  @Override
  public SortedMap<String, Instant> getReminders() {
    return state.reminders.copyDueTimes();
  }

  @Override
  public <T> void tellDurably(ActorRef<T, ?> target, T message) {
    beginChange();
    requireWakeUps("tellDurably");
    getOutboxSender()
        .addMessage(target, message, inputWork != null && inputWork.isOfDurableMessage());
    isPersistRequested = true;
  }

  @Override
  public void requireWrite() {
    isPersistRequested = true;
  }

  @Override
  public int getUndeliveredCount(ActorRef<?, ?> target) {
    OutboxStream stream = state.hasOutbox() ? state.getOutbox().findOpenStream(target.key()) : null;
    return stream == null ? 0 : stream.messages.size();
  }

  boolean tryAdvanceEpoch(StreamStamp stamp) {
    return state.tryAdvanceEpoch(stamp, getWallTime().getEpochSecond());
  }

  boolean isSaved() {
    return writer.isSaved();
  }

  byte[] encodeUnsavedState() {
    return writer.encodeUnsavedState();
  }

  @Override
  public void saveInBackground(Consumer<Optional<String>> callback) {
    beginChange();
    keyRollback = null; // This saves changes in place, which have no version.
    Consumer<Optional<String>> bound = countAsPending(bindToInput(callback));
    writer.addBackgroundCallback(
        failure -> {
          Runnable completion = () -> bound.accept(Optional.ofNullable(failure));
          if (isEndingBackgroundSaves) {
            completion.run();
          } else {
            runCallback(completion);
          }
        });
  }

  boolean isReminderNear() {
    return WakeUps.isNear(state.reminders.getEarliestMillis(), getWallTime().toEpochMilli());
  }

  OutboxSender getOutboxSender() {
    if (outboxSender == null) {
      outboxSender = new OutboxSender(context, state, writer, gate, this);
    }
    return outboxSender;
  }

  /**
   * Makes the running callback's outputs wait for the session of every input so far. Any of those
   * may have caused them, through a timer or a field, and an unwritten input is handled again.
   */
  void holdOutputsForInputs() {
    isPersistRequested |=
        inputVersion > Math.max(writer.getRequiredVersion(), writer.getDurableVersion())
            && gate.hasUnsealedOutput();
  }

  void requirePersistedVersion() {
    holdOutputsForInputs();
    if (isDeleteRequested) {
      isDeleteRequested = false;
      session.discardUnknownComponents();
    }
    if (isPersistRequested) {
      isPersistRequested = false;
      writer.requireCurrentVersion();
    }
  }

  /** Keeps the value from before a keyed call, unless an earlier one has kept it. */
  void beginKeyedCall() {
    if (keyRollback == null || !keyRollback.canAddKey(state.getVersion())) {
      keyRollback = new KeyRollback(state.encodeInThreadBuffer());
    }
  }

  void deferKeyedCall(long streamId) {
    if (keyRollback != null) {
      keyRollback.addKey(
          streamId, new EncodedVersion(state.getVersion(), state.encode(), writer.findWakeUp()));
    }
  }

  /** Must precede the sealing of each callback's outputs. */
  void updateKeyRollback() {
    if (keyRollback != null
        && !keyRollback.completeCallback(state.getVersion(), gate.countUnsealedOutputs())) {
      keyRollback = null;
    }
  }

  /** Ends all writes but that of the completed callbacks, without the keys that had no effect. */
  void freezeWriter() {
    EncodedVersion freed =
        keyRollback == null
            ? null
            : keyRollback.encodeWithoutKeys(writer.getRequiredVersion(), state.getVersion() + 1);
    keyRollback = null;
    if (freed != null && freed.isWritable(session)) {
      writer.setCompleted(freed);
    }
    writer.freeze();
  }

  long getBlockerMask() {
    return outboxSender == null ? 0 : outboxSender.getBlockerMask();
  }

  void requireWakeUps(String methodName) {
    if (!StoreClaim.hasWakeUps(context)) {
      throw new UnsupportedOperationException(
          methodName + " needs a CheckpointStore that implements takeWakeUps");
    }
  }

  void persistWakeUp() {
    state.markWakeUpChanged();
    isPersistRequested = true;
  }
}
