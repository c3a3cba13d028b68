package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.HandOver;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.StateArrival;
import io.kinetra.core.actor.StateTypes;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.inheritance.Inheritances;
import io.kinetra.core.data.ledger.Replicas;
import io.kinetra.core.data.migration.BufferedMessage;
import io.kinetra.core.data.migration.InboundMigrations;
import io.kinetra.core.data.migration.MoveResult;
import io.kinetra.core.data.migration.OutboundMigrations;
import io.kinetra.core.data.migration.PendingStart;
import io.kinetra.core.data.placement.PlacementPolicy;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.timer.TimerGroups;
import io.kinetra.core.wire.Predecessor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts, suspends, resumes and ends the actors of this node, and tells their executors. */
final class Activations extends DataComponent {
  private final Registrar<HostedActor> registrar;
  private final InboundMigrations inbound;
  private final OutboundMigrations outbound;
  private final Mailboxes mailboxes;
  private final Subscriptions subscriptions;
  private final PlacementPolicy placement;
  private final Replicas replicas;
  private final Inheritances inheritances;

  /** The replicated actors of an ended generation, which stop as lost when the next one begins. */
  private final ArrayDeque<HostedActor> replacedActors = new ArrayDeque<>(0);

  private final IncrementalTask replacementTask;
  private final TimerGroups handOverTimers = new TimerGroups(time);

  /** The current generation, or the previous one while the node is not a member. */
  private int lastGeneration;

  Activations(DataContext context, ActorRuntime runtime) {
    super(context);
    registrar = runtime.registrar;
    inbound = runtime.inbound;
    outbound = runtime.outbound;
    mailboxes = runtime.mailboxes;
    subscriptions = runtime.subscriptions;
    placement = runtime.placement;
    replicas = runtime.replicas;
    replacementTask = new IncrementalTask(time, this::endReplacedActor);
    inheritances = runtime.inheritances;
  }

  void setGeneration(int generation) {
    lastGeneration = generation;
    replacementTask.start();
  }

  private int endReplacedActor() {
    HostedActor actor = replacedActors.poll();
    if (actor == null) {
      return IncrementalTask.COMPLETE;
    }
    handleDenial(actor, null);
    return 1;
  }

  /** Lets a new, registered actor receive messages, which wait for its start callback. */
  void start(HostedActor actor, StartReason reason, @Nullable PendingStart cause) {
    start(actor, reason, cause, cause != null && cause.isForClose());
  }

  void start(
      HostedActor actor, StartReason reason, @Nullable PendingStart cause, boolean isForClose) {
    actor.hostedKind.actorCount++;
    setRunning(actor, ActorEvent.STARTED);
    mailboxes.getMailbox(actor).isStarting = true;
    placement.applyKindAnchor(actor, actor.hostedKind.kind);
    Input.Start start = createStart(actor, reason, cause);
    start.isForClose = isForClose;
    if (ApplicationCatalog.isDurable(actor.hostedKind.kind)) {
      start.storeEpochNumber = actor.hostedKind.runtime.acceptances.getEpochNumber();
    }
    mailboxes.add(actor, start);
  }

  private Input.Start createStart(
      HostedActor actor, StartReason reason, @Nullable PendingStart cause) {
    if (cause == null || cause.getState() == null) {
      ReplicaRecord failed = cause == null ? null : cause.getFailedReplica();
      if (cause != null && failed != null) {
        inheritances.moved.startSuccessor(
            actor, Objects.requireNonNull(cause.getPredecessor()), failed);
      }
      return new Input.Start(reason, null, null);
    }
    MovedStates.Content content = MovedStates.decodeContent(cause.getState());
    Predecessor predecessor = cause.getPredecessor();
    ReplicaRecord replica = content.replica();
    // A state that has come back from a failed start is in the store by now.
    if (replica != null && predecessor != null && predecessor.token() == replica.token()) {
      inheritances.moved.startSuccessor(actor, predecessor, replica);
    }
    Predecessor origin = cause.getOrigin();
    boolean mayDiscard =
        origin != null && origin.generation() <= cluster.getView().getDiscardViewNumber();
    return new Input.Start(
        reason,
        content.state(),
        content.claim(),
        new StateArrival(
            content.types(),
            cause.isRefusable(),
            mayDiscard || content.types().isDiscardable(),
            cause.getStartFailure(),
            content.sessions()));
  }

  /** Suspends an actor that has missed a lapse of the lease, and then runs it if possible. */
  void catchUp(HostedActor actor) {
    if (actor.phase == HostedActor.RUNNING && !actor.isRunning()) {
      actor.phase = HostedActor.SUSPENDED;
      emitEvent(events, actor, ActorEvent.SUSPENDED, null);
      addUrgentInput(actor, new Input.Suspend());
    }
    tryRun(actor);
  }

  /** Starts or resumes the actor if it is registered and the node is leased. */
  private void tryRun(HostedActor actor) {
    if (!actor.isRegistered() || !cluster.isLeased()) {
      return;
    }
    if (actor.phase == HostedActor.NEW) {
      PendingStart cause = Objects.requireNonNull(mailboxes.getMailbox(actor).pendingStart);
      start(actor, cause.getReason(), cause);
      cause.onStarting(actor);
      actor.hostedKind.runtime.claimChecks.reportMissedAcceptance(actor, cause.getPredecessor());
      if (!actor.hostedKind.isReplicated && replicas.hasReplica(actor)) {
        restartFromStore(actor);
      }
    } else if (actor.phase == HostedActor.SUSPENDED) {
      setRunning(actor, ActorEvent.RESUMED);
      ActorMailbox mailbox = mailboxes.getMailbox(actor);
      mailbox.isResumeDue = true;
      mailboxes.schedule(mailbox);
    }
  }

  /** A kind without replication restores from the store, so a successor follows the row's close. */
  private void restartFromStore(HostedActor actor) {
    handleStarted(actor);
    if (replicas.isFinished(actor)) {
      end(actor, StopReason.FINISHED, null, null);
    } else {
      MovedStates.Content empty =
          new MovedStates.Content(null, StateTypes.NONE, null, new byte[0], new byte[0]);
      end(actor, StopReason.MIGRATED, MovedStates.encodeContent(empty), null);
    }
  }

  void handleGrant(HostedActor actor) {
    if (actor.isEnded()) {
      registrar.release(actor); // It stopped while its reclaim was outstanding.
    } else {
      tryRun(actor);
    }
  }

  void handleDenial(HostedActor actor, @Nullable Owner winner) {
    if (actor.phase == HostedActor.NEW) {
      Objects.requireNonNull(mailboxes.getMailbox(actor).pendingStart).onDenied(winner);
      completeStart(actor, Refusal.ALREADY_EXISTS);
    } else if (!actor.isEnded()) {
      end(actor, HostedActor.LOST, StopReason.LOST, null, null);
      ActorRuntime runtime = actor.hostedKind.runtime;
      Input.Stop stop = new Input.Stop(StopReason.LOST, winner);
      if (runtime.claimChecks.areSavesInDoubt()) {
        stop.doubtedEpochNumber = runtime.acceptances.getEpochNumber();
      }
      addUrgentInput(actor, stop);
    }
  }

  /** Drops the record unless it holds a suspended actor, which the next generation reclaims. */
  void handleGenerationEnd(HostedActor actor) {
    registrar.catchUp(actor);
    catchUp(actor);
    inheritances.retainState(actor);
    if (actor.phase != HostedActor.SUSPENDED) {
      completeStart(actor, Refusal.UNAVAILABLE);
      registrar.release(actor);
      return;
    }
    if (actor.hostedKind.isReplicated) {
      registrar.release(actor); // It continues from its retained state, under a new token.
      replacedActors.add(actor);
    }
    if (actor.mailbox != null) {
      // Their callers have given up, and their senders may have had successors since.
      actor.mailbox.removeMessages(
          message -> true,
          message -> {
            mailboxes.release(actor, message);
            inbound.refuse(
                ((Delivery) message).toBuffered(cluster.getState(), 0), DeadLetters.LEASE_LOST);
          });
      mailboxes.schedule(actor.mailbox);
    }
  }

  Cancellable requestHandOver(HostedActor actor, HandOverRequest request) {
    HandOver input =
        new HandOver(request, actor.hostedKind.runtime.claimChecks.tryReportDoubt(actor));
    Cancellable timer =
        handOverTimers.scheduleAt(
            time.getNowNanos() + request.maxWaitNanos(),
            () -> mailboxes.add(actor, new Input.HandOverTimeout(input)));
    mailboxes.add(actor, input);
    return () -> {
      input.cancel();
      timer.cancel();
    };
  }

  /** See {@link HostedActor#takeBacklog}. */
  List<BufferedMessage> takeBacklog(HostedActor actor) {
    List<BufferedMessage> messages = new ArrayList<>(0);
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox != null && !mailbox.isGateClosed) {
      mailbox.removeMessages(
          message -> true,
          message -> {
            mailboxes.release(actor, message);
            messages.add(((Delivery) message).toBuffered(cluster.getState(), message.queuedNanos));
          });
    }
    return messages;
  }

  void handleStarted(HostedActor actor) {
    mailboxes.getMailbox(actor).isStarting = false;
    completeStart(actor, null);
    notifyStartListeners(actor);
  }

  void handleDeclined(HostedActor actor, Output.Declined declined) {
    outbound.handleDecline(
        actor, declined.isBusy() ? MoveResult.BUSY : MoveResult.IMMOVABLE, declined.reason());
  }

  /**
   * Ends an activation that has released its last output.
   *
   * @param cause the failure's text, what a stop for a move has lost, or null
   */
  void end(HostedActor actor, StopReason reason, byte @Nullable [] state, @Nullable String cause) {
    end(
        actor,
        reason == StopReason.LOST ? HostedActor.FENCED : HostedActor.ENDED,
        reason,
        state,
        cause);
  }

  private void end(
      HostedActor actor,
      byte finalPhase,
      StopReason reason,
      byte @Nullable [] state,
      @Nullable String cause) {
    if (actor.isEnded()) {
      return;
    }
    registrar.catchUp(actor);
    actor.phase = finalPhase;
    actor.localTargets = null;
    actor.hostedKind.actorCount--;
    actor.hostedKind.failureCount += reason == StopReason.FAILED ? 1 : 0;
    // An actor that only the store has fenced still has its name, and releases it as in any stop.
    emitEvent(events, actor, actor.hasLostName() ? ActorEvent.LOST : ActorEvent.STOPPED, reason);
    InputSource.cancelAll(
        actor,
        new Outcome.Unknown<>(
            reason == StopReason.FAILED && cause != null
                ? cause
                : "the actor stopped as " + reason + " without a reply",
            true));
    actor.hostedKind.runtime.scheduleStopHandler(actor);
    boolean hasFailed = reason == StopReason.FAILED;
    ActorMailbox mailbox = mailboxes.getMailbox(actor);
    PendingStart start = mailbox.pendingStart;
    byte[] nextState = state;
    if (hasFailed && mailbox.isStarting) {
      events.onStartFailure(
          time.getNowNanos(), actor.getKindName(), actor.getKey(), String.valueOf(cause));
    }
    if (hasFailed
        && start != null
        && (tryKeepState(actor, start, String.valueOf(cause))
            || outbound.tryStartReturn(actor, start, String.valueOf(cause)))) {
      mailbox.pendingStart = null;
      nextState = start.getState();
    } else if (mailbox.isStarting && !actor.hasLostName()) {
      refuseMessages(
          actor, new Outcome.Refused<>(Refusal.START_FAILED, cause == null ? "" : cause));
    }
    List<BufferedMessage> messages =
        subscriptions.terminate(actor, /* isMoving= */ nextState != null && actor.isRegistered());
    completeStart(actor, Refusal.START_FAILED);
    notifyStartListeners(actor);
    messages.addAll(takeMessages(actor));
    replicas.handleEnd(actor, reason);
    outbound.handleEnd(actor, nextState, hasFailed ? null : cause, messages);
  }

  /** A durable actor starts from its store instead. A plain one may be ahead of its checkpoint. */
  private boolean tryKeepState(HostedActor actor, PendingStart start, String cause) {
    byte[] state = start.getState();
    boolean isKept =
        state != null
            && start.mustKeepState()
            && (!ApplicationCatalog.isDurable(actor.hostedKind.kind)
                || MovedStates.decodeContent(state).claim() == null);
    if (isKept) {
      outbound.keepState(actor, start, cause);
    }
    return isKept;
  }

  /** Refuses what is left in the mailbox of an actor that has ended. */
  void refuseMessages(HostedActor actor, Outcome.Refused<?> refusal) {
    takeMessages(actor).forEach(message -> inbound.refuse(message, refusal));
  }

  /**
   * Refuses the durable messages that wait for {@code actor}, which has stopped in {@code onStart}.
   * Each successor may stop too, so their senders must back off before they start the next.
   */
  void refuseDurableMessages(HostedActor actor) {
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox != null) {
      mailbox.removeMessages(
          message -> {
            InputHeader header = message.getInputHeader();
            return header != null && header.origin() == InputHeader.Origin.ACTOR;
          },
          message -> {
            mailboxes.release(actor, message);
            inbound.refuse(
                ((Delivery) message).toBuffered(cluster.getState(), message.queuedNanos),
                new Outcome.Refused<>(Refusal.START_FAILED, StoreClaim.STOPPED_AT_START));
          });
    }
  }

  /** Empties the mailbox of an actor that has ended, and returns the messages among its inputs. */
  private List<BufferedMessage> takeMessages(HostedActor actor) {
    List<BufferedMessage> messages = new ArrayList<>(0);
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox != null) {
      mailbox.urgentInput = mailbox.urgentInput instanceof Input.Stop ? mailbox.urgentInput : null;
      for (Input input = mailbox.poll(false); input != null; input = mailbox.poll(false)) {
        mailboxes.release(actor, input);
        if (input instanceof Delivery message) {
          messages.add(message.toBuffered(cluster.getState(), message.queuedNanos));
        } else if (input instanceof Call<?> call) {
          actor.hostedKind.runtime.effects.handleDiscardedOutcome(actor, call);
        }
      }
    }
    return messages;
  }

  void emitEvent(EventSink sink, HostedActor actor, ActorEvent event, @Nullable StopReason reason) {
    sink.onActor(
        time.getNowNanos(),
        actor.getKindName(),
        actor.getKey(),
        actor.getFencingToken(),
        lastGeneration,
        event,
        reason);
  }

  private void addUrgentInput(HostedActor actor, Input input) {
    ActorMailbox mailbox = mailboxes.getMailbox(actor);
    mailbox.urgentInput = input;
    mailbox.cancelTurn();
    mailboxes.schedule(mailbox);
  }

  private void completeStart(HostedActor actor, @Nullable Refusal refusal) {
    ActorMailbox mailbox = actor.mailbox;
    PendingStart cause = mailbox == null ? null : mailbox.pendingStart;
    if (mailbox == null || cause == null) {
      return;
    }
    mailbox.pendingStart = null;
    if (refusal == null) {
      cause.onStarted(actor);
    } else {
      cause.onRefused(refusal);
    }
  }

  private static void notifyStartListeners(HostedActor actor) {
    ActorMailbox mailbox = actor.mailbox;
    List<Runnable> listeners = mailbox == null ? null : mailbox.startListeners;
    if (mailbox != null && listeners != null) {
      mailbox.startListeners = null;
      listeners.forEach(Runnable::run);
    }
  }

  private void setRunning(HostedActor actor, ActorEvent event) {
    actor.phase = HostedActor.RUNNING;
    actor.leaseTerm = (byte) actor.hostedKind.leaseTerm;
    emitEvent(events, actor, event, null);
  }
}
