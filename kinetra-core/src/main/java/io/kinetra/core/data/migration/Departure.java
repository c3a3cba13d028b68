package io.kinetra.core.data.migration;

import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.data.routing.OutputLog;
import io.kinetra.core.data.routing.SendBarrier;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of one attempt to move an actor away; {@link Departures} advances it. */
final class Departure implements Transit {
  /**
   * Transitions follow the declaration order, except that a decline or a stop can end an attempt
   * early, and a rejection leads from OFFERED back to FLUSHED.
   */
  enum Phase {
    /** The actor runs, and its output is logged. */
    PREPARING,
    /** Its messages are buffered, and it has been asked to stop. */
    STOPPING,
    /** It has stopped, and its last output is on the way. */
    STOPPED,
    /** Its last output has been handled. */
    FLUSHED,
    /** {@link #targetSlot} has its state, and may be running it. */
    OFFERED,
    /** The target was evicted before it answered, and its lease may not have expired yet. */
    ORPHANED
  }

  final MovableActor actor;
  final MoveCause cause;
  final HandOverRequest request;
  final Consumer<MoveResult> listener;
  final OutputLog outputs;
  final MessageBuffer messages = new MessageBuffer();
  final IntSet rejectingSlots = new IntArraySet(0);
  private final BufferBudget budget;

  Phase phase = Phase.PREPARING;
  int targetSlot;
  int targetGeneration;

  /** When the actor's messages began to be buffered. */
  long stopNanos;

  /** The view in which the state was sent to {@link #targetSlot}. */
  int offerViewNumber;

  /** For ORPHANED, the time after which the target runs no actor. */
  long fenceNanos;

  byte @Nullable [] state;
  @Nullable String loss;
  @Nullable MoveResult declineResult;
  @Nullable SendBarrier barrier;

  Departure(
      MovableActor actor,
      MoveCause cause,
      HandOverRequest request,
      Consumer<MoveResult> listener,
      OutputLog outputs,
      BufferBudget budget) {
    this.actor = actor;
    this.cause = cause;
    this.request = request;
    this.listener = listener;
    this.outputs = outputs;
    this.budget = budget;
  }

  int getStateLength() {
    return state == null ? 0 : state.length;
  }

  boolean handleStop(byte @Nullable [] savedState, @Nullable String stopLoss) {
    if (phase != Phase.STOPPING) {
      return false;
    }
    phase = Phase.STOPPED;
    state = savedState;
    loss = stopLoss;
    return true;
  }

  void handleDecline(MoveResult result) {
    declineResult = result;
  }

  @Override
  public boolean isHoldingMessages() {
    return phase != Phase.PREPARING;
  }

  /** Returning the message instead could deadlock, because a barrier may be waiting for it. */
  @Override
  public boolean tryBuffer(int slot, Envelope envelope) {
    return (phase == Phase.STOPPING || phase == Phase.STOPPED || phase == Phase.FLUSHED)
        && budget.tryAdd(messages, slot, envelope);
  }

  @Override
  public int getRedirectSlot() {
    return phase == Phase.OFFERED ? targetSlot : -1;
  }
}
