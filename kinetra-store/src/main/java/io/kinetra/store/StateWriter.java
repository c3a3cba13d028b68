package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Cancellable;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.store.CheckpointStore.WakeUp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes versions of a {@link DurableState} durable. One write is in flight, and the next one takes
 * all changes made meanwhile. The actor does not move while a required version is not durable.
 */
final class StateWriter {
  /** Shorter than the default request timeout, so that a caller learns of the store's fault. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  static final String NO_ANSWER = "the checkpoint store does not answer";

  private final ActorContext<?, ?> context;
  private final DurableState<?> state;
  private final Supplier<WakeUp> wakeUpSource;
  private final Runnable listener;
  private final CheckpointSession session;
  private List<CheckpointSession.WriteCallback> backgroundCallbacks = List.of();
  private @Nullable Cancellable migrationHold;
  private String failure = NO_ANSWER;
  private long requiredVersion;
  private long durableVersion;
  private long waitStartNanos;
  private long retryNanos = Checkpoints.MIN_RETRY_NANOS;
  private boolean isBusy;
  private boolean isOverdue;
  private boolean isTimerArmed;

  /** {@code listener} runs when the durable version rises or the store becomes overdue. */
  StateWriter(
      ActorContext<?, ?> context,
      DurableState<?> state,
      Supplier<WakeUp> wakeUpSource,
      Runnable listener) {
    this.context = context;
    this.state = state;
    this.wakeUpSource = wakeUpSource;
    this.listener = listener;
    session = CheckpointSession.of(context);
  }

  long getRequiredVersion() {
    return requiredVersion;
  }

  long getDurableVersion() {
    return durableVersion;
  }

  /** Returns the store's fault if a required version has waited too long, or else null. */
  @Nullable String findOverdueCause() {
    return isOverdue ? failure : null;
  }

  /** Makes the current version one that is written until it is durable. */
  void requireCurrentVersion() {
    requiredVersion = state.getVersion();
  }

  void addBackgroundCallback(CheckpointSession.WriteCallback callback) {
    backgroundCallbacks = backgroundCallbacks.isEmpty() ? new ArrayList<>(1) : backgroundCallbacks;
    backgroundCallbacks.add(callback);
  }

  /**
   * Starts the next write if one is needed; it must not run inside a callback that may yet throw.
   */
  void flush() {
    boolean isRequired = requiredVersion > durableVersion;
    if (isRequired && migrationHold == null) {
      migrationHold = context.holdMigration();
      waitStartNanos = context.getNanoTime();
      armTimer();
    }
    if (!isBusy && (isRequired || !backgroundCallbacks.isEmpty())) {
      startWrite();
    }
  }

  /** Writes the current version, even behind a write in flight. */
  void startWrite() {
    isBusy = true;
    long version = state.getVersion();
    List<CheckpointSession.WriteCallback> callbacks = backgroundCallbacks;
    backgroundCallbacks = List.of();
    session.write(
        state.encode(),
        state.getWakeUpVersion() > durableVersion ? wakeUpSource.get() : null,
        cause -> {
          handleResult(version, cause);
          callbacks.forEach(callback -> callback.complete(cause));
        });
  }

  /** Returns whether no write is in flight or waits for a retry. */
  boolean isIdle() {
    return !isBusy && migrationHold == null;
  }

  /** Requires {@link #isIdle}. */
  void writeSnapshot(WireWriter snapshot) {
    snapshot.writeVarLong(requiredVersion).writeVarLong(durableVersion).writeBoolean(isTimerArmed);
  }

  /** Reverses {@link #writeSnapshot}. */
  void readSnapshot(WireReader snapshot) {
    requiredVersion = snapshot.readVarLong();
    durableVersion = snapshot.readVarLong();
    backgroundCallbacks = List.of();
    if (snapshot.readBoolean()) {
      waitStartNanos = context.getNanoTime();
      armTimer();
    }
  }

  private void handleResult(long version, @Nullable String cause) {
    if (cause != null) {
      failure = cause;
      context.schedule(retryNanos, this::resumeWriting);
      retryNanos = Math.min(2 * retryNanos, Checkpoints.MAX_RETRY_NANOS);
      return;
    }
    durableVersion = version;
    failure = NO_ANSWER;
    isOverdue = false;
    retryNanos = Checkpoints.MIN_RETRY_NANOS;
    if (migrationHold != null) {
      migrationHold.cancel();
      migrationHold = null;
    }
    listener.run();
    resumeWriting();
  }

  private void resumeWriting() {
    isBusy = false;
    flush();
  }

  /** One timer serves many writes, so that a busy actor does not start and cancel one for each. */
  private void armTimer() {
    if (!isTimerArmed) {
      isTimerArmed = true;
      long delayNanos = waitStartNanos + MAX_WAIT_NANOS - context.getNanoTime();
      // The timer outlasts its write, and must not keep the actor from moving.
      context.runAsStart(() -> context.schedule(delayNanos, this::checkOverdue));
    }
  }

  private void checkOverdue() {
    isTimerArmed = false;
    if (migrationHold == null) {
      return;
    }
    if (context.getNanoTime() - waitStartNanos < MAX_WAIT_NANOS) {
      armTimer();
    } else {
      isOverdue = true;
      listener.run();
    }
  }
}
