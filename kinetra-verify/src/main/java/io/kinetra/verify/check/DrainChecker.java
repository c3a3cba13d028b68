package io.kinetra.verify.check;

import io.kinetra.trace.DrainStep;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.ProcessTable;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;

/** S6, for commanded drains: one fails only for a fault, a missing target or an immovable actor. */
final class DrainChecker {
  /** A drain that has had a working cluster for this long must have moved its actors. */
  private static final long MOVE_NANOS = 15 * Limits.SECOND;

  private final CheckContext context;
  private final GroundTruth truth;
  private final ProcessTable processes;
  private final FailureHistory failures;
  private final Violations violations;
  private final long[] startNanosByNode;

  DrainChecker(
      CheckContext context,
      GroundTruth truth,
      ProcessTable processes,
      FailureHistory failures,
      Violations violations) {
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
    } else if (!isApplicationsFailure(step) && hadWorkingCluster(nowNanos, node)) {
      String message =
          ("the drain that began at time_ns=" + startNanosByNode[node])
              + " failed, although another node could have taken its actors: "
              + step.description();
      violations.add(new Violation("S6", nowNanos, message, node, null));
    }
    processes.setLeaving(node, !isFailure);
    truth.invalidate();
  }

  /** An application can have immovable actors and endless effects; the workload has neither. */
  private boolean isApplicationsFailure(DrainStep step) {
    return step.movableCount() == 0 && !context.getManifest().checks().hasWorkload();
  }

  private boolean hadWorkingCluster(long nowNanos, int node) {
    long fromNanos = Math.max(startNanosByNode[node], nowNanos - MOVE_NANOS);
    long quietNanos = fromNanos - Disturbances.AFTERMATH_NANOS;
    return truth.findLastOnset(nowNanos) < quietNanos
        && failures.getStalls().stream().allMatch(stall -> stall.endNanos() < quietNanos)
        && truth.hasLastingMember(fromNanos - Limits.SECOND, nowNanos)
        && truth.holdsThroughout(
            quietNanos,
            nowNanos,
            situation -> situation.quorum().get(node) && situation.isCoreReliable());
  }
}
