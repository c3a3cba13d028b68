package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import org.jspecify.annotations.Nullable;

/**
 * One thing that application code has asked for. The data loop lets it leave only if the activation
 * is running, and its node is leased on a clock reading that follows the output.
 */
public interface Output {

  /** A one-way message; {@code isAccepted} if its sender does not learn of a refusal. */
  record Tell(
      ActorRef<?, ?> target, byte[] payload, boolean isAccepted, @Nullable StreamStamp stamp)
      implements Output {}

  /** The reply to {@code request}. */
  record Answer(Input.Message request, byte[] payload) implements Output {}

  /** Ends {@code request} as refused or unknown. */
  record Rejection(Input.Message request, Outcome<?> outcome) implements Output {}

  /** Makes a one-way message to {@code key} a dead letter. */
  record Drop(ActorKey key, byte[] payload, Outcome.Refused<?> refusal) implements Output {}

  /** Refuses the waiting and all later requests with {@code detail}; null ends that. */
  record RefuseRequests(@Nullable String detail) implements Output {}

  /** An update for the activation's watchers. */
  record Publish(byte[] payload) implements Output {}

  /** Asks for one {@link Input.Expiry}. */
  record StartTimer(Timer timer, long dueNanos) implements Output {}

  /** Withdraws a timer or a watch. */
  record Cancel(Subscription subscription) implements Output {}

  /** The actor's start callback has returned. */
  record Started() implements Output {}

  /** Asks for an {@link Input.Stop}, because code outside the activation has called its stop. */
  record StopRequest() implements Output {}

  /**
   * The last output.
   *
   * @param state the saved state if {@code reason} is {@code MIGRATED}
   * @param cause the exception's text if {@code reason} is {@code FAILED}, what a hand-over has
   *     lost, or null
   * @param claim its claim in the checkpoint store, if it has used one
   */
  record Stopped(
      StopReason reason,
      byte @Nullable [] state,
      @Nullable String cause,
      @Nullable StoreClaim claim)
      implements Output {}

  /**
   * The stop callback has run, and {@link Stopped} follows after a write. Only observers use it.
   */
  record Stopping(StopReason reason, byte @Nullable [] state) implements Output {}

  /** The actor keeps running after a {@link HandOver}: it is busy, or its state cannot move. */
  record Declined(boolean isBusy, String reason) implements Output {}

  /** Asks placement to keep the actor near {@code anchor}. */
  record PlaceNear(ActorRef<?, ?> anchor) implements Output {}

  /** Asks a drain to leave the actor running for up to {@code periodNanos}. */
  record DrainGrace(long periodNanos) implements Output {}

  /** An external store has seen {@code token}. */
  record RaiseTokenFloor(long token) implements Output {}

  /** An exception from application code; {@code subject} names the actor, callback or codec. */
  record Failure(String subject, Throwable failure) implements Output {}
}
