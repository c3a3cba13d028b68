package io.kinetra.core.data.migration;

import io.kinetra.api.Refusal;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.Predecessor;
import org.jspecify.annotations.Nullable;

/** What moves need from the part of a node that runs actors, beside {@link MovableActor}. */
public interface ActorHost {
  /** Returns null if this node may take one more actor of this kind now, or else why not. */
  @Nullable Refusal checkAdmission(ActorKey key);

  /**
   * Returns whether {@code envelope}, whose kind this node runs, starts an actor for a free name.
   */
  boolean isStartedBy(Envelope envelope);

  boolean isQuarantined(ActorKey key);

  /**
   * Returns whether an actor watches the activation of {@code key}, and would take a move for its
   * end.
   */
  boolean isWatchedByActor(ActorKey key);

  /**
   * Adds an activation, in place of any record of {@code key}, that starts once it has the name.
   */
  void claim(ActorKey key, @Nullable Predecessor predecessor, PendingStart start);

  /**
   * Precedes the offer of {@code key} to {@code slot}, which also needs its clients' watermarks.
   */
  void prepareOffer(ActorKey key, int slot);

  /** Returns the bytes of the replicated states offered to {@code slot} that it has not copied. */
  long getUncopiedOfferBytes(int slot);

  /** Returns whether this node awaits no effect. */
  boolean areEffectsComplete();

  /** Returns whether an effect that an actor has started lacks its outcome. */
  boolean hasUnfinishedActorEffect();

  /** Runs {@code listener} after the writes that {@code actor} started as it ended. */
  void awaitFinalWrites(MovableActor actor, Runnable listener);

  /** Returns whether {@code actor} is replicated, and has yet to complete or pass on its state. */
  boolean hasReplica(MovableActor actor);

  /**
   * Returns the record from which a successor of the failed {@code actor} must start on this node,
   * or null. It ends the wait for the last write of a replicated actor.
   */
  @Nullable ReplicaRecord tryTakeFailedReplica(MovableActor actor);

  /**
   * Returns a state with which a successor completes the row of the ended {@code actor}, or null if
   * only this node can. The actor's final writes then no longer include that row.
   */
  byte @Nullable [] tryTakeFinishedState(MovableActor actor);

  /** Returns whether effects that actors started as they ended are waiting for their turn. */
  boolean hasWaitingFinalEffect();

  /** Sets whether further effects are refused, other than those of the checkpoint store. */
  void setEffectsClosed(boolean isClosed);

  /** Sets whether the name of an actor that ends in a drain stays taken until its last write. */
  void setRetainingFinalWrites(boolean isRetaining);

  /**
   * Returns whether a successor could restore a durable state promptly, as far as this node sees.
   */
  boolean isStoreResponsive();

  /**
   * Returns whether this node is about to learn if the store has been accepted without its saves.
   */
  boolean isAwaitingStoreEpoch();

  /** Returns null unless this node has a checkpoint store. */
  StoreEpochLink.@Nullable Guard findStoreGuard();
}
