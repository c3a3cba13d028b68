package io.kinetra.core.data.migration;

import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.Predecessor;
import org.jspecify.annotations.Nullable;

/**
 * The cause of an activation that waits for its name; it ends in {@link #onStarted} or {@link
 * #onRefused}.
 */
public interface PendingStart {
  default StartReason getReason() {
    return StartReason.CREATED;
  }

  /** See {@link io.kinetra.core.actor.Input.Start#isForClose}. */
  default boolean isForClose() {
    return false;
  }

  /** Returns the state to restore, or null. */
  default byte @Nullable [] getState() {
    return null;
  }

  /** Returns the record of a replicated predecessor that has failed on this node, or null. */
  default @Nullable ReplicaRecord getFailedReplica() {
    return null;
  }

  /** Returns the activation on another member that gets the state back if the start throws. */
  default @Nullable Predecessor getOrigin() {
    return null;
  }

  /** Returns the activation whose name this one takes over, or null. */
  default @Nullable Predecessor getPredecessor() {
    return null;
  }

  /** Returns whether the {@link #getOrigin} keeps the actor running if its state is refused. */
  default boolean isRefusable() {
    return false;
  }

  /**
   * Returns whether the state stays here if the start throws, because no other member would keep
   * it.
   */
  default boolean mustKeepState() {
    return false;
  }

  /** Returns why the state has failed to start and is only to be held, or an empty string. */
  default String getStartFailure() {
    return "";
  }

  /** Runs when the actor has its name and takes messages, before its start callback. */
  default void onStarting(MovableActor actor) {}

  /**
   * Precedes {@link #onRefused} if the primary denies the claim; it may name the {@code winner}.
   */
  default void onDenied(@Nullable Owner winner) {}

  void onStarted(MovableActor actor);

  /** Runs with {@code START_FAILED} if the name was granted, and with another reason if not. */
  void onRefused(Refusal refusal);
}
