package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends this node's messages to names, or refuses them. */
public final class Router extends DataComponent {

  private final RouteTable routes;
  private final PendingRequests requests;
  private final RouteChanges routeChanges;
  private final RouteChecks routeChecks;
  private final int maxPendingCount;
  private final long defaultTimeoutNanos;
  private final OutputLog outputs;
  private final Responder responder;
  private final DeadLetters deadLetters;
  private final NodeRequestSender nodeRequests;
  private @Nullable Function<Envelope, @Nullable Refusal> localReceiver;

  public Router(DataContext context) {
    super(context);
    maxPendingCount = config.get(DataConfig.MAX_PENDING_REQUESTS);
    requests = new PendingRequests(context);
    routes = new RouteTable(context, requests);
    outputs = routes.getOutputs();
    deadLetters = new DeadLetters(context);
    responder = new Responder(context, requests, outputs, deadLetters);
    routeChanges = new RouteChanges(context, routes, requests, outputs, deadLetters);
    routeChecks = new RouteChecks(context, routes, requests, routeChanges);
    requests.setMoveListener(
        (request, slot) -> routeChanges.handleMove(request.getTarget().key(), request.slot, slot));
    requests.expiryExplainer = routeChanges::explainExpiry;
    defaultTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    nodeRequests = new NodeRequestSender(context, this, routes, requests);
  }

  public DeadLetters getDeadLetters() {
    return deadLetters;
  }

  public NodeRequestSender getNodeRequests() {
    return nodeRequests;
  }

  public Responder getResponder() {
    return responder;
  }

  /** Sets the part that takes the messages for this node; it is created after the router. */
  public void setLocalReceiver(Function<Envelope, @Nullable Refusal> receiver) {
    localReceiver = receiver;
  }

  /** Sets the test for the names whose messages wait for {@link #handleClaimEnd}. */
  public void setClaimTest(Predicate<ActorKey> isClaimed) {
    routeChanges.isClaimed = isClaimed;
  }

  /** Sets the source of anchors; it must precede the first message. */
  public void setAnchorSource(AnchorSource anchors) {
    routes.setAnchorSource(anchors);
  }

  /** Notes that this node has been granted or denied the name {@code key}. */
  public void handleClaimEnd(ActorKey key) {
    routeChanges.handleClaimEnd(key);
  }

  /**
   * Sends a one-way message from the actor {@code source} or the node; returns null, or why not.
   */
  public @Nullable Refusal sendOneWay(
      ActorRef<?, ?> target,
      byte[] payload,
      @Nullable StreamStamp stamp,
      @Nullable ActorKey source,
      int flags) {
    return submit(DataMessageType.TELL, target, payload, stamp, source, flags, null);
  }

  /** Sets what learns the name of each message that is sent to another member. */
  public void setRemoteSendListener(Consumer<ActorKey> listener) {
    routes.remoteSendListener = listener;
  }

  /** Returns whether this node may send, and no message for {@code key} waits on it. */
  public boolean canSendLocally(ActorKey key) {
    return cluster.isLeased()
        && !outputs.isLeaving()
        && !routeChanges.contains(key)
        && sender.canDeliverDirectly(cluster.getSelfSlot());
  }

  /** Returns an actor's one-way message, which its target on this node must take at once. */
  public Envelope createLocalTell(ActorRef<?, ?> target, byte[] payload, int callerFlags) {
    long id = routes.allocateId();
    int flags = callerFlags | routes.getFlags(target.key()) | Envelope.FROM_ACTOR;
    return new Envelope(
        DataMessageType.TELL, id, 0, id, 0, flags, target.pinnedToken(), target.key(), payload);
  }

  /**
   * Sends {@code request}, and passes it to its listener once it has its one outcome. That runs
   * while the router changes its state, so it must not call the router.
   */
  public void sendRequest(Call<?> request) {
    sendRequest(request, 0);
  }

  /** Like {@link #sendRequest(Call)}, with further {@code flags} of {@link Envelope}. */
  public void sendRequest(Call<?> request, int flags) {
    request.deadlineNanos = time.getNowNanos() + request.timeoutNanos;
    submitRequest(
        request,
        request.caller == null ? null : request.caller.getKey(),
        flags | (isForFirstCore(request) ? Envelope.NEAR_CALLER : 0));
  }

  /** A further core passes on the local creation of a kind that only the first one runs. */
  private boolean isForFirstCore(Call<?> request) {
    return request.type == Call.Type.CREATE_LOCALLY
        && cluster.isLeased()
        && !cluster.isDraining()
        && cluster.getView().getProfile(cluster.getSelfSlot()).core().index() > 0;
  }

  /** Returns whether code outside actors awaits the outcome of a request. */
  public boolean hasPendingNodeRequest() {
    return !requests.findAll(request -> request.caller == null).isEmpty();
  }

  public OutputLog getOutputs() {
    return outputs;
  }

  /** Returns the member to which the last message for {@code key} went, or -1. */
  public int findLastSlot(ActorKey key) {
    return routes.findLastSlot(key);
  }

  /** Passes on the slot of the member that runs {@code target}, if a lookup finds one. */
  public void findHost(ActorRef<?, ?> target, IntConsumer callback) {
    Call<?> request = new Call<>(Call.Type.LOOKUP, target, defaultTimeoutNanos);
    request.listener =
        lookup -> {
          if (lookup.outcome instanceof Outcome.Ok) {
            callback.accept(lookup.slot);
          }
        };
    sendRequest(request);
  }

  /** Returns whether the member in {@code slot} has told this node to stop sending. */
  public boolean isLeaving(int slot) {
    return routes.isLeaving(slot);
  }

  public void handleReply(int slot, int refutation, RoutingMessages.Reply reply) {
    requests.handleReply(reply.id(), slot, refutation, reply.token(), reply.payload());
  }

  /** Handles a refusal, a failure, a bounce or a barrier message. */
  public void handleMessage(int slot, DataMessage message) {
    if (message instanceof RoutingMessages.Refused refused) {
      requests.handleRejection(
          refused.id(), slot, new Outcome.Refused<>(refused.reason(), refused.detail()));
    } else if (message instanceof RoutingMessages.Failed failed) {
      requests.handleRejection(failed.id(), slot, new Outcome.Unknown<>(failed.cause(), true));
    } else if (message instanceof RoutingMessages.Bounce bounce) {
      if (!routeChecks.tryHandleBounce(slot, bounce)) {
        routeChanges.handleBounce(slot, bounce);
      }
    } else if (message instanceof RoutingMessages.Flush flush) {
      responder.handleFlush(slot, flush);
    } else if (message instanceof RoutingMessages.Flushed flushed) {
      routeChanges.handleFlushed(slot, flushed);

    } else if (message instanceof RoutingMessages.Sync sync) {
      routes.setLeaving(slot, sync.isLeaving());
      if (sync.isLeaving()) {
        outputs.syncNodeMessages(slot);
      }
      sender.send(slot, new RoutingMessages.Synced(sync.id()));
    } else {
      outputs.handleSynced(slot, ((RoutingMessages.Synced) message).id());
    }
  }

  /** Routes around a peer that has stopped acknowledging. */
  public void handleStall(int slot) {
    routeChanges.handleStall(slot);
    // A stalled link admits no new request, so a lookup without another route keeps waiting there.
    retryLookups(
        lookup ->
            lookup.slot == slot
                && (cluster.isMarkedDead(slot)
                    || !routes.isRoutedTo(lookup.getTarget().key(), slot)));
  }

  /** Ends what waited for the members that {@code previous} had and the current view lacks. */
  public void handleView(ShardTable previous) {
    IntPredicate isRemoved = slot -> !cluster.getShards().hasSameMember(slot, previous);
    routes.handleView(previous);
    deadLetters.handleView(previous);
    responder.handleView(previous);
    routeChanges.handleView(previous);
    retryLookups(lookup -> isRemoved.test(lookup.slot));
    requests
        .findAll(request -> request.slot >= 0 && isRemoved.test(request.slot))
        .forEach(request -> handleHostRemoval(request, previous));
    outputs.handleView(previous);
  }

  public void handleGenerationEnd() {
    routeChanges.handleGenerationEnd();
    routes.getAbandoned().handleGenerationEnd();
  }

  public void poll() {
    requests.expireDue();
    outputs.trimIfDue();
  }

  public long getNextDeadlineNanos() {
    return requests.getNextDeadlineNanos();
  }

  public RoutingStatus getStatus() {
    return new RoutingStatus(
        requests.getCount(),
        requests.getRefusedCount(),
        requests.getUnknownCount(),
        routeChanges.getBounceCount());
  }

  /** Returns the slot for a request that nothing here would hold, alter or refuse, or else -1. */
  int findSettledSlot(ActorKey key, @Nullable StreamStamp stamp) {
    if (requests.getCount() >= maxPendingCount
        || !cluster.isLeased()
        || outputs.isLeaving()
        || routeChanges.contains(key)) {
      return -1;
    }
    int slot = routes.findSettledSlot(key);
    return slot < 0 || cluster.isMarkedDead(slot) ? -1 : slot;
  }

  RouteTable getRoutes() {
    return routes;
  }

  /** Loads the route of the name with {@code keyHash} into the cache; returns a checksum. */
  public int prefetchRoute(long keyHash) {
    return routes.prefetchRoute(keyHash);
  }

  /** Loads request {@code id}, if it is pending, into the cache; returns a checksum. */
  public int prefetchRequest(long id) {
    Call<?> request = requests.find(id);
    return request == null ? 0 : request.prefetchFields();
  }

  /** A request to a member that has drained may have moved with its actor, which then answers. */
  private void handleHostRemoval(Call<?> request, ShardTable previous) {
    if (cluster.getState().isMember()
        && previous.getView().isOccupied(request.slot)
        && previous.getView().isDraining(request.slot)) {
      request.slot = PendingRequests.UNKNOWN_SLOT;
    } else {
      requests.completeAsUnknown(request, "the host or the caller left the view");
    }
  }

  int getTimeoutMillis(@Nullable Call<?> request) {
    return request == null || request.timeoutNanos == defaultTimeoutNanos
        ? 0
        : (int) Math.min(Integer.MAX_VALUE, request.timeoutNanos / 1_000_000 + 1);
  }

  /** A lookup has no effect, so unlike other requests it can be repeated on another route. */
  private void retryLookups(Predicate<Call<?>> filter) {
    for (Call<?> request :
        requests.findAll(
            candidate ->
                candidate.type == Call.Type.LOOKUP
                    && candidate.slot >= 0
                    && filter.test(candidate))) {
      requests.remove(request);
      submitRequest(request, null, 0);
    }
  }

  private void submitRequest(Call<?> request, @Nullable ActorKey source, int flags) {
    DataMessageType type =
        switch (request.type) {
          case ASK -> DataMessageType.ASK;
          case LOOKUP -> DataMessageType.LOOKUP;
          case WATCH -> DataMessageType.WATCH;
          default -> DataMessageType.CREATE;
        };
    Refusal refusal =
        requests.getCount() >= maxPendingCount
            ? Refusal.OVERLOADED
            : submit(
                type,
                request.getTarget(),
                request.takePayload(),
                request.stamp,
                source,
                flags,
                request);
    if (refusal != null) {
      requests.refuseUnsent(request, refusal);
    }
    if (links.hasStalledLink() && cluster.isLeased()) {
      int slot = routes.findLastSlot(request.getTarget().key());
      if (slot >= 0 && cluster.isUnresponsive(slot)) {
        routeChecks.startCheck(request.getTarget(), slot);
      }
    }
  }

  /** Sends or holds one message; returns null, or the reason why it did neither. */
  private @Nullable Refusal submit(
      DataMessageType type,
      ActorRef<?, ?> target,
      byte[] payload,
      @Nullable StreamStamp stamp,
      @Nullable ActorKey source,
      int callerFlags,
      @Nullable Call<?> request) {
    if (!cluster.isLeased() || outputs.isLeaving()) {
      return Refusal.UNAVAILABLE;
    }
    ActorKey key = target.key();
    int slot = selectSlot(key, type == DataMessageType.CREATE, callerFlags);
    if (slot >= 0 && cluster.isMarkedDead(slot)) {
      return Refusal.UNAVAILABLE;
    }
    long id = routes.allocateId();
    int flags = callerFlags | routes.getFlags(key) | (source == null ? 0 : Envelope.FROM_ACTOR);
    Envelope envelope =
        new Envelope(
            type,
            id,
            0,
            id,
            getTimeoutMillis(request),
            flags,
            target.pinnedToken(),
            key,
            payload,
            stamp);
    Refusal refusal;
    if (slot < 0) {
      refusal = routeChanges.hold(envelope, OutputLog.getSourceId(source));
    } else if (localReceiver != null && sender.canDeliverDirectly(slot)) {
      boolean isAdmitted =
          request == null || links.tryAdmitRequest(slot, payload.length, key.getHash());
      refusal = isAdmitted ? localReceiver.apply(envelope) : Refusal.OVERLOADED;
    } else {
      refusal = transmit(slot, envelope);
      if (refusal != null
          && routes.tryDivert(envelope, slot, /* isNewRequest= */ request != null)) {

        return submit(type, target, payload, stamp, source, callerFlags, request);
      }
    }
    if (refusal == null && slot >= 0) {
      routes.noteSent(slot, key, id);
      outputs.addMessage(OutputLog.getSourceId(source), slot, envelope);
    }
    if (refusal == null && request != null) {
      request.slot = slot;
      requests.add(request, id);
    }
    return refusal;
  }

  private @Nullable Refusal transmit(int slot, Envelope envelope) {
    if (routes.trySend(slot, envelope)) {
      return null;
    }
    // A stalled link takes one-way messages until its queue is full.
    return envelope.type() == DataMessageType.TELL
        ? Refusal.OVERLOADED
        : routes.explainRefusal(slot);
  }

  /**
   * Returns the slot for a new message, or {@code NOT_IN_FLIGHT} if it must join a route change.
   */
  private int selectSlot(ActorKey key, boolean isCreation, int callerFlags) {
    if (routeChanges.contains(key)) {
      return PendingRequests.NOT_IN_FLIGHT;
    }
    int slot = routes.selectSlot(key, routes.peekId(), isCreation, callerFlags);
    if (slot < 0 || routes.isLeaving(slot)) {
      routeChanges.begin(key, slot < 0 ? ~slot : slot);
      return PendingRequests.NOT_IN_FLIGHT;
    }
    return slot;
  }
}
