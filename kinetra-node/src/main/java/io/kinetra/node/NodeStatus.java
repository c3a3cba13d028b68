package io.kinetra.node;

import io.kinetra.core.DataStatus;
import io.kinetra.core.control.lifecycle.ControlStatus;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodePhase;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one node reports about itself and its cluster.
 *
 * @param clusterId 16 hexadecimal digits, all zero until this process or its data directory knows a
 *     cluster
 * @param remembersCluster whether this process or its data directory knows a cluster, so that the
 *     node founds no other
 * @param blocker why the node holds no lease and how to continue, or else the problems of its
 *     services, or an empty string
 * @param isIncompatible whether the blocker is a conflict with a member's types, values or settings
 * @param release the version of Kinetra
 * @param wireVersion the active wire version of its view
 * @param maxPauseMillis the {@code cluster.max_pause} of its view
 * @param profile what it advertises
 * @param isDrainPending whether the node drains, or {@code cluster restart} has reserved it
 * @param drainFailure why its latest drain has left it running, or an empty string
 * @param fenceRemainingMillis the time until the names of evicted members are free, or 0
 * @param keys the fingerprints of the accepted keys, beginning with the one used for sending
 * @param data the sums of the data loops' counters, or null if one did not answer within a second
 * @param rejectedDatagrams the discarded datagrams of both channels by reason
 * @param blockedLoopCount the data loop iterations longer than {@code node.blocked_loop_threshold}
 */
public record NodeStatus(
    String address,
    String machine,
    String zone,
    long pid,
    NodePhase phase,
    String clusterId,
    String clusterName,
    boolean remembersCluster,
    String blocker,
    boolean isIncompatible,
    String release,
    int viewNumber,
    int highestViewNumber,
    int wireVersion,
    long maxPauseMillis,
    ProfileInfo profile,
    int generation,
    int refutation,
    boolean isLeased,
    boolean isReady,
    boolean isDrainPending,
    String drainFailure,
    long fenceRemainingMillis,
    List<String> keys,
    List<MemberInfo> members,
    List<CoreInfo> cores,
    FailureDomains largestDomains,
    @Nullable DataStatus data,
    Failures failures,
    Map<RejectReason, Long> rejectedDatagrams,
    long sendFailureCount,
    long blockedLoopCount) {

  /** The kinds that a node hosts, its versions and its roles. */
  public record ProfileInfo(
      List<String> kinds,
      String applicationVersion,
      List<String> roles,
      int minWireVersion,
      int maxWireVersion) {
    static ProfileInfo of(MemberProfile profile) {
      return new ProfileInfo(
          profile.kinds(),
          profile.applicationVersion(),
          profile.roles(),
          profile.minWireVersion(),
          profile.maxWireVersion());
    }
  }

  /**
   * The failures of application code since the process started.
   *
   * @param failedStarts the count for each kind
   * @param exceptionCount the exceptions of actors, codecs and callbacks, and the stuck handlers
   * @param exceptionSubjectCount the distinct actors and tasks that had those, up to 10,000
   * @param exceptionOrigins their first 64 distinct classes, each with the method that threw it
   * @param failedStartNames the first 64 distinct actors whose start has failed, as kind/name
   * @param earlierFailures both of those, from this node's processes of the last ten minutes
   */
  public record Failures(
      long startCount,
      long failedStartCount,
      Map<String, Long> failedStarts,
      String lastFailedStart,
      long exceptionCount,
      String lastException,
      int exceptionSubjectCount,
      List<String> exceptionOrigins,
      List<String> failedStartNames,
      List<String> earlierFailures) {}

  /** One of this node's {@code node.cores}, each of which is a member of the view. */
  public record CoreInfo(
      String address,
      NodePhase phase,
      int generation,
      boolean isLeased,
      int actorCount,
      long handledCount) {}

  /**
   * One node of the view, with this node's opinion of its first core.
   *
   * @param coreCount how many of its cores the view has
   */
  public record MemberInfo(
      String address,
      int generation,
      int refutation,
      MemberStatus status,
      boolean isDraining,
      int coreCount) {
    static MemberInfo of(NodeAddress address, List<ControlStatus.MemberEntry> cores) {
      ControlStatus.MemberEntry entry = cores.get(0);
      return new MemberInfo(
          address.toString(),
          entry.member().generation(),
          entry.refutation(),
          entry.status(),
          entry.member().isDraining(),
          cores.size());
    }
  }

  /** Returns this status as a JSON object with snake_case names. */
  public byte[] toJson() {
    return StatusJson.write(this);
  }
}
