package io.kinetra.core.cluster;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.RecoveryMessages.DiscoveryReply;
import io.kinetra.core.control.RecoveryMessages.DiscoveryRequest;
import io.kinetra.core.control.RecoveryMessages.PeerInfo;
import io.kinetra.core.transport.Addresses;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * Lets the processes without a lease find one coordinator, even if all their addresses are new: the
 * one with the newest stored view, then with the lowest address. Each announces itself to its
 * coordinator, a seed and a former member, whose replies name their own coordinators. Safety does
 * not depend on the result.
 */
final class CoordinatorElection {
  private static final long INTERVAL_NANOS = 700 * Durations.MILLISECOND;
  private static final long PEER_TIMEOUT_NANOS = 3 * Durations.SECOND;

  private record Peer(long memberId, long heardNanos) {}

  private final ControlContext context;
  private final ClusterMemory memory;

  /** In the order of their last message. */
  private final Long2ObjectLinkedOpenHashMap<Peer> peers = new Long2ObjectLinkedOpenHashMap<>(0);

  /** The best other process, if it outranks this one. */
  private long coordinator = Addresses.NONE;

  private int coordinatorViewNumber;
  private long leaseHeardNanos = Durations.DISTANT_PAST;
  private long nextAnnouncementNanos = Durations.NEVER;
  private boolean mayFollowReferral;
  private Blocker blocker = Blocker.NONE;

  CoordinatorElection(ControlContext context, ClusterMemory memory) {
    this.context = context;
    this.memory = memory;
  }

  /** Returns this node and the processes that have lately announced themselves, with their ids. */
  Long2LongLinkedOpenHashMap listMemberIds() {
    Long2LongLinkedOpenHashMap memberIds = new Long2LongLinkedOpenHashMap();
    memberIds.put(context.selfAddress(), memory.getStore().getMemberId());
    peers.forEach((address, peer) -> memberIds.put(address, peer.memberId()));
    return memberIds;
  }

  Blocker getBlocker(long nowNanos) {
    return isClusterServing(nowNanos) ? Blocker.NONE : blocker;
  }

  DiscoveryReply createReply(boolean isLeased) {
    return new DiscoveryReply(
        memory.getStore().createPeerInfo(),
        isLeased,
        coordinator,
        blocker.nodeCount(),
        blocker.addresses());
  }

  void handlePeer(long nowNanos, long source, PeerInfo peer) {
    if (!isOwnCluster(peer) || source == context.selfAddress()) {
      return;
    }
    peers.putAndMoveToLast(source, new Peer(peer.memberId(), nowNanos));
    if (source == coordinator) {
      coordinator = Addresses.NONE;
    }
    if (peer.clusterId() != 0 && outranksCoordinator(source, peer.viewNumber())) {
      coordinator = source;
      coordinatorViewNumber = peer.viewNumber();
    }
  }

  void handleReply(long nowNanos, long source, DiscoveryReply reply) {
    if (!isOwnCluster(reply.sender())) {
      return;
    }
    if (reply.isLeased()) {
      leaseHeardNanos = nowNanos;
      return;
    }
    handlePeer(nowNanos, source, reply.sender());
    if (source == coordinator) {
      blocker =
          createBlocker(coordinatorViewNumber, reply.missingCount(), reply.missingAddresses());
    }
    if (mayFollowReferral
        && reply.coordinator() != Addresses.NONE
        && reply.coordinator() != coordinator) {
      mayFollowReferral = false;
      announce(reply.coordinator());
    }
  }

  /** Forgets everything; the next {@link #poll} starts over. */
  void stop() {
    if (nextAnnouncementNanos != Durations.NEVER || !peers.isEmpty()) {
      nextAnnouncementNanos = Durations.NEVER;
      peers.clear();
      peers.trim();
      coordinator = Addresses.NONE;
      blocker = Blocker.NONE;
    }
  }

  /** Returns whether this node is the coordinator, and every node that a recovery needs runs. */
  boolean poll(long nowNanos, RecoveryCondition condition) {
    if (nextAnnouncementNanos == Durations.NEVER) {
      // Most processes obtain a lease before their first announcement.
      nextAnnouncementNanos = nowNanos + INTERVAL_NANOS + context.random().nextLong(INTERVAL_NANOS);
    }
    if (nowNanos < nextAnnouncementNanos) {
      return false;
    }
    nextAnnouncementNanos = nowNanos + INTERVAL_NANOS;
    mayFollowReferral = true;
    while (!peers.isEmpty()
        && nowNanos - peers.get(peers.firstLongKey()).heardNanos() > PEER_TIMEOUT_NANOS) {
      peers.removeFirst();
    }
    coordinator = peers.containsKey(coordinator) ? coordinator : Addresses.NONE;
    announce(coordinator);
    announce(memory.getStore().drawContact());
    List<Long> seeds = memory.getSeeds();
    announce(seeds.isEmpty() ? Addresses.NONE : seeds.get(context.random().nextInt(seeds.size())));
    if (coordinator != Addresses.NONE
        || memory.getStore().getClusterId() == 0
        || isClusterServing(nowNanos)) {
      return false;
    }
    blocker = condition.findBlocker(listMemberIds());
    blocker.addresses().forEach(this::announce);
    return blocker.reason() == Blocker.Reason.NONE;
  }

  long getNextDeadlineNanos() {
    return nextAnnouncementNanos;
  }

  private static Blocker createBlocker(int viewNumber, int missingCount, List<Long> missing) {
    if (missingCount > 0) {
      return new Blocker(Blocker.Reason.MISSING_MEMBERS, missingCount, missing);
    }
    return viewNumber == 0 ? Blocker.of(Blocker.Reason.UNKNOWN_MEMBERS, List.of()) : Blocker.NONE;
  }

  private boolean isClusterServing(long nowNanos) {
    return nowNanos - leaseHeardNanos < 2 * INTERVAL_NANOS;
  }

  private boolean isOwnCluster(PeerInfo peer) {
    return peer.clusterName().equals(context.identity().clusterName())
        && (peer.clusterId() == 0 || peer.clusterId() == memory.getClusterId());
  }

  private boolean outranksCoordinator(long address, int viewNumber) {
    StateStore store = memory.getStore();
    if (coordinator == Addresses.NONE && store.getClusterId() == 0) {
      return true;
    }
    long best = coordinator == Addresses.NONE ? context.selfAddress() : coordinator;
    int bestViewNumber =
        coordinator == Addresses.NONE ? store.getViewNumber() : coordinatorViewNumber;
    return viewNumber == bestViewNumber ? address < best : viewNumber > bestViewNumber;
  }

  private void announce(long destination) {
    if (destination != Addresses.NONE && destination != context.selfAddress()) {
      context.send(destination, new DiscoveryRequest(memory.getStore().createPeerInfo()));
    }
  }
}
