package io.kinetra.core.data.migration;

import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.actor.HandOverRequest.Mode;
import io.kinetra.core.actor.HandOverRequest.Urgency;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.DrainTimeouts;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.OutboundMigration.Phase;
import io.kinetra.core.event.MoveCause;
import java.util.Objects;

/**
 * Repeats a drain's attempts to move each actor, with rising urgency.
 *
 * <p>A busy actor gets no messages for a time that doubles with each attempt, and gets them again
 * in between, because a reply that it owes may depend on one. Every second attempt lets the
 * messages of actors pass, because a call that it awaits may lead back to it.
 */
final class DrainAttempts extends DataComponent {
  private static final long NOT_STARTED = Long.MIN_VALUE;
  private static final long FIRST_WAIT_NANOS = 50_000_000;
  private static final int MAX_WAIT_SHIFT = 8;

  /** It doubles with each postponement, because the members that a move needs may only be slow. */
  private static final long FIRST_PREPARATION_NANOS = 500_000_000;

  private static final int MAX_PREPARATION_SHIFT = 6;

  /** The failed attempts to move one name. Waiting for a link or a member starts no timeout. */
  private static final class History {
    long firstBusyNanos = NOT_STARTED;
    long firstRejectionNanos = NOT_STARTED;
    int count;
    int postponedCount;
    long retryNanos = Long.MIN_VALUE;
    boolean wasRejected;
    boolean hasMadeLastOffer;

    /** Whether only a forced drain can end the actor. */
    boolean isImmovable;

    /** Why the latest attempt has failed. */
    String obstacle = "its move was not complete";

    /** Why the latest target has refused the actor, if it has said so. */
    String rejectionReason = "";

    Cancellable checkTimer = () -> {};
  }

  private final Drain drain;
  private final DrainTimeouts timeouts;
  private final HostSelector hosts;
  private final StayingPeers peers;
  private final OutboundMigrations outbound;
  private final long maxWaitNanos;
  private final NameMap<History> historiesByName = new NameMap<>();

  /** A busy actor's messages wait for 40% of the request timeout. */
  DrainAttempts(
      DataContext context,
      Drain drain,
      DrainTimeouts timeouts,
      HostSelector hosts,
      StayingPeers peers,
      OutboundMigrations outbound) {
    super(context);
    this.drain = drain;
    this.timeouts = timeouts;
    this.hosts = hosts;
    this.peers = peers;
    this.outbound = outbound;
    maxWaitNanos =
        Math.min(config.get(DataConfig.REQUEST_TIMEOUT) / 5 * 2, timeouts.getFinalWaitNanos());
  }

  void clear() {
    historiesByName.clear();
  }

  /** Returns whether this drain makes no further attempt to move {@code key}. */
  boolean isImmovable(ActorKey key) {
    History history = historiesByName.get(key);
    return history != null && history.isImmovable && !drain.isForced();
  }

  String describeObstacle(ActorKey key) {
    History history = historiesByName.get(key);
    return history == null ? "its move was not complete" : history.obstacle;
  }

  void startIfDue(Drain.Candidate candidate, boolean hasPriority) {
    MovableActor actor = candidate.actor();
    History history =
        Objects.requireNonNullElseGet(historiesByName.get(actor.getKey()), History::new);
    if (!actor.isRunning()
        || actor.isInTransit()
        || time.getNowNanos() < history.retryNanos
        || isImmovable(actor.getKey())) {
      return;
    }
    boolean isLastOffer =
        drain.isForced()
            && isRejectedForGood(history)
            && !history.hasMadeLastOffer
            && outbound.forgetFailedTargets(actor.getKey());
    OutboundMigration migration =
        new OutboundMigration(
            actor, MoveCause.DRAIN, createRequest(actor.getKey(), history, isLastOffer));
    migration.isLastOffer = isLastOffer;
    migration.hasPriority = hasPriority;
    migration.rejectionReason = history.rejectionReason;
    migration.listener = result -> handleResult(candidate, history, migration, result);
    outbound.startMove(
        migration,
        candidate.targetSlot(),
        FIRST_PREPARATION_NANOS << Math.min(history.postponedCount, MAX_PREPARATION_SHIFT));
    scheduleCheck(history, migration);
  }

  private void handleResult(
      Drain.Candidate candidate, History history, OutboundMigration migration, MoveResult result) {
    ActorKey key = candidate.actor().getKey();
    history.checkTimer.cancel();
    if (result == MoveResult.MOVED || result == MoveResult.ENDED || drain.isIdle()) {
      historiesByName.remove(key);
      return;
    }
    long nowNanos = time.getNowNanos();
    // The wait for effects is part of the timeout; their sum would exceed the drain's.
    long dueNanos = Math.max(0, nowNanos - drain.getStartNanos() - candidate.graceNanos());
    long timeoutStartNanos = nowNanos - Math.min(dueNanos, outbound.getEffectWaitNanos());
    if (result == MoveResult.POSTPONED) {
      history.postponedCount++;
    } else {
      history.count++;
      history.wasRejected = result == MoveResult.REJECTED;
      history.hasMadeLastOffer |= migration.isLastOffer;
    }
    if (result == MoveResult.BUSY && history.firstBusyNanos == NOT_STARTED) {
      history.firstBusyNanos = timeoutStartNanos;
    } else if (history.wasRejected && history.firstRejectionNanos == NOT_STARTED) {
      history.firstRejectionNanos = timeoutStartNanos;
    }
    history.isImmovable =
        result == MoveResult.IMMOVABLE || (result == MoveResult.BUSY && migration.isFinal());
    history.rejectionReason = migration.rejectionReason;
    history.obstacle = migration.describeObstacle(result);
    history.retryNanos = nowNanos + Math.min(maxWaitNanos, migration.request.maxWaitNanos());
    historiesByName.put(key, history);
  }

  /**
   * A request to stop waits behind the actor's messages, so no stage of the drain would begin. The
   * actor handles them for as long as the drain's timeout allows.
   */
  private void scheduleCheck(History history, OutboundMigration migration) {
    if (migration.phase == Phase.PREPARING || migration.phase == Phase.STOPPING) {
      history.checkTimer =
          time.scheduleAfter(
              timeouts.getCheckIntervalNanos(),
              () -> {
                if (isTimeoutNear(migration.needsTarget())) {
                  outbound.buffers.bypassBacklog(migration, timeouts.getFinalWaitNanos());
                }
                scheduleCheck(history, migration);
              });
    }
  }

  private boolean isTimeoutNear(boolean isMoving) {
    return hasElapsed(drain.getTimeoutStartNanos(), timeouts.getLatestFinalNanos(isMoving));
  }

  private HandOverRequest createRequest(ActorKey key, History history, boolean isLastOffer) {
    Mode mode = isLastOffer ? Mode.MOVE_OR_SHUT_DOWN : selectMode(key, history);
    boolean admitsActorMessages = history.count % 2 == 1;
    long waitNanos =
        Math.min(maxWaitNanos, FIRST_WAIT_NANOS << Math.min(history.count, MAX_WAIT_SHIFT));
    Urgency urgency =
        hasElapsed(history.firstBusyNanos, timeouts.getUrgentDelayNanos())
            ? Urgency.URGENT
            : Urgency.NORMAL;
    long remainingNanos = computeNanosUntilFinal(history);
    if (hasElapsed(history.firstBusyNanos, timeouts.getQuiesceDelayNanos())) {
      urgency = Urgency.QUIESCE;
      // An actor whose replies overlap is idle only after a wait as long as one of them.
      long replyNanos =
          admitsActorMessages ? 0 : outbound.buffers.getSlowestReplyNanos(key) + FIRST_WAIT_NANOS;
      waitNanos = Math.min(remainingNanos, Math.max(waitNanos, replyNanos));
    }
    HandOverRequest request =
        new HandOverRequest(mode, urgency, waitNanos, admitsActorMessages, drain.isForced());
    return remainingNanos > 0 ? request : request.toFinal(timeouts.getFinalWaitNanos());
  }

  private long computeNanosUntilFinal(History history) {
    return history.firstBusyNanos == NOT_STARTED
        ? Long.MAX_VALUE
        : Math.min(
                history.firstBusyNanos + timeouts.getFinalDelayNanos(),
                drain.getTimeoutStartNanos() + timeouts.getLatestFinalNanos(/* isMoving= */ true))
            - time.getNowNanos();
  }

  private Mode selectMode(ActorKey key, History history) {
    if (drain.isClusterStopping()) {
      return Mode.SHUT_DOWN_WITH_CLUSTER;
    }
    return isAwaitingFailedDrain()
            || peers.isLostSince(time.getNowNanos() - timeouts.getHostWaitNanos())
            || (hosts.hasHost(key.getKindId()) && !isRejectedForGood(history))
        ? Mode.MOVE_OR_SHUT_DOWN
        : Mode.SHUT_DOWN_WITHOUT_HOST;
  }

  /** The commanded drains of the peers are about to fail, which makes them targets again. */
  private boolean isAwaitingFailedDrain() {
    return drain.isForced()
        && hosts.isEveryMemberDraining()
        && peers.hasCommandedPeer()
        && !hasElapsed(drain.getTimeoutStartNanos(), timeouts.getHostWaitNanos());
  }

  private boolean isRejectedForGood(History history) {
    return history.wasRejected
        && hasElapsed(history.firstRejectionNanos, timeouts.getHostWaitNanos());
  }

  private boolean hasElapsed(long sinceNanos, long durationNanos) {
    return sinceNanos != NOT_STARTED && time.getNowNanos() - sinceNanos >= durationNanos;
  }
}
