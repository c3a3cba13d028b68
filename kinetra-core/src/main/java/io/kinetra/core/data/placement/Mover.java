package io.kinetra.core.data.placement;

import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.HostSelector;
import io.kinetra.core.data.migration.MoveResult;
import io.kinetra.core.data.migration.OutboundMigrations;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/** Starts the moves that the rules choose, if they are safe now and within the budget. */
final class Mover extends DataComponent {
  /** An actor that is not idle within 10 ms stays, which bounds the delay of its messages. */
  private static final HandOverRequest REQUEST =
      new HandOverRequest(
          HandOverRequest.Mode.MOVE, HandOverRequest.Urgency.OPTIONAL, 10_000_000, false);

  /** A canary is busy, and often waits for a save. */
  private static final HandOverRequest CANARY_REQUEST =
      new HandOverRequest(REQUEST.mode(), REQUEST.urgency(), 500_000_000, false);

  /** Requests wait for several round trips in a move, and must not be refused. */
  private static final long PREPARATION_TIMEOUT_NANOS = 150_000_000;

  /**
   * One poll of a starved loop can take as long as {@link #PREPARATION_TIMEOUT_NANOS}. Four round
   * trips of this length are the most that a request waits for a move.
   */
  private static final long RELIEF_PREPARATION_TIMEOUT_NANOS = 250_000_000;

  private static final long BUSY_REST_NANOS = 2_000_000_000;
  private static final long IMMOVABLE_REST_NANOS = 60_000_000_000L;

  /** After this many actors in a row without a state, their whole kind rests. */
  private static final int MAX_IMMOVABLE_COUNT = 16;

  private static final int MAX_PENDING_COUNT = 4_096;

  private final OutboundMigrations outbound;
  private final HostSelector hosts;
  private final PairTracker tracker;
  private final MoveBudget budget;
  private final Int2IntOpenHashMap immovableCountsByKind = new Int2IntOpenHashMap(0);
  private final Int2LongOpenHashMap restEndsByKind = new Int2LongOpenHashMap(0);
  private int pendingReliefCount;

  Mover(
      DataContext context,
      OutboundMigrations outbound,
      HostSelector hosts,
      PairTracker tracker,
      MoveBudget budget) {
    super(context);
    this.outbound = outbound;
    this.hosts = hosts;
    this.tracker = tracker;
    this.budget = budget;
    restEndsByKind.defaultReturnValue(Long.MIN_VALUE);
  }

  /** Returns whether the view has settled, its failovers are over and this node serves. */
  boolean isClusterStable() {
    ClusterState state = cluster.getState();
    return cluster.isLeased()
        && !cluster.isDraining()
        && state.settledViewNumber() >= cluster.getView().getNumber()
        && state.fenceNanos() <= time.getNowNanos();
  }

  boolean canStartMoves() {
    return budget.isAvailable()
        && outbound.getPendingCount() < MAX_PENDING_COUNT
        && isClusterStable();
  }

  /** Returns whether {@code actor} may move to {@code slot}; states never cross versions. */
  boolean canMove(PlacedActor actor, int slot) {
    return canMoveToPeer(actor, slot) && !cluster.isShedding(slot);
  }

  /**
   * Like {@link #canMove}, for the host of a peer of {@code actor}. That host may be shedding: a
   * local message costs it less than a remote one, so such moves are what ends its overload.
   */
  boolean canMoveToPeer(PlacedActor actor, int slot) {
    View view = cluster.getView();
    return canMoveToAnyVersion(actor, slot)
        && view.getProfile(slot)
            .applicationVersion()
            .equals(view.getProfile(cluster.getSelfSlot()).applicationVersion());
  }

  boolean canMoveToAnyVersion(PlacedActor actor, int slot) {
    long nowNanos = time.getNowNanos();
    int kindId = actor.getKey().getKindId();
    return actor.isRunning()
        && !actor.isInTransit()
        && (actor.traffic == null || actor.traffic.restUntilNanos <= nowNanos)
        && isKindMovable(actor)
        && slot != cluster.getSelfSlot()
        && hosts.canHost(slot, kindId)
        && !cluster.isFull(slot)
        && !cluster.isUnresponsive(slot);
  }

  boolean isKindMovable(PlacedActor actor) {
    return restEndsByKind.get(actor.getKey().getKindId()) <= time.getNowNanos();
  }

  /** Starts a move that {@link #canMove} has allowed. */
  void startMove(PlacedActor actor, int slot, MoveCause cause) {
    startMoves(List.of(actor), slot, cause);
  }

  /** Starts the moves of {@code actors}, which {@link #canMove} has allowed, as one group. */
  void startMoves(List<PlacedActor> actors, int slot, MoveCause cause) {
    actors.forEach(unused -> budget.spend());
    outbound.startGroupMove(
        actors, slot, cause, REQUEST, PREPARATION_TIMEOUT_NANOS, this::handleResult);
  }

  /** Like {@link #startMoves}, with the preparation timeout for a saturated loop. */
  void startReliefMoves(List<PlacedActor> actors, int slot) {
    actors.forEach(unused -> budget.spend());
    pendingReliefCount += actors.size();
    outbound.startGroupMove(
        actors,
        slot,
        MoveCause.LOAD,
        REQUEST,
        RELIEF_PREPARATION_TIMEOUT_NANOS,
        (actor, result) -> {
          pendingReliefCount--;
          handleResult(actor, result);
        });
  }

  /** Returns whether a move of {@link #startReliefMoves} has yet to end. */
  boolean hasPendingRelief() {
    return pendingReliefCount > 0;
  }

  void startCanaryMove(PlacedActor actor, int slot) {
    outbound.startGroupMove(
        List.of(actor),
        slot,
        MoveCause.LOAD,
        CANARY_REQUEST,
        PREPARATION_TIMEOUT_NANOS,
        this::handleResult);
  }

  private void handleResult(PlacedActor actor, MoveResult result) {
    long nowNanos = time.getNowNanos();
    int kindId = actor.getKey().getKindId();
    if (result == MoveResult.MOVED) {
      immovableCountsByKind.remove(kindId);
    } else if (result == MoveResult.IMMOVABLE) {
      if (immovableCountsByKind.addTo(kindId, 1) >= MAX_IMMOVABLE_COUNT) {
        restEndsByKind.put(kindId, nowNanos + IMMOVABLE_REST_NANOS);
      }
      tracker.track(actor, nowNanos).restUntilNanos = nowNanos + IMMOVABLE_REST_NANOS;
    } else if (result == MoveResult.BUSY) {
      tracker.track(actor, nowNanos).restUntilNanos = nowNanos + BUSY_REST_NANOS;
    }
  }
}
