package io.kinetra.core.data.migration;

import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.actor.HandOverRequest.Mode;
import io.kinetra.core.actor.HandOverRequest.Urgency;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.link.AckBarrier;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Ranking;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves every actor off a draining node, and then asks to leave.
 *
 * <p>A busy actor gets no messages for a time that doubles with each attempt, and gets them again
 * in between, because a reply that it owes may depend on one. Every second attempt lets the
 * messages of actors pass, because a call that it awaits may lead back to it. When no actor is
 * left, all peers are told to stop sending.
 */
public final class Drain extends DataComponent {
  /**
   * An actor to move.
   *
   * @param targetSlot the member that it should move to if possible, or -1
   * @param graceNanos how long after the start of the drain it is left alone
   */
  public record Candidate(MovableActor actor, int targetSlot, long graceNanos) {}

  /** Chooses the order and the targets of the moves. */
  public interface Planner {
    /** Lists all actors of this node. */
    List<Candidate> listCandidates();
  }

  private static final int MAX_PENDING_COUNT = 1_024;
  private static final long POLL_INTERVAL_NANOS = 2_000_000;
  private static final long LISTING_INTERVAL_NANOS = 20_000_000;
  private static final long LISTING_NANOS_PER_ACTOR = 100_000;
  private static final long NOT_STARTED = Long.MIN_VALUE;
  private static final long FIRST_WAIT_NANOS = 50_000_000;
  private static final int MAX_WAIT_SHIFT = 8;

  /** It doubles with each postponement, because the members that a move needs may only be slow. */
  private static final long FIRST_PREPARATION_NANOS = 500_000_000;

  private static final int MAX_PREPARATION_SHIFT = 6;

  /** From this time after it was first busy, an actor's timers and updates wait for the move. */
  private static final long URGENT_DELAY_NANOS = 3_000_000_000L;

  /** An actor stops after it has been busy, or no member has taken it, for this long. */
  private static final long MOVE_TIMEOUT_NANOS = 15_000_000_000L;

  /** From this time, its new calls are refused. */
  private static final long REFUSAL_DELAY_NANOS = MOVE_TIMEOUT_NANOS / 2;

  private static final long BACKLOG_CHECK_INTERVAL_NANOS = 1_000_000_000;

  /** The last attempt, and the move after it, must fit into the drain's timeout. */
  private static final long BACKLOG_MARGIN_NANOS = HandOverRequest.FORCED_WAIT_NANOS * 3 / 2;

  /** What an actor that does not move leaves of that timeout, for its last write and the exit. */
  private static final long SHUTDOWN_MARGIN_NANOS = 1_500_000_000;

  /** How long a node without actors may start effects, which a loop would do without end. */
  private static final long NODE_EFFECT_NANOS = 1_000_000_000;

  /** The failed attempts to move one name. Waiting for a link or a member starts no timeout. */
  private static final class Attempts {
    long firstBusyNanos = NOT_STARTED;
    long firstRejectionNanos = NOT_STARTED;
    int count;
    int postponedCount;
    long retryNanos = Long.MIN_VALUE;
    boolean wasRejected;

    /** Whether an attempt has waited behind messages, and so has delayed the stages. */
    boolean hasHadBacklog;

    /** Ends the latest attempt's wait behind a backlog. */
    Cancellable backlogTimer = () -> {};

    void add(long timeoutStartNanos, MoveResult result) {
      count += result == MoveResult.POSTPONED ? 0 : 1;
      postponedCount += result == MoveResult.POSTPONED ? 1 : 0;
      wasRejected = result == MoveResult.REJECTED;
      if (result == MoveResult.BUSY && firstBusyNanos == NOT_STARTED) {
        firstBusyNanos = timeoutStartNanos;
      } else if (wasRejected && firstRejectionNanos == NOT_STARTED) {
        firstRejectionNanos = timeoutStartNanos;
      }
    }
  }

  private final NodeAddress selfAddress;
  private final ActorHost host;
  private final Router router;
  private final Registrar<? extends MovableActor> registrar;
  private final HostSelector hosts;
  private final OutboundMigrations outbound;
  private final Planner planner;
  private final long maxWaitNanos;
  private final long timeoutNanos;
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();
  private final Object2ObjectOpenHashMap<ActorKey, Attempts> attemptsByName =
      new Object2ObjectOpenHashMap<>(0);
  private long startNanos = NOT_STARTED;
  private long emptyNanos = NOT_STARTED;
  private long graceEndNanos = NOT_STARTED;
  private long nextListingNanos = Long.MIN_VALUE;
  private boolean havePeersStopped;
  private @Nullable AckBarrier lastBarrier;
  private boolean hasAskedToLeave;
  private boolean isHeapLow;

  /**
   * Since when the view lacks the members that did not drain, because they failed or were cut off.
   */
  private long peerLossNanos = NOT_STARTED;

  /** Creates the drain; a busy actor's messages wait for 40% of the request timeout. */
  public Drain(
      DataContext context,
      NodeAddress selfAddress,
      ActorHost host,
      Router router,
      Registrar<? extends MovableActor> registrar,
      HostSelector hosts,
      OutboundMigrations outbound,
      Planner planner,
      long timeoutNanos) {
    super(context);
    this.selfAddress = selfAddress;
    this.host = host;
    this.router = router;
    this.registrar = registrar;
    this.hosts = hosts;
    this.outbound = outbound;
    this.planner = planner;
    maxWaitNanos = config.get(DataConfig.REQUEST_TIMEOUT) / 5 * 2;
    this.timeoutNanos = timeoutNanos;
  }

  public long getNextDeadlineNanos() {
    return isActive() ? time.getNowNanos() + POLL_INTERVAL_NANOS : Long.MAX_VALUE;
  }

  public void poll() {
    if (!isActive()) {
      return;
    }
    if (registrar.getCount() == 0 && outbound.getPendingCount() == 0) {
      leave();
      return;
    }
    if (candidates.isEmpty() && time.getNowNanos() >= nextListingNanos) {
      listCandidates();
    }
    while (!candidates.isEmpty()
        && outbound.getPendingCount() - outbound.getBusyCount() < MAX_PENDING_COUNT) {
      Candidate candidate = candidates.remove();
      if (candidate.actor().isRunning() && !candidate.actor().isInTransit()) {
        startMoveIfDue(candidate);
      }
    }
  }

  public void setHeapLow(boolean isHeapLow) {
    this.isHeapLow = isHeapLow;
  }

  /** Notes whether the last members that stayed have begun to drain, or have been removed. */
  public void handleView(ShardTable previous) {
    if (!listStayingPeers(cluster.getView()).isEmpty()) {
      peerLossNanos = NOT_STARTED;
      outbound.cancelClusterShutdowns();
      return;
    }
    IntList earlierPeers = listStayingPeers(previous.getView());
    if (!earlierPeers.isEmpty()
        && earlierPeers
            .intStream()
            .noneMatch(slot -> cluster.getShards().hasSameMember(slot, previous))) {
      peerLossNanos = time.getNowNanos();
    }
  }

  /** Runs once the records that the next generation does not reclaim have been released. */
  public void handleGenerationEnd(ShardTable previous) {
    handleView(previous);
    if (registrar.getCount() == 0) {
      View view = previous.getView();
      reportNoActors(view.getGeneration(view.findSlot(selfAddress)));
    }
    candidates.clear();
    attemptsByName.clear();
    havePeersStopped = false;
    lastBarrier = null;
    hasAskedToLeave = false;
  }

  /** The report lets a stopping process exit, so it waits for the actors' last effects. */
  private void reportNoActors(int generation) {
    if (!host.hasUnfinishedActorEffect()) {
      output.sendCommand(new ControlCommand.ReportNoActors(generation));
    } else if (!cluster.isLeased()) {
      time.scheduleAfter(LISTING_INTERVAL_NANOS, () -> reportNoActors(generation));
    }
  }

  private IntList listStayingPeers(View view) {
    return view.listSlots(
        slot -> !view.isDraining(slot) && !view.getAddress(slot).equals(selfAddress));
  }

  /**
   * Returns whether every member was asked to stop. Peers that were lost long before this drain
   * began are not expected back.
   */
  private boolean isClusterStopping() {
    return hosts.isEveryMemberDraining() && peerLossNanos < startNanos - MOVE_TIMEOUT_NANOS;
  }

  private boolean hasElapsed(long sinceNanos, long durationNanos) {
    return sinceNanos != NOT_STARTED && time.getNowNanos() - sinceNanos >= durationNanos;
  }

  private boolean isActive() {
    return cluster.isDraining() && cluster.isLeased() && !hasAskedToLeave;
  }

  /** Queues the actors whose grace period is over. A node that is short of memory grants none. */
  private void listCandidates() {
    long nowNanos = time.getNowNanos();
    startNanos = startNanos == NOT_STARTED ? nowNanos : startNanos;
    boolean grantsGrace = !isClusterStopping() && !isHeapLow;
    long latestEndNanos = nowNanos;
    int waitingCount = 0;
    for (Candidate candidate : planner.listCandidates()) {
      long endNanos = startNanos + candidate.graceNanos();
      if (grantsGrace && endNanos > nowNanos && candidate.actor().isRunning()) {
        latestEndNanos = Math.max(latestEndNanos, endNanos);
        waitingCount++;
      } else {
        candidates.add(candidate);
      }
    }
    nextListingNanos = nowNanos + LISTING_INTERVAL_NANOS + waitingCount * LISTING_NANOS_PER_ACTOR;
    if (waitingCount > 0 && latestEndNanos != graceEndNanos) {
      graceEndNanos = latestEndNanos;
      events.onDrainGrace(nowNanos, waitingCount, latestEndNanos);
    }
  }

  private void startMoveIfDue(Candidate candidate) {
    ActorKey key = candidate.actor().getKey();
    Attempts attempts = Objects.requireNonNullElseGet(attemptsByName.get(key), Attempts::new);
    if (time.getNowNanos() < attempts.retryNanos) {
      return;
    }
    HandOverRequest request = createRequest(key, attempts);
    outbound.startMove(
        candidate.actor(),
        candidate.targetSlot(),
        MoveCause.DRAIN,
        request,
        FIRST_PREPARATION_NANOS << Math.min(attempts.postponedCount, MAX_PREPARATION_SHIFT),
        result -> {
          attempts.backlogTimer.cancel();
          if (result == MoveResult.MOVED || result == MoveResult.ENDED) {
            attemptsByName.remove(key);
          } else {
            // The wait for effects is part of the timeout; their sum would exceed the drain's.
            long dueNanos = Math.max(0, time.getNowNanos() - startNanos - candidate.graceNanos());
            attempts.add(
                time.getNowNanos() - Math.min(dueNanos, outbound.getEffectWaitNanos()), result);
            attempts.retryNanos =
                time.getNowNanos() + Math.min(maxWaitNanos, request.maxWaitNanos());
            attemptsByName.put(key, attempts);
          }
        });
    scheduleBacklogCheck(attempts, candidate.actor().migration);
  }

  /**
   * A request to stop waits behind the actor's messages, so no stage of the drain would begin. The
   * actor handles them for as long as the drain's timeout allows.
   */
  private void scheduleBacklogCheck(Attempts attempts, @Nullable OutboundMigration migration) {
    if (migration != null
        && (migration.phase == OutboundMigration.Phase.PREPARING
            || migration.phase == OutboundMigration.Phase.STOPPING)) {
      attempts.backlogTimer =
          time.scheduleAfter(
              BACKLOG_CHECK_INTERVAL_NANOS,
              () -> {
                attempts.hasHadBacklog |=
                    migration.phase == OutboundMigration.Phase.STOPPING
                        && hasElapsed(
                            migration.stopNanos,
                            migration.request.maxWaitNanos() + BACKLOG_CHECK_INTERVAL_NANOS);
                if (isTimeoutNear(
                    migration.needsTarget() ? BACKLOG_MARGIN_NANOS : SHUTDOWN_MARGIN_NANOS)) {
                  outbound.buffers.bypassBacklog(migration);
                }
                scheduleBacklogCheck(attempts, migration);
              });
    }
  }

  /** Returns whether the next check would leave less than {@code marginNanos} of the timeout. */
  private boolean isTimeoutNear(long marginNanos) {
    return hasElapsed(
        Math.max(startNanos, graceEndNanos),
        Math.max(timeoutNanos / 2, timeoutNanos - marginNanos - BACKLOG_CHECK_INTERVAL_NANOS));
  }

  private HandOverRequest createRequest(ActorKey key, Attempts attempts) {
    Mode mode = selectMode(key, attempts);
    if (hasElapsed(attempts.firstBusyNanos, MOVE_TIMEOUT_NANOS)
        || (attempts.hasHadBacklog && isTimeoutNear(BACKLOG_MARGIN_NANOS))) {
      return HandOverRequest.createForced(mode);
    }
    boolean admitsActorMessages = attempts.count % 2 == 1;
    long waitNanos =
        Math.min(maxWaitNanos, FIRST_WAIT_NANOS << Math.min(attempts.count, MAX_WAIT_SHIFT));
    Urgency urgency =
        hasElapsed(attempts.firstBusyNanos, URGENT_DELAY_NANOS) ? Urgency.URGENT : Urgency.NORMAL;
    if (hasElapsed(attempts.firstBusyNanos, REFUSAL_DELAY_NANOS)) {
      urgency = Urgency.REFUSE_CALLS;
      // An actor whose replies overlap is idle only after a wait as long as one of them.
      long replyNanos =
          admitsActorMessages ? 0 : outbound.getSlowestReplyNanos(key) + FIRST_WAIT_NANOS;
      long remainingNanos = attempts.firstBusyNanos + MOVE_TIMEOUT_NANOS - time.getNowNanos();
      waitNanos = Math.min(remainingNanos, Math.max(waitNanos, replyNanos));
    }
    return new HandOverRequest(mode, urgency, waitNanos, admitsActorMessages);
  }

  private Mode selectMode(ActorKey key, Attempts attempts) {
    if (isClusterStopping()) {
      return Mode.SHUT_DOWN_WITH_CLUSTER;
    }
    boolean isAwaitingPeer =
        peerLossNanos != NOT_STARTED && !hasElapsed(peerLossNanos, MOVE_TIMEOUT_NANOS);
    boolean isRejectedForGood =
        attempts.wasRejected && hasElapsed(attempts.firstRejectionNanos, MOVE_TIMEOUT_NANOS);
    return isAwaitingPeer || (hosts.hasHost(key.getKindId()) && !isRejectedForGood)
        ? Mode.MOVE_OR_SHUT_DOWN
        : Mode.SHUT_DOWN_WITHOUT_HOST;
  }

  /**
   * A leaving node routes nothing, so it first waits for what can take long: its effects, and while
   * all members drain, the leader also for the others, since nobody can remove it.
   */
  private void leave() {
    emptyNanos = emptyNanos == NOT_STARTED ? time.getNowNanos() : emptyNanos;
    if (hasElapsed(emptyNanos, NODE_EFFECT_NANOS)) {
      host.closeEffects();
    }
    View view = cluster.getView();
    boolean isLeaving = router.getOutputs().isLeaving();
    boolean isLeader =
        !isLeaving
            && hosts.isEveryMemberDraining()
            && Ranking.rankSlots(view)[0] == cluster.getSelfSlot();
    if (!host.areEffectsComplete() || (isLeader && view.getMemberCount() > 1)) {
      return;
    }
    if (!isLeaving) {
      router.getOutputs().startLeaving(() -> havePeersStopped = true);
    }
    if (lastBarrier == null) {
      if (havePeersStopped && !router.hasPendingNodeRequest()) {
        lastBarrier = links.createBarrier(/* isUrgent= */ true);
      }
    } else if (lastBarrier.isComplete()) {
      hasAskedToLeave = true;
      output.sendCommand(new ControlCommand.Leave());
    }
  }
}
