package io.kinetra.core.control.recovery;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryReply;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets the processes without a lease find one coordinator, even if all their addresses are new: the
 * one with the newest stored view, then with the lowest address. Each announces itself to its
 * coordinator, a seed and a former member, whose replies name their own coordinators. Safety does
 * not depend on the result.
 */
final class CoordinatorElection {
  static final long INTERVAL_NANOS = 700 * Durations.MILLISECOND;
  private static final long PEER_TIMEOUT_NANOS = 3 * Durations.SECOND;
  private static final int MAX_ANNOUNCEMENT_COUNT = 64;

  private record Peer(long memberId, long heardNanos) {}

  private static final long SEED_TIMEOUT_NANOS = 4 * StateQuery.TIMEOUT_NANOS;

  private final ControlContext context;
  private final ClusterMemory memory;

  /** In the order of their last message. */
  private final Object2ObjectLinkedOpenHashMap<NodeAddress, Peer> peers =
      new Object2ObjectLinkedOpenHashMap<>(0);

  /** The best other process, if it outranks this one. */
  private NodeAddress coordinator = NodeAddress.NONE;

  private int coordinatorViewNumber;
  private long leaseHeardNanos = Durations.DISTANT_PAST;
  private long nextAnnouncementNanos = Durations.NEVER;
  private long seedDeadlineNanos = Long.MAX_VALUE;
  private boolean mayFollowReferral;
  private int activeWireVersion;
  private int servingWireVersion;
  private int missingCursor;
  private Blocker blocker = Blocker.NONE;
  private Blocker sealBlocker = Blocker.NONE;

  CoordinatorElection(ControlContext context, ClusterMemory memory) {
    this.context = context;
    this.memory = memory;
  }

  /** Returns this node and the processes that have lately announced themselves, with their ids. */
  Object2LongLinkedOpenHashMap<NodeAddress> listMemberIds() {
    Object2LongLinkedOpenHashMap<NodeAddress> memberIds = new Object2LongLinkedOpenHashMap<>();
    memberIds.put(context.selfAddress(), memory.getStore().getMemberId());
    peers.forEach((address, peer) -> memberIds.put(address, peer.memberId()));
    return memberIds;
  }

  boolean hasPeers() {
    return !peers.isEmpty();
  }

  int countPeers() {
    return peers.size();
  }

  boolean isAwaitingOperator(long nowNanos) {
    return isCoordinator() && getBlocker(nowNanos).reason() == Blocker.Reason.MISSING_MEMBERS;
  }

  boolean isCoordinator() {
    return coordinator.isNone();
  }

  Blocker getBlocker(long nowNanos) {
    int version = Math.max(activeWireVersion, memory.getStore().getWireVersion());
    if (!context.identity().profile().canRead(version)) {
      return Blocker.of(Blocker.Reason.WIRE_VERSION, List.of());
    }
    if (isClusterServing(nowNanos) && servingWireVersion < WireVersions.OLDEST_ACTIVE) {
      return Blocker.of(Blocker.Reason.NOT_UPGRADED, List.of());
    }
    return isClusterServing(nowNanos) ? Blocker.NONE : blocker;
  }

  /** A reply names only the first nodes, so this process adds those that its own disk lists. */
  MissingMembers findMissingMembers(RecoveryCondition condition) {
    Set<NodeAddress> addresses = new LinkedHashSet<>();
    if (!isCoordinator() && blocker.reason() == Blocker.Reason.MISSING_MEMBERS) {
      addresses.addAll(blocker.addresses());
    }
    if (addresses.isEmpty() || addresses.size() < blocker.nodeCount()) {
      addresses.addAll(condition.listMissing(listMemberIds()));
    }
    return new MissingMembers(coordinator, List.copyOf(addresses));
  }

  /** Names {@code addresses} as the reason why the recoveries of this coordinator fail. */
  void reportUnwritableDisks(List<NodeAddress> addresses) {
    sealBlocker = Blocker.of(Blocker.Reason.UNWRITABLE_DISKS, addresses.stream().sorted().toList());
  }

  DiscoveryReply createReply(boolean isLeased) {
    return new DiscoveryReply(
        memory.getStore().createPeerInfo(),
        isLeased,
        coordinator,
        blocker.nodeCount(),
        blocker.addresses());
  }

  void handlePeer(long nowNanos, NodeAddress source, PeerInfo peer) {
    if (!isOwnCluster(peer) || source.equals(context.selfAddress())) {
      return;
    }
    peers.putAndMoveToLast(source, new Peer(peer.memberId(), nowNanos));
    if (source.equals(coordinator)) {
      coordinator = NodeAddress.NONE;
    }
    if (peer.canCoordinate() && outranksCoordinator(source, peer.viewNumber())) {
      coordinator = source;
      coordinatorViewNumber = peer.viewNumber();
    }
  }

  void handleReply(long nowNanos, NodeAddress source, DiscoveryReply reply) {
    if (!isOwnCluster(reply.sender())) {
      return;
    }
    activeWireVersion = Math.max(activeWireVersion, reply.sender().wireVersion());
    if (reply.isLeased()) {
      servingWireVersion = reply.sender().wireVersion();
      leaseHeardNanos = nowNanos;
      return;
    }
    handlePeer(nowNanos, source, reply.sender());
    if (source.equals(coordinator)) {
      blocker =
          createBlocker(coordinatorViewNumber, reply.missingCount(), reply.missingAddresses());
    }
    if (mayFollowReferral
        && !reply.coordinator().isNone()
        && !reply.coordinator().equals(coordinator)) {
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
      sealBlocker = Blocker.NONE;
      coordinator = NodeAddress.NONE;
      blocker = Blocker.NONE;
    }
  }

  /** Returns whether this node is the coordinator, and a recovery may start. */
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
        && nowNanos - peers.values().iterator().next().heardNanos() > PEER_TIMEOUT_NANOS) {
      peers.removeFirst();
    }
    coordinator = peers.containsKey(coordinator) ? coordinator : NodeAddress.NONE;
    blocker = coordinator.isNone() ? Blocker.NONE : blocker;
    announce(coordinator);
    announce(memory.getStore().drawContact());
    List<NodeAddress> seeds = memory.getSeeds();
    announce(
        seeds.isEmpty() ? NodeAddress.NONE : seeds.get(context.random().nextInt(seeds.size())));
    if (!coordinator.isNone()
        || !memory.getStore().createPeerInfo().canCoordinate()
        || isClusterServing(nowNanos)) {
      return false;
    }
    blocker = condition.findBlocker(listMemberIds());
    announceToMissingNodes(condition);
    boolean mayRecover = blocker.reason() == Blocker.Reason.NONE;
    blocker = mayRecover ? sealBlocker : blocker;
    seedDeadlineNanos = Math.min(seedDeadlineNanos, nowNanos + SEED_TIMEOUT_NANOS);
    return mayRecover
        && (nowNanos >= seedDeadlineNanos || !condition.lacksSeedOfSingleMember(listMemberIds()));
  }

  long getNextDeadlineNanos() {
    return nextAnnouncementNanos;
  }

  /**
   * Takes the nodes in turn: if the seeds are gone too, the survivors may know no other way here.
   */
  private void announceToMissingNodes(RecoveryCondition condition) {
    if (blocker.nodeCount() == blocker.addresses().size()) {
      blocker.addresses().forEach(this::announce);
      return;
    }
    List<NodeAddress> missing = condition.listMissing(listMemberIds());
    for (int count = 0; count < Math.min(missing.size(), MAX_ANNOUNCEMENT_COUNT); count++) {
      missingCursor = (missingCursor + 1) % missing.size();
      announce(missing.get(missingCursor));
    }
  }

  private static Blocker createBlocker(
      int viewNumber, int missingCount, List<NodeAddress> missing) {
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

  private boolean outranksCoordinator(NodeAddress address, int viewNumber) {
    StateStore store = memory.getStore();
    if (coordinator.isNone() && !store.createPeerInfo().canCoordinate()) {
      return true;
    }
    NodeAddress best = coordinator.isNone() ? context.selfAddress() : coordinator;
    int bestViewNumber =
        coordinator.isNone() ? store.createPeerInfo().viewNumber() : coordinatorViewNumber;
    return viewNumber == bestViewNumber ? address.compareTo(best) < 0 : viewNumber > bestViewNumber;
  }

  private void announce(NodeAddress destination) {
    if (!destination.isNone() && !destination.equals(context.selfAddress())) {
      memory.sendDiscoveryRequest(destination);
    }
  }
}
