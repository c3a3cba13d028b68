package io.kinetra.core.data.migration;

import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.registry.Registration;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Envelope;
import org.jspecify.annotations.Nullable;

/** The data loop's record of an activation, as far as moves are concerned. */
public abstract class MovableActor extends Registration {
  @Nullable Departure departure;

  @Nullable Watermarks watermarks;

  protected MovableActor(ActorKey key) {
    super(key);
  }

  public abstract String getKindName();

  public abstract boolean isRunning();

  /**
   * Asks the running actor to stop after the messages that it has received. It answers through
   * {@link Departures#handleEnd} or {@link Departures#handleDecline}.
   */
  protected abstract void requestHandOver(HandOverRequest request);

  /** Passes a message that was buffered to the actor, which has not ended. */
  protected abstract void deliverBuffered(BufferedMessage message);

  public final boolean isInTransit() {
    return departure != null;
  }

  /**
   * Returns whether messages must go to {@link DepartureBuffers#tryBuffer}, although the actor
   * runs.
   */
  public final boolean isHoldingMessages() {
    return departure != null && departure.phase == Departure.Phase.STOPPING;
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
}
