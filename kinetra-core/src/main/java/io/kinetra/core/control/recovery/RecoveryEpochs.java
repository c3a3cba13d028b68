package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;

/**
 * Records that an operator has declared members dead. Each such recovery begins the next epoch, and
 * every view belongs to the epoch of its founding. A process that hears of a higher epoch ends its
 * membership and discards its stored view, whatever the view numbers are. From then on it joins and
 * recovers only views of that epoch.
 */
record RecoveryEpochs(ControlContext context, ClusterMemory memory, RecoveryHost host) {
  /**
   * Begins the epoch of the view that this process is about to found. The sides of {@code
   * available} may all serve.
   */
  void beginNextEpoch() {
    StateStore store = memory.getStore();
    if (context.config().policy().hasOneHistory()) {
      store.enterRecoveryEpoch(store.getRecoveryEpoch() + 1);
    }
  }

  /**
   * Returns whether a message of {@code peer} counts. One with a view of an earlier epoch does not,
   * and is answered with this epoch.
   */
  boolean checkPeer(long nowNanos, NodeAddress source, int epoch, PeerInfo peer) {
    if (!isOwnCluster(peer)) {
      return true;
    }
    int ownEpoch = memory.getStore().getRecoveryEpoch();
    if (epoch > ownEpoch) {
      enterEpoch(nowNanos, source, epoch);
    } else if (epoch < ownEpoch && peer.viewNumber() != 0) {
      memory.sendDiscoveryRequest(source);
      return false;
    }
    return true;
  }

  /**
   * Returns whether a message without a cluster name counts. It changes no epoch, because a copy of
   * this cluster under another name has its id. Instead, the two processes describe themselves.
   */
  boolean checkEpoch(NodeAddress source, int epoch) {
    boolean isOwnEpoch = epoch == memory.getStore().getRecoveryEpoch();
    if (!isOwnEpoch) {
      memory.sendDiscoveryRequest(source);
    }
    return isOwnEpoch;
  }

  private void enterEpoch(long nowNanos, NodeAddress source, int epoch) {
    // A joiner keeps its join id, by which the recovered view may already list it.
    if (host.getJoiner() == null) {
      host.restartJoining(nowNanos);
    }
    memory.getStore().enterRecoveryEpoch(epoch);
    Joiner joiner = host.getJoiner();
    if (joiner != null) {
      joiner.switchCluster(nowNanos, source);
    }
  }

  private boolean isOwnCluster(PeerInfo peer) {
    return peer.clusterId() != 0
        && peer.clusterId() == memory.getClusterId()
        && peer.clusterName().equals(context.identity().clusterName());
  }
}
