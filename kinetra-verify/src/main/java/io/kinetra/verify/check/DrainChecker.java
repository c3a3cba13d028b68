package io.kinetra.verify.check;

import io.kinetra.core.data.migration.Drain;
import io.kinetra.trace.DrainStep;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.FailureHistory.Stall;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.PairHistory;
import io.kinetra.verify.model.ProcessTable;
import io.kinetra.verify.model.ViewHistory;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;

/**
 * S6, for commanded drains: one fails only for a missing target, an immovable actor, a store that
 * one of its actors needs, or a fault on its path. That path has the draining node and the hosts,
 * which are its names' primaries, holders and targets.
 */
final class DrainChecker {
  /** A drain that has had a working cluster for this long must have moved its actors. */
  private static final long MOVE_NANOS = 15 * Limits.SECOND;

  /** The cores of one process begin their drains within this time. */
  private static final long START_SPREAD_NANOS = Limits.SECOND / 10;

  /**
   * A failed drain that only {@code stalls} can explain.
   *
   * @param needsStore is set by any name stage that finds an actor which needed the store
   */
  record StalledDrain(
      int node, long endNanos, List<Stall> stalls, AtomicBoolean needsStore, Violation violation) {}

  private final List<StalledDrain> stalledDrains = new ArrayList<>();
  private final ViewHistory views;
  private final PairHistory pairs;
  private final CheckContext context;
  private final GroundTruth truth;
  private final ProcessTable processes;
  private final FailureHistory failures;
  private final Violations violations;
  private final long[] startNanosByNode;

  /** The nodes whose latest drain has failed. */
  private final BitSet failedNodes = new BitSet();

  DrainChecker(
      CheckContext context,
      GroundTruth truth,
      ProcessTable processes,
      FailureHistory failures,
      ViewHistory views,
      PairHistory pairs,
      Violations violations) {
    this.views = views;
    this.pairs = pairs;
    this.context = context;
    this.truth = truth;
    this.processes = processes;
    this.failures = failures;
    this.violations = violations;
    startNanosByNode = new long[context.getManifest().nodeCount()];
  }

  /** A node whose drain has failed is again bound by every promise of a staying member. */
  void onStep(long nowNanos, int node, DrainStep step) {
    boolean isFailure = step.kind() == DrainStep.Kind.FAILED;
    if (!isFailure) {
      startNanosByNode[node] = nowNanos;
    } else if (!isApplicationsFailure(step) && !isCancelledByFailedCore(node, step)) {
      checkFailure(nowNanos, node, step);
    }
    failedNodes.set(node, isFailure);
    processes.setLeaving(node, !isFailure);
    truth.invalidate();
  }

  /** A process drains as one, so the failure of the core that has caused this one is checked. */
  private boolean isCancelledByFailedCore(int node, DrainStep step) {
    return step.description().startsWith(Drain.OTHER_CORE_CAUSE)
        && failedNodes.stream()
            .anyMatch(
                other ->
                    context.getCluster().getMachine(other) == context.getCluster().getMachine(node)
                        && Math.abs(startNanosByNode[other] - startNanosByNode[node])
                            < START_SPREAD_NANOS);
  }

  /** An application can have immovable actors and endless effects; the workload has neither. */
  private boolean isApplicationsFailure(DrainStep step) {
    return step.movableCount() == 0 && !context.getManifest().checks().hasWorkload();
  }

  List<StalledDrain> getStalledDrains() {
    return stalledDrains;
  }

  /** Runs after the name stages. */
  void finish() {
    stalledDrains.stream()
        .filter(drain -> !drain.needsStore().get())
        .forEach(drain -> violations.add(drain.violation()));
  }

  /** Any period of {@link #MOVE_NANOS} was enough, so a later fault excuses nothing. */
  private void checkFailure(long nowNanos, int node, DrainStep step) {
    long startNanos = startNanosByNode[node];
    long lengthNanos = Math.min(MOVE_NANOS, nowNanos - startNanos);
    Disturbances disturbances = new Disturbances(context, truth, failures);
    long[] periodEndNanos =
        LongStream.iterate(
                nowNanos, end -> end - lengthNanos >= startNanos, end -> end - Limits.SECOND)
            .filter(end -> hadWorkingCluster(node, end - lengthNanos, end, disturbances))
            .toArray();
    String message =
        ("the drain that began at time_ns=" + startNanos)
            + " failed, although another node could have taken its actors: "
            + step.description();
    Violation violation = new Violation("S6", nowNanos, message, node, null);
    if (LongStream.of(periodEndNanos)
        .anyMatch(end -> listStalls(node, end - lengthNanos, end).isEmpty())) {
      violations.add(violation);
    } else if (periodEndNanos.length > 0) {
      stalledDrains.add(
          new StalledDrain(
              node,
              nowNanos,
              listStalls(node, startNanos, nowNanos),
              new AtomicBoolean(isLastHolder(startNanos, nowNanos)),
              violation));
    }
  }

  /** The last host's copies go from its draining holder to the store. */
  private boolean isLastHolder(long startNanos, long endNanos) {
    return !pairs.isEmpty()
        && !truth.holdsThroughout(
            startNanos,
            endNanos,
            situation -> situation.hosts().stream().filter(views::isHost).limit(2).count() > 1);
  }

  /**
   * Returns the stalls on the path of the drain of {@code node}. It waits for another node's store
   * only if a replicated state lacks a holder, and so needs its row.
   */
  private List<Stall> listStalls(int node, long startNanos, long endNanos) {
    boolean mayNeedOtherNodes =
        isLastHolder(startNanos, endNanos) || context.getManifest().checks().mayFillHolders();
    return failures.getStalls().stream()
        .filter(stall -> mayNeedOtherNodes || failures.findStalledNodes(stall).get(node))
        .filter(stall -> stall.endNanos() >= startNanos - Disturbances.AFTERMATH_NANOS)
        .filter(stall -> stall.startNanos() <= endNanos)
        .toList();
  }

  private boolean hadWorkingCluster(
      int node, long startNanos, long endNanos, Disturbances disturbances) {
    long quietNanos = startNanos - Disturbances.AFTERMATH_NANOS;
    BitSet impairedNodes = disturbances.findImpairedOrSlowNodes(startNanos, endNanos);
    truth.forEachSituation(
        quietNanos, endNanos, situation -> impairedNodes.or(situation.network().getSlowNodes()));
    boolean hasFaultOnPath =
        truth.findLastOnset(endNanos) >= quietNanos
            && impairedNodes.stream().anyMatch(other -> other == node || views.isHost(other));
    return !hasFaultOnPath
        && truth.hasLastingMember(startNanos - Limits.SECOND, endNanos)
        && truth.holdsThroughout(
            quietNanos,
            endNanos,
            situation -> situation.quorum().get(node) && situation.isCoreReliable());
  }
}
