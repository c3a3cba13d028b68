package io.kinetra.core.data.migration;

import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.wire.HostingMessages;
import io.kinetra.core.wire.link.Records;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One move, or one stop, which is a move without a state; {@link OutboundMigrations} advances it.
 */
final class OutboundMigration {
  /**
   * Transitions follow the declaration order and can skip phases. A stop begins at STOPPED, and a
   * rejection leads from OFFERED back to FLUSHED.
   */
  enum Phase {
    /** The actor runs, while the members that the move needs show that they answer. */
    PREPARING,
    /** Its messages are buffered, and it has been asked to stop. */
    STOPPING,
    /** It has stopped, and its last output is on the way. */
    STOPPED,
    /** All its output has been accepted. */
    FLUSHED,
    /** {@link #targetSlot} has its state and messages, and may be running it. */
    OFFERED,
    /** The target was evicted before it answered, and its lease may not have expired yet. */
    ORPHANED,
    FINISHED
  }

  private static final int IMMEDIATE_START_ATTEMPT_COUNT = 8;
  private static final long BACKOFF_NANOS_PER_ATTEMPT = 1_000_000;

  // Bounds on the encoded parts of an offer.
  private static final long MAX_HEADER_LENGTH = 320;
  private static final long MAX_WATERMARK_LENGTH = 20;

  final MovableActor actor;
  final MoveCause cause;
  HandOverRequest request;
  Consumer<MoveResult> listener = result -> {};
  final ArrayDeque<BufferedMessage> messages = new ArrayDeque<>(0);
  final IntSet rejectingSlots = new IntArraySet(0);
  Phase phase = Phase.PREPARING;
  int targetSlot;
  int targetGeneration;

  /** The checks of PREPARING that have yet to pass. */
  int preparationCount;

  /** The moves for whose checks this one waits too, or null. */
  @Nullable MoveGroup group;

  /** Whether a timer will look for buffered requests that have waited too long. */
  boolean isExpiryScheduled;

  /** The size of all that was added to {@link #messages}. */
  long bufferedBytes;

  /** The part of {@link #bufferedBytes} that was accepted beyond the limits. */
  long overflowBytes;

  /**
   * The expected time in the network of a buffered request and its answer, which no clock of this
   * node or the target counts. It never decreases.
   */
  long transitNanos;

  /** When the actor's messages began to be buffered. */
  long stopNanos;

  /** Ends the preparation, and later the wait of buffered requests. */
  Cancellable timer = () -> {};

  /** Withdraws the request to stop. */
  Cancellable handOver = () -> {};

  /** Whether the state goes back to {@link #targetSlot}, because the actor failed to start here. */
  boolean isReturn;

  /** Why the actor of a return has failed to start here. */
  String returnReason = "";

  /** Why the state has failed to start here, where it is now only to be held, or empty. */
  String startFailure = "";

  /** Whether the successor starts here, as a further attempt with one of the {@link HeldStates}. */
  boolean isLocalRetry;

  /** Whether STOPPED only waits for the complete row of a replicated actor. */
  boolean isAwaitingRow;

  /** The record of a failed replicated actor, from which its successor starts here. */
  @Nullable ReplicaRecord failedReplica;

  /** Receives each message that arrives for {@link #messages}. */
  Consumer<BufferedMessage> messageListener = message -> {};

  /** Whether a forced drain ends the actor unless a target keeps this state, readable or not. */
  boolean isLastOffer;

  /** Why the actor has declined to stop. */
  String declineReason = "";

  /** Why the latest target has refused or returned the state, if it has said so. */
  String rejectionReason = "";

  /** Whether a request would wait too long for the successor. */
  boolean isOverdue;

  /** Whether one of {@link #rejectingSlots} is there only because its link had no capacity. */
  boolean hasFoundLinkFull;

  /** Whether the state and the messages were too long for an offer. */
  boolean hasExcessBacklog;

  /** Whether messages were taken from the mailbox, because the drain could wait no longer. */
  boolean hasBypassedBacklog;

  /** Whether replies would wait too long behind the whole state on the link to a target. */
  boolean isSlowToSend;

  /** Whether {@link StateSender} is occupied with the state. */
  boolean isSendingParts;

  /** Whether it precedes the prepared moves, because its actor's state has no copies. */
  boolean hasPriority;

  /** Whether the actor had a replica when its move was prepared. */
  boolean isReplicated;

  /** The view in which the state was sent to {@link #targetSlot}. */
  int offerViewNumber;

  /** For ORPHANED, the time after which the target runs no actor. */
  long fenceNanos;

  byte @Nullable [] state;

  OutboundMigration(MovableActor actor, MoveCause cause, HandOverRequest request) {
    this.actor = actor;
    this.cause = cause;
    this.request = request;
  }

  int getStateLength() {
    return state == null ? 0 : state.length;
  }

  /** Returns whether the state is too long for its link, or even for an offer without messages. */
  boolean needsParts() {
    return state != null
        && (isSlowToSend || state.length + computeHeaderLength() > Records.MAX_MESSAGE_LENGTH);
  }

  private long computeHeaderLength() {
    return MAX_HEADER_LENGTH
        + 3L * returnReason.length()
        + MAX_WATERMARK_LENGTH * actor.listWatermarks().size();
  }

  HostingMessages.Migrate createOffer(long nowNanos, long defaultTimeoutNanos) {
    return new HostingMessages.Migrate(
        actor.getKey(),
        actor.getFencingToken(),
        needsParts() ? new byte[0] : state,
        actor.listWatermarks(),
        isLastOffer,
        returnReason,
        messages.isEmpty()
            ? List.of()
            : messages.stream()
                .map(message -> message.toMoved(nowNanos, transitNanos, defaultTimeoutNanos))
                .toList());
  }

  /** Returns a bound on the encoded length of {@link #createOffer}. */
  long computeOfferLength() {
    long length = computeHeaderLength() + (needsParts() ? 0 : getStateLength());
    for (BufferedMessage message : messages) {
      length += message.getMaxEncodedLength();
    }
    return length;
  }

  /** Returns whether no other member has a copy of {@link #messages}. */
  boolean isBufferOpen() {
    return phase == Phase.STOPPING || phase == Phase.STOPPED || phase == Phase.FLUSHED;
  }

  /** Returns when a successor may start, which is later if others have left the same message. */
  long getRestartNanos() {
    int attempt = state != null || messages.isEmpty() ? 0 : messages.element().envelope().attempt();
    return stopNanos + BACKOFF_NANOS_PER_ATTEMPT * (attempt - IMMEDIATE_START_ATTEMPT_COUNT);
  }

  MoveResult getResultWithoutTarget() {
    if (hasExcessBacklog) {
      return MoveResult.BUSY;
    }
    return rejectingSlots.isEmpty() || hasFoundLinkFull
        ? MoveResult.POSTPONED
        : MoveResult.REJECTED;
  }

  /** Returns why an attempt that ended with {@code result} has left the actor here. */
  String describeObstacle(MoveResult result) {
    if (hasExcessBacklog) {
      return "its waiting messages were too large to move with it";
    }
    return switch (result) {
      case REJECTED -> appendRejection("no other member accepts it");
      case POSTPONED -> "a member that its move needs did not answer";
      default -> needsTarget() ? declineReason : appendRejection(declineReason);
    };
  }

  String appendRejection(String text) {
    return rejectionReason.isEmpty() ? text : text + ": " + rejectionReason;
  }

  boolean isFinal() {
    return request.urgency() == HandOverRequest.Urgency.FINAL;
  }

  /** Returns whether this attempt has to end the actor's stay, whatever that loses. */
  boolean isForced() {
    return isFinal() && request.isForced();
  }

  /** Returns whether the successor must start on this node. */
  boolean isLocal() {
    return isLocalRetry || failedReplica != null || !startFailure.isEmpty();
  }

  boolean needsTarget() {
    return request.mode() == HandOverRequest.Mode.MOVE
        || request.mode() == HandOverRequest.Mode.MOVE_WITH_BACKLOG
        || request.mode() == HandOverRequest.Mode.MOVE_OR_SHUT_DOWN;
  }
}
