package io.kinetra.core.data.placement;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.migration.MovableActor;
import org.jspecify.annotations.Nullable;

/** The data loop's record of an activation, as far as placement is concerned. */
public abstract class PlacedActor extends MovableActor {
  /** Null until the actor repeatedly talks to another, asks to be near one or declines a move. */
  @Nullable Traffic traffic;

  protected PlacedActor(ActorKey key) {
    super(key);
  }

  /** Returns whether this activation will never run again. */
  public abstract boolean isEnded();

  /** Returns the messages that it has handled per second, as a mean over the last few seconds. */
  public abstract double getMessageRate(long nowNanos);

  /** Returns its handler time per second of clock time, as a mean over the last few seconds. */
  public abstract double getCoreShare(long nowNanos);
}
