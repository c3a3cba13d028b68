package io.kinetra.core.event;

import io.kinetra.api.DeadLetter;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import org.jspecify.annotations.Nullable;

/**
 * Receives the events of one loop, on that loop's thread, as it acts. Times are on the node's
 * monotonic clock. Traces, logs, metrics and recordings are all implementations.
 */
public interface EventSink {
  /** Discards every event. */
  EventSink NONE = new EventSink() {};

  /**
   * Reports one change in the membership table, the node's own entry included.
   *
   * @param reporter the address of the node whose evidence caused the change, or 0
   */
  default void onMember(
      long nowNanos,
      NodeAddress member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      NodeAddress reporter) {}

  /** Reports that {@code peer} acknowledged a probe. */
  default void onProbe(long nowNanos, NodeAddress peer, long roundTripNanos) {}

  /**
   * Reports an installed view; {@code previous} is {@link View#EMPTY} for a process's first one.
   */
  default void onView(long nowNanos, View previous, View view) {}

  /** Like the other overload, which it calls unless a sink needs {@code origin}. */
  default void onView(long nowNanos, View previous, View view, ViewOrigin origin) {
    onView(nowNanos, previous, view);
  }

  /** Reports that the data loop's next turns run under {@code generation}, or 0 as a non-member. */
  default void onGeneration(long nowNanos, int generation) {}

  /** Reports a step of the registration of {@code key} that has {@code fencingToken}. */
  default void onRegistration(
      long nowNanos, ActorKey key, long fencingToken, RegistrationEvent event) {}

  /** Reports, on the node that decided it, that the next view evicts {@code member}. */
  default void onEviction(long nowNanos, Member member, String reason) {}

  /** Reports a change in this node's own verdict on whether it can serve. */
  default void onImpairment(long nowNanos, Impairment impairment) {}

  /** Reports each extension of the node's lease. */
  default void onLease(long nowNanos, int viewNumber, long expiryNanos) {}

  /**
   * Reports a transition of the activation that this node's address and {@code fencingToken}
   * identify. The token survives a reclaim under a new {@code generation}.
   *
   * @param stopReason present for {@code STOPPED} and {@code LOST}
   */
  default void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {}

  /**
   * Reports that {@code target} has started the successor of this node's stopped activation.
   *
   * @param pauseNanos the time since this node began to hold the actor's messages
   */
  default void onMove(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      Member target,
      MoveCause cause,
      long pauseNanos) {}

  /**
   * Reports, about every second, the handler time and the messages of this process's actors so far.
   */
  default void onLoad(long nowNanos, long handlerNanos, long handledCount) {}

  /** Reports that a drain has begun, or that a commanded one has become forced. */
  default void onDrainStart(long nowNanos, boolean isForced) {}

  /**
   * Reports that a commanded drain has failed, and that its node serves again.
   *
   * @param movableCount the remaining actors that a longer drain could have moved
   */
  default void onDrainFailure(long nowNanos, int movableCount, String description) {}

  /**
   * Reports that a drain leaves {@code actorCount} actors running until {@code endNanos} at most.
   */
  default void onDrainGrace(long nowNanos, int actorCount, long endNanos) {}

  /** Reports that a move or a drain has lost an actor's state, or replies that callers await. */
  default void onMoveFailure(
      long nowNanos, String kindName, ActorKey key, long fencingToken, String reason) {}

  /** Reports that this node drops an accepted one-way message. */
  default void onDeadLetter(long nowNanos, DeadLetter letter) {}

  /** Reports that this node now sends messages for {@code key} to {@code host}. */
  default void onRoute(long nowNanos, ActorKey key, NodeAddress host) {}

  /** Reports that an activation has failed before it could serve. */
  default void onStartFailure(long nowNanos, String kindName, ActorKey key, String cause) {}

  /** Reports that the holders have refused a state of {@code key}, which then needs the store. */
  default void onCopyRefusal(long nowNanos, ActorKey key) {}

  /** Reports that this host plans to have no holder, while it excludes one that was full. */
  default void onBackupsFull(long nowNanos) {}

  /** Reports an exception from application code; {@code subject} names the actor or callback. */
  default void onApplicationFailure(long nowNanos, String subject, Throwable failure) {}

  /** Reports, during its {@code handleDatagram} call, that a datagram is discarded. */
  default void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {}

  /**
   * Reports that the direct path to {@code peer} keeps losing datagrams above {@code maxLength}.
   */
  default void onPathLimit(long nowNanos, NodeAddress peer, int maxLength) {}
}
