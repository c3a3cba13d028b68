package io.kinetra.core.cluster;

import java.util.List;

/** An input of the control loop that comes from the operator or the data loop. */
public sealed interface ControlCommand {
  /** Founds a cluster with a random id, unless this node or one of its seeds knows a cluster. */
  record Initialize() implements ControlCommand {}

  /** States that every member that does not answer is down for good. */
  record Recover() implements ControlCommand {}

  /** Replaces the seed list, for example after a DNS name resolved to other addresses. */
  record UpdateSeeds(List<Long> seeds) implements ControlCommand {}

  /** Starts a graceful stop: a view marks this node as draining. */
  record Drain() implements ControlCommand {}

  /** From the data loop: no actor runs here any more, so a view may remove it without a fence. */
  record Leave() implements ControlCommand {}

  /**
   * From the data loop: the registry entries of {@code viewNumber} have reached their primaries.
   */
  record CompleteView(int generation, int viewNumber) implements ControlCommand {}

  /** From the data loop: a link to {@code address} has stalled, so the peer should be probed. */
  record ProbePeer(long address) implements ControlCommand {}

  /** From the data loop, every second: a node that stops sending it leaves the cluster. */
  record ReportProgress() implements ControlCommand {}
}
