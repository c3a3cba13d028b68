package io.kinetra.core.control.recovery;

import io.kinetra.core.model.NodeAddress;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Why a process cannot obtain a lease without an operator or another node.
 *
 * @param nodeCount the number of nodes that {@code reason} refers to
 * @param addresses the first of those nodes
 */
public record Blocker(Reason reason, int nodeCount, List<NodeAddress> addresses, String detail) {
  /** The blocker of a process that holds a lease or is making progress towards one. */
  public static final Blocker NONE = new Blocker(Reason.NONE, 0, List.of());

  private static final int MAX_ADDRESS_COUNT = 8;

  /** The kinds of blocker. */
  public enum Reason {
    NONE,
    /** No seed knows a cluster. */
    NO_CLUSTER,
    /** Seeds do not answer, so a cluster may exist. */
    SILENT_SEEDS,
    /** The seeds belong to different clusters. */
    SEVERAL_CLUSTERS,
    /** The seeds have another cluster name. */
    OTHER_NAME,
    /** Members of the newest stored view do not answer with their disks. */
    MISSING_MEMBERS,
    /** No disk lists the members of a view. */
    UNKNOWN_MEMBERS,
    /** The cluster has activated a wire version that this process does not support. */
    WIRE_VERSION,
    /** A contract of this process conflicts with a member's. */
    CONFLICT,
    /** A member has other values for the settings on which all members must agree. */
    OTHER_SETTINGS,
    /** No seed knows a cluster, but nodes of one send to this address. */
    RUNNING_MEMBERS,
    /** Most seeds serve another cluster, which this process is going to join. */
    SWITCHING_CLUSTER,
    /** Most seeds serve another cluster than the one that this process has been a member of. */
    SUPERSEDED_CLUSTER,
    /** Too many nodes cannot store a recovery. */
    UNWRITABLE_DISKS,
    /** The cluster serves with a wire version that is too old for this build. */
    NOT_UPGRADED
  }

  public Blocker(Reason reason, int nodeCount, List<NodeAddress> addresses) {
    this(reason, nodeCount, addresses, "");
  }

  static Blocker of(Reason reason, List<NodeAddress> addresses) {
    return new Blocker(
        reason,
        addresses.size(),
        List.copyOf(addresses.subList(0, Math.min(addresses.size(), MAX_ADDRESS_COUNT))));
  }

  /** Returns whether the members refuse this process for its release or its settings. */
  public boolean isIncompatible() {
    return reason == Reason.CONFLICT
        || reason == Reason.OTHER_SETTINGS
        || reason == Reason.NOT_UPGRADED;
  }

  /** Returns what is missing and how to continue, or an empty string. */
  public String describe() {
    String nodes =
        addresses.stream().map(NodeAddress::toString).collect(Collectors.joining(", "))
            + (nodeCount > addresses.size()
                ? " and " + (nodeCount - addresses.size()) + " more"
                : "");
    return switch (reason) {
      case NONE -> "";
      case CONFLICT -> "it is incompatible with member " + nodes + ": " + detail;
      case OTHER_SETTINGS ->
          "member "
              + nodes
              + " refuses it (INCOMPATIBLE_VERSION), because ownership.policy, lease.duration or"
              + " lease.max_drift_ppm differs; restart it with the cluster's values, or stop all nodes to change them";
      case NO_CLUSTER ->
          "no seed knows a cluster; unless nodes of one still run behind a partition, found one with `kinetra cluster init`";
      case RUNNING_MEMBERS ->
          "no seed knows a cluster, but nodes "
              + nodes
              + " belong to one; it joins that if they list it as a seed, or else add them to the seeds";
      case SWITCHING_CLUSTER ->
          "its data directory belongs to an earlier cluster; it is about to join the one of "
              + nodes;
      case SUPERSEDED_CLUSTER ->
          "its cluster has no quorum, and "
              + nodes
              + " serves another one with the same seeds; restart this node to join that";
      case SILENT_SEEDS ->
          (nodeCount == 0 ? "the seeds have no address" : "seeds " + nodes + " do not answer")
              + ", so a cluster may exist; start them, or remove them from the seeds";
      case SEVERAL_CLUSTERS ->
          "seeds "
              + nodes
              + " belong to different clusters; correct the seeds, or set cluster_name";
      case OTHER_NAME ->
          "seeds " + nodes + " have another cluster_name; correct the seeds or the name";
      case MISSING_MEMBERS ->
          "there is no quorum, and the nodes last seen at "
              + nodes
              + " do not answer with their data directories; the cluster continues when they do."
              + " If they are down for good or have lost their data, run `kinetra cluster recover`";
      case UNWRITABLE_DISKS ->
          "there is no quorum, and nodes "
              + nodes
              + " cannot write to their data directories; repair those, or run `kinetra cluster recover`";
      case WIRE_VERSION ->
          "the cluster was upgraded to a wire version that this build does not support; run a newer one";
      case NOT_UPGRADED ->
          "the cluster has a wire version below 6; run release 0.4.0 on this node and all others, then `kinetra cluster upgrade`";
      case UNKNOWN_MEMBERS ->
          "there is no quorum, and no data directory lists the cluster's members; if every node"
              + " that does not answer is down for good, run `kinetra cluster recover`";
    };
  }
}
