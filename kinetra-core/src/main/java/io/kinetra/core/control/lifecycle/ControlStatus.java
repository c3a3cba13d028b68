package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodePhase;
import java.util.List;

/**
 * An immutable report of the control loop, for operators and metrics.
 *
 * @param state the latest published snapshot
 * @param members the members of the latest view in slot order, with this node's opinion of each
 * @param proposer the address of the member that this node expects to propose the next view, or 0
 * @param rejectedDatagramCount the number of control datagrams that were discarded
 * @param clusterId the cluster that this process belongs to, is joining or has on its disk, or 0
 * @param highestViewNumber the highest view number that this process or its disk knows
 */
public record ControlStatus(
    NodePhase phase,
    ClusterState state,
    boolean isLeased,
    List<MemberEntry> members,
    NodeAddress proposer,
    long rejectedDatagramCount,
    long clusterId,
    int highestViewNumber,
    Blocker blocker,
    MemberProfile profile) {

  /** One member and its entry in this node's membership table. */
  public record MemberEntry(Member member, int refutation, MemberStatus status) {}
}
