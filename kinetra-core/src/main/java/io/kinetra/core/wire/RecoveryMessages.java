package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V6;
import static io.kinetra.core.wire.Encoded.Form.BYTE;
import static io.kinetra.core.wire.Encoded.Form.FIXED;
import static io.kinetra.core.wire.Encoded.Form.SLOT;
import static io.kinetra.core.wire.Encoded.Form.TRAILING;
import static io.kinetra.core.wire.Encoded.Form.VIEW_NUMBER;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.SurvivorList;
import java.util.List;

/** The messages that select, found and recover a cluster. They are valid between any processes. */
public final class RecoveryMessages {
  private RecoveryMessages() {}

  /**
   * What a process is configured with and has on its disk.
   *
   * @param clusterId the cluster that it has been a member of or was sealed for, or 0
   * @param viewNumber the last view that it installed, or 0
   * @param wireVersion the active version of that view
   * @param maxWireVersion the newest version that it supports
   */
  public record PeerInfo(
      String clusterName,
      @Encoded(FIXED) long clusterId,
      @Encoded(FIXED) long memberId,
      @Encoded(VIEW_NUMBER) int viewNumber,
      @Encoded(BYTE) int wireVersion,
      @Encoded(BYTE) int maxWireVersion) {
    /** Returns whether the process knows a cluster and can be a member of it. */
    public boolean canCoordinate() {
      return clusterId != 0 && wireVersion <= maxWireVersion;
    }
  }

  /** Announces a process without a lease, and asks for a {@link DiscoveryReply}. */
  public record DiscoveryRequest(PeerInfo sender) implements EpochMessage {}

  /**
   * Describes a process. A leader also sends it unasked to each seed outside its view, with {@code
   * isLeased} and that seed as the missing address.
   *
   * @param coordinator the process that it expects to recover the cluster, or {@code NONE}
   * @param missingCount the number of nodes that a recovery waits for
   * @param missingAddresses the last known addresses of the first of those
   */
  public record DiscoveryReply(
      PeerInfo sender,
      boolean isLeased,
      NodeAddress coordinator,
      int missingCount,
      List<NodeAddress> missingAddresses)
      implements EpochMessage {}

  /** What a {@link StateRequest} prepares. */
  public enum Purpose {
    /** The sender founds a new cluster unless one is known. */
    INITIALIZE,
    /** The sender recovers the cluster if no quorum can exist. */
    INSPECT,
    /** The receiver must end its membership and sync the founders. */
    SEAL
  }

  /**
   * Asks for a {@link StateReport} that echoes {@code nonce}.
   *
   * @param wireVersion the active version of the view that the sender will found
   * @param sealNumber for a seal, the highest number of the views that the receiver must not join
   * @param founders for a seal, the members of the view {@code sealNumber} + 1
   * @param survivors for a seal's later rounds, those whose copies count under wire version 6
   * @param skipsSync for a seal, whether the receiver answers before its disk has the founders
   */
  public record StateRequest(
      @Encoded(FIXED) long nonce,
      Purpose purpose,
      String clusterName,
      @Encoded(FIXED) long clusterId,
      @Encoded(FIXED) int configFingerprint,
      @Encoded(BYTE) int wireVersion,
      @Encoded(VIEW_NUMBER) int sealNumber,
      List<MemberRecord> founders,
      @Since(V6) List<Survivor> survivors,
      @Encoded(TRAILING) boolean skipsSync)
      implements ControlMessage {}

  /** A later round of a seal for one of {@code survivors}, which replace the request's own. */
  @Since(WireVersions.V7)
  public record SurvivorSeal(SurvivorList survivors, StateRequest request)
      implements ControlMessage {}

  /**
   * The state of a process and its disk. It also accompanies a {@link DiscoveryReply} whose view is
   * below {@code highestViewNumber}.
   *
   * @param candidates the nodes of the proposals and seals that it has synced since its last view
   * @param memberViewNumber the number of its view, or 0 if it is not a member
   * @param memberCount the number of voters in that view
   * @param isOldest whether it is the oldest of them
   * @param isContending whether it is bound to another founder, or is being admitted
   * @param isCompatible whether it can be a member of the view that the requester will found
   * @param joinId the id of its join attempt, or 0 if it is a member
   * @param storeEpoch that of its last view
   * @param cannotVote the negation of its {@link MemberProfile#canVote}
   * @param isNonVoter whether it is a member, and no voter of its view
   * @param mayHaveCopies whether this process was a host in its last view, and that view has
   *     holders
   * @param weakenedViewNumber the last view whose {@link io.kinetra.core.model.CopySeparation} a
   *     proposal on its disk weakens, or 0
   * @param profile empty unless it may be a founder
   */
  public record StateReport(
      @Encoded(FIXED) long nonce,
      PeerInfo sender,
      @Encoded(VIEW_NUMBER) int highestViewNumber,
      List<MemberRecord> candidates,
      @Encoded(VIEW_NUMBER) int memberViewNumber,
      @Encoded(SLOT) int memberCount,
      boolean isOldest,
      boolean isLeased,
      boolean isContending,
      boolean isCompatible,
      @Encoded(FIXED) int machineId,
      @Encoded(FIXED) int joinId,
      @Since(V6) StoreEpoch storeEpoch,
      @Since(V6) boolean cannotVote,
      @Since(V6) boolean isNonVoter,
      @Since(V6) boolean mayHaveCopies,
      @Since(V6) int weakenedViewNumber,
      MemberProfile profile)
      implements EpochMessage {}

  /**
   * A message of a process that knows of {@code recoveryEpoch} recoveries by an operator.
   *
   * @param storeEpochNumber the {@link StoreEpoch#number} of the last view that it has installed
   */
  @Since(WireVersions.V6)
  public record InEpoch(int recoveryEpoch, long storeEpochNumber, EpochMessage message)
      implements ControlMessage {}

  /** Passes an operator's command to a process that can carry it out. */
  @Since(WireVersions.V6)
  public record RecoveryRequest(
      String clusterName,
      @Encoded(FIXED) long clusterId,
      @Encoded(VIEW_NUMBER) int floorViewNumber,
      List<NodeAddress> deadAddresses)
      implements ControlMessage {}
}
