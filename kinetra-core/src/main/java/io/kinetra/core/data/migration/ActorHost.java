package io.kinetra.core.data.migration;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.wire.Predecessor;
import org.jspecify.annotations.Nullable;

/** What moves need from the part of a node that runs actors, beside {@link MovableActor}. */
public interface ActorHost {
  /** Returns null if this node may take one more actor of this kind now, or else why not. */
  @Nullable Refusal checkAdmission(ActorKey key);

  /** Returns whether the kind of {@code key}, which this node runs, is activated on demand. */
  boolean isActivatedOnDemand(ActorKey key);

  /**
   * Adds an activation, in place of any record of {@code key}, that starts once it has the name.
   */
  MovableActor claim(ActorKey key, @Nullable Predecessor predecessor, PendingStart start);

  /** Returns whether this node awaits no effect. */
  boolean areEffectsComplete();
}
