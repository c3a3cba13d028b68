package io.kinetra.core.data.migration;

import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.registry.Registration;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Envelope;
import org.jspecify.annotations.Nullable;

/** The data loop's record of an activation, as far as moves are concerned. */
public abstract class MovableActor extends Registration {
  @Nullable Transit transit;

  @Nullable Watermarks watermarks;

  protected MovableActor(ActorKey key) {
    super(key);
  }

  public abstract String getKindName();

  public abstract boolean isRunning();

  /**
   * Asks the running actor to stop after the messages that it has received. It answers through
   * {@link #reportStop} or {@link #reportDecline}.
   */
  protected abstract void requestHandOver(HandOverRequest request);

  /** Passes a message that was buffered to the running actor. */
  protected abstract void deliverBuffered(int slot, Envelope envelope);

  public final boolean isInTransit() {
    return transit != null;
  }

  /** Returns whether a message must go to {@link #tryBuffer} although the actor may be running. */
  public final boolean isHoldingMessages() {
    return transit != null && transit.isHoldingMessages();
  }

  /** Keeps a message until the move is over; returns false if it has to be returned instead. */
  public final boolean tryBuffer(int slot, Envelope envelope) {
    return transit != null && transit.tryBuffer(slot, envelope);
  }

  /** Returns the member that has been sent this actor's state, or -1. */
  public final int getRedirectSlot() {
    return transit == null ? -1 : transit.getRedirectSlot();
  }

  /** Notes that the actor sends a message or request to {@code target}. */
  public final void noteOutput(ActorKey target) {
    if (transit instanceof Departure departure) {
      departure.outputs.addName(target);
    }
  }

  /** Notes that the actor sends a reply or an update to the member in {@code slot}. */
  public final void noteOutput(int slot) {
    if (transit instanceof Departure departure) {
      departure.outputs.addSlot(slot);
    }
  }

  /** Returns false if a later message of the caller in {@code slot} has overtaken this one. */
  public final boolean tryAcceptInOrder(View view, int slot, Envelope envelope) {
    if (watermarks == null && !envelope.hasFlag(Envelope.OVERTAKING)) {
      return true;
    }
    Watermarks marks = watermarks == null ? new Watermarks() : watermarks;
    boolean isAccepted = marks.tryAccept(view, slot, envelope);
    watermarks = marks.isEmpty() ? null : marks;
    return isAccepted;
  }

  /**
   * Reports the end of the activation, for any reason and after its last output.
   *
   * @param state its saved state if it stopped with {@code MIGRATED}
   * @param loss what a stop for a move has lost, or null
   * @return whether a move releases the name; otherwise the caller must
   */
  protected final boolean reportStop(byte @Nullable [] state, @Nullable String loss) {
    return transit instanceof Departure departure && departure.handleStop(state, loss);
  }

  /** Reports that the actor keeps running; {@code result} is {@code BUSY} or {@code IMMOVABLE}. */
  protected final void reportDecline(MoveResult result) {
    if (transit instanceof Departure departure) {
      departure.handleDecline(result);
    }
  }
}
