package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends this node's messages to names, or refuses them. */
public final class Router {
  /** The payload of an envelope that has none. */
  public static final Codec<Boolean> NO_PAYLOAD =
      new Codec<>() {
        @Override
        public void encode(Boolean value, WireWriter writer) {}

        @Override
        public Boolean decode(WireReader reader) {
          return true;
        }
      };

  private final DataPlane plane;
  private final RouteTable routes;
  private final PendingRequests requests;
  private final Detours detours;
  private final int maxPendingCount;
  private final long defaultTimeoutNanos;
  private final Barriers barriers;
  private boolean isLeaving;

  public Router(Config config, DataPlane plane) {
    this.plane = plane;
    maxPendingCount = config.get(DataConfig.MAX_PENDING_REQUESTS);
    routes = new RouteTable(plane, config.get(DataConfig.ROUTE_CACHE_SIZE));
    requests = new PendingRequests(plane);
    detours =
        new Detours(
            plane, routes, requests, config.get(DataConfig.MAX_HELD_SIZE), this::handleResend);
    defaultTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    barriers = new Barriers(plane, routes, detours, requests);
  }

  /** Sends a one-way message; returns false if it is refused. */
  public <M> boolean sendOneWay(ActorRef<M, ?> target, M message) {
    return submit(MessageType.TELL, target, target.kind().messageCodec(), message, null) == null;
  }

  /** Sends {@code request}, whose callback then runs exactly once. */
  public <P> void sendRequest(Request<?> request, Codec<P> codec, P payload) {
    request.deadlineNanos = plane.getNowNanos() + request.timeoutNanos;
    submitRequest(request, codec, payload);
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

  /** Returns a log for the output from now on, which the caller adds to it. */
  public OutputLog createOutputLog() {
    return new OutputLog(routes.peekId());
  }

  /** Returns whether every member that a barrier over {@code log} would wait for is responsive. */
  public boolean isFlushable(OutputLog log) {
    IntList slots = new IntArrayList();
    barriers.forEachPeer(log, slots::add);
    return slots
        .intStream()
        .noneMatch(slot -> plane.getView().isOccupied(slot) && plane.isUnresponsive(slot));
  }

  /** Returns whether the member in {@code slot} has told this node to stop sending. */
  public boolean isLeaving(int slot) {
    return routes.isLeaving(slot);
  }

  /** Handles an answer, a bounce or a barrier message. */
  public void handleMessage(MessageType type, int slot, int refutation, WireReader reader) {
    switch (type) {
      case BOUNCE -> detours.handleBounce(slot, reader);
      case FLUSHED -> detours.handleFlushed(slot, reader);
      case SYNC -> handleSync(slot, reader);
      case SYNCED -> barriers.handleSynced(slot, reader.readVarLong());
      default -> requests.handleAnswer(type, slot, refutation, reader);
    }
  }

  /** Routes around a peer that has stopped acknowledging. */
  public void handleStall(int slot) {
    detours.abandonFlushes(candidate -> candidate == slot);
    // A stalled link admits no new request, so a lookup without another route keeps waiting there.
    retryLookups(
        lookup ->
            lookup.slot == slot
                && (plane.isMarkedDead(slot) || !routes.isRoutedTo(lookup.target.key(), slot)));
  }

  /** Ends what waited for the members that {@code previous} had and the current view lacks. */
  public void handleView(ShardTable previous) {
    IntPredicate isRemoved = slot -> !plane.getShards().hasSameMember(slot, previous);
    routes.handleView(previous);
    detours.abandonFlushes(isRemoved);
    retryLookups(lookup -> isRemoved.test(lookup.slot));
    requests
        .findAll(request -> request.slot >= 0 && isRemoved.test(request.slot))
        .forEach(request -> handleHostRemoval(request, previous));
    barriers.handleView();
  }

  public void handleGenerationEnd() {
    barriers.clear();
    isLeaving = false;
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
        detours.getBounceCount(),
        detours.getDroppedTellCount());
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
  private void handleHostRemoval(Request<?> request, ShardTable previous) {
    if (plane.getState().isMember() && previous.getView().isDraining(request.slot)) {
      request.slot = Request.UNKNOWN_SLOT;
    } else {
      requests.completeAsUnknown(request, "the host or the caller left the view");
    }
  }

  private int getTimeoutMillis(@Nullable Request<?> request) {
    return request == null || request.timeoutNanos <= defaultTimeoutNanos
        ? 0
        : (int) Math.min(Integer.MAX_VALUE, request.timeoutNanos / 1_000_000 + 1);
  }

  private void handleSync(int slot, WireReader reader) {
    long id = reader.readVarLong();
    if (reader.readBoolean()) {
      routes.markLeaving(slot);
    }
    plane.beginMessage(MessageType.SYNCED).writeVarLong(id);
    plane.sendMessage(slot);
  }

  /** A lookup has no effect, so unlike other requests it can be repeated on another route. */
  private void retryLookups(Predicate<Request<?>> filter) {
    for (Request<?> request :
        requests.findAll(
            candidate ->
                candidate.type == MessageType.LOOKUP
                    && candidate.slot >= 0
                    && filter.test(candidate))) {
      requests.remove(request);
      request.slot = Request.NOT_IN_FLIGHT;
      submitRequest(request, NO_PAYLOAD, true);
    }
  }

  private <P> void submitRequest(Request<?> request, Codec<P> codec, P payload) {
    Refusal refusal =
        requests.getCount() >= maxPendingCount
            ? Refusal.OVERLOADED
            : submit(request.type, request.target, codec, payload, request);
    if (refusal != null) {
      requests.refuseUnsent(request, refusal);
    }
  }

  /** Sends or holds one message; returns null, or the reason why it did neither. */
  private <P> @Nullable Refusal submit(
      MessageType type,
      ActorRef<?, ?> target,
      Codec<P> codec,
      P payload,
      @Nullable Request<?> request) {
    if (!plane.isLeased() || isLeaving) {
      return Refusal.UNAVAILABLE;
    }
    ActorKey key = target.key();
    int slot = selectSlot(key);
    if (slot >= 0 && plane.isMarkedDead(slot)) {
      return Refusal.UNAVAILABLE;
    }
    long id = routes.allocateId();
    Envelope envelope =
        new Envelope(type, id, 0, id, getTimeoutMillis(request), false, target.pinnedToken(), key);
    WireWriter writer = plane.beginMessage(type);
    envelope.write(writer);
    int payloadOffset = writer.getLength();
    Refusal refusal = plane.appendPayload(codec, payload);
    if (refusal != null) {
      return refusal;
    }
    if (slot < 0) {
      byte[] bytes = Arrays.copyOfRange(writer.getBuffer(), payloadOffset, writer.getLength());
      if (!detours.tryHold(envelope, bytes)) {
        return Refusal.OVERLOADED;
      }
    } else if (plane.getLinks().tryAdmitRequest(slot, writer.getLength(), key.getHash())) {
      plane.sendMessage(slot);
      routes.noteSent(slot, envelope);
    } else {
      return plane.isUnresponsive(slot) ? Refusal.UNAVAILABLE : Refusal.OVERLOADED;
    }
    if (request != null) {
      request.slot = slot;
      requests.add(request, id);
    }
    return null;
  }

  /** Returns the slot for a new message, or {@code NOT_IN_FLIGHT} if it must join a detour. */
  private int selectSlot(ActorKey key) {
    if (detours.contains(key)) {
      return Request.NOT_IN_FLIGHT;
    }
    int slot = routes.selectSlot(key, routes.peekId());
    if (slot < 0) {
      detours.begin(key, ~slot);
      return Request.NOT_IN_FLIGHT;
    }
    return slot;
  }
}
