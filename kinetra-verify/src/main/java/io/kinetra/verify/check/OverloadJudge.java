package io.kinetra.verify.check;

import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.check.CallCounts.Column;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.HostChanges;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.model.NodeRoles;
import io.kinetra.verify.model.ViewHistory;
import io.kinetra.verify.report.Violations;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * S9: overload is local and temporary. It applies while the only faults are slow nodes, up to the
 * CPU factor at which a node can still answer in time, and returning ones.
 */
final class OverloadJudge {
  /** The time after another fault from which S9 applies. */
  private static final long QUIET_NANOS = 10 * Limits.SECOND;

  /** An undisturbed failover takes up to 5 s. */
  private static final long MAX_FAILOVER_NANOS = 7 * Limits.SECOND;

  private static final double MAX_BYSTANDER_FAILURE_SHARE = 0.001;
  private static final double MAX_ADMITTED_FAILURE_SHARE = 0.3;

  /** Fewer calls to the slow hosts say too little about their share of failures. */
  private static final int MIN_ADMITTED_COUNT = 50;

  private static final int MIN_UNANSWERED_COUNT = 250;

  /** A real turn has cache misses and compilations, which the factor multiplies too. */
  private static final double MAX_REAL_CPU_FACTOR = 20;

  private static final double MAX_SIMULATED_CPU_FACTOR = 300;

  private final Measurement measurement;
  private final Limits limits;
  private final boolean isSimulated;
  private final GroundTruth truth;
  private final NodeRoles roles;
  private final FailureHistory failures;
  private final Violations violations;

  OverloadJudge(
      CheckContext context,
      GroundTruth truth,
      NodeRoles roles,
      FailureHistory failures,
      Violations violations) {
    measurement = context.getMeasurement();
    limits = context.getLimits();
    isSimulated = context.getManifest().transport().equals(RunManifest.SIMULATOR);
    this.truth = truth;
    this.roles = roles;
    this.failures = failures;
    this.violations = violations;
  }

  /** Judges a removal. S2 covers the nodes that are not slow enough to count as starved. */
  void judgeRemoval(ViewHistory.Removal removal) {
    long endNanos = removal.timeNanos() - 1;
    if (isOnlyOverloaded(endNanos - QUIET_NANOS, endNanos)
        && truth.getSituation(endNanos).network().isStarved(removal.node())) {
      violations.add(
          "S9",
          removal.timeNanos(),
          removal.node(),
          "node=%d generation=%d was evicted by view number=%d although it was only overloaded",
          removal.node(),
          removal.generation(),
          removal.viewNumber());
    }
  }

  void judgeFailover(HostChanges.Loss loss, long failoverNanos) {
    long limitNanos = MAX_FAILOVER_NANOS + limits.handoffNanos() + limits.clockErrorNanos();
    long endNanos = loss.timeNanos + limitNanos;
    if (failoverNanos > limitNanos
        && !truth.getSituation(loss.timeNanos).network().getSlowNodes().isEmpty()
        && isOnlyOverloaded(loss.timeNanos - QUIET_NANOS, loss.timeNanos - 1)
        && isOnlyOverloaded(loss.timeNanos + limits.handoffNanos() + 1, endNanos)) {
      violations.add(
          "S9",
          endNanos,
          NodeAddresses.NO_NODE,
          "the failover after the crash at time_ns=%d took %.1f s beside slow nodes; the limit is %.1f s",
          loss.timeNanos,
          failoverNanos / 1e9,
          limitNanos / 1e9);
    }
  }

  /** Judges each period of consecutive seconds in which S9 applies. */
  void judgeCalls(
      CallCounts all, CallCounts toBystanders, CallCounts toSlowHosts, int secondCount) {
    int first = 0;
    for (int second = 0; second <= secondCount; second++) {
      if (second < secondCount && isJudged(second)) {
        continue;
      }
      // A bystander's refusals may show its own overload, unless it has had none in a simulation.
      boolean countsRefusals =
          isSimulated && all.sum(IntStream.range(first - 3, first - 1), Column.OVERLOADED) == 0;
      judgeBystanders(toBystanders, first, second, countsRefusals);
      judgeSlowHosts(toSlowHosts, first, second);
      first = second + 1;
    }
  }

  private void judgeBystanders(CallCounts calls, int first, int end, boolean countsRefusals) {
    long[] failureCounts =
        IntStream.range(first, end)
            .mapToLong(
                second ->
                    calls.get(second, Column.FAILED)
                        + (countsRefusals ? calls.get(second, Column.OVERLOADED) : 0))
            .filter(count -> count > 0)
            .toArray();
    long failureCount = Arrays.stream(failureCounts).sum();
    long callCount = calls.sum(IntStream.range(first, end), Column.CALLS);
    if (failureCount > Math.ceil(MAX_BYSTANDER_FAILURE_SHARE * callCount)
        && failureCounts.length >= limits.failureSecondCount()) {
      reportPeriod(
          first,
          end,
          failureCount,
          callCount,
          "between nodes that were neither slow nor returning");
    }
  }

  private void judgeSlowHosts(CallCounts calls, int first, int end) {
    long failureCount = calls.sum(IntStream.range(first, end), Column.FAILED);
    long callCount = calls.sum(IntStream.range(first, end), Column.CALLS);
    long admittedCount = callCount - calls.sum(IntStream.range(first, end), Column.OVERLOADED);
    if (callCount >= MIN_UNANSWERED_COUNT
        && failureCount == admittedCount
        && (end - first) * Limits.SECOND >= QUIET_NANOS) {
      reportPeriod(first, end, callCount, callCount, "to slow hosts");
    } else if (admittedCount >= MIN_ADMITTED_COUNT
        && failureCount > MAX_ADMITTED_FAILURE_SHARE * admittedCount) {
      reportPeriod(first, end, failureCount, admittedCount, "that were admitted for slow hosts");
    }
  }

  private void reportPeriod(int first, int end, long failureCount, long callCount, String subject) {
    violations.add(
        "S9",
        measurement.getSecondNanos(first),
        NodeAddresses.NO_NODE,
        "in the next %d s, %d of the %d traced requests %s failed",
        end - first,
        failureCount,
        callCount,
        subject);
  }

  private boolean isJudged(int second) {
    long startNanos = measurement.getSecondNanos(second);
    long endNanos = startNanos + Limits.SECOND + Limits.REQUEST_TIMEOUT_NANOS;
    NodeRoles.Roles present = roles.getRoles(second);
    return !present.bystanders().isEmpty()
        && isOnlyOverloaded(startNanos - QUIET_NANOS, endNanos)
        && truth.holdsThroughout(
            startNanos,
            endNanos,
            situation ->
                !situation.network().getSlowNodes().intersects(present.bystanders())
                    && present.bystanders().stream().allMatch(situation.hosts()::get));
  }

  private boolean isOnlyOverloaded(long startNanos, long endNanos) {
    double maxFactor = isSimulated ? MAX_SIMULATED_CPU_FACTOR : MAX_REAL_CPU_FACTOR;
    return measurement.hasStarted(endNanos)
        && !truth.hasProcessFault(startNanos, endNanos)
        && failures.getStalls().stream()
            .noneMatch(stall -> stall.startNanos() <= endNanos && stall.endNanos() >= startNanos)
        && !truth.hasStop(startNanos, endNanos)
        && truth.holdsThroughout(
            Math.max(startNanos, measurement.getSecondNanos(0)),
            endNanos,
            situation ->
                situation.network().isOnlySlow(maxFactor)
                    && situation.frozen().isEmpty()
                    && !situation.quorum().isEmpty());
  }
}
