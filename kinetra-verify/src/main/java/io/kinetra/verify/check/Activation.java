package io.kinetra.verify.check;

import io.kinetra.api.StopReason;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.ReplicaStep.Version;
import io.kinetra.verify.model.Limits;
import org.jspecify.annotations.Nullable;

/**
 * One activation. The node stage and the name stage never run at once, and each has its own fields,
 * because the node stage is up to one batch ahead.
 */
final class Activation {
  static final long NOT_INHERITED = -1;

  final long nameId;
  final long fencingToken;
  final ProcessLife process;
  private final @Nullable String nameText;

  // The node stage's fields.
  boolean isSuspendedOnHost;
  int handledCount;

  /** The messages that its predecessors had counted in the state that they handed over. */
  long inheritedCount = NOT_INHERITED;

  /** The state with which a replicated actor has called {@code stop()}. */
  @Nullable Version finalVersion;

  // The name stage's fields.
  ActorEvent state = ActorEvent.STARTED;
  int generation;
  @Nullable StopReason stopReason;
  long startNanos;
  long stateNanos;

  /** The generation of its latest start or resume, as the node stage knows it. */
  int generationOnHost;

  /** When it was last suspended or ended while it ran; {@link Limits#NEVER} while it runs. */
  long runEndNanos = Limits.NEVER;

  /** When its host first released or offered its name, relative to its stop. */
  ReleaseOrder.Release release = ReleaseOrder.Release.NONE;

  long supersededNanos = Limits.NEVER;
  int successorHost;
  boolean hasEndedBeforeSuccessor;

  /** The next older activation of the name that is still remembered. */
  @Nullable Activation previous;

  /** An older activation, such that all between it and this one have ended. */
  @Nullable Activation previousUnended;

  Activation(Records.Name name, long fencingToken, ProcessLife process) {
    nameId = name.id();
    nameText = name.text();
    this.fencingToken = fencingToken;
    this.process = process;
  }

  int getHost() {
    return process.getNode();
  }

  void markSuperseded(Activation successor) {
    supersededNanos = successor.startNanos;
    successorHost = successor.getHost();
  }

  /**
   * Returns whether {@code successor} started too soon after a move for another to have timed out.
   */
  boolean hasMovedDirectlyTo(Activation successor) {
    return stopReason == StopReason.MIGRATED
        && successor.startNanos - stateNanos < 250 * Limits.MILLISECOND;
  }

  String getName() {
    return new Records.Name(nameId, nameText).format();
  }

  /** Returns whether it has been stopped or told that it lost, at {@link #stateNanos}. */
  boolean hasEnded() {
    return state == ActorEvent.STOPPED || state == ActorEvent.LOST;
  }

  /** Returns the next older activation that has not ended. */
  @Nullable Activation findPreviousUnended() {
    while (previousUnended != null && previousUnended.hasEnded()) {
      previousUnended = previousUnended.previousUnended;
    }
    return previousUnended;
  }

  /** Returns whether it runs: neither its next event, a crash nor a lease expiry has come. */
  boolean isRunning(long nowNanos) {
    return !hasEnded()
        && state != ActorEvent.SUSPENDED
        && process.isAlive(nowNanos)
        && process.isLeased(nowNanos);
  }

  /** Like {@link #isRunning}, for a time before its latest event too. */
  boolean wasRunning(long timeNanos) {
    return timeNanos < runEndNanos && process.isAlive(timeNanos) && process.isLeased(timeNanos);
  }

  @Override
  public String toString() {
    return Records.formatActivation(getHost(), fencingToken);
  }
}
