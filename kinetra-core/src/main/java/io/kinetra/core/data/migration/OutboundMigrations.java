package io.kinetra.core.data.migration;

import io.kinetra.api.Refusal;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.DurationHistogram;
import io.kinetra.core.data.migration.OutboundMigration.Phase;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.data.routing.OutputLog;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.View;
import io.kinetra.core.timer.TimerGroups;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Predecessor;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends activations, each independently of the rest: it buffers an actor's input, waits until its
 * output is accepted, and then starts a successor, here or on another member, or releases the name.
 */
public final class OutboundMigrations extends DataComponent {
  private static final HandOverRequest STOP_REQUEST =
      new HandOverRequest(
          HandOverRequest.Mode.MOVE_OR_SHUT_DOWN,
          HandOverRequest.Urgency.FINAL,
          0,
          false,
          /* isForced= */ true);

  private static final HandOverRequest RETRY_REQUEST =
      new HandOverRequest(
          HandOverRequest.Mode.MOVE_WITH_BACKLOG, HandOverRequest.Urgency.NORMAL, 0, false);

  /**
   * A small part of the window, so that the targets work on one part while this node stops the
   * next.
   */
  private static final int MAX_STOP_COUNT_PER_POLL = 128;

  private static final long RETRY_PREPARATION_NANOS = 1_000_000_000;

  private final ActorHost host;
  private final TargetSelector targets;
  private final OutputLog outputs;

  private final InboundMigrations inbound;
  final MigrationBuffers buffers;
  private final PendingMigrations pending;
  private final SuccessorStarter successors;
  private final HeldStates heldStates;

  /** The prepared moves that wait for their turn, oldest first. */
  private final ArrayDeque<OutboundMigration> prepared = new ArrayDeque<>();

  /** The prepared moves that the running poll has passed over, newest first. */
  private final ArrayDeque<OutboundMigration> skipped = new ArrayDeque<>(0);

  /** The moves from STOPPING on, and the stops from FLUSHED on. */
  private final ObjectLinkedOpenHashSet<OutboundMigration> active =
      new ObjectLinkedOpenHashSet<>(0);

  private final MovePacer pacer = new MovePacer(links);
  private final TimerGroups preparationTimers = new TimerGroups(time);
  private boolean hasDueStop;

  /** Many moves that wait for their links are not visited in every turn of the loop. */
  private long nextScanNanos = Long.MIN_VALUE;

  public OutboundMigrations(
      DataContext context,
      ActorHost host,
      Router router,
      Directory directory,
      Registrar<? extends MovableActor> registrar,
      HostSelector hosts,
      InboundMigrations inbound,
      MigrationBuffers buffers) {
    super(context);
    this.host = host;
    targets = new TargetSelector(cluster, hosts, router);
    outputs = router.getOutputs();

    this.inbound = inbound;
    this.buffers = buffers;
    pending = new PendingMigrations(context, outputs, buffers);
    successors =
        new SuccessorStarter(context, host, directory, registrar, hosts, targets, inbound, pending);
    heldStates = new HeldStates(context, registrar, this::startLocalRetry);
  }

  public DurationHistogram copyPauses() {
    return successors.pauses.copy();
  }

  /** Returns the number of moves and stops that are not complete. */
  public int getPendingCount() {
    return pending.getCount();
  }

  int getBusyCount() {
    return pending.busy.size();
  }

  long getEffectWaitNanos() {
    return pacer.getEffectWaitNanos();
  }

  void setMaxEffectWaitNanos(long nanos) {
    pacer.setMaxEffectWaitNanos(nanos);
  }

  /** Lets the next move of {@code key} try the members that returned it; false if none has. */
  boolean forgetFailedTargets(ActorKey key) {
    boolean hasFailedTarget = pending.failedSlotsByName.get(key) != null;
    pending.failedSlotsByName.remove(key);
    return hasFailedTarget;
  }

  /** Forgets what a failed drain has learned, because the next one may follow a repair. */
  void handleDrainEnd() {
    pending.failedSlotsByName.clear();
    buffers.forgetReplies();
  }

  /**
   * Returns the number of actors that have moved to or from this node since the process started.
   */
  public long getMoveCount() {
    return successors.moveCount + inbound.moveCount;
  }

  /**
   * Starts to move a running actor that is not in transit. {@code listener} runs once.
   *
   * @param targetSlot the member to move it to; a drain takes any other if that fails or is -1
   * @param preparationTimeoutNanos the move is postponed if a member that it needs takes longer to
   *     answer
   */
  public void startMove(
      MovableActor actor,
      int targetSlot,
      MoveCause cause,
      HandOverRequest request,
      long preparationTimeoutNanos,
      Consumer<MoveResult> listener) {
    OutboundMigration migration = new OutboundMigration(actor, cause, request);
    migration.listener = listener;
    startMove(migration, targetSlot, preparationTimeoutNanos);
  }

  /**
   * Starts a move for load without the round trip of a preparation. The caller must be probing
   * {@code targetSlot} itself, and {@link MovableActor#canPreemptMove} must hold.
   */
  public void startUnpreparedMove(MovableActor actor, int targetSlot, HandOverRequest request) {
    withdrawMove(actor);
    OutboundMigration migration = new OutboundMigration(actor, MoveCause.LOAD, request);
    addMove(migration, targetSlot);
    addPrepared(migration);
  }

  /** Like {@link #startMove} for each of {@code actors}; if one is postponed, all are. */
  public <T extends MovableActor> void startGroupMove(
      List<T> actors,
      int targetSlot,
      MoveCause cause,
      HandOverRequest request,
      long preparationTimeoutNanos,
      BiConsumer<T, MoveResult> listener) {
    MoveGroup group = new MoveGroup(actors.size());
    for (T actor : actors) {
      OutboundMigration migration = new OutboundMigration(actor, cause, request);
      migration.listener = result -> listener.accept(actor, result);
      migration.group = group;
      startMove(migration, targetSlot, preparationTimeoutNanos);
    }
  }

  private void addMove(OutboundMigration migration, int targetSlot) {
    MovableActor actor = migration.actor;
    if (actor.migration != null) {
      throw new IllegalStateException("actor=" + actor + " is already in transit");
    }
    if (pending.getCount() == 0) {
      pacer.forgetRoundTrips();
    }
    pending.add(migration, targetSlot);
    migration.rejectingSlots.addAll(
        pending.failedSlotsByName.getOrDefault(actor.getKey(), IntSet.of()));
  }

  void startMove(OutboundMigration migration, int targetSlot, long preparationTimeoutNanos) {
    MovableActor actor = migration.actor;
    addMove(migration, targetSlot);
    if (migration.cause != MoveCause.DRAIN) {
      // The wait below then also covers what this node has sent to the primary.
      outputs.addAnswer(actor.getKey(), cluster.getPrimary(actor.getKey()));
    }
    migration.timer =
        preparationTimers.scheduleAt(
            time.getNowNanos() + preparationTimeoutNanos,
            () -> pending.finish(migration, MoveResult.POSTPONED));
    // A state that is offered to a failed member may be lost, so the target must answer first.
    boolean hasTarget = cluster.getView().isOccupied(targetSlot) && migration.needsTarget();
    migration.preparationCount = hasTarget ? 2 : 1;
    if (hasTarget) {
      long startNanos = time.getNowNanos();
      outputs.probeMember(
          targetSlot,
          () -> {
            cluster.getRoundTrips().addSample(targetSlot, startNanos);
            pacer.addRoundTrip(targetSlot, time.getNowNanos() - startNanos);
            completePreparation(migration);
          });
    }
    outputs.awaitEarlierOutput(actor.getKey(), () -> completePreparation(migration));
  }

  private void completePreparation(OutboundMigration migration) {
    if (--migration.preparationCount > 0) {
      return;
    }
    if (migration.group == null) {
      addPrepared(migration);
    } else {
      migration.group.addPrepared(migration).forEach(this::addPrepared);
    }
  }

  private void addPrepared(OutboundMigration migration) {
    if (migration.phase == Phase.PREPARING) {
      migration.timer.cancel();
      migration.isReplicated = host.hasReplica(migration.actor);
      if (migration.isFinal() || migration.hasPriority) {
        prepared.addFirst(migration);
      } else {
        prepared.add(migration);
      }
    }
  }

  /**
   * Arranges that the state of a moved actor, whose {@code start} has thrown, goes back at its end.
   */
  public boolean tryStartReturn(MovableActor actor, PendingStart start, String reason) {
    Predecessor origin = start.getOrigin();
    if (origin == null || host.isQuarantined(actor.getKey())) {
      return false;
    }
    OutboundMigration migration =
        addStop(actor, origin.slot(), result -> start.onRefused(Refusal.START_FAILED));
    migration.isReturn = true;
    migration.returnReason = reason;
    migration.targetGeneration = origin.generation();
    return true;
  }

  /**
   * Arranges that an activation without application code holds a state whose {@code start} has
   * thrown.
   */
  public void keepState(MovableActor actor, PendingStart start, String reason) {
    addStop(actor, cluster.getSelfSlot(), result -> {}).startFailure = reason;
    heldStates.add(actor.getKey());
    start.onStarted(actor);
  }

  private void startLocalRetry(MovableActor holder) {
    OutboundMigration migration = new OutboundMigration(holder, MoveCause.DRAIN, RETRY_REQUEST);
    migration.isLocalRetry = true;
    startMove(migration, -1, RETRY_PREPARATION_NANOS);
  }

  /**
   * Takes over an activation that has ended, for any reason and after its last output.
   *
   * @param state its saved state if it stopped with {@code MIGRATED}
   * @param loss what a stop for a move has lost, or null
   * @param unhandled the messages that were left in its mailbox
   */
  public void handleEnd(
      MovableActor actor,
      byte @Nullable [] state,
      @Nullable String loss,
      List<BufferedMessage> unhandled) {
    int primary = actor.isRegistered() ? cluster.getPrimary(actor.getKey()) : -1;
    OutboundMigration migration =
        actor.migration == null ? addStop(actor, primary, result -> {}) : actor.migration;
    migration.handOver.cancel();
    if (migration.phase == Phase.STOPPING) {
      pacer.addSample(migration, state == null ? 0 : state.length);
    } else {
      buffers.startBuffering(migration);
    }
    if (pending.busy.remove(migration)) {
      active.add(migration);
    }
    migration.phase = Phase.STOPPED;
    migration.state = state;
    buffers.addUnhandled(migration, unhandled);
    if (loss != null) {
      pending.reportLoss(
          migration, migration.needsTarget() ? loss : migration.appendRejection(loss));
    } else if (migration.hasBypassedBacklog && state == null) {
      pending.reportLoss(
          migration, "it stopped without a state to move before it had handled its messages");
    }
    if (!actor.isRegistered()) {
      successors.discard(migration, DeadLetters.LEASE_LOST);
      return;
    }
    Runnable markFlushed =
        () -> {
          if (migration.phase == Phase.STOPPED) {
            migration.phase = Phase.FLUSHED;
            pending.busy.remove(migration);
            active.add(migration);
          }
        };
    outputs.awaitAllOutput(
        actor.getKey(),
        () -> {
          host.awaitFinalWrites(actor, markFlushed);
          if (state == null && migration.phase == Phase.STOPPED) {
            migration.isAwaitingRow = host.hasReplica(actor);
            if (migration.isAwaitingRow && !host.isStoreResponsive()) {
              pending.busy.add(migration);
            }
            migration.messageListener = message -> prepareRestart(migration, message);
            migration.messages.forEach(migration.messageListener);
          }
        });
  }

  /** Passes the state of an ended replicated actor on, if its row waits for the store. */
  void tryMoveFinishedState(MovableActor actor) {
    OutboundMigration migration = actor.migration;
    if (migration != null
        && migration.phase == Phase.STOPPED
        && migration.isAwaitingRow
        && migration.needsTarget()
        && !migration.isLocal()
        && !host.isStoreResponsive()
        && targets.selectTarget(migration) >= 0) {
      migration.state = host.tryTakeFinishedState(actor);
      migration.isAwaitingRow = migration.state == null;
      migration.isOverdue &= migration.state == null;
    }
  }

  /** Spares a message to a failed replicated actor the wait for the store. */
  private void prepareRestart(OutboundMigration migration, BufferedMessage message) {
    if (migration.phase == Phase.STOPPED
        && migration.failedReplica == null
        && host.isStartedBy(message.envelope())
        && !host.isQuarantined(migration.actor.getKey())) {
      migration.failedReplica = host.tryTakeFailedReplica(migration.actor);
      migration.isOverdue &= migration.failedReplica == null;
    }
  }

  /**
   * Ends the move of an actor that keeps running; {@code result} is {@code BUSY} or {@code
   * IMMOVABLE}.
   */
  public void handleDecline(MovableActor actor, MoveResult result, String reason) {
    OutboundMigration migration = actor.migration;
    if (migration != null && migration.phase == Phase.STOPPING) {
      pacer.addSample(migration, 0);
      migration.declineReason = reason;
      pending.finish(migration, result);
      inbound.deliverAll(actor, migration.messages);
    }
  }

  /** Withdraws the shutdowns that began while every member drained, so that their actors move. */
  void withdrawClusterShutdowns() {
    for (OutboundMigration migration : pending.listAll()) {
      if (migration.request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITH_CLUSTER) {
        withdrawMove(migration.actor);
      }
    }
  }

  /** Ends the move of {@code actor}, unless it has none or has stopped for it. */
  void withdrawMove(MovableActor actor) {
    OutboundMigration migration = actor.migration;
    if (migration != null
        && !migration.isReturn
        && (migration.phase == Phase.PREPARING || migration.phase == Phase.STOPPING)) {
      pending.finish(migration, MoveResult.POSTPONED);
      inbound.deliverAll(actor, migration.messages);
    }
  }

  public long getNextDeadlineNanos() {
    if (hasDueStop) {
      return time.getNowNanos();
    }
    return active.isEmpty() && prepared.isEmpty()
        ? Long.MAX_VALUE
        : time.getNowNanos() + MovePacer.POLL_INTERVAL_NANOS;
  }

  public void poll() {
    hasDueStop = false;
    if ((active.isEmpty() && prepared.isEmpty()) || !cluster.isLeased()) {
      return;
    }

    if (cluster.isDraining() && !host.isStoreResponsive()) {
      active.removeIf(this::trySetAside);
    }
    active.removeIf(this::advance);
    boolean mustAwaitEffects =
        cluster.isDraining()
            && pacer.mustAwaitEffects(time.getNowNanos(), host.hasWaitingFinalEffect());
    long stopLimit =
        host.isAwaitingStoreEpoch() || time.getNowNanos() < nextScanNanos
            ? 0
            : pacer.computeStopLimit(time.getNowNanos(), active);
    for (int stopCount = 0; stopCount < stopLimit && !prepared.isEmpty(); ) {
      hasDueStop = stopCount == MAX_STOP_COUNT_PER_POLL;
      if (hasDueStop || (mustAwaitEffects && !prepared.element().isForced())) {
        break;
      }
      OutboundMigration migration = prepared.remove();
      if (migration.phase != Phase.PREPARING) {
        continue;
      }
      if (isWaitingForLink(migration)) {
        skipped.push(migration);
      } else {
        stopCount++;
        pacer.addStop(migration);
        requestStop(migration);
      }
    }
    if (skipped.size() > MAX_STOP_COUNT_PER_POLL && !hasDueStop) {
      nextScanNanos = time.getNowNanos() + MovePacer.POLL_INTERVAL_NANOS;
    }
    while (!skipped.isEmpty()) {
      prepared.addFirst(skipped.pop());
    }
  }

  /** The move to a silent member goes on, to another target or to its end. */
  private boolean isWaitingForLink(OutboundMigration migration) {
    return migration.needsTarget()
        && migration.targetSlot >= 0
        && !pacer.hasRoom(
            migration.targetSlot,
            migration.isReplicated ? host.getUncopiedOfferBytes(migration.targetSlot) : 0)
        && !cluster.isUnresponsive(migration.targetSlot);
  }

  /** Handles a message of the member in {@code slot} about a state in transit. */
  public void handleMessage(int slot, DataMessage message) {
    successors.handleMessage(slot, message);
  }

  public void handleView() {
    View view = cluster.getView();
    IntPredicate isDrainingNeighbor =
        slot -> view.isDraining(slot) && cluster.getState().isOnOwnMachine(slot);
    pacer.setDrainingNeighborCount(
        cluster.isDraining() ? view.listSlots(isDrainingNeighbor).size() : 0);
    for (OutboundMigration migration : active) {
      if (migration.phase == Phase.OFFERED && !targets.hasSameTarget(migration)) {
        migration.phase = Phase.ORPHANED;
        migration.fenceNanos = cluster.getState().fenceNanos();
      }
    }
  }

  public void handleGenerationEnd() {
    for (OutboundMigration migration : pending.listAll()) {
      if (migration.state != null) {
        pending.reportLoss(migration, "its node was evicted during the move");
      }
      if (migration.isBufferOpen()) {
        inbound.refuseAll(migration.messages, DeadLetters.LEASE_LOST);
      }
      pending.finish(migration, MoveResult.ENDED);
    }
    active.clear();
    prepared.clear();
  }

  /**
   * Adds a stop, whose successor, if it needs one, should start on {@code targetSlot}. It replaces
   * a move that began before the actor's start had failed.
   */
  private OutboundMigration addStop(
      MovableActor actor, int targetSlot, Consumer<MoveResult> listener) {
    OutboundMigration migration = new OutboundMigration(actor, MoveCause.DRAIN, STOP_REQUEST);
    migration.listener = listener;
    OutboundMigration replaced = actor.migration;
    if (replaced != null) {
      pending.finish(replaced, MoveResult.POSTPONED);
      buffers.addUnhandled(migration, List.copyOf(replaced.messages));
    }
    pending.add(migration, targetSlot);
    return migration;
  }

  /** Asks the actor to stop; postpones the move instead if it could not complete now. */
  private void requestStop(OutboundMigration migration) {
    MovableActor actor = migration.actor;
    if (migration.cause != MoveCause.DRAIN
        && (host.isWatchedByActor(actor.getKey())
            || heldStates.hasKind(actor.getKey().getKindId()))) {
      pending.finish(migration, MoveResult.BUSY);
    } else if ((migration.cause != MoveCause.DRAIN && !host.isStoreResponsive())
        || (migration.needsTarget()
            && (cluster.isUnresponsive(cluster.getPrimary(actor.getKey()))
                || (!migration.isLocal() && targets.selectTarget(migration) < 0)))) {
      pending.finish(migration, migration.getResultWithoutTarget());
    } else {
      migration.phase = Phase.STOPPING;
      buffers.startBuffering(migration);
      active.add(migration);
      migration.handOver = actor.requestHandOver(migration.request);
    }
  }

  /** Only an actor that has stopped leaves a proven state for the next process, so all must. */
  private boolean trySetAside(OutboundMigration migration) {
    boolean isAwaitingRow = migration.phase == Phase.STOPPED && migration.isAwaitingRow;
    if (isAwaitingRow) {
      pending.busy.add(migration);
    }
    return isAwaitingRow;
  }

  /** Takes the step that is possible now; returns whether the migration is no longer active. */
  private boolean advance(OutboundMigration migration) {
    if (migration.phase == Phase.STOPPING) {
      return time.getNowNanos() - migration.stopNanos >= MovePacer.IDLE_STOP_NANOS
          && pending.busy.add(migration);
    }
    if (migration.phase == Phase.ORPHANED && time.getNowNanos() >= migration.fenceNanos) {
      successors.restartLocally(migration, migration.offerViewNumber);
    } else if (migration.phase == Phase.FLUSHED
        && time.getNowNanos() >= migration.getRestartNanos()) {
      buffers.refuseExpiredRequests(migration);
      successors.startOrDiscard(migration);
    }
    return migration.phase == Phase.FINISHED;
  }
}
