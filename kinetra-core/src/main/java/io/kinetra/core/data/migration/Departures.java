package io.kinetra.core.data.migration;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.DurationHistogram;
import io.kinetra.core.data.migration.Departure.Phase;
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
public final class Departures extends DataComponent {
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
  private final Arrivals arrivals;
  final DepartureBuffers buffers;
  private final StateSender stateSender;
  private final StateReceiver stateReceiver;

  private final ObjectLinkedOpenHashSet<Departure> pending = new ObjectLinkedOpenHashSet<>(0);

  /** The prepared moves that wait for their turn, oldest first. */
  private final ArrayDeque<Departure> prepared = new ArrayDeque<>();

  /** The moves from STOPPING on, and the stops from FLUSHED on. */
  private final ObjectLinkedOpenHashSet<Departure> active = new ObjectLinkedOpenHashSet<>(0);

  /** The moves in STOPPING whose actors are busy. They are not active, so they delay no other. */
  private final ObjectLinkedOpenHashSet<Departure> busy = new ObjectLinkedOpenHashSet<>(0);

  /** For each actor that came back, the members on which it failed to start. */
  private final Object2ObjectOpenHashMap<ActorKey, IntSet> failedSlotsByName =
      new Object2ObjectOpenHashMap<>(0);

  private final MovePacer pacer = new MovePacer();
  private final DurationHistogram pauses = new DurationHistogram();
  private long moveCount;

  public Departures(
      DataContext context,
      ActorHost host,
      Router router,
      Directory directory,
      Registrar<? extends MovableActor> registrar,
      HostSelector hosts,
      Arrivals arrivals,
      DepartureBuffers buffers) {
    super(context);
    this.host = host;
    targets = new TargetSelector(cluster, hosts, router);
    outputs = router.getOutputs();
    this.directory = directory;
    this.registrar = registrar;
    this.hosts = hosts;
    this.arrivals = arrivals;
    this.buffers = buffers;
    stateSender = new StateSender(context, outputs);
    stateReceiver = arrivals.stateReceiver;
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
    return moveCount + arrivals.moveCount;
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
    if (actor.departure != null) {
      throw new IllegalStateException("actor=" + actor + " is already in transit");
    }
    Departure departure = add(new Departure(actor, cause, request, listener), targetSlot);
    departure.rejectingSlots.addAll(failedSlotsByName.getOrDefault(actor.getKey(), IntSet.of()));
    if (cause != MoveCause.DRAIN) {
      // The wait below then also covers what this node has sent to the primary.
      outputs.addAnswer(actor.getKey(), cluster.getPrimary(actor.getKey()));
    }
    departure.timer =
        time.scheduleAfter(preparationTimeoutNanos, () -> finish(departure, MoveResult.POSTPONED));
    // A state that is offered to a failed member may be lost, so the target must answer first.
    boolean hasTarget = cluster.getView().isOccupied(targetSlot) && departure.needsTarget();
    departure.preparationCount = hasTarget ? 2 : 1;
    if (hasTarget) {
      outputs.probeMember(targetSlot, () -> completePreparation(departure));
    }
    outputs.awaitEarlierOutput(actor.getKey(), () -> completePreparation(departure));
  }

  private void completePreparation(Departure departure) {
    if (--departure.preparationCount == 0 && departure.phase == Phase.PREPARING) {
      departure.timer.cancel();
      if (departure.isForced()) {
        prepared.addFirst(departure);
      } else {
        prepared.add(departure);
      }
    }
  }

  /**
   * Arranges that the state of a moved actor, whose {@code start} has thrown, goes back at its end.
   */
  public boolean tryStartReturn(MovableActor actor, PendingStart start) {
    Predecessor origin = start.getOrigin();
    if (origin == null || actor.departure != null || host.isQuarantined(actor.getKey())) {
      return false;
    }
    Departure departure =
        addStop(actor, origin.slot(), result -> start.onRefused(Refusal.START_FAILED));
    departure.isReturn = true;
    departure.targetGeneration = origin.generation();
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
    Departure departure =
        actor.departure == null ? addStop(actor, primary, result -> {}) : actor.departure;
    departure.handOver.cancel();
    if (departure.phase == Phase.STOPPING) {
      pacer.addSample(state == null ? 0 : state.length);
    } else {
      buffers.startBuffering(departure);
    }
    if (busy.remove(departure)) {
      active.add(departure);
    }
    departure.phase = Phase.STOPPED;
    departure.state = state;
    buffers.addUnhandled(departure, unhandled);
    if (loss != null) {
      reportLoss(departure, loss);
    } else if (departure.hasBypassedBacklog && state == null) {
      reportLoss(
          departure, "it stopped without a state to move before it had handled its messages");
    }
    if (!actor.isRegistered()) {
      discard(departure, DeadLetters.LEASE_LOST);
      return;
    }
    Runnable markFlushed =
        () -> {
          if (departure.phase == Phase.STOPPED) {
            departure.phase = Phase.FLUSHED;
            active.add(departure);
          }
        };
    outputs.awaitAllOutput(actor.getKey(), () -> host.awaitFinalWrites(actor, markFlushed));
  }

  /**
   * Ends the move of an actor that keeps running; {@code result} is {@code BUSY} or {@code
   * IMMOVABLE}.
   */
  public void handleDecline(MovableActor actor, MoveResult result) {
    Departure departure = actor.departure;
    if (departure != null && departure.phase == Phase.STOPPING) {
      pacer.addSample(0);
      finish(departure, result);
      arrivals.deliverAll(actor, departure.messages);
    }
  }

  /** Withdraws the shutdowns that began while every member drained, so that their actors move. */
  void cancelClusterShutdowns() {
    for (Departure departure : new ArrayList<>(pending)) {
      if (departure.request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITH_CLUSTER
          && (departure.phase == Phase.PREPARING || departure.phase == Phase.STOPPING)) {
        finish(departure, MoveResult.POSTPONED);
        arrivals.deliverAll(departure.actor, departure.messages);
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
      Departure departure = prepared.remove();
      if (departure.phase == Phase.PREPARING) {
        requestStop(departure);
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
    Departure departure = findOffer(slot, message.key());
    if (departure != null) {
      handleAnswer(departure, message.answer());
    }
  }

  /** Handles an offered state, which may be one that the member in {@code slot} returns. */
  private void handleMigrate(int slot, HostingMessages.Migrate message) {
    Departure departure = findOffer(slot, message.key());
    if (departure == null || !departure.actor.isRegistered()) {
      arrivals.handleMigrate(slot, message, null);
    } else {
      failedSlotsByName.computeIfAbsent(message.key(), unused -> new IntArraySet(1)).add(slot);
      finish(departure, MoveResult.REJECTED);
      arrivals.handleMigrate(
          slot, message, () -> reportLoss(departure, "it failed to start on its target and here"));
    }
  }

  private @Nullable Departure findOffer(int slot, ActorKey key) {
    for (Departure departure : active) {
      if (departure.phase == Phase.OFFERED
          && departure.targetSlot == slot
          && departure.actor.getKey().equals(key)) {
        return departure;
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
    for (Departure departure : active) {
      if (departure.phase == Phase.OFFERED && !targets.hasSameTarget(departure)) {
        departure.phase = Phase.ORPHANED;
        departure.fenceNanos = cluster.getState().fenceNanos();
      }
    }
  }

  public void handleGenerationEnd() {
    for (Departure departure : new ArrayList<>(pending)) {
      if (departure.state != null) {
        reportLoss(departure, "its node was evicted during the move");
      }
      if (departure.isBufferOpen()) {
        arrivals.refuseAll(departure.messages, DeadLetters.LEASE_LOST);
      }
      finish(departure, MoveResult.ENDED);
    }
    active.clear();
    prepared.clear();
  }

  /** Adds a stop, whose successor, if it needs one, should start on {@code targetSlot}. */
  private Departure addStop(MovableActor actor, int targetSlot, Consumer<MoveResult> listener) {
    return add(new Departure(actor, MoveCause.DRAIN, STOP_REQUEST, listener), targetSlot);
  }

  private Departure add(Departure departure, int targetSlot) {
    departure.targetSlot = targetSlot;
    departure.targetGeneration = cluster.getView().getGeneration(targetSlot);
    departure.actor.departure = departure;
    pending.add(departure);
    return departure;
  }

  /** Asks the actor to stop; postpones the move instead if it could not complete now. */
  private void requestStop(Departure departure) {
    MovableActor actor = departure.actor;
    if (departure.cause != MoveCause.DRAIN && host.isWatchedByActor(actor.getKey())) {
      finish(departure, MoveResult.BUSY);
    } else if ((departure.cause != MoveCause.DRAIN && !host.isStoreResponsive())
        || (departure.needsTarget()
            && (cluster.isUnresponsive(cluster.getPrimary(actor.getKey()))
                || targets.selectTarget(departure) < 0))) {
      finish(departure, departure.getResultWithoutTarget());
    } else {
      departure.phase = Phase.STOPPING;
      buffers.startBuffering(departure);
      active.add(departure);
      departure.handOver = actor.requestHandOver(departure.request);
    }
  }

  /** Takes the step that is possible now; returns whether the departure is no longer active. */
  private boolean advance(Departure departure) {
    if (departure.phase == Phase.STOPPING) {
      return time.getNowNanos() - departure.stopNanos >= MovePacer.IDLE_STOP_NANOS
          && busy.add(departure);
    }
    if (departure.phase == Phase.ORPHANED && time.getNowNanos() >= departure.fenceNanos) {
      restartLocally(departure, departure.offerViewNumber);
    } else if (departure.phase == Phase.FLUSHED
        && time.getNowNanos() >= departure.getRestartNanos()) {
      buffers.refuseExpiredRequests(departure);
      Outcome.Refused<?> refusal = checkSuccessor(departure);
      if (refusal == null) {
        startSuccessor(departure);
      } else {
        discard(departure, refusal);
      }
    }
    return departure.phase == Phase.FINISHED;
  }

  /**
   * Returns null if the actor gets a successor, or else why not. Without a state, a message must
   * start one.
   */
  private Outcome.@Nullable Refused<?> checkSuccessor(Departure departure) {
    if (!departure.actor.isRegistered()) {
      return DeadLetters.LEASE_LOST;
    }
    if (departure.state != null) {
      return null;
    }
    buffers.trimBacklog(departure);
    Outcome.Refused<?> notFound = new Outcome.Refused<>(Refusal.NOT_FOUND);
    ArrayDeque<BufferedMessage> messages = departure.messages;
    while (!messages.isEmpty() && !host.isStartedBy(messages.element().envelope())) {
      arrivals.refuse(messages.remove(), notFound);
    }
    if (messages.isEmpty()) {
      return notFound;
    }
    messages.addFirst(messages.remove().createRetry());
    if (messages.element().envelope().attempt() > MAX_START_ATTEMPT_COUNT) {
      return new Outcome.Refused<>(
          Refusal.START_FAILED, "the actor keeps stopping before its first message");
    }
    return host.isQuarantined(departure.actor.getKey())
        ? new Outcome.Refused<>(Refusal.QUARANTINED)
        : null;
  }

  /** Offers the state and the buffered messages to a target, or else keeps the actor here. */
  private void startSuccessor(Departure departure) {
    MovableActor actor = departure.actor;
    int target = targets.selectTarget(departure);
    long length = departure.computeOfferLength();
    if (target >= 0 && length > Records.MAX_MESSAGE_LENGTH) {
      handleExcessBacklog(departure);
    } else if (target < 0) {
      if (departure.state == null
          && !(departure.needsTarget() && hosts.hasHost(actor.getKey().getKindId()))) {
        discard(
            departure, new Outcome.Refused<>(Refusal.UNAVAILABLE, "no member can run the actor"));
      } else {
        restartLocally(departure, 0);
      }
    } else {
      offerState(departure, target, (int) length);
    }
  }

  private void offerState(Departure departure, int target, int offerLength) {
    Progress progress =
        departure.needsParts() ? stateSender.sendState(departure, target) : Progress.COMPLETE;
    if (progress == Progress.PENDING) {
      return;
    }
    if (progress == Progress.REJECTED) {
      departure.rejectingSlots.add(target);
    } else if (links.hasCapacity(target, offerLength)) {
      sender.send(
          target,
          departure.createOffer(time.getNowNanos(), config.get(DataConfig.REQUEST_TIMEOUT)));
      departure.phase = Phase.OFFERED;
      departure.targetSlot = target;
      departure.targetGeneration = cluster.getView().getGeneration(target);
      departure.offerViewNumber = cluster.getView().getNumber();
    } else if (departure.isOverdue) {
      departure.hasFoundLinkFull = true;
      departure.rejectingSlots.add(target);
    }
  }

  /** Lets the actor work off the messages that no offer can carry, as long as a drain can wait. */
  private void handleExcessBacklog(Departure departure) {
    if (departure.state != null && departure.isForced() && !departure.messages.isEmpty()) {
      reportLoss(departure, "its waiting messages were too large to move with it");
      buffers.truncateMessages(departure, Records.MAX_MESSAGE_LENGTH);
      startSuccessor(departure);
    } else {
      departure.hasExcessBacklog = true;
      restartLocally(departure, 0);
    }
  }

  private void handleAnswer(Departure departure, Answer answer) {
    MovableActor actor = departure.actor;
    int target = departure.targetSlot;
    stateSender.cancelTransfer(departure);
    if (answer == Answer.REJECTED) {
      departure.rejectingSlots.add(target);
      departure.phase = Phase.FLUSHED;
      return;
    }
    registrar.release(actor);
    directory.addMoveHint(actor.getKey(), target);
    boolean hasMoved = departure.state != null && answer == Answer.STARTED;
    if (hasMoved) {
      moveCount++;
      pacer.addArrival(time.getNowNanos(), departure.getStateLength());
      pauses.add(time.getNowNanos() - departure.stopNanos);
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
      arrivals.restart(
          departure,
          offerViewNumber,
          refusal -> {
            if (offerViewNumber == 0) { // Otherwise the failed target may have handled them.
              arrivals.refuseAll(departure.messages, DeadLetters.LEASE_LOST);
            }
            if (refusal != null && departure.state != null) {
              reportLoss(
                  departure,
                  offerViewNumber == 0
                      ? "no member accepted it, and it could not start here again"
                      : "its target failed during the move");
            }
          });
    } else if (departure.state != null) {
      reportLoss(departure, NAME_LOST);
    }
    finish(departure, departure.getResultWithoutTarget());
  }

  /** Frees the name of an actor that has no successor, and refuses its buffered messages. */
  private void discard(Departure departure, Outcome.Refused<?> refusal) {
    if (departure.actor.isRegistered()) { // A record with an outstanding reclaim awaits the answer.
      registrar.release(departure.actor);
    }
    if (departure.state != null) {
      reportLoss(departure, NAME_LOST);
    }
    arrivals.refuseAll(departure.messages, refusal);
    finish(departure, MoveResult.ENDED);
  }

  private void finish(Departure departure, MoveResult result) {
    departure.phase = Phase.FINISHED;
    departure.timer.cancel();
    departure.handOver.cancel();
    departure.actor.departure = null;
    stateSender.cancelTransfer(departure);
    pending.remove(departure);
    busy.remove(departure);
    boolean hasActorLeft = result == MoveResult.MOVED || result == MoveResult.ENDED;
    if (hasActorLeft) {
      failedSlotsByName.remove(departure.actor.getKey());
    }
    buffers.handleFinish(departure, hasActorLeft);
    departure.listener.accept(result);
  }

  private void reportLoss(Departure departure, String reason) {
    MovableActor actor = departure.actor;
    events.onMoveFailure(
        time.getNowNanos(), actor.getKindName(), actor.getKey(), actor.getFencingToken(), reason);
  }
}
