package io.kinetra.core.data.migration;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.DurationHistogram;
import io.kinetra.core.data.migration.OutboundMigration.Phase;
import io.kinetra.core.data.migration.StateSender.Progress;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.data.routing.OutputLog;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.HostingMessages;
import io.kinetra.core.wire.HostingMessages.Answer;
import io.kinetra.core.wire.Predecessor;
import io.kinetra.core.wire.link.Records;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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
          HandOverRequest.Mode.MOVE_OR_SHUT_DOWN, HandOverRequest.Urgency.FORCED, 0, false);

  private static final String NAME_LOST = "its node lost the name during the move";

  /** The limit on a message's bounces and on the successors that it starts, together. */
  private static final int MAX_START_ATTEMPT_COUNT = 200;

  private final ActorHost host;
  private final TargetSelector targets;
  private final OutputLog outputs;
  private final Directory directory;
  private final Registrar<? extends MovableActor> registrar;
  private final HostSelector hosts;
  private final InboundMigrations inbound;
  final MigrationBuffers buffers;
  private final StateSender stateSender;
  private final StateReceiver stateReceiver;

  private final ObjectLinkedOpenHashSet<OutboundMigration> pending =
      new ObjectLinkedOpenHashSet<>(0);

  /** The prepared moves that wait for their turn, oldest first. */
  private final ArrayDeque<OutboundMigration> prepared = new ArrayDeque<>();

  /** The moves from STOPPING on, and the stops from FLUSHED on. */
  private final ObjectLinkedOpenHashSet<OutboundMigration> active =
      new ObjectLinkedOpenHashSet<>(0);

  /** The moves in STOPPING whose actors are busy. They are not active, so they delay no other. */
  private final ObjectLinkedOpenHashSet<OutboundMigration> busy = new ObjectLinkedOpenHashSet<>(0);

  /** For each actor that came back, the members on which it failed to start. */
  private final Object2ObjectOpenHashMap<ActorKey, IntSet> failedSlotsByName =
      new Object2ObjectOpenHashMap<>(0);

  private final MovePacer pacer = new MovePacer();
  private final DurationHistogram pauses = new DurationHistogram();
  private long moveCount;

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
    this.directory = directory;
    this.registrar = registrar;
    this.hosts = hosts;
    this.inbound = inbound;
    this.buffers = buffers;
    stateSender = new StateSender(context, outputs);
    stateReceiver = inbound.stateReceiver;
  }

  public DurationHistogram copyPauses() {
    return pauses.copy();
  }

  /** Returns the number of moves and stops that are not complete. */
  public int getPendingCount() {
    return pending.size();
  }

  int getBusyCount() {
    return busy.size();
  }

  long getEffectWaitNanos() {
    return pacer.getEffectWaitNanos();
  }

  long getSlowestReplyNanos(ActorKey key) {
    return buffers.getSlowestReplyNanos(key);
  }

  /**
   * Returns the number of actors that have moved to or from this node since the process started.
   */
  public long getMoveCount() {
    return moveCount + inbound.moveCount;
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
    if (actor.migration != null) {
      throw new IllegalStateException("actor=" + actor + " is already in transit");
    }
    OutboundMigration migration =
        add(new OutboundMigration(actor, cause, request, listener), targetSlot);
    migration.rejectingSlots.addAll(failedSlotsByName.getOrDefault(actor.getKey(), IntSet.of()));
    if (cause != MoveCause.DRAIN) {
      // The wait below then also covers what this node has sent to the primary.
      outputs.addAnswer(actor.getKey(), cluster.getPrimary(actor.getKey()));
    }
    migration.timer =
        time.scheduleAfter(preparationTimeoutNanos, () -> finish(migration, MoveResult.POSTPONED));
    // A state that is offered to a failed member may be lost, so the target must answer first.
    boolean hasTarget = cluster.getView().isOccupied(targetSlot) && migration.needsTarget();
    migration.preparationCount = hasTarget ? 2 : 1;
    if (hasTarget) {
      outputs.probeMember(targetSlot, () -> completePreparation(migration));
    }
    outputs.awaitEarlierOutput(actor.getKey(), () -> completePreparation(migration));
  }

  private void completePreparation(OutboundMigration migration) {
    if (--migration.preparationCount == 0 && migration.phase == Phase.PREPARING) {
      migration.timer.cancel();
      if (migration.isForced()) {
        prepared.addFirst(migration);
      } else {
        prepared.add(migration);
      }
    }
  }

  /**
   * Arranges that the state of a moved actor, whose {@code start} has thrown, goes back at its end.
   */
  public boolean tryStartReturn(MovableActor actor, PendingStart start) {
    Predecessor origin = start.getOrigin();
    if (origin == null || actor.migration != null || host.isQuarantined(actor.getKey())) {
      return false;
    }
    OutboundMigration migration =
        addStop(actor, origin.slot(), result -> start.onRefused(Refusal.START_FAILED));
    migration.isReturn = true;
    migration.targetGeneration = origin.generation();
    return true;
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
      pacer.addSample(state == null ? 0 : state.length);
    } else {
      buffers.startBuffering(migration);
    }
    if (busy.remove(migration)) {
      active.add(migration);
    }
    migration.phase = Phase.STOPPED;
    migration.state = state;
    buffers.addUnhandled(migration, unhandled);
    if (loss != null) {
      reportLoss(migration, loss);
    } else if (migration.hasBypassedBacklog && state == null) {
      reportLoss(
          migration, "it stopped without a state to move before it had handled its messages");
    }
    if (!actor.isRegistered()) {
      discard(migration, DeadLetters.LEASE_LOST);
      return;
    }
    Runnable markFlushed =
        () -> {
          if (migration.phase == Phase.STOPPED) {
            migration.phase = Phase.FLUSHED;
            active.add(migration);
          }
        };
    outputs.awaitAllOutput(actor.getKey(), () -> host.awaitFinalWrites(actor, markFlushed));
  }

  /**
   * Ends the move of an actor that keeps running; {@code result} is {@code BUSY} or {@code
   * IMMOVABLE}.
   */
  public void handleDecline(MovableActor actor, MoveResult result) {
    OutboundMigration migration = actor.migration;
    if (migration != null && migration.phase == Phase.STOPPING) {
      pacer.addSample(0);
      finish(migration, result);
      inbound.deliverAll(actor, migration.messages);
    }
  }

  /** Withdraws the shutdowns that began while every member drained, so that their actors move. */
  void cancelClusterShutdowns() {
    for (OutboundMigration migration : new ArrayList<>(pending)) {
      if (migration.request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITH_CLUSTER
          && (migration.phase == Phase.PREPARING || migration.phase == Phase.STOPPING)) {
        finish(migration, MoveResult.POSTPONED);
        inbound.deliverAll(migration.actor, migration.messages);
      }
    }
  }

  public long getNextDeadlineNanos() {
    return active.isEmpty() && prepared.isEmpty()
        ? Long.MAX_VALUE
        : time.getNowNanos() + MovePacer.POLL_INTERVAL_NANOS;
  }

  public void poll() {
    if ((active.isEmpty() && prepared.isEmpty()) || !cluster.isLeased()) {
      return;
    }

    active.removeIf(this::advance);
    boolean mustAwaitEffects =
        cluster.isDraining()
            && pacer.mustAwaitEffects(time.getNowNanos(), host.hasWaitingFinalEffect());
    long stopLimit = pacer.computeStopLimit(time.getNowNanos(), active);
    for (; stopLimit > 0 && !prepared.isEmpty(); stopLimit--) {
      if (mustAwaitEffects && !prepared.element().isForced()) {
        return;
      }
      pacer.addStop();
      OutboundMigration migration = prepared.remove();
      if (migration.phase == Phase.PREPARING) {
        requestStop(migration);
      }
    }
  }

  /** Handles a message of the member in {@code slot} about a state in transit. */
  public void handleMessage(int slot, DataMessage message) {
    if (message instanceof HostingMessages.Migrate offer) {
      handleMigrate(slot, stateReceiver.completeOffer(slot, offer));
    } else if (message instanceof HostingMessages.ReserveState request) {
      stateReceiver.handleReserve(slot, request, findOffer(slot, request.key()) != null);
    } else if (message instanceof HostingMessages.StateReserved grant) {
      stateSender.handleReserved(slot, grant.key());
    } else if (message instanceof HostingMessages.StatePart part) {
      stateReceiver.handlePart(slot, part);
    } else {
      handleMigrated(slot, (HostingMessages.Migrated) message);
    }
  }

  private void handleMigrated(int slot, HostingMessages.Migrated message) {
    OutboundMigration migration = findOffer(slot, message.key());
    if (migration != null) {
      handleAnswer(migration, message.answer());
    }
  }

  /** Handles an offered state, which may be one that the member in {@code slot} returns. */
  private void handleMigrate(int slot, HostingMessages.Migrate message) {
    OutboundMigration migration = findOffer(slot, message.key());
    if (migration == null || !migration.actor.isRegistered()) {
      inbound.handleMigrate(slot, message, null);
    } else {
      failedSlotsByName.computeIfAbsent(message.key(), unused -> new IntArraySet(1)).add(slot);
      finish(migration, MoveResult.REJECTED);
      inbound.handleMigrate(
          slot, message, () -> reportLoss(migration, "it failed to start on its target and here"));
    }
  }

  private @Nullable OutboundMigration findOffer(int slot, ActorKey key) {
    for (OutboundMigration migration : active) {
      if (migration.phase == Phase.OFFERED
          && migration.targetSlot == slot
          && migration.actor.getKey().equals(key)) {
        return migration;
      }
    }
    return null;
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
    for (OutboundMigration migration : new ArrayList<>(pending)) {
      if (migration.state != null) {
        reportLoss(migration, "its node was evicted during the move");
      }
      if (migration.isBufferOpen()) {
        inbound.refuseAll(migration.messages, DeadLetters.LEASE_LOST);
      }
      finish(migration, MoveResult.ENDED);
    }
    active.clear();
    prepared.clear();
  }

  /** Adds a stop, whose successor, if it needs one, should start on {@code targetSlot}. */
  private OutboundMigration addStop(
      MovableActor actor, int targetSlot, Consumer<MoveResult> listener) {
    return add(new OutboundMigration(actor, MoveCause.DRAIN, STOP_REQUEST, listener), targetSlot);
  }

  private OutboundMigration add(OutboundMigration migration, int targetSlot) {
    migration.targetSlot = targetSlot;
    migration.targetGeneration = cluster.getView().getGeneration(targetSlot);
    migration.actor.migration = migration;
    pending.add(migration);
    return migration;
  }

  /** Asks the actor to stop; postpones the move instead if it could not complete now. */
  private void requestStop(OutboundMigration migration) {
    MovableActor actor = migration.actor;
    if (migration.cause != MoveCause.DRAIN && host.isWatchedByActor(actor.getKey())) {
      finish(migration, MoveResult.BUSY);
    } else if ((migration.cause != MoveCause.DRAIN && !host.isStoreResponsive())
        || (migration.needsTarget()
            && (cluster.isUnresponsive(cluster.getPrimary(actor.getKey()))
                || targets.selectTarget(migration) < 0))) {
      finish(migration, migration.getResultWithoutTarget());
    } else {
      migration.phase = Phase.STOPPING;
      buffers.startBuffering(migration);
      active.add(migration);
      migration.handOver = actor.requestHandOver(migration.request);
    }
  }

  /** Takes the step that is possible now; returns whether the migration is no longer active. */
  private boolean advance(OutboundMigration migration) {
    if (migration.phase == Phase.STOPPING) {
      return time.getNowNanos() - migration.stopNanos >= MovePacer.IDLE_STOP_NANOS
          && busy.add(migration);
    }
    if (migration.phase == Phase.ORPHANED && time.getNowNanos() >= migration.fenceNanos) {
      restartLocally(migration, migration.offerViewNumber);
    } else if (migration.phase == Phase.FLUSHED
        && time.getNowNanos() >= migration.getRestartNanos()) {
      buffers.refuseExpiredRequests(migration);
      Outcome.Refused<?> refusal = checkSuccessor(migration);
      if (refusal == null) {
        startSuccessor(migration);
      } else {
        discard(migration, refusal);
      }
    }
    return migration.phase == Phase.FINISHED;
  }

  /**
   * Returns null if the actor gets a successor, or else why not. Without a state, a message must
   * start one.
   */
  private Outcome.@Nullable Refused<?> checkSuccessor(OutboundMigration migration) {
    if (!migration.actor.isRegistered()) {
      return DeadLetters.LEASE_LOST;
    }
    if (migration.state != null) {
      return null;
    }
    buffers.trimBacklog(migration);
    Outcome.Refused<?> notFound = new Outcome.Refused<>(Refusal.NOT_FOUND);
    ArrayDeque<BufferedMessage> messages = migration.messages;
    while (!messages.isEmpty() && !host.isStartedBy(messages.element().envelope())) {
      inbound.refuse(messages.remove(), notFound);
    }
    if (messages.isEmpty()) {
      return notFound;
    }
    messages.addFirst(messages.remove().createRetry());
    if (messages.element().envelope().attempt() > MAX_START_ATTEMPT_COUNT) {
      return new Outcome.Refused<>(
          Refusal.START_FAILED, "the actor keeps stopping before its first message");
    }
    return host.isQuarantined(migration.actor.getKey())
        ? new Outcome.Refused<>(Refusal.QUARANTINED)
        : null;
  }

  /** Offers the state and the buffered messages to a target, or else keeps the actor here. */
  private void startSuccessor(OutboundMigration migration) {
    MovableActor actor = migration.actor;
    int target = targets.selectTarget(migration);
    long length = migration.computeOfferLength();
    if (target >= 0 && length > Records.MAX_MESSAGE_LENGTH) {
      handleExcessBacklog(migration);
    } else if (target < 0) {
      if (migration.state == null
          && !(migration.needsTarget() && hosts.hasHost(actor.getKey().getKindId()))) {
        discard(
            migration, new Outcome.Refused<>(Refusal.UNAVAILABLE, "no member can run the actor"));
      } else {
        restartLocally(migration, 0);
      }
    } else {
      offerState(migration, target, (int) length);
    }
  }

  private void offerState(OutboundMigration migration, int target, int offerLength) {
    Progress progress =
        migration.needsParts() ? stateSender.sendState(migration, target) : Progress.COMPLETE;
    if (progress == Progress.PENDING) {
      return;
    }
    if (progress == Progress.REJECTED) {
      migration.rejectingSlots.add(target);
    } else if (links.hasCapacity(target, offerLength)) {
      host.sendStreamWatermarks(migration.actor.getKey(), target);
      sender.send(
          target,
          migration.createOffer(time.getNowNanos(), config.get(DataConfig.REQUEST_TIMEOUT)));
      migration.phase = Phase.OFFERED;
      migration.targetSlot = target;
      migration.targetGeneration = cluster.getView().getGeneration(target);
      migration.offerViewNumber = cluster.getView().getNumber();
    } else if (migration.isOverdue) {
      migration.hasFoundLinkFull = true;
      migration.rejectingSlots.add(target);
    }
  }

  /** Lets the actor work off the messages that no offer can carry, as long as a drain can wait. */
  private void handleExcessBacklog(OutboundMigration migration) {
    if (migration.state != null && migration.isForced() && !migration.messages.isEmpty()) {
      reportLoss(migration, "its waiting messages were too large to move with it");
      buffers.truncateMessages(migration, Records.MAX_MESSAGE_LENGTH);
      startSuccessor(migration);
    } else {
      migration.hasExcessBacklog = true;
      restartLocally(migration, 0);
    }
  }

  private void handleAnswer(OutboundMigration migration, Answer answer) {
    MovableActor actor = migration.actor;
    int target = migration.targetSlot;
    stateSender.cancelTransfer(migration);
    if (answer == Answer.REJECTED) {
      migration.rejectingSlots.add(target);
      migration.phase = Phase.FLUSHED;
      return;
    }
    registrar.release(actor);
    directory.addMoveHint(actor.getKey(), target);
    boolean hasMoved = migration.state != null && answer == Answer.STARTED;
    if (hasMoved) {
      moveCount++;
      pacer.addArrival(time.getNowNanos(), migration.getStateLength());
      pauses.add(time.getNowNanos() - migration.stopNanos);
      events.onMove(
          time.getNowNanos(),
          actor.getKindName(),
          actor.getKey(),
          actor.getFencingToken(),
          cluster.getView().getMember(target),
          migration.cause,
          time.getNowNanos() - migration.stopNanos);
    } else if (migration.state != null) {
      reportLoss(migration, "it failed to start on " + cluster.getHostName(target));
    }
    finish(migration, hasMoved ? MoveResult.MOVED : MoveResult.ENDED);
  }

  /**
   * Starts the actor here again, under a new token.
   *
   * @param offerViewNumber the view of an offer that was never answered, or 0
   */
  private void restartLocally(OutboundMigration migration, int offerViewNumber) {
    MovableActor actor = migration.actor;
    if (actor.isRegistered()) {
      inbound.restart(
          migration,
          offerViewNumber,
          refusal -> {
            if (offerViewNumber == 0) { // Otherwise the failed target may have handled them.
              inbound.refuseAll(migration.messages, DeadLetters.LEASE_LOST);
            }
            if (refusal != null && migration.state != null) {
              reportLoss(
                  migration,
                  offerViewNumber == 0
                      ? "no member accepted it, and it could not start here again"
                      : "its target failed during the move");
            }
          });
    } else if (migration.state != null) {
      reportLoss(migration, NAME_LOST);
    }
    finish(migration, migration.getResultWithoutTarget());
  }

  /** Frees the name of an actor that has no successor, and refuses its buffered messages. */
  private void discard(OutboundMigration migration, Outcome.Refused<?> refusal) {
    if (migration.actor.isRegistered()) { // A record with an outstanding reclaim awaits the answer.
      registrar.release(migration.actor);
    }
    if (migration.state != null) {
      reportLoss(migration, NAME_LOST);
    }
    inbound.refuseAll(migration.messages, refusal);
    finish(migration, MoveResult.ENDED);
  }

  private void finish(OutboundMigration migration, MoveResult result) {
    migration.phase = Phase.FINISHED;
    migration.timer.cancel();
    migration.handOver.cancel();
    migration.actor.migration = null;
    stateSender.cancelTransfer(migration);
    pending.remove(migration);
    busy.remove(migration);
    boolean hasActorLeft = result == MoveResult.MOVED || result == MoveResult.ENDED;
    if (hasActorLeft) {
      failedSlotsByName.remove(migration.actor.getKey());
    }
    buffers.handleFinish(migration, hasActorLeft);
    migration.listener.accept(result);
  }

  private void reportLoss(OutboundMigration migration, String reason) {
    MovableActor actor = migration.actor;
    events.onMoveFailure(
        time.getNowNanos(), actor.getKindName(), actor.getKey(), actor.getFencingToken(), reason);
  }
}
