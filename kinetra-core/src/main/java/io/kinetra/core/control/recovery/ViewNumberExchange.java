package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Set;

/**
 * Spreads the highest view number among the processes without a lease. One that has restarted from
 * an old or empty disk learns it in its first exchange, stores it and passes it on. So the number
 * outlasts the rollback of every disk in turn, also while no view can be founded.
 */
final class ViewNumberExchange {
  private static final long REQUEST_INTERVAL_NANOS = 100 * Durations.MILLISECOND;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final RecoveryHost host;
  private final StateResponder responder;

  /** The seeds that have not answered since this process started with a stored cluster. */
  private final Set<NodeAddress> silentSeeds = new ObjectLinkedOpenHashSet<>(0);

  /** From then on, the announcements of the {@link CoordinatorElection} carry the exchange. */
  private final long requestEndNanos;

  private long nextRequestNanos;

  ViewNumberExchange(
      long nowNanos,
      ControlContext context,
      ClusterMemory memory,
      RecoveryHost host,
      StateResponder responder) {
    this.context = context;
    this.memory = memory;
    this.host = host;
    this.responder = responder;
    requestEndNanos = nowNanos + 2 * CoordinatorElection.INTERVAL_NANOS;
    nextRequestNanos = nowNanos;
    if (memory.getClusterId() != 0) {
      silentSeeds.addAll(memory.drawSeedSample());
    }
  }

  /** The answers also precede the first election, which could continue a superseded cluster. */
  void poll(long nowNanos) {
    if (silentSeeds.isEmpty() || nowNanos >= requestEndNanos || memory.getStore().hasJoined()) {
      nextRequestNanos = Durations.NEVER;
    } else if (nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
      silentSeeds.forEach(memory::sendDiscoveryRequest);
    }
  }

  long getNextDeadlineNanos() {
    return nextRequestNanos;
  }

  void handleReply(long nowNanos, NodeAddress source, PeerInfo peer) {
    silentSeeds.remove(source);
    recordNumber(nowNanos, peer, peer.viewNumber());
  }

  /** Records that {@code peer} knows {@code viewNumber}. */
  void recordNumber(long nowNanos, PeerInfo peer, int viewNumber) {
    if (isUnleasedBeside(nowNanos, peer)) {
      memory.getStore().recordReportedNumber(viewNumber);
    }
  }

  /** Reports the highest number, if neither {@code peer} nor the reply to its request has it. */
  void handleRequest(long nowNanos, NodeAddress source, PeerInfo peer) {
    recordNumber(nowNanos, peer, peer.viewNumber());
    StateStore store = memory.getStore();
    if (isUnleasedBeside(nowNanos, peer)
        && store.getKnownViewNumber() > Math.max(store.getViewNumber(), peer.viewNumber())
        && peer.maxWireVersion() >= store.getWireVersion()) {
      context.send(source, responder.createUnrequestedReport(nowNanos));
    }
  }

  /** An empty disk names no cluster, and can still have learned a number. */
  private boolean isUnleasedBeside(long nowNanos, PeerInfo peer) {
    return !host.getState().isLeased(nowNanos)
        && peer.clusterName().equals(context.identity().clusterName())
        && (peer.clusterId() == 0
            || memory.getClusterId() == 0
            || peer.clusterId() == memory.getClusterId());
  }
}
