package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.HandOver;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.actor.Input;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.migration.MoveResult;
import io.kinetra.core.data.migration.PendingStart;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts, suspends, resumes and ends the actors of this node, and tells their executors. */
final class Activations {
  /** A request to stop for a move, and the timer that ends its wait. */
  private record PendingHandOver(HandOver input, Cancellable timer) {}

  private final ClusterContext cluster;
  private final LoopTime time;
  private final EventSink events;
  private final Registrar<HostedActor> registrar;
  private final Responder responder;
  private final Mailboxes mailboxes;
  private final Subscriptions subscriptions;
  private final Releases releases;
  private final Object2ObjectOpenHashMap<HostedActor, PendingHandOver> handOvers =
      new Object2ObjectOpenHashMap<>(0);

  /** The current generation, or the previous one while the node is not a member. */
  private int lastGeneration;

  Activations(
      ClusterContext cluster,
      LoopTime time,
      EventSink events,
      Registrar<HostedActor> registrar,
      Responder responder,
      Mailboxes mailboxes,
      Subscriptions subscriptions,
      Releases releases) {
    this.cluster = cluster;
    this.time = time;
    this.events = events;
    this.registrar = registrar;
    this.responder = responder;
    this.mailboxes = mailboxes;
    this.subscriptions = subscriptions;
    this.releases = releases;
  }

  void setGeneration(int generation) {
    lastGeneration = generation;
  }

  /** Lets a new, registered actor receive messages, which wait for its start callback. */
  void start(HostedActor actor, StartReason reason, byte @Nullable [] state) {
    actor.hostedKind.actorCount++;
    setPhase(actor, HostedActor.RUNNING, ActorEvent.STARTED);
    mailboxes.getMailbox(actor).isStarting = true;
    mailboxes.add(
        actor, new Input.Start(reason, actor.hostedKind.movedStates.unwrapState(actor, state)));
  }

  /** Starts or resumes the actor if it is registered and the node is leased. */
  void tryRun(HostedActor actor) {
    if (!actor.isRegistered() || !cluster.isLeased()) {
      return;
    }
    if (actor.phase == HostedActor.NEW) {
      PendingStart cause = Objects.requireNonNull(mailboxes.getMailbox(actor).pendingStart);
      start(actor, cause.getReason(), cause.getState());
    } else if (actor.phase == HostedActor.SUSPENDED) {
      setPhase(actor, HostedActor.RUNNING, ActorEvent.RESUMED);
      ActorMailbox mailbox = mailboxes.getMailbox(actor);
      mailbox.isResumeDue = true;
      mailboxes.schedule(mailbox);
    }
  }

  void suspend(HostedActor actor) {
    if (actor.isRunning()) {
      setPhase(actor, HostedActor.SUSPENDED, ActorEvent.SUSPENDED);
      addUrgentInput(actor, new Input.Suspend());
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
      completeStart(actor, Refusal.ALREADY_EXISTS);
    } else if (!actor.isEnded()) {
      end(actor, StopReason.LOST, null, null);
      addUrgentInput(actor, new Input.Stop(StopReason.LOST, winner));
    }
  }

  /** Drops the record unless it holds a suspended actor, which the next generation reclaims. */
  void handleGenerationEnd(HostedActor actor) {
    cancelHandOver(actor);
    if (actor.phase != HostedActor.SUSPENDED) {
      completeStart(actor, Refusal.UNAVAILABLE);
      registrar.release(actor);
    } else if (actor.mailbox != null) {
      // Their callers have given up, and their senders may have had successors since.
      actor.mailbox.removeMessages(message -> mailboxes.release(actor, message));
      mailboxes.schedule(actor.mailbox);
    }
  }

  void requestHandOver(HostedActor actor, HandOverRequest request) {
    HandOver input = new HandOver(request);
    Cancellable timer =
        time.scheduleAfter(
            request.maxWaitNanos(), () -> mailboxes.add(actor, new Input.HandOverTimeout(input)));
    handOvers.put(actor, new PendingHandOver(input, timer));
    mailboxes.add(actor, input);
  }

  void handleStarted(HostedActor actor) {
    mailboxes.getMailbox(actor).isStarting = false;
    completeStart(actor, null);
    notifyStartListeners(actor);
  }

  void handleDeclined(HostedActor actor, boolean isBusy) {
    cancelHandOver(actor);
    actor.declineMove(isBusy ? MoveResult.BUSY : MoveResult.IMMOVABLE);
  }

  /**
   * Ends an activation that has released its last output.
   *
   * @param cause the failure's text, what a stop for a move has lost, or null
   */
  void end(HostedActor actor, StopReason reason, byte @Nullable [] state, @Nullable String cause) {
    if (actor.isEnded()) {
      return;
    }
    cancelHandOver(actor);
    actor.phase = HostedActor.ENDED;
    actor.hostedKind.actorCount--;
    actor.hostedKind.failureCount += reason == StopReason.FAILED ? 1 : 0;
    emitEvent(
        events, actor, reason == StopReason.LOST ? ActorEvent.LOST : ActorEvent.STOPPED, reason);
    subscriptions.terminate(actor);
    boolean isStartFailure =
        actor.mailbox != null && actor.mailbox.isStarting && reason != StopReason.LOST;
    returnMessages(
        actor,
        isStartFailure
            ? new Outcome.Refused<>(Refusal.START_FAILED, cause == null ? "" : cause)
            : null);
    completeStart(actor, Refusal.START_FAILED);
    notifyStartListeners(actor);
    if (!actor.reportEnd(
            actor.hostedKind.movedStates.wrapState(actor, state),
            reason == StopReason.FAILED ? null : cause)
        && actor.isRegistered()) {
      releases.add(actor);
    }
  }

  /**
   * Empties the mailbox of an actor that has ended. Its messages get {@code refusal}, or if that is
   * null go back to their callers to find a successor, unless a later message may have done so.
   */
  void returnMessages(HostedActor actor, @Nullable Outcome<?> refusal) {
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox == null) {
      return;
    }
    mailbox.urgentInput = mailbox.urgentInput instanceof Input.Stop ? mailbox.urgentInput : null;
    boolean mayBounce = refusal == null && actor.isRegistered() && !actor.isHoldingMessages();
    for (Input input = mailbox.poll(false); input != null; input = mailbox.poll(false)) {
      mailboxes.release(actor, input);
      if (input instanceof Delivery message && message.hasCaller(cluster.getState())) {
        if (mayBounce
            && message.isDirect
            && responder.canBounceLate(message.callerSlot, message.envelope)) {
          responder.bounce(message.callerSlot, message.envelope, cluster.getSelfSlot());
        } else {
          responder.reject(
              message.callerSlot,
              message.envelope,
              refusal == null ? new Outcome.Refused<>(Refusal.UNAVAILABLE) : refusal);
        }
      }
    }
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

  private void cancelHandOver(HostedActor actor) {
    PendingHandOver pending = handOvers.isEmpty() ? null : handOvers.remove(actor);
    if (pending != null) {
      pending.input().cancel();
      pending.timer().cancel();
    }
  }

  private void completeStart(HostedActor actor, @Nullable Refusal refusal) {
    ActorMailbox mailbox = actor.mailbox;
    PendingStart cause = mailbox == null ? null : mailbox.pendingStart;
    if (mailbox == null || cause == null) {
      return;
    }
    mailbox.pendingStart = null;
    if (refusal == null) {
      cause.onStarted(actor.getFencingToken());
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

  private void setPhase(HostedActor actor, byte phase, ActorEvent event) {
    actor.phase = phase;
    emitEvent(events, actor, event, null);
  }
}
