package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;

/**
 * Asks the primary for the host of a name whose route leads to an unresponsive member. The actor
 * may have left that member, which cannot say so now. The route changes only if it has, so the
 * order of the messages to a paused host is not disturbed.
 */
final class RouteChecks extends DataComponent {
  private record Check(Call<?> lookup, int stalledSlot) {}

  /** The checks within one request timeout, which bounds what a failure adds to the primaries. */
  private static final int MAX_CHECK_COUNT = 256;

  /** The checks of over 30 s, after which their primary has answered or is evicted. */
  private static final int MAX_ID_COUNT = 16 * MAX_CHECK_COUNT;

  private final RouteTable routes;
  private final PendingRequests requests;
  private final RouteChanges routeChanges;
  private final long timeoutNanos;
  private final Object2ObjectOpenHashMap<ActorKey, Check> checksByName =
      new Object2ObjectOpenHashMap<>(0);

  /** A bounce that comes after its check has ended must not begin a route change either. */
  private final LongLinkedOpenHashSet unansweredIds = new LongLinkedOpenHashSet(0);

  RouteChecks(
      DataContext context, RouteTable routes, PendingRequests requests, RouteChanges routeChanges) {
    super(context);
    this.routes = routes;
    this.requests = requests;
    this.routeChanges = routeChanges;
    timeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
  }

  /** Checks the route of {@code target} to {@code stalledSlot}, unless that was done lately. */
  void startCheck(ActorRef<?, ?> target, int stalledSlot) {
    ActorKey key = target.key();
    int primary = cluster.getPrimary(key);
    if (checksByName.size() >= MAX_CHECK_COUNT
        || checksByName.containsKey(key)
        || cluster.isUnresponsive(primary)
        || routes.isLeaving(primary)) {
      return;
    }
    long id = routes.allocateId();
    if (!sender.trySendRequest(
        primary, new Envelope(DataMessageType.LOOKUP, id, 0, id, 0, 0, 0, key, new byte[0]))) {
      return;
    }
    Call<?> lookup = new Call<>(Call.Type.LOOKUP, target, timeoutNanos);
    lookup.slot = primary;
    lookup.deadlineNanos = time.getNowNanos() + timeoutNanos;
    lookup.listener = unused -> time.defer(() -> handleOutcome(lookup, stalledSlot));
    requests.add(lookup, id);
    if (unansweredIds.add(id) && unansweredIds.size() > MAX_ID_COUNT) {
      unansweredIds.removeFirstLong();
    }
    checksByName.put(key, new Check(lookup, stalledSlot));
    time.scheduleAfter(timeoutNanos, () -> checksByName.remove(key));
  }

  private void handleOutcome(Call<?> lookup, int stalledSlot) {
    if (lookup.outcome instanceof Outcome.Ok
        || (lookup.outcome instanceof Outcome.Refused<?> refused
            && refused.reason() == Refusal.NOT_FOUND)) {
      replaceRoute(lookup.getTarget().key(), stalledSlot, lookup.slot);
    }
  }

  /** Returns false unless {@code bounce} answers a check, which no route must follow. */
  boolean tryHandleBounce(int slot, RoutingMessages.Bounce bounce) {
    Envelope envelope = bounce.envelope();
    Check check = checksByName.isEmpty() ? null : checksByName.get(envelope.key());
    if (envelope.type() != DataMessageType.LOOKUP || !unansweredIds.remove(envelope.id())) {
      return false;
    }
    sender.send(slot, new RoutingMessages.Flush(envelope.id(), envelope.key(), false));
    if (check == null || check.lookup().id != envelope.id()) {
      return true;
    }
    check.lookup().slot = PendingRequests.NOT_IN_FLIGHT;
    requests.remove(check.lookup());
    int hostSlot = bounce.suggestedSlot();
    if (cluster.getView().getGeneration(hostSlot) == bounce.suggestedGeneration()) {
      replaceRoute(envelope.key(), check.stalledSlot(), hostSlot);
    }
    return true;
  }

  private void replaceRoute(ActorKey key, int stalledSlot, int hostSlot) {
    View view = cluster.getView();
    if (view.isOccupied(hostSlot) && view.isOccupied(stalledSlot) && hostSlot != stalledSlot) {
      routeChanges.handleMove(key, stalledSlot, hostSlot);
    }
  }
}
