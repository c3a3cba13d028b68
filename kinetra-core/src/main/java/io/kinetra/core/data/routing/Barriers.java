package io.kinetra.core.data.routing;

import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Starts {@link SendBarrier}s, and passes them what happens until they are complete. */
final class Barriers {
  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final RouteTable routes;
  private final RouteChanges routeChanges;
  private final PendingRequests requests;
  private final List<SendBarrier> barriers = new ArrayList<>();

  /** Every message that was sent under a lower id has been handled or refused. */
  private long coveredId = 1;

  Barriers(
      ClusterContext cluster,
      LoopTime time,
      DataSender sender,
      RouteTable routes,
      RouteChanges routeChanges,
      PendingRequests requests) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
    this.routes = routes;
    this.routeChanges = routeChanges;
    this.requests = requests;
  }

  /** Starts a barrier over all output; that of a leaving node involves every peer. */
  SendBarrier startForNode(boolean isLeaving) {
    SendBarrier barrier =
        add(new SendBarrier(cluster, time, sender, routes, routeChanges, null, isLeaving));
    for (int slot = 0; slot < cluster.getView().getSlotCount(); slot++) {
      if (isLeaving || routes.getLastOneWayId(slot) >= coveredId) {
        barrier.addPeer(slot);
      }
    }
    requests
        .findAll(request -> request.id >= coveredId)
        .forEach(request -> barrier.addPeer(request.slot));
    return barrier;
  }

  SendBarrier startFor(OutputLog log) {
    if (!log.isComplete()) {
      return startForNode(false);
    }
    SendBarrier barrier =
        add(new SendBarrier(cluster, time, sender, routes, routeChanges, log.names, false));
    forEachPeer(log, barrier::addPeer);
    return barrier;
  }

  /** Passes on each member to which logged output may be in flight, some more than once. */
  void forEachPeer(OutputLog log, IntConsumer action) {
    log.slots.forEach(action);
    log.names.forEach(
        key -> {
          int flushedSlot = routeChanges.findOldSlot(key);
          int slot = flushedSlot >= 0 ? flushedSlot : routes.findLastSlot(key);
          if (slot >= 0) {
            action.accept(slot);
          }
        });
    if (!log.names.isEmpty()) {
      routes.getAbandoned().forEachSlotSince(log.sinceId, action);
    }
  }

  void handleResend(Envelope envelope, int slot) {
    removeCompleted();
    barriers.forEach(barrier -> barrier.handleResend(envelope, slot));
  }

  void handleSynced(int slot, long id) {
    barriers.forEach(barrier -> barrier.handleSynced(slot, id));
  }

  void handleView() {
    barriers.forEach(SendBarrier::handleView);
  }

  void clear() {
    barriers.clear();
  }

  private SendBarrier add(SendBarrier barrier) {
    removeCompleted();
    barriers.add(barrier);
    return barrier;
  }

  private void removeCompleted() {
    barriers.removeIf(
        barrier -> {
          coveredId = Math.max(coveredId, barrier.isComplete() ? barrier.getCoveredId() : 0);
          return barrier.isComplete();
        });
  }
}
