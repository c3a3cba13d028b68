package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.BufferedMessage;
import io.kinetra.core.data.migration.HostSelector;
import io.kinetra.core.data.migration.InboundMigrations;
import io.kinetra.core.data.migration.MigrationBuffers;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.migration.PendingStart;
import io.kinetra.core.data.placement.StartPlacer;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.Resolution;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.data.routing.NodeRequestSender;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.WatchMessages;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates each incoming envelope, and queues, answers, bounces or refuses it. */
public final class Deliveries extends DataComponent {
  private static final int MAX_START_LISTENER_COUNT = 4_096;

  /** Answers a creation once the actor's start callback has run. */
  private final class Creation implements PendingStart {
    private final Delivery request;

    Creation(Delivery request) {
      this.request = request;
    }

    @Override
    public void onStarted(MovableActor actor) {
      if (request.hasCaller(cluster.getState())) {
        responder.sendOwner(actor, request.callerSlot, request.envelope);
      }
    }

    @Override
    public void onRefused(Refusal refusal) {
      if (request.hasCaller(cluster.getState())) {
        responder.refuse(request.callerSlot, request.envelope, refusal);
      }
    }
  }

  /** The running actor that has last taken a message of this node without a link. */
  @Nullable HostedActor lastLocalReceiver;

  private final Registrar<HostedActor> registrar;
  private final Directory directory;
  private final Responder responder;
  private final NodeRequestSender nodeRequests;
  private final HostedKinds kinds;
  private final HostSelector hosts;
  private final StartDelegator starts;
  private final StartPlacer placer;
  private final InboundMigrations inbound;
  private final MigrationBuffers buffers;
  private final Activations activations;
  private final Subscriptions subscriptions;
  private final Mailboxes mailboxes;
  private final Admission admission;
  private final StartLimiter startLimiter;
  private final StreamWatermarks streamWatermarks;

  Deliveries(DataContext context, ActorRuntime runtime) {
    super(context);
    registrar = runtime.registrar;
    directory = runtime.directory;
    responder = runtime.router.getResponder();
    nodeRequests = runtime.router.getNodeRequests();
    kinds = runtime.kinds;
    hosts = runtime.hosts;
    starts = runtime.starts;
    placer = runtime.placement.starts;
    inbound = runtime.inbound;
    buffers = runtime.buffers;
    activations = runtime.activations;
    subscriptions = runtime.subscriptions;
    mailboxes = runtime.mailboxes;
    admission = runtime.admission;
    startLimiter = runtime.effects.startLimiter;
    streamWatermarks = runtime.streamWatermarks;
    runtime.router.setClaimTest(this::isAwaitingGrant);
    runtime.router.setAnchorSource(kinds);
  }

  /**
   * Handles a message of an {@link InboundBatch}.
   *
   * @param candidate the likely record of its name, or null
   * @param isFromNode whether it is a request of the node's own code that has passed no link
   */
  void handleEnvelope(int slot, Envelope envelope, @Nullable Object candidate, boolean isFromNode) {
    Refusal refusal = route(slot, envelope, candidate);
    if (refusal != null && isFromNode) {
      nodeRequests.refuse(envelope, refusal);
    } else {
      refuseIfSet(slot, envelope, refusal);
    }
  }

  /**
   * Returns the actor of {@code envelope} if that has no mailbox, and only the order and the
   * admission of the message remain to be checked; or else null.
   */
  @Nullable HostedActor findIdleActor(int slot, Envelope envelope, @Nullable Object candidate) {
    HostedActor actor = envelope.stamp() == null ? findActor(envelope.key(), candidate) : null;
    return actor != null
            && actor.mailbox == null
            && isAccepting(actor)
            && isForHandler(actor, envelope)
            && !responder.isBlocked(slot, envelope.key())
        ? actor
        : null;
  }

  private @Nullable HostedActor findActor(ActorKey key, @Nullable Object candidate) {
    return candidate instanceof HostedActor likely
            && likely.isRunning()
            && likely.isRegistered()
            && likely.getKey().equals(key)
        ? likely
        : registrar.find(key);
  }

  private static boolean isAccepting(HostedActor actor) {
    return actor.isRunning() && !actor.isHoldingMessages();
  }

  /** Takes a message of this node without a link, and returns a refusal instead of sending it. */
  @Nullable Refusal receiveLocally(Envelope envelope) {
    HostedActor actor = envelope.stamp() == null ? registrar.find(envelope.key()) : null;
    if (actor == null || !canQueueLocally(actor, envelope.key())) {
      return route(cluster.getSelfSlot(), envelope, actor);
    }
    Refusal refusal = queueLocally(actor, envelope);
    lastLocalReceiver = actor;
    return refusal;
  }

  /** Returns whether {@code actor}, whose name is {@code key}, takes this node's messages. */
  boolean canQueueLocally(HostedActor actor, ActorKey key) {
    return isAccepting(actor)
        && actor.isRegistered()
        && !responder.isBlocked(cluster.getSelfSlot(), key);
  }

  /** Handles a message without a stamp after {@link #canQueueLocally}. It cannot bounce. */
  @Nullable Refusal queueLocally(HostedActor actor, Envelope envelope) {
    return dispatch(actor, new Delivery(cluster.getState(), cluster.getSelfSlot(), envelope, true));
  }

  /** Handles a message that waited for a move or a stop, and so has already been admitted. */
  void deliverBuffered(HostedActor actor, BufferedMessage buffered) {
    Delivery message =
        new Delivery(
            cluster.getState(),
            buffered.slot(),
            buffered.envelope(),
            buffered.hasCaller(cluster.getView()));
    if (isForHandler(actor, message.envelope)) {
      if (!tryRejectRequest(actor, message)) {
        mailboxes.addBuffered(actor, message, buffered.receivedNanos());
      }
    } else if (message.envelope.id() == WatchMessages.MOVED_WATCH_ENVELOPE_ID) {
      // Before the start callback, which may publish. At the limit, the renewal is refused too.
      boolean unused = subscriptions.tryAdd(message.callerSlot, message.envelope);
    } else {
      refuseIfSet(message.callerSlot, message.envelope, answerWithoutHandler(actor, message));
    }
  }

  /** Returns null, or the refusal that the caller must get. */
  private @Nullable Refusal route(int slot, Envelope envelope, @Nullable Object candidate) {
    StreamStamp stamp = envelope.stamp();
    if (stamp != null
        && stamp.input() == null
        && !streamWatermarks.tryAdvance(envelope.key(), stamp, slot)) {
      responder.reject(slot, envelope, StreamWatermarks.SUPERSEDED);
      return null;
    }
    HostedActor actor = findActor(envelope.key(), candidate);
    if (actor != null && !actor.isRunning()) {
      activations.catchUp(actor);
    }
    boolean isBlocked = responder.isBlocked(slot, envelope.key());
    Delivery message = new Delivery(cluster.getState(), slot, envelope, true);
    return actor != null && !isBlocked && isAccepting(actor)
        ? dispatch(actor, message)
        : routeWithoutActor(actor, message, isBlocked);
  }

  private @Nullable Refusal routeWithoutActor(
      @Nullable HostedActor actor, Delivery message, boolean isBlocked) {
    if (!cluster.isLeased()) {
      return Refusal.UNAVAILABLE;
    }
    if (actor != null && awaitsFirstGrant(actor)) {
      bounce(message, cluster.getSelfSlot());
      return null;
    }
    if (actor == null || !(actor.isRegistered() || actor.isInTransit())) {
      return handleUnhosted(message, isBlocked || actor != null);
    }
    if (isBlocked || !buffers.tryBuffer(actor, toBuffered(message))) {
      bounce(message, actor.selectRedirectSlot(cluster.getSelfSlot()));
    }
    return null;
  }

  private boolean isAwaitingGrant(ActorKey key) {
    HostedActor actor = registrar.find(key);
    return actor != null && awaitsFirstGrant(actor);
  }

  /** Returns whether a message has started {@code actor} here, and its grant is expected soon. */
  private boolean awaitsFirstGrant(HostedActor actor) {
    PendingStart start = actor.mailbox == null ? null : actor.mailbox.pendingStart;
    if (actor.isRegistered() || start == null || start.getReason() != StartReason.ON_DEMAND) {
      return false;
    }
    int primary = cluster.getPrimary(actor.getKey());
    return primary != cluster.getSelfSlot() && !cluster.isUnresponsive(primary);
  }

  /** Handles a name that is not registered here; {@code mustWait} forbids starting it now. */
  private @Nullable Refusal handleUnhosted(Delivery message, boolean mustWait) {
    Envelope envelope = message.envelope;
    Resolution resolution = directory.resolve(envelope.key());
    if ((envelope.hasFlag(Envelope.NAME_FREE) || isLostWithAnchor(envelope, resolution))
        && !mustWait
        && !isPrimary(envelope)
        && !cluster.isDraining()
        && kinds.canHost(envelope.key())) {
      return startDelegated(message);
    }
    if (resolution.status() == Resolution.Status.ELSEWHERE) {
      bounce(message, resolution.slot() >= 0 ? resolution.slot() : findAnchorHost(envelope));
    } else if (resolution.status() == Resolution.Status.UNAVAILABLE) {
      return handleUnavailable(message);
    } else if (!kinds.canHost(envelope.key())) {
      return delegateStart(message, mustWait);
    } else if (mustWait) {
      bounce(message, cluster.getSelfSlot());
    } else {
      return startAsPrimary(message);
    }
    return null;
  }

  /**
   * Returns the other member that runs the anchor of a first attempt's name, or -1. Later attempts
   * go on to the name's primary, so that a name away from its anchor is found too.
   */
  private int findAnchorHost(Envelope envelope) {
    ActorKey key = envelope.key();
    ActorRef<?, ?> root =
        envelope.attempt() == 0 && kinds.hasAnchorFunction(key) ? kinds.findAnchor(key) : null;
    int slot = root == null ? -1 : directory.resolve(root.key()).slot();
    return slot < 0 || slot == cluster.getSelfSlot() || cluster.isUnresponsive(slot) ? -1 : slot;
  }

  /**
   * Returns whether to claim a name without asking its primary first, because its anchor has just
   * restarted here. That halves the messages of the restart. If the claim is denied, the next
   * attempt goes on to the primary, so nothing is refused on this guess.
   */
  private boolean isLostWithAnchor(Envelope envelope, Resolution resolution) {
    ActorKey key = envelope.key();
    return envelope.attempt() == 0
        && resolution.slot() < 0
        && envelope.type() != DataMessageType.CREATE
        && kinds.hasAnchorFunction(key)
        && !kinds.getKind(key).isReplicated
        && placer.hasRestartedHere(kinds.findAnchor(key))
        && !starts.isFull()
        && !startLimiter.isLimitReached(key)
        && checkStart(envelope) == null;
  }

  /** Starts a free name of an own shard here or elsewhere; returns null, or why it did not. */
  private @Nullable Refusal startAsPrimary(Delivery message) {
    int host = selectPreferredHost(message);
    boolean isPreferred = host == cluster.getSelfSlot() && !starts.isFull();
    return tryPassStart(message, host) || (!isPreferred && tryShedStart(message))
        ? null
        : tryStart(message);
  }

  /** Starts a name that its primary has found free; returns null, or why it did not. */
  private @Nullable Refusal startDelegated(Delivery message) {
    if (tryPassStart(message, selectPreferredHost(message))) {
      return null;
    }
    Envelope envelope = message.envelope;
    Refusal refusal = checkStart(envelope);
    if (refusal == null && !tryRejectForStore(message)) {
      inbound.startDelegated(toBuffered(message));
      if (envelope.hasFlag(Envelope.NEAR_CALLER)) {
        placer.markFollower(Objects.requireNonNull(registrar.find(envelope.key())));
      }
    }
    return refusal;
  }

  private int selectPreferredHost(Delivery message) {
    Envelope envelope = message.envelope;
    return kinds.isStartedBy(envelope)
        ? placer.selectHost(envelope, message.callerSlot, kinds.findAnchor(envelope.key()))
        : StartPlacer.NO_PREFERENCE;
  }

  /** Passes a start on if {@code host}, a result of {@link StartPlacer#selectHost}, demands it. */
  private boolean tryPassStart(Delivery message, int host) {
    int selfSlot = cluster.getSelfSlot();
    if (host == StartPlacer.NO_PREFERENCE
        || host == selfSlot
        || kinds.isQuarantined(message.envelope.key())) {
      return false;
    }
    responder.delegateStart(
        message.callerSlot, message.envelope, host == StartPlacer.UNDECIDED ? selfSlot : host);
    return true;
  }

  /**
   * Has a name start elsewhere if this node is full, or if it starts on demand and this node sheds
   * load. Routers that are behind are no reason: every later redirect would pass through them.
   */
  private boolean tryShedStart(Delivery message) {
    Envelope envelope = message.envelope;
    if (!(starts.isFull() || (links.isOverloaded() && envelope.type() != DataMessageType.CREATE))) {
      return false;
    }
    Refusal refusal = checkStart(envelope);
    int host =
        refusal == null || (refusal == Refusal.OVERLOADED && starts.isFull())
            ? starts.selectHost(envelope.key())
            : -1;
    if (host >= 0) {
      responder.delegateStart(message.callerSlot, envelope, host);
    }
    return host >= 0;
  }

  /** Refuses a request, whose caller can retry; the sender of a one-way message holds it. */
  private @Nullable Refusal handleUnavailable(Delivery message) {
    if (message.envelope.type() != DataMessageType.TELL) {
      return Refusal.UNAVAILABLE;
    }
    bounce(message, cluster.getSelfSlot());
    return null;
  }

  private BufferedMessage toBuffered(Delivery message) {
    return message.toBuffered(cluster.getState(), time.getNowNanos());
  }

  private boolean isPrimary(Envelope envelope) {
    return cluster.getPrimary(envelope.key()) == cluster.getSelfSlot();
  }

  /** Handles a free name whose kind this node does not run. */
  private @Nullable Refusal delegateStart(Delivery message, boolean mustWait) {
    Envelope envelope = message.envelope;
    int host =
        hosts.selectHost(
            envelope.key(), slot -> !cluster.isUnresponsive(slot) && !cluster.isFull(slot));
    host =
        host >= 0 ? host : hosts.selectHost(envelope.key(), slot -> !cluster.isUnresponsive(slot));
    if (!hosts.hasHost(envelope.key().getKindId())) {
      return hosts.isUnknownKind(envelope.key().getKindId())
          ? Refusal.UNKNOWN_KIND
          : Refusal.UNAVAILABLE;
    }
    if (mustWait) {
      bounce(message, host);
    } else if (envelope.type() != DataMessageType.CREATE && !envelope.isActivating()) {
      return Refusal.NOT_FOUND;
    } else if (host < 0) {
      return handleUnavailable(message);
    } else {
      responder.delegateStart(message.callerSlot, envelope, host);
    }
    return null;
  }

  /**
   * Returns null if {@code envelope} may start an actor for its free name here, or else why not.
   */
  private @Nullable Refusal checkStart(Envelope envelope) {
    return kinds.isStartedBy(envelope) ? kinds.checkAdmission(envelope.key()) : Refusal.NOT_FOUND;
  }

  /** Rejects a start while the store is saturated. Nobody would repeat a one-way message. */
  private boolean tryRejectForStore(Delivery message) {
    Envelope envelope = message.envelope;
    if (envelope.type() == DataMessageType.TELL) {
      startLimiter.addOneWayStart(envelope.key());
      return false;
    }
    Outcome<?> refusal = startLimiter.admitStart(envelope.key());
    if (refusal != null) {
      responder.reject(message.callerSlot, envelope, refusal);
    }
    return refusal != null;
  }

  /** Starts the actor of a free name in an own shard; returns null, or why it did not. */
  private @Nullable Refusal tryStart(Delivery message) {
    Envelope envelope = message.envelope;
    Refusal refusal = checkStart(envelope);
    if (refusal != null || tryRejectForStore(message)) {
      return refusal;
    }
    boolean isCreation = envelope.type() == DataMessageType.CREATE;
    HostedActor actor =
        kinds.createActor(envelope.key(), isCreation ? new Creation(message) : null);
    if (!isCreation && !admission.tryAdmit(actor, message)) {
      return Refusal.OVERLOADED;
    }
    registrar.addGranted(actor, directory.grantLocally(envelope.key()));
    activations.start(
        actor,
        isCreation ? StartReason.CREATED : StartReason.ON_DEMAND,
        null,
        StreamStamp.isSenderClose(envelope.stamp()));
    if (!isCreation) {
      mailboxes.add(actor, message);
    }
    return null;
  }

  /** Handles a message for an actor that is running. */
  private @Nullable Refusal dispatch(HostedActor actor, Delivery message) {
    if (!actor.tryAcceptInOrder(cluster.getView(), message.callerSlot, message.envelope)) {
      return DeadLetters.explainOvertaking(message.envelope).reason();
    }
    if (!isForHandler(actor, message.envelope)) {
      return answerWithoutHandler(actor, message);
    }
    if (tryRejectRequest(actor, message)) {
      return null;
    }
    if (!admission.tryAdmit(actor, message)) {
      return Refusal.OVERLOADED;
    }
    mailboxes.add(actor, message);
    return null;
  }

  /** Rejects {@code message} if it is a request, and the actor holds only one-way messages. */
  private boolean tryRejectRequest(HostedActor actor, Delivery message) {
    if (actor.mailbox == null || actor.mailbox.requestRefusal == null || !message.isRequest()) {
      return false;
    }
    responder.reject(message.callerSlot, message.envelope, actor.mailbox.requestRefusal);
    return true;
  }

  private static boolean isForHandler(HostedActor actor, Envelope envelope) {
    return (envelope.type() == DataMessageType.ASK || envelope.type() == DataMessageType.TELL)
        && !isPinnedToOther(actor, envelope);
  }

  private static boolean isPinnedToOther(HostedActor actor, Envelope envelope) {
    return envelope.pinnedToken() != 0 && envelope.pinnedToken() != actor.getFencingToken();
  }

  private @Nullable Refusal answerWithoutHandler(HostedActor actor, Delivery message) {
    if (isPinnedToOther(actor, message.envelope)) {
      return Refusal.NOT_FOUND;
    }
    ActorMailbox mailbox = actor.mailbox;
    return mailbox != null && mailbox.isStarting
        ? answerAfterStart(mailbox, message)
        : answerWithOwner(actor, message);
  }

  /** An activation is no owner until its start callback has returned. */
  private @Nullable Refusal answerAfterStart(ActorMailbox mailbox, Delivery message) {
    mailbox.startListeners =
        mailbox.startListeners == null ? new ArrayList<>(1) : mailbox.startListeners;
    if (mailbox.startListeners.size() >= MAX_START_LISTENER_COUNT) {
      return Refusal.OVERLOADED;
    }
    mailbox.startListeners.add(
        () -> {
          if (message.hasCaller(cluster.getState())) {
            refuseIfSet(
                message.callerSlot,
                message.envelope,
                mailbox.actor.isRunning()
                    ? answerWithOwner(mailbox.actor, message)
                    : Refusal.UNAVAILABLE);
          }
        });
    return null;
  }

  private @Nullable Refusal answerWithOwner(HostedActor actor, Delivery message) {
    Envelope envelope = message.envelope;
    if (actor.hostedKind.isReplicated && actor.hostedKind.runtime.replicas.isLost(actor)) {
      return Refusal.STATE_LOST;
    }
    if (envelope.type() == DataMessageType.CREATE) {
      return Refusal.ALREADY_EXISTS;
    }
    Refusal refusal =
        envelope.type() == DataMessageType.WATCH
            ? subscriptions.handleRequest(message.callerSlot, envelope)
            : null;
    if (refusal == null) {
      responder.sendOwner(actor, message.callerSlot, envelope);
    }
    return refusal;
  }

  private void bounce(Delivery message, int suggestedSlot) {
    responder.bounce(message.callerSlot, message.envelope, suggestedSlot);
  }

  private void refuseIfSet(int slot, Envelope envelope, @Nullable Refusal refusal) {
    if (refusal != null) {
      responder.refuse(slot, envelope, refusal);
    }
  }
}
