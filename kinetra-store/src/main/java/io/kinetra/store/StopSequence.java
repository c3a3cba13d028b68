package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.StoreClaim;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Ends a durable actor, by its own decision or the runtime's. It runs {@code onStop} once, and sees
 * to it that the last changes reach the store or the successor before the last outputs leave.
 */
final class StopSequence<S, M, R> {
  /** How long a move or a shutdown waits for the write that the stop callback's outputs need. */
  private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Transitions follow the declaration order. */
  private enum Step {
    BEFORE_CALLBACK,
    AFTER_CALLBACK,
    /** The runtime repeats {@link #handleStop} once the callback's changes are durable. */
    POSTPONED
  }

  private final RestoredActor<S, M, R> owner;
  private final ActorContext<M, R> context;
  private final DurableState<S> state;
  private final StateWriter writer;
  private final OutputGate gate;
  private final StoreClaim claim;
  private Step step = Step.BEFORE_CALLBACK;
  private long requiredVersion;

  StopSequence(RestoredActor<S, M, R> owner) {
    this.owner = owner;
    context = owner.context;
    state = owner.state;
    writer = owner.writer;
    gate = owner.gate;
    claim = owner.claim;
  }

  boolean isPostponed() {
    return step == Step.POSTPONED;
  }

  /** Makes the actor's own stop wait for {@code version}, even if it is an output already. */
  void requireVersion(long version) {
    requiredVersion = version;
  }

  /** Makes the actor's own stop the last output of the running callback. */
  void addStopOutput() {
    // A near reminder's wake-up may have been taken, and found this activation running.
    // An earlier release may have restarted this kind, and its wake-up would outlast the stop.
    if (owner.definition.isRestarted()
        || owner.isReminderNear()
        || (owner.isStopCalled
            && !owner.definition.isReplicated()
            && !CheckpointSession.of(context).isNameNew())) {
      owner.persistWakeUp();
    }
    if (owner.isStopCalled || owner.isDormant()) {
      state.setStopState(StopState.STOPPED);
    }
    owner.isPersistRequested |= !writer.isSaved();
    addStep(this::finishStop);
  }

  /**
   * Makes {@code next} an output. After an exception it does not run, because it would save or send
   * what the failed callback has left in memory.
   */
  private void addStep(Runnable next) {
    gate.addOutput(
        () -> {
          if (!owner.isFailing()) {
            next.run();
          }
        },
        null,
        0);
  }

  /** Handles the runtime's stop callback; outputs that cannot leave end with {@code cause}. */
  void handleStop(StopReason reason, String cause) {
    boolean isWaiting = false;
    List<Runnable> backgroundCallbacks =
        isPlanned(reason) && !owner.isEnding() ? writer.takeBackgroundCallbacks() : List.of();
    try {
      // The move has overtaken the actor's own stop, which the successor must finish.
      boolean isStopMoved =
          reason == StopReason.MIGRATED && state.isStopped() && !owner.isFailing();
      if (isStopMoved) {
        state.setStopState(StopState.DORMANT);
      }
      if (reason != StopReason.MIGRATED
          || isStopMoved
          || isPostponed()
          || owner.definition.isReplicated()) {
        saveFinalState(reason); // Before the callback too, which may throw.
      }
      long savedVersion = state.getVersion();
      owner.isEndingBackgroundSaves = true;
      backgroundCallbacks.forEach(Runnable::run);
      owner.isEndingBackgroundSaves = false;
      runStopCallback(reason);
      owner.holdOutputsForInputs();
      if ((state.getVersion() != savedVersion || owner.isPersistRequested) && !owner.isFailing()) {
        saveFinalState(reason);
        isWaiting = tryPostponeStop(reason);
      }
      if (!owner.isFailing() && !owner.isPersistRequested) {
        gate.sealOutputs(writer.getRequiredVersion());
      }
      gate.releaseOutputs(writer.getDurableVersion());
      owner.throwDeferredFailure();
    } finally {
      if (!isWaiting) {
        if (isPlanned(reason) && claim.loss == null && gate.hasCall()) {
          claim.loss = "its last effects or requests never started, because their write was late";
        }
        gate.discardOutputs(cause);
      }
    }
  }

  private static boolean isPlanned(StopReason reason) {
    return reason == StopReason.MIGRATED || reason == StopReason.SHUTDOWN;
  }

  /** Lets the outputs of a stop callback that has persisted wait for its write. */
  private boolean tryPostponeStop(StopReason reason) {
    if (!isPlanned(reason)
        || !owner.isPersistRequested
        || gate.isEmpty()
        || claim.loss != null
        || owner.findOverdueCause() != null) {
      return false;
    }
    step = Step.POSTPONED;
    claim.finalState = null;
    claim.postponeStop(
        stop -> {
          context.schedule(WRITE_TIMEOUT_NANOS, (StoreClaim.Task) stop::run);
          flushBefore(stop);
          owner.updateGates();
        });
    return true;
  }

  private void runStopCallback(StopReason reason) {
    if (step == Step.BEFORE_CALLBACK && !owner.isDormant()) {
      step = Step.AFTER_CALLBACK;
      owner.actor.onStop(owner, reason);
    }
  }

  /** Passes unsaved changes to the successor, or to the node, which repeats a failed write. */
  private void saveFinalState(StopReason reason) {
    claim.loss = null;
    try {
      if (reason == StopReason.MIGRATED) {
        claim.finalState = writer.encodeUnsavedState();
      }
      boolean isWritten =
          reason == StopReason.MIGRATED
              ? owner.definition.isReplicated()
              : reason == StopReason.SHUTDOWN || reason == StopReason.FAILED;
      if (isWritten && !writer.isSaved()) {
        writer.startWrite();
      } else if (reason == StopReason.LOST && isPostponed() && !writer.isSaved()) {
        claim.loss = CheckpointSession.CLAIM_LOST;
      }
    } catch (RuntimeException e) {
      claim.loss = "its last state cannot be written: " + e;
    }
  }

  /**
   * The stop waits for what {@code onStop} changes, because a successor would fence a later write.
   */
  private void finishStop() {
    runStopCallback(StopReason.FINISHED);
    writer.persistStreams(); // A sender whose acknowledgement is dropped would start it again.
    flushBefore(
        state.hasOutbox()
            ? () -> owner.getOutboxSender().finishBefore(() -> flushBefore(this::stopOnceDurable))
            : this::stopOnceDurable);
  }

  private void stopOnceDurable() {
    if (requiredVersion > writer.getDurableVersion()) {
      flushBefore(this::stopOnceDurable);
    } else {
      context.stop();
    }
  }

  /** Runs {@code stop} once the state is durable and all outputs have left. */
  private void flushBefore(Runnable stop) {
    owner.isPersistRequested = true;
    owner.requirePersistedVersion();
    addStep(stop);
    gate.sealOutputs(writer.getRequiredVersion());
    writer.flush();
  }
}
