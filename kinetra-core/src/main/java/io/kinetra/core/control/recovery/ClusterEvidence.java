package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryReply;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recent evidence of clusters with this process's name, other than the one on its disk. Seeds
 * that have lost their disks have nobody to ask, so only such traffic shows that a cluster exists.
 */
final class ClusterEvidence {
  /**
   * The last message from one cluster.
   *
   * @param isInvitation whether a leader sent it to this process as an absent seed
   */
  record Contact(long clusterId, NodeAddress address, long heardNanos, boolean isInvitation) {}

  /** Two rounds of the {@link ClusterSelector}, each of which renews the evidence. */
  private static final long TIMEOUT_NANOS = 2 * StateQuery.TIMEOUT_NANOS;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final Long2ObjectLinkedOpenHashMap<Contact> announcers =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private @Nullable Contact member;
  private @Nullable Contact otherServingCluster;
  private long otherNameClusterId;

  ClusterEvidence(ControlContext context, ClusterMemory memory) {
    this.context = context;
    this.memory = memory;
  }

  /** Records a datagram from a member whose view contains this address. It carries no name. */
  void recordMemberDatagram(long nowNanos, NodeAddress source, long clusterId) {
    if (clusterId != otherNameClusterId && memory.getStore().getClusterId() == 0) {
      member = new Contact(clusterId, source, nowNanos, /* isInvitation= */ false);
    }
  }

  void handleRequest(long nowNanos, NodeAddress source, PeerInfo peer) {
    if (peer.clusterId() != 0 && !hasOwnName(peer)) {
      otherNameClusterId = peer.clusterId();
    } else if (peer.clusterId() != 0) {
      recordAnnouncer(new Contact(peer.clusterId(), source, nowNanos, /* isInvitation= */ false));
    }
  }

  void handleReply(long nowNanos, NodeAddress source, DiscoveryReply reply) {
    if (!reply.isLeased() || !hasOwnName(reply.sender())) {
      return;
    }
    boolean isInvitation = reply.missingAddresses().contains(context.selfAddress());
    Contact contact = new Contact(reply.sender().clusterId(), source, nowNanos, isInvitation);
    if (isInvitation) {
      recordAnnouncer(contact);
    }
    // Another deployment may have taken over the address of a former member.
    if (contact.clusterId() != memory.getClusterId()
        && (isInvitation || memory.getSeeds().contains(source))) {
      otherServingCluster = contact;
    }
  }

  /**
   * Returns one process of each cluster that has announced itself to this empty disk. If any
   * cluster has invited it as a seed, only those count.
   */
  List<Contact> listAnnouncers(long nowNanos) {
    List<Contact> recent =
        announcers.values().stream().filter(contact -> isRecent(nowNanos, contact)).toList();
    List<Contact> invitations = recent.stream().filter(Contact::isInvitation).toList();
    return invitations.isEmpty() ? recent : invitations;
  }

  /** Returns a seed or an inviting leader that serves another cluster than this process's. */
  @Nullable Contact findOtherServingCluster(long nowNanos) {
    Contact contact = otherServingCluster;
    return contact != null
            && isRecent(nowNanos, contact)
            && memory.getClusterId() != 0
            && contact.clusterId() != memory.getClusterId()
        ? contact
        : null;
  }

  /** Returns why no cluster may be founded although no seed knows one, or {@code NONE}. */
  Blocker getFoundingBlocker(long nowNanos) {
    // Until its lease ends, a member without a quorum neither invites seeds nor announces itself.
    long memberTimeoutNanos = context.config().leaseNanos() + Initializer.LISTEN_NANOS;
    List<Contact> contacts =
        member != null && nowNanos - member.heardNanos() < memberTimeoutNanos
            ? List.of(member)
            : listAnnouncers(nowNanos);
    return contacts.isEmpty()
        ? Blocker.NONE
        : Blocker.of(
            Blocker.Reason.RUNNING_MEMBERS, contacts.stream().map(Contact::address).toList());
  }

  private void recordAnnouncer(Contact contact) {
    if (memory.getStore().getClusterId() == 0) {
      announcers.values().removeIf(earlier -> !isRecent(contact.heardNanos(), earlier));
      Contact earlier = announcers.get(contact.clusterId());
      if (earlier == null || contact.isInvitation() || !earlier.isInvitation()) {
        announcers.put(contact.clusterId(), contact);
      }
    }
  }

  private boolean hasOwnName(PeerInfo peer) {
    return peer.clusterName().equals(context.identity().clusterName());
  }

  private static boolean isRecent(long nowNanos, Contact contact) {
    return nowNanos - contact.heardNanos() < TIMEOUT_NANOS;
  }
}
