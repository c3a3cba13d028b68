package io.kinetra.core.data.migration;

import io.kinetra.api.Refusal;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.migration.Departure.Phase;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.data.routing.SendBarrier;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.HostingMessages;
import io.kinetra.core.wire.HostingMessages.Answer;
import io.kinetra.core.wire.Predecessor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Moves actors from this node to others, each independently of the rest. */
public final class Departures {
  private static final int MAX_ACTIVE_COUNT = 256;

  /** No further actor stops while this much state is on its way, because it would have to queue. */
  private static final int MAX_ACTIVE_STATE_BYTES = 128 << 10;

  /**
   * The draining nodes of one machine together start 50,000 moves a second, which its link carries.
   */
  private static final long MOVE_INTERVAL_NANOS = 20_000;

  private static final int MAX_TARGET_COUNT = 8;
  private static final long POLL_INTERVAL_NANOS = 2_000_000;

  /** A barrier can involve every peer, so outside a drain the moves of this long share one. */
  private static final long BARRIER_INTERVAL_NANOS = 250_000_000;

  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final EventSink events;
  private final ActorHost host;
  private final Router router;
  private final Responder responder;
  private final Directory directory;
  private final Registrar<? extends MovableActor> registrar;
  private final HostSelector hosts;
  private final Arrivals arrivals;
  private final BufferBudget budget;

  /** The attempts that have not stopped their actor, oldest first. */
  private final ArrayDeque<Departure> preparing = new ArrayDeque<>();

  private final List<Departure> active = new ArrayList<>();

  /** Covers the unlogged output of the first {@link #coveredCount} preparing actors. */
  private @Nullable SendBarrier barrier;

  private int coveredCount;

  /** The number of leading preparing actors whose unlogged output has been handled. */
  private int readyCount;

  /** The time by which the moves so far would have started at the paced rate. */
  private long pacedNanos = Long.MIN_VALUE;

  private int drainingNeighborCount;
  private long nextBarrierNanos = Long.MIN_VALUE;
  private long moveCount;

  public Departures(
      ClusterContext cluster,
      LoopTime time,
      DataSender sender,
      EventSink events,
      ActorHost host,
      Router router,
      Responder responder,
      Directory directory,
      Registrar<? extends MovableActor> registrar,
      HostSelector hosts,
      Arrivals arrivals) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
    this.events = events;
    this.host = host;
    this.router = router;
    this.responder = responder;
    this.directory = directory;
    this.registrar = registrar;
    this.hosts = hosts;
    this.arrivals = arrivals;
    budget = new BufferBudget(cluster, sender);
  }

  /** Returns the number of attempts that have not ended. */
  public int getPendingCount() {
    return preparing.size() + active.size();
  }

  /** Returns the number of actors that have moved to another node since the process started. */
  public long getMoveCount() {
    return moveCount;
  }

  /**
   * Starts to move a running actor that is not in transit. {@code listener} runs once, unless this
   * node's generation ends first.
   *
   * @param targetSlot the member to move it to; a drain takes any other if that fails or is -1
   */
  public void startMove(
      MovableActor actor,
      int targetSlot,
      MoveCause cause,
      HandOverRequest request,
      Consumer<MoveResult> listener) {
    if (actor.transit != null) {
      throw new IllegalStateException("actor=" + actor + " is already in transit");
    }
    Departure departure =
        new Departure(actor, cause, request, listener, router.createOutputLog(), budget);
    departure.targetSlot = targetSlot;
    departure.targetGeneration = cluster.getView().getGeneration(targetSlot);
    actor.transit = departure;
    if (!cluster.isDraining()) { // Nothing is forwarded to a draining member.
      router.announceDeparture(actor.getKey());
    }
    preparing.add(departure);
  }

  public long getNextDeadlineNanos() {
    if (getPendingCount() == 0) {
      return Long.MAX_VALUE;
    }
    long pollNanos = time.getNowNanos() + POLL_INTERVAL_NANOS;
    boolean isWaitingForBarrier = active.isEmpty() && coveredCount == 0 && !cluster.isDraining();
    return isWaitingForBarrier ? Math.max(pollNanos, nextBarrierNanos) : pollNanos;
  }

  public void poll() {
    if (getPendingCount() == 0 || !cluster.isLeased()) {
      return;
    }
    pollBarrier();
    active.removeIf(this::advance);
    long stateBytes = 0;
    for (Departure departure : active) {
      stateBytes += departure.phase == Phase.ORPHANED ? 0 : departure.getStateLength();
    }
    pacedNanos = Math.max(pacedNanos, time.getNowNanos() - POLL_INTERVAL_NANOS);
    while (readyCount > 0
        && pacedNanos <= time.getNowNanos()
        && active.size() < MAX_ACTIVE_COUNT
        && stateBytes < MAX_ACTIVE_STATE_BYTES) {
      pacedNanos += MOVE_INTERVAL_NANOS * Math.max(1, drainingNeighborCount);
      readyCount--;
      coveredCount--;
      Departure departure = preparing.remove();
      if (tryRequestStop(departure) && !advance(departure)) {
        active.add(departure);
        stateBytes += departure.getStateLength();
      }
    }
  }

  /** Handles the answer of the member in {@code slot} to an offered state. */
  public void handleMigrated(int slot, HostingMessages.Migrated message) {
    for (Departure departure : active) {
      if (departure.phase == Phase.OFFERED
          && departure.targetSlot == slot
          && departure.actor.getKey().equals(message.key())) {
        handleAnswer(departure, message.answer());
        return;
      }
    }
  }

  public void handleView() {
    View view = cluster.getView();
    drainingNeighborCount = 0;
    for (int slot = 0; cluster.isDraining() && slot < view.getSlotCount(); slot++) {
      boolean isNeighbor =
          view.isOccupied(slot)
              && view.getMachineId(slot) == view.getMachineId(cluster.getSelfSlot());
      drainingNeighborCount += isNeighbor && view.isDraining(slot) ? 1 : 0;
    }
    for (Departure departure : active) {
      if (departure.phase == Phase.OFFERED && !hasSameTarget(departure)) {
        departure.phase = Phase.ORPHANED;
        departure.fenceNanos = cluster.getState().fenceNanos();
      }
    }
  }

  public void handleGenerationEnd() {
    for (Departure departure : active) {
      if (departure.state != null) {
        reportLoss(departure, "its node was evicted during the move");
      }
    }
    active.addAll(preparing);
    active.forEach(this::detach);
    active.clear();
    preparing.clear();
    barrier = null;
    coveredCount = 0;
    readyCount = 0;
  }

  /** One barrier serves all attempts that began before it, and their actors run meanwhile. */
  private void pollBarrier() {
    if (barrier == null
        && coveredCount < preparing.size()
        && (cluster.isDraining() || time.getNowNanos() >= nextBarrierNanos)) {
      nextBarrierNanos = time.getNowNanos() + BARRIER_INTERVAL_NANOS;
      barrier = router.startBarrier(false);
      coveredCount = preparing.size();
    }
    if (barrier != null && barrier.pollCompletion()) {
      barrier = null;
      readyCount = coveredCount;
    }
  }

  /** Asks the actor to stop; ends the attempt instead if the move could not complete now. */
  private boolean tryRequestStop(Departure departure) {
    MovableActor actor = departure.actor;
    HandOverRequest.Mode mode = departure.request.mode();
    boolean needsTarget =
        mode == HandOverRequest.Mode.MOVE || mode == HandOverRequest.Mode.MOVE_OR_SHUT_DOWN;
    int primary = cluster.getShards().getPrimary(ShardTable.getShard(actor.getKey()));
    if (!actor.isRunning()) {
      finish(departure, MoveResult.ENDED);
    } else if (!router.isFlushable(departure.outputs)
        || (needsTarget && (cluster.isUnresponsive(primary) || selectTarget(departure) < 0))) {
      finish(departure, MoveResult.POSTPONED);
    } else {
      departure.phase = Phase.STOPPING;
      departure.stopNanos = time.getNowNanos();
      actor.requestHandOver(departure.request);
      return true;
    }
    return false;
  }

  /** Takes the steps that are possible now; returns whether the attempt has ended. */
  private boolean advance(Departure departure) {
    if (departure.phase == Phase.STOPPING && departure.declineResult != null) {
      MovableActor actor = departure.actor;
      finish(departure, departure.declineResult);
      departure.messages.forEach(
          cluster.getView(), (slot, envelope) -> arrivals.deliver(actor, slot, envelope));
      return true;
    }
    if (departure.phase == Phase.STOPPED) {
      pollOutput(departure);
    }
    if (departure.phase == Phase.ORPHANED && time.getNowNanos() >= departure.fenceNanos) {
      restartLocally(departure, departure.offerViewNumber);
      return true;
    }
    return departure.phase == Phase.FLUSHED && offer(departure);
  }

  private void pollOutput(Departure departure) {
    if (departure.barrier == null) {
      departure.barrier = router.startBarrier(departure.outputs);
      if (departure.loss != null) {
        reportLoss(departure, departure.loss);
      }
    }
    if (departure.barrier.pollCompletion()) {
      departure.phase = Phase.FLUSHED;
    }
  }

  /** Sends the state and the buffered messages; returns whether the attempt has ended instead. */
  private boolean offer(Departure departure) {
    MovableActor actor = departure.actor;
    boolean needsSuccessor =
        departure.state != null
            || (departure.messages.hasActivatingMessage()
                && host.isActivatedOnDemand(actor.getKey()));
    if (!needsSuccessor || !actor.isRegistered()) {
      discard(departure, actor.isRegistered() ? Refusal.NOT_FOUND : Refusal.UNAVAILABLE);
      return true;
    }
    int target = selectTarget(departure);
    if (target < 0) {
      if (departure.state == null && cluster.isDraining()) {
        discard(departure, Refusal.UNAVAILABLE);
      } else {
        restartLocally(departure, 0);
      }
      return true;
    }
    int length = departure.getStateLength() + departure.messages.getLength();
    if (sender.getLinks().hasCapacity(target, length)) {
      sender.send(
          target,
          new HostingMessages.Migrate(
              actor.getKey(),
              actor.getFencingToken(),
              departure.state,
              Watermarks.encode(actor.watermarks, cluster.getView()),
              departure.messages.toBytes()));

      departure.phase = Phase.OFFERED;
      departure.targetSlot = target;
      departure.targetGeneration = cluster.getView().getGeneration(target);
      departure.offerViewNumber = cluster.getView().getNumber();
    }
    return false;
  }

  /** Returns the member to offer the actor to, or -1. */
  private int selectTarget(Departure departure) {
    ActorKey key = departure.actor.getKey();
    if (hasSameTarget(departure)
        && hosts.canHost(departure.targetSlot, key.getKindId())
        && isAvailable(departure, departure.targetSlot)) {
      return departure.targetSlot;
    }
    return cluster.isDraining() && departure.rejectingSlots.size() < MAX_TARGET_COUNT
        ? hosts.selectHost(key, slot -> isAvailable(departure, slot))
        : -1;
  }

  private boolean isAvailable(Departure departure, int slot) {
    return !departure.rejectingSlots.contains(slot)
        && !cluster.isUnresponsive(slot)
        && !router.isLeaving(slot);
  }

  private boolean hasSameTarget(Departure departure) {
    return cluster.getView().getGeneration(departure.targetSlot) == departure.targetGeneration;
  }

  private void handleAnswer(Departure departure, Answer answer) {
    MovableActor actor = departure.actor;
    int target = departure.targetSlot;
    if (answer == Answer.REJECTED) {
      departure.rejectingSlots.add(target);
      departure.phase = Phase.FLUSHED;
      return;
    }
    active.remove(departure);
    registrar.release(actor);
    directory.addMoveHint(actor.getKey(), target);
    boolean hasMoved = departure.state != null && answer == Answer.STARTED;
    if (hasMoved) {
      moveCount++;
      events.onMove(
          time.getNowNanos(),
          actor.getKindName(),
          actor.getKey(),
          actor.getFencingToken(),
          cluster.getView().getMember(target),
          departure.cause,
          time.getNowNanos() - departure.stopNanos);
    } else if (departure.state != null) {
      reportLoss(departure, "it failed to start on " + cluster.getHostName(target));
    }
    finish(departure, hasMoved ? MoveResult.MOVED : MoveResult.ENDED);
  }

  /**
   * Starts the actor here again, under a new token.
   *
   * @param offerViewNumber the view of an offer that was never answered, or 0
   */
  private void restartLocally(Departure departure, int offerViewNumber) {
    MovableActor actor = departure.actor;
    if (actor.isRegistered()) {
      arrivals.startSuccessor(
          actor.getKey(),
          new Predecessor(
              cluster.getSelfSlot(),
              cluster.getState().generation(),
              actor.getFencingToken(),
              offerViewNumber),
          departure.state,
          actor.watermarks,
          departure.messages,
          answer -> {
            if (answer != Answer.STARTED && departure.state != null) {
              reportLoss(
                  departure,
                  offerViewNumber == 0
                      ? "no member accepted it, and it could not start here again"
                      : "its target failed during the move");
            }
          });
    }
    finish(departure, MoveResult.REJECTED);
  }

  /** Frees the name of an actor that has no successor, and refuses its buffered messages. */
  private void discard(Departure departure, Refusal refusal) {
    registrar.release(departure.actor);
    departure.messages.forEach(
        cluster.getView(),
        (slot, envelope) ->
            responder.refuse(
                slot,
                envelope,
                envelope.type() == DataMessageType.CREATE ? Refusal.UNAVAILABLE : refusal));
    finish(departure, MoveResult.ENDED);
  }

  private void finish(Departure departure, MoveResult result) {
    detach(departure);
    departure.listener.accept(result);
  }

  private void detach(Departure departure) {
    departure.actor.transit = null;
    budget.release(departure.messages);
  }

  private void reportLoss(Departure departure, String reason) {
    MovableActor actor = departure.actor;
    events.onMoveFailure(
        time.getNowNanos(), actor.getKindName(), actor.getKey(), actor.getFencingToken(), reason);
  }
}
