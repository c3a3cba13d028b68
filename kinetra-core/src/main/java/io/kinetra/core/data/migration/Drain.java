package io.kinetra.core.data.migration;

import io.kinetra.api.Cancellable;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.DrainTimeouts;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.link.AckBarrier;
import io.kinetra.core.data.migration.DrainFailure.RemainingActor;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Ranking;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves every actor off a node, and then asks to leave. {@link DrainState} has the transitions.
 *
 * <p>A commanded drain loses nothing: it fails when only immovable actors are left, or at its
 * timeout, and the node continues. A forced drain ends such actors, and reports each loss.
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
    /** Runs for every actor before the first {@link #planMoves}. */
    void prepareMove(MovableActor actor);

    /** Returns the moves of {@code actors}, and of the actors that belong with them. */
    List<Candidate> planMoves(List<MovableActor> actors);
  }

  /** Why an empty core stays when the drain of another core of its process has failed. */
  public static final String OTHER_CORE_CAUSE = "another core cannot drain";

  private static final int MAX_PENDING_COUNT = 1_536;
  private static final long POLL_INTERVAL_NANOS = 2_000_000;

  /** The actors that one turn visits. */
  private static final int MAX_VISIT_COUNT = 4_096;

  private static final int BATCH_SIZE = 128;
  private static final long MIN_PASS_DELAY_NANOS = 20_000_000;
  private static final long MAX_PASS_DELAY_NANOS = 1_000_000_000;
  private static final long PASS_DELAY_NANOS_PER_ACTOR = 100_000;

  /** One visit of every actor, over as many turns as it takes. */
  private static final class Pass {
    final Iterator<? extends MovableActor> actors;
    final List<RemainingActor> remainingActors = new ArrayList<>(0);
    int immovableCount;
    int deferredCount;

    /** The actors whose grace period lasts, and the end of the longest. */
    int waitingCount;

    long graceEndNanos = Long.MIN_VALUE;

    Pass(Iterator<? extends MovableActor> actors) {
      this.actors = actors;
    }
  }

  private final NodeAddress selfAddress;
  private final ActorHost host;
  private final Router router;
  private final Registrar<? extends MovableActor> registrar;
  private final HostSelector hosts;
  private final OutboundMigrations outbound;
  private final Planner planner;
  private final DrainTimeouts timeouts;
  private final StayingPeers peers;
  private final DrainAttempts attempts;
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>(0);

  /** The replicated actors that have yielded their turn, oldest first. */
  private final Object2ObjectLinkedOpenHashMap<ActorKey, Candidate> deferredCandidates =
      new Object2ObjectLinkedOpenHashMap<>(0);

  private final List<BooleanSupplier> leaveConditions = new ArrayList<>();
  private DrainState state = DrainState.IDLE;
  private long stateNanos;
  private boolean isForced;
  private DrainListener listener = new DrainListener() {};
  private long startNanos;

  /** The latest request, or the end of the longest grace period. */
  private long timeoutStartNanos;

  private Cancellable timer = () -> {};
  private Pass pass = new Pass(Collections.emptyIterator());
  private long nextPassNanos;
  private String failureCause = "";
  private boolean havePeersStopped;
  private @Nullable AckBarrier lastBarrier;
  private boolean isHeapLow;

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
    timeouts = new DrainTimeouts(timeoutNanos);
    peers = new StayingPeers(context, selfAddress);
    attempts = new DrainAttempts(context, this, timeouts, hosts, peers, outbound);
  }

  /** Starts a drain, or makes a commanded one forced, which restarts its timeout. */
  public void start(boolean isForcedRequest, DrainListener newListener) {
    long nowNanos = time.getNowNanos();
    if (state == DrainState.IDLE || state == DrainState.CANCELLING) {
      startNanos = nowNanos;
      timeoutStartNanos = nowNanos;
      attempts.clear();
      enterState(DrainState.AWAITING_VIEW);
    } else if (isForced || !isForcedRequest) {
      return;
    }
    output.sendCommand(
        isForcedRequest ? new ControlCommand.Drain() : new ControlCommand.TryDrain());
    listener = newListener;
    timeoutStartNanos = Math.max(timeoutStartNanos, nowNanos);
    isForced = isForcedRequest;
    events.onDrainStart(nowNanos, isForced);
    outbound.setMaxEffectWaitNanos(isForced ? timeouts.getEffectWaitNanos() : Long.MAX_VALUE);
    host.setRetainingFinalWrites(!isForced);
    scheduleTimeout();
  }

  public long getNextDeadlineNanos() {
    if (state == DrainState.PLANNING || state == DrainState.CANCELLING) {
      return isActive() ? time.getNowNanos() : Long.MAX_VALUE;
    }
    return isActive() ? time.getNowNanos() + POLL_INTERVAL_NANOS : Long.MAX_VALUE;
  }

  /** Runs the step of the current state, and those of the states that it leads to. */
  public void poll() {
    if (state == DrainState.AWAITING_VIEW
        && !cluster.getState().isMember()
        && isEmpty()
        && mayLeave()) {
      boolean unused = areAllCoresEmpty();
    }
    DrainState previous = null;
    while (state != previous && isActive()) {
      previous = state;
      if (state != DrainState.CANCELLING && isNeededAsTarget()) {
        cancel("no other member stays to take the actors of one that must stop");
      }
      switch (state) {
        case AWAITING_VIEW -> enterState(DrainState.PLANNING);
        case PLANNING -> planActors();
        case MOVING -> moveActors();
        case FLUSHING -> awaitEffects();
        case LEAVING -> awaitPeers();
        case CANCELLING -> releaseActors();
        case IDLE, LEFT -> {}
      }
    }
  }

  /** Keeps the node a member after its last actor, until {@code condition} holds. */
  public void addLeaveCondition(BooleanSupplier condition) {
    leaveConditions.add(condition);
  }

  public void setHeapLow(boolean isHeapLow) {
    this.isHeapLow = isHeapLow;
  }

  public void handleView(ShardTable previous) {
    if (peers.handleView(previous)) {
      outbound.withdrawClusterShutdowns();
    }
  }

  /** Runs once the records that the next generation does not reclaim have been released. */
  public void handleGenerationEnd(ShardTable previous) {
    handleView(previous);
    if (registrar.getCount() == 0 && mayLeave()) {
      View view = previous.getView();
      reportNoActors(view.getGeneration(view.findSlot(selfAddress)));
    }
    if (state != DrainState.IDLE
        && state != DrainState.CANCELLING
        && state != DrainState.AWAITING_VIEW) {
      attempts.clear();
      enterState(DrainState.AWAITING_VIEW);
    }
  }

  boolean isIdle() {
    return state == DrainState.IDLE;
  }

  boolean isForced() {
    return isForced;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getTimeoutStartNanos() {
    return timeoutStartNanos;
  }

  /**
   * Returns whether this drain is part of a forced stop of every member. Peers that were lost long
   * before it began are not expected back.
   */
  boolean isClusterStopping() {
    return isForced
        && hosts.isEveryMemberDraining()
        && !peers.hasCommandedPeer()
        && !peers.isLostSince(startNanos - timeouts.getHostWaitNanos());
  }

  private boolean isNeededAsTarget() {
    return !isForced && hosts.isEveryMemberDraining() && peers.hasForcedPeer();
  }

  private boolean isActive() {
    return switch (state) {
      case IDLE, LEFT -> false;
      case CANCELLING -> true;
      default -> cluster.isDraining() && cluster.isLeased();
    };
  }

  private void enterState(DrainState next) {
    if (!state.canBecome(next)) {
      throw new IllegalStateException(
          "drain transition: state=" + state + " cannot become " + next);
    }
    state = next;
    stateNanos = time.getNowNanos();
    candidates.clear();
    deferredCandidates.clear();
    havePeersStopped = false;
    lastBarrier = null;
    boolean visitsActors =
        next == DrainState.PLANNING || next == DrainState.MOVING || next == DrainState.CANCELLING;
    pass = new Pass(visitsActors ? registrar.listAll().iterator() : Collections.emptyIterator());
  }

  /** The driver ends the process of a forced drain at the timeout. */
  private void scheduleTimeout() {
    timer.cancel();
    if (!isForced) {
      timer =
          time.scheduleAt(
              timeoutStartNanos + timeouts.totalNanos(), () -> cancel(describeTimeout()));
    }
  }

  private String describeTimeout() {
    String cause = "it exceeded node.drain_timeout=" + timeouts.totalNanos() / 1_000_000 + "ms";
    if (!cluster.isLeased() || !cluster.isDraining()) {
      return cause + " without a quorum of members";
    }
    return state == DrainState.FLUSHING
        ? cause + " with unfinished effects, writes or copies"
        : cause;
  }

  private void planActors() {
    for (int count = 0; count < MAX_VISIT_COUNT && pass.actors.hasNext(); count++) {
      planner.prepareMove(pass.actors.next());
    }
    if (!pass.actors.hasNext()) {
      enterState(DrainState.MOVING);
    }
  }

  private boolean isEmpty() {
    return registrar.getCount() == 0 && outbound.getPendingCount() == 0;
  }

  private boolean mayLeave() {
    return leaveConditions.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  private void moveActors() {
    if (isEmpty()) {
      enterState(DrainState.FLUSHING);
      return;
    }
    if (candidates.isEmpty() && !pass.actors.hasNext() && time.getNowNanos() >= nextPassNanos) {
      pass = new Pass(registrar.listAll().iterator());
    }
    int visitCount = 0;
    boolean areReplicasYielding = areReplicasYielding();
    while (countWindowMoves() < (areReplicasYielding ? 2 : 1) * MAX_PENDING_COUNT
        && visitCount < MAX_VISIT_COUNT
        && (!candidates.isEmpty() || pass.actors.hasNext())) {
      if (candidates.isEmpty()) {
        visitCount += planBatch();
      } else if (areReplicasYielding && host.hasReplica(candidates.element().actor())) {
        deferredCandidates.put(candidates.element().actor().getKey(), candidates.remove());
      } else {
        attempts.startIfDue(candidates.remove(), /* hasPriority= */ areReplicasYielding);
      }
    }
    while (!deferredCandidates.isEmpty() && countWindowMoves() < MAX_PENDING_COUNT) {
      attempts.startIfDue(deferredCandidates.removeFirst(), /* hasPriority= */ false);
    }
    if (!isForced
        && !pass.actors.hasNext()
        && pass.immovableCount == registrar.getCount()
        && outbound.getPendingCount() == 0) {
      cancel("actors cannot move");
    }
  }

  private int countWindowMoves() {
    return outbound.getPendingCount() - outbound.getBusyCount();
  }

  /**
   * Returns whether this drain may reach its timeout, which replicated states survive and others do
   * not. The others then have a window of their own. Before that, groups move together.
   */
  private boolean areReplicasYielding() {
    return isForced
        && time.getNowNanos() - timeoutStartNanos >= timeouts.getReplicaYieldNanos()
        && !hosts.isEveryMemberDraining();
  }

  /**
   * Queues the next actors whose grace period is over, and returns how many it has visited. A node
   * that is short of memory grants none.
   */
  private int planBatch() {
    List<MovableActor> batch = new ArrayList<>();
    int visitCount = 0;
    for (; visitCount < BATCH_SIZE && pass.actors.hasNext(); visitCount++) {
      MovableActor actor = pass.actors.next();
      if (attempts.isImmovable(actor.getKey())) {
        pass.immovableCount++;
      } else if (deferredCandidates.containsKey(actor.getKey())) {
        pass.deferredCount++;
      } else if (actor.isRunning() && !actor.isInTransit()) {
        batch.add(actor);
      } else if (!hosts.isEveryMemberDraining()) {
        outbound.tryMoveFinishedState(actor);
      }
    }
    boolean grantsGrace = !isClusterStopping() && !isHeapLow;
    for (Candidate candidate : planner.planMoves(batch)) {
      visitCount++;
      long endNanos = startNanos + candidate.graceNanos();
      if (!grantsGrace || endNanos <= time.getNowNanos()) {
        candidates.add(candidate);
      } else if (batch.contains(candidate.actor())) {
        pass.graceEndNanos = Math.max(pass.graceEndNanos, endNanos);
        pass.waitingCount++;
      }
    }
    if (!pass.actors.hasNext()) {
      completePass();
    }
    return visitCount;
  }

  private void completePass() {
    long idleCount = pass.waitingCount + (long) pass.immovableCount + pass.deferredCount;
    nextPassNanos =
        time.getNowNanos()
            + Math.min(
                MAX_PASS_DELAY_NANOS,
                MIN_PASS_DELAY_NANOS + idleCount * PASS_DELAY_NANOS_PER_ACTOR);
    if (pass.graceEndNanos > timeoutStartNanos) {
      timeoutStartNanos = pass.graceEndNanos;
      scheduleTimeout();
      events.onDrainGrace(time.getNowNanos(), pass.waitingCount, timeoutStartNanos);
    }
  }

  /**
   * A leaving node routes nothing, so it first waits for what can take long: its effects, and while
   * all members drain, the leader also for the others, since nobody can remove it.
   */
  private void awaitEffects() {
    if (!isEmpty()) {
      enterState(DrainState.MOVING);
      return;
    }
    if (time.getNowNanos() - stateNanos >= timeouts.getNodeEffectNanos()) {
      host.setEffectsClosed(true);
    }
    View view = cluster.getView();
    boolean isAwaitingOthers =
        hosts.isEveryMemberDraining()
            && view.getMemberCount() > 1
            && Ranking.rankSlots(view)[0] == cluster.getSelfSlot();
    if (host.areEffectsComplete() && mayLeave() && areAllCoresEmpty() && !isAwaitingOthers) {
      enterState(DrainState.LEAVING);
      isForced = true;
      timer.cancel();
      cluster.markLeaving();
      listener.onLeaving();
      router.getOutputs().startLeaving(() -> havePeersStopped = true);
    }
  }

  /** The cores that still hold actors have timeouts of their own, and may have grace periods. */
  private boolean areAllCoresEmpty() {
    DrainListener.Verdict verdict = listener.onEmpty(this::isCoreEvicted);
    if (verdict == DrainListener.Verdict.CANCEL) {
      cancel(OTHER_CORE_CAUSE);
    } else if (verdict == DrainListener.Verdict.WAIT && !isForced) {
      timeoutStartNanos = time.getNowNanos();
      scheduleTimeout();
    }
    return verdict == DrainListener.Verdict.LEAVE;
  }

  private boolean isCoreEvicted(int index) {
    if (!cluster.getState().isMember()) {
      return false;
    }
    View view = cluster.getView();
    Core core = new Core(index, view.getProfile(cluster.getSelfSlot()).core().count());
    return view.findSlot(core.getMemberAddress(view.getProcessAddress(cluster.getSelfSlot()))) < 0;
  }

  private void awaitPeers() {
    if (time.getNowNanos() - stateNanos >= timeouts.getNodeEffectNanos()) {
      host.setEffectsClosed(true);
    }
    if (!host.areEffectsComplete()) {
      return;
    }
    if (lastBarrier == null) {
      if (havePeersStopped && !router.hasPendingNodeRequest()) {
        lastBarrier = links.createBarrier(/* isUrgent= */ true);
      }
    } else if (lastBarrier.isComplete()) {
      enterState(DrainState.LEFT);
      output.sendCommand(new ControlCommand.Leave());
    }
  }

  private void cancel(String cause) {
    failureCause = cause;
    timer.cancel();
    host.setEffectsClosed(false);
    enterState(DrainState.CANCELLING);
  }

  private void releaseActors() {
    for (int count = 0; count < MAX_VISIT_COUNT && pass.actors.hasNext(); count++) {
      MovableActor actor = pass.actors.next();
      if (pass.remainingActors.size() < DrainFailure.MAX_LISTED_COUNT) {
        pass.remainingActors.add(
            new RemainingActor(
                actor.getKindName() + "/" + actor.getKey().getName(),
                attempts.describeObstacle(actor.getKey())));
      }
      pass.immovableCount += attempts.isImmovable(actor.getKey()) ? 1 : 0;
      outbound.withdrawMove(actor);
      actor.releaseHandOver(); // The attempts before an eviction have left no history.
    }
    if (!pass.actors.hasNext()) {
      DrainFailure failure =
          new DrainFailure(failureCause, registrar.getCount(), pass.remainingActors);
      events.onDrainFailure(
          time.getNowNanos(),
          Math.max(0, failure.actorCount() - pass.immovableCount),
          failure.summarize());
      enterState(DrainState.IDLE);
      attempts.clear();
      outbound.handleDrainEnd();
      output.sendCommand(new ControlCommand.CancelDrain());
      listener.onFailure(failure);
    }
  }

  /** The report lets a stopping process exit, so it waits for the actors' last effects. */
  private void reportNoActors(int generation) {
    if (!host.hasUnfinishedActorEffect()) {
      output.sendCommand(new ControlCommand.ReportNoActors(generation));
    } else if (!cluster.isLeased()) {
      time.scheduleAfter(MIN_PASS_DELAY_NANOS, () -> reportNoActors(generation));
    }
  }
}
