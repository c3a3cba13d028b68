package io.kinetra.verify.check;

import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which nodes a fault affected at which time, to the second, once the faults of a run are known.
 */
final class Disturbances {
  /** After a fault, leases, the fence and the rebuild of the registry take up to this long. */
  static final long AFTERMATH_NANOS = 5 * Limits.SECOND;

  private record Interval(long startNanos, long endNanos) {}

  private final int nodeCount;
  private final long loadStartNanos;
  private final Limits limits;
  private final GroundTruth truth;
  private final List<FailureHistory.Failure> failures;
  private final Map<Interval, BitSet> nodesByInterval = new HashMap<>();

  Disturbances(CheckContext context, ClusterStage cluster) {
    this(context, cluster.getTruth(), cluster.getFailures());
  }

  Disturbances(CheckContext context, GroundTruth truth, FailureHistory history) {
    nodeCount = context.getManifest().nodeCount();
    loadStartNanos = context.getMeasurement().getSecondNanos(0);
    limits = context.getLimits();
    this.truth = truth;
    failures = history.listFailures();
  }

  /**
   * Returns the nodes that had failed or were outside the well-connected quorum between the two
   * times, or in the {@link #AFTERMATH_NANOS} before. The caller must not modify them.
   */
  BitSet findImpairedNodes(long startNanos, long endNanos) {
    return nodesByInterval.computeIfAbsent(
        new Interval(
            roundDown(startNanos - AFTERMATH_NANOS),
            roundDown(endNanos + limits.clockErrorNanos()) + Limits.SECOND),
        this::computeImpairedNodes);
  }

  /** Like {@link #findImpairedNodes}, with the slowed nodes. */
  BitSet findImpairedOrSlowNodes(long startNanos, long endNanos) {
    BitSet nodes = (BitSet) findImpairedNodes(startNanos, endNanos).clone();
    truth.forEachSituation(
        startNanos - AFTERMATH_NANOS,
        endNanos,
        situation -> situation.network().addSlowCpuNodes(nodes));
    return nodes;
  }

  private BitSet computeImpairedNodes(Interval interval) {
    BitSet nodes = new BitSet();
    // A cluster that is still forming has no quorum, which is no fault.
    long startNanos =
        Math.max(interval.startNanos(), Math.min(loadStartNanos, interval.endNanos()));
    truth.forEachSituation(
        startNanos, interval.endNanos(), situation -> situation.addImpairedNodes(nodes, nodeCount));
    // A long pause counts from its start.
    truth.forEachSituation(
        interval.endNanos(),
        interval.endNanos() + limits.pauseNanos(),
        situation -> nodes.or(situation.frozen()));
    for (FailureHistory.Failure failure : failures) {
      if (failure.node >= 0
          && failure.startNanos <= interval.endNanos()
          && failure.endNanos >= interval.startNanos()) {
        nodes.set(failure.node);
      }
    }
    return nodes;
  }

  private static long roundDown(long timeNanos) {
    return timeNanos - Math.floorMod(timeNanos, Limits.SECOND);
  }
}
