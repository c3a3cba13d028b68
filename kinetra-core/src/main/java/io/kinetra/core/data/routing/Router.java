package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends this node's messages to names, or refuses them. */
public final class Router {
  static final byte[] NO_PAYLOAD = {};

  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final RouteTable routes;
  private final PendingRequests requests;
  private final RouteChanges routeChanges;
  private final int maxPendingCount;
  private final long defaultTimeoutNanos;
  private final Barriers barriers;
  private final Responder responder;
  private final DeadLetters deadLetters;
  private final Forwarder forwarder;
  private final boolean isForwarding;
  private @Nullable LocalReceiver localReceiver;
  private boolean isLeaving;

  public Router(
      Config config, ClusterContext cluster, LoopTime time, DataSender sender, EventSink events) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
    maxPendingCount = config.get(DataConfig.MAX_PENDING_REQUESTS);
    routes = new RouteTable(cluster, time, sender, events, config.get(DataConfig.ROUTE_CACHE_SIZE));
    requests = new PendingRequests(time);
    forwarder = new Forwarder(cluster, time, sender);
    isForwarding = config.get(DataConfig.IS_FORWARDING);
    deadLetters = new DeadLetters(cluster, time, events);
    responder = new Responder(cluster, sender, requests, forwarder, deadLetters);
    routeChanges =
        new RouteChanges(
            cluster,
            time,
            sender,
            routes,
            requests,
            deadLetters,
            config.get(DataConfig.MAX_HELD_SIZE),
            this::handleResend);
    defaultTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    barriers = new Barriers(cluster, time, sender, routes, routeChanges, requests);
  }

  public DeadLetters getDeadLetters() {
    return deadLetters;
  }

  public Responder getResponder() {
    return responder;
  }

  /** Sets the part that takes the messages for this node; it is created after the router. */
  public void setLocalReceiver(LocalReceiver receiver) {
    localReceiver = receiver;
  }

  /**
   * Sends a one-way message from the actor {@code source} or the node; returns null, or why not.
   */
  public @Nullable Refusal sendOneWay(
      ActorRef<?, ?> target, byte[] payload, @Nullable ActorKey source) {
    return submit(DataMessageType.TELL, target, payload, source, null);
  }

  /** Sends {@code request}, which then gets exactly one outcome. */
  public void sendRequest(Request request, byte[] payload, @Nullable ActorKey source) {
    request.deadlineNanos = time.getNowNanos() + request.timeoutNanos;
    submitRequest(request, payload, source);
  }

  /**
   * Starts a barrier over everything that this node has sent.
   *
   * @param isLastBarrier whether to refuse all further messages and tell every peer to stop sending
   */
  public SendBarrier startBarrier(boolean isLastBarrier) {
    isLeaving |= isLastBarrier;
    return barriers.startForNode(isLastBarrier);
  }

  /** Starts a barrier over the output in {@code log}. */
  public SendBarrier startBarrier(OutputLog log) {
    return barriers.startFor(log);
  }

  /**
   * Asks the primary of {@code key} to stop forwarding to this node. Its last forward arrives
   * before the next barrier over the whole node completes.
   */
  public void announceDeparture(ActorKey key) {
    int primary = cluster.getShards().getPrimary(ShardTable.getShard(key));
    if (primary != cluster.getSelfSlot()) {
      sender.send(primary, new RoutingMessages.Departing(key));
      routes.requireSync(primary);
    }
  }

  /** Returns a log for the output from now on, which the caller adds to it. */
  public OutputLog createOutputLog() {
    return new OutputLog(routes.peekId());
  }

  /** Returns whether every member that a barrier over {@code log} would wait for is responsive. */
  public boolean isFlushable(OutputLog log) {
    IntList slots = new IntArrayList();
    barriers.forEachPeer(log, slots::add);
    return time.getNowNanos() >= cluster.getState().fenceNanos()
        && slots
            .intStream()
            .noneMatch(slot -> cluster.getView().isOccupied(slot) && cluster.isUnresponsive(slot));
  }

  /** Returns the member to which the last message for {@code key} went, or -1. */
  public int findLastSlot(ActorKey key) {
    return routes.findLastSlot(key);
  }

  /** Passes on the slot of the member that runs {@code target}, if a lookup finds one. */
  public void findHost(ActorRef<?, ?> target, IntConsumer callback) {
    sendRequest(
        new Request(DataMessageType.LOOKUP, target, defaultTimeoutNanos) {
          @Override
          protected void onReply(int hostSlot, int hostRefutation, long token, byte[] payload) {
            callback.accept(hostSlot);
          }

          @Override
          protected void onRejection(Outcome<?> outcome) {}
        },
        NO_PAYLOAD,
        null);
  }

  /** Returns whether the member in {@code slot} has told this node to stop sending. */
  public boolean isLeaving(int slot) {
    return routes.isLeaving(slot);
  }

  public void handleReply(int slot, int refutation, RoutingMessages.Reply reply) {
    Request request = requests.find(reply.id());
    if (request != null && request.slot != slot) {
      ActorKey key = request.target.key();
      if (routes.isLastUncached(key, request.id)
          && !routeChanges.contains(key)
          && request.isForwardable) {
        routes.learnHost(key, slot);
      }
    }
    requests.handleReply(reply.id(), slot, refutation, reply.token(), reply.payload());
  }

  /** Handles a refusal, a failure, a bounce or a barrier message. */
  public void handleMessage(int slot, DataMessage message) {
    if (message instanceof RoutingMessages.Refused refused) {
      requests.handleRejection(
          refused.id(), new Outcome.Refused<>(refused.reason(), refused.detail()));
    } else if (message instanceof RoutingMessages.Failed failed) {
      requests.handleRejection(failed.id(), new Outcome.Unknown<>(failed.cause(), true));
    } else if (message instanceof RoutingMessages.Bounce bounce) {
      routeChanges.handleBounce(slot, bounce);
    } else if (message instanceof RoutingMessages.Flush flush) {
      responder.handleFlush(slot, flush);
    } else if (message instanceof RoutingMessages.Flushed flushed) {
      routeChanges.handleFlushed(slot, flushed);
    } else if (message instanceof RoutingMessages.Departing departing) {
      forwarder.handleDeparting(departing.key());
    } else if (message instanceof RoutingMessages.Sync sync) {
      handleSync(slot, sync);
    } else {
      long id = ((RoutingMessages.Synced) message).id();
      barriers.handleSynced(slot, id);
      routes.getAbandoned().handleSynced(slot, id);
    }
  }

  /** Routes around a peer that has stopped acknowledging. */
  public void handleStall(int slot) {
    routeChanges.abandonFlushes(candidate -> candidate == slot);
    // A stalled link admits no new request, so a lookup without another route keeps waiting there.
    retryLookups(
        lookup ->
            lookup.slot == slot
                && (cluster.isMarkedDead(slot) || !routes.isRoutedTo(lookup.target.key(), slot)));
  }

  /** Ends what waited for the members that {@code previous} had and the current view lacks. */
  public void handleView(ShardTable previous) {
    IntPredicate isRemoved = slot -> !cluster.getShards().hasSameMember(slot, previous);
    routes.handleView(previous);
    deadLetters.handleView(previous);
    responder.handleView(previous);
    routeChanges.abandonFlushes(isRemoved);
    retryLookups(lookup -> isRemoved.test(lookup.slot));
    requests
        .findAll(request -> request.slot >= 0 && isRemoved.test(request.slot))
        .forEach(request -> handleHostRemoval(request, previous));
    barriers.handleView();
  }

  public void handleGenerationEnd() {
    barriers.clear();
    forwarder.handleGenerationEnd();
    routes.getAbandoned().handleGenerationEnd();
    isLeaving = false;
  }

  /** Sends the answers that waited for acknowledgements. */
  public void poll() {
    forwarder.poll();
  }

  public void expireRequests() {
    requests.expireDue();
  }

  public long getNextDeadlineNanos() {
    return requests.getNextDeadlineNanos();
  }

  public RoutingStatus getStatus() {
    return new RoutingStatus(
        requests.getCount(),
        requests.getRefusedCount(),
        requests.getUnknownCount(),
        routeChanges.getBounceCount(),
        forwarder.getForwardCount());
  }

  RouteTable getRoutes() {
    return routes;
  }

  PendingRequests getRequests() {
    return requests;
  }

  private void handleResend(Envelope envelope, int slot) {
    barriers.handleResend(envelope, slot);
  }

  /** A request to a member that has drained may have moved with its actor, which then answers. */
  private void handleHostRemoval(Request request, ShardTable previous) {
    if (cluster.getState().isMember()
        && previous.getView().isOccupied(request.slot)
        && previous.getView().isDraining(request.slot)) {
      request.slot = Request.UNKNOWN_SLOT;
    } else {
      requests.completeAsUnknown(request, "the host or the caller left the view");
    }
  }

  private int getTimeoutMillis(@Nullable Request request) {
    return request == null || request.timeoutNanos <= defaultTimeoutNanos
        ? 0
        : (int) Math.min(Integer.MAX_VALUE, request.timeoutNanos / 1_000_000 + 1);
  }

  private void handleSync(int slot, RoutingMessages.Sync sync) {
    responder.noteBarrier(slot, sync.id());
    if (sync.isLeaving()) {
      routes.markLeaving(slot);
    }
    if (sync.awaitsForwards()) {
      forwarder.sendAfterAll(slot, new RoutingMessages.Synced(sync.id()));
    } else {
      sender.send(slot, new RoutingMessages.Synced(sync.id()));
    }
  }

  /** A lookup has no effect, so unlike other requests it can be repeated on another route. */
  private void retryLookups(Predicate<Request> filter) {
    for (Request request :
        requests.findAll(
            candidate ->
                candidate.type == DataMessageType.LOOKUP
                    && candidate.slot >= 0
                    && filter.test(candidate))) {
      requests.remove(request);
      request.slot = Request.NOT_IN_FLIGHT;
      submitRequest(request, NO_PAYLOAD, null);
    }
  }

  private void submitRequest(Request request, byte[] payload, @Nullable ActorKey source) {
    Refusal refusal =
        requests.getCount() >= maxPendingCount
            ? Refusal.OVERLOADED
            : submit(request.type, request.target, payload, source, request);
    if (refusal != null) {
      requests.refuseUnsent(request, refusal);
    }
  }

  /** Sends or holds one message; returns null, or the reason why it did neither. */
  private @Nullable Refusal submit(
      DataMessageType type,
      ActorRef<?, ?> target,
      byte[] payload,
      @Nullable ActorKey source,
      @Nullable Request request) {
    if (!cluster.isLeased() || isLeaving) {
      return Refusal.UNAVAILABLE;
    }
    ActorKey key = target.key();
    int slot = selectSlot(key);
    if (slot >= 0 && cluster.isMarkedDead(slot)) {
      return Refusal.UNAVAILABLE;
    }
    long id = routes.allocateId();
    // An actor usually calls the same names again, and its move would have to wait for forwards.
    boolean isForwardable =
        isForwarding
            && source == null
            && type == DataMessageType.ASK
            && slot >= 0
            && routes.isLastUncached(key, id);
    int flags = routes.getFlags(key) | (isForwardable ? Envelope.FORWARDABLE : 0);
    Envelope envelope =
        new Envelope(
            type, id, 0, id, getTimeoutMillis(request), flags, target.pinnedToken(), key, payload);
    Refusal refusal;
    if (slot < 0) {
      refusal = routeChanges.tryHold(envelope) ? null : Refusal.OVERLOADED;
    } else if (localReceiver != null && sender.canDeliverDirectly(slot)) {
      refusal = localReceiver.receiveLocally(envelope, source);
    } else {
      refusal = transmit(slot, envelope);
    }
    if (refusal == null && slot >= 0) {
      routes.noteSent(slot, envelope);
    }
    if (refusal == null && request != null) {
      request.isForwardable = isForwardable;
      request.slot = slot;
      requests.add(request, id);
    }
    return refusal;
  }

  private @Nullable Refusal transmit(int slot, Envelope envelope) {
    if (sender.trySendRequest(slot, envelope)) {
      return null;
    }
    return cluster.isUnresponsive(slot) ? Refusal.UNAVAILABLE : Refusal.OVERLOADED;
  }

  /**
   * Returns the slot for a new message, or {@code NOT_IN_FLIGHT} if it must join a route change.
   */
  private int selectSlot(ActorKey key) {
    if (routeChanges.contains(key)) {
      return Request.NOT_IN_FLIGHT;
    }
    int slot = routes.selectSlot(key, routes.peekId());
    if (slot < 0) {
      routeChanges.begin(key, ~slot);
      return Request.NOT_IN_FLIGHT;
    }
    return slot;
  }
}
