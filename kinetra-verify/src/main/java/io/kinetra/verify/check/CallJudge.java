package io.kinetra.verify.check;

import io.kinetra.scenario.Expectation;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.verify.check.CallCounts.Column;
import io.kinetra.verify.model.FailureBounds;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Judges the failed calls at the end of a run. A failure that loss or overload may have caused
 * counts against a bound, and failures beyond that bound are violations.
 */
final class CallJudge {
  /** The share of failed calls from which a cluster without faults counts as overloaded. */
  static final double OVERLOAD_SHARE = 0.01;

  /** A full datagram holds about this many messages. */
  private static final int CALLS_PER_DATAGRAM = 16;

  /** A full queue fails calls that are at most one request timeout away from it. */
  private static final int OVERLOAD_REACH_SECONDS = 3;

  /** A drain ends with its process's stop at most this long after it began. */
  private static final long DRAIN_NANOS = 30 * Limits.SECOND;

  private final CheckContext context;
  private final Measurement measurement;
  private final GroundTruth truth;
  private final CallCounts calls;
  private final int secondCount;
  private final Violations violations = new Violations();

  /** For each second, the failures that its refusals and dropped datagrams can still explain. */
  private final long[] overloadBudgets;

  /** For each second, the calls that overload failed. */
  private final long[] overloadCounts;

  CallJudge(
      CheckContext context,
      GroundTruth truth,
      CallCounts calls,
      List<NameStage> nameStages,
      long runEndNanos) {
    this.context = context;
    this.truth = truth;
    this.calls = calls;
    measurement = context.getMeasurement();
    secondCount = measurement.findSecond(measurement.getLoadEndNanos(runEndNanos) - 1) + 1;
    overloadCounts = new long[secondCount];
    overloadBudgets = new long[secondCount];
    Arrays.setAll(overloadCounts, second -> calls.get(second, Column.OVERLOADED));
    Arrays.setAll(overloadBudgets, second -> countOverloadSignals(IntStream.of(second)));

    judgeSettledFailures(nameStages);
    judgePlannedMoves();
    if (context.getManifest().checks().expectations().contains(Expectation.OVERLOAD)) {
      judgeRecoveryFromOverload();
    }
  }

  Violations getViolations() {
    return violations;
  }

  long countSettledCalls() {
    return calls.sum(listSeconds().filter(this::isSettled), Column.CALLS);
  }

  double computeFailedShare() {
    return divideByCalls(calls.sum(listSeconds(), Column.FAILED), listSeconds());
  }

  /**
   * Returns the share of all calls that overload failed before the first fault or in a settled
   * cluster.
   */
  double computeOverloadShare() {
    // Until the cluster has settled after its formation, P5 does not judge any failure.
    long count =
        listSeconds()
            .filter(this::isCalm)
            .mapToLong(
                second ->
                    isSettled(second)
                        ? overloadCounts[second] + calls.get(second, Column.SKIPPED)
                        : calls.get(second, Column.FAILED))
            .sum();
    return divideByCalls(count, listSeconds());
  }

  /** Returns whether there was a fault, and the load's last second was settled after it. */
  boolean hasSettledAfterFaults() {
    return secondCount > 0 && isSettled(secondCount - 1) && !isBeforeFaults(secondCount - 1);
  }

  /** Each settled period has its own bound, so that a lossy one explains nothing in another. */
  private void judgeSettledFailures(List<NameStage> nameStages) {
    Map<Long, SortedMap<Integer, SettledFailures.Group>> groupsByPeriod = new TreeMap<>();
    for (NameStage stage : nameStages) {
      stage
          .getSettledFailures()
          .getGroupsBySecond()
          .forEach(
              (second, group) ->
                  groupsByPeriod
                      .computeIfAbsent(
                          truth.findLastDisturbance(group.first().timeNanos()),
                          unused -> new TreeMap<>())
                      .merge(second, group, SettledFailures.Group::merge));
    }
    groupsByPeriod.forEach(
        (disturbanceNanos, groups) -> {
          int first = measurement.findSecond(disturbanceNanos + Limits.CONVERGENCE_NANOS);
          judgeGroups(groups, IntStream.rangeClosed(Math.max(0, first), groups.lastKey()));
        });
  }

  private void judgePlannedMoves() {
    SortedMap<Integer, SettledFailures.Group> groups = new TreeMap<>();
    int[] seconds = listSeconds().filter(this::isInPlannedMove).toArray();
    for (int second : seconds) {
      long count = calls.get(second, Column.UNKNOWN);
      if (count > 0) {
        String message =
            count + " requests that began in this second ended as unknown during a planned move";
        groups.put(
            second,
            new SettledFailures.Group(
                count,
                new Violation(
                    "S6",
                    measurement.getSecondNanos(second),
                    message,
                    NodeAddresses.NO_NODE,
                    null)));
      }
    }
    judgeGroups(groups, Arrays.stream(seconds));
  }

  private void judgeGroups(
      SortedMap<Integer, SettledFailures.Group> groups, IntStream judgedSeconds) {
    List<Violation> unexplained = new ArrayList<>();
    long unexplainedCount = 0;
    for (Map.Entry<Integer, SettledFailures.Group> entry : groups.entrySet()) {
      long count = subtractOverload(entry.getKey(), entry.getValue().count());
      unexplainedCount += count;
      if (count > 0) {
        unexplained.add(entry.getValue().first());
      }
    }
    double meanCount =
        judgedSeconds
            .mapToDouble(
                second ->
                    calls.get(second, Column.CALLS) * getSituation(second).timeoutProbability())
            .sum();
    if (unexplainedCount > FailureBounds.computeExplainedCount(meanCount)
        && unexplained.size() >= context.getLimits().failureSecondCount()) {
      unexplained.forEach(violations::add);
    }
  }

  /** Returns how many of a second's {@code failureCount} the overload near it does not explain. */
  private long subtractOverload(int second, long failureCount) {
    long remainingCount = failureCount;
    int last = Math.min(secondCount - 1, second + OVERLOAD_REACH_SECONDS);
    for (int source = Math.max(0, second - OVERLOAD_REACH_SECONDS); source <= last; source++) {
      long explainedCount = Math.min(remainingCount, overloadBudgets[source]);
      overloadBudgets[source] -= explainedCount;
      overloadCounts[second] += explainedCount;
      remainingCount -= explainedCount;
    }
    return remainingCount;
  }

  private void judgeRecoveryFromOverload() {
    if (!hasSettledAfterFaults()) {
      return;
    }
    int first = secondCount - 1;
    while (first > 0 && isSettled(first - 1)) {
      first--;
    }
    double share =
        divideByCalls(
            Arrays.stream(overloadCounts, first, secondCount).sum(),
            IntStream.range(first, secondCount));
    if (share > OVERLOAD_SHARE && getSituation(first).isFaultFree()) {
      violations.add(
          "P5",
          measurement.getSecondNanos(first),
          NodeAddresses.NO_NODE,
          "overload still failed %.1f%% of the calls over 30 s after the last fault had ended",
          100 * share);
    }
  }

  private boolean isInPlannedMove(int second) {
    long startNanos = measurement.getSecondNanos(second);
    long endNanos = startNanos + OVERLOAD_REACH_SECONDS * Limits.SECOND;
    return truth.hasStop(startNanos - Limits.UNROUTABLE_NANOS, startNanos + DRAIN_NANOS)
        && truth.isOnlyPlanned(measurement.getLookBackNanos(startNanos), endNanos)
        && truth.hasLastingMember(startNanos, endNanos);
  }

  private boolean isSettled(int second) {
    long startNanos = measurement.getSecondNanos(second);
    return startNanos - truth.findLastDisturbance(startNanos + Limits.SECOND - 1)
            >= Limits.CONVERGENCE_NANOS
        && getSituation(second).isCoreReliable();
  }

  private boolean isCalm(int second) {
    return isSettled(second)
        || (isBeforeFaults(second + OVERLOAD_REACH_SECONDS)
            && getSituation(second).isCoreReliable());
  }

  private boolean isBeforeFaults(int second) {
    return truth.findLastDisturbance(measurement.getSecondNanos(second))
        < measurement.getSecondNanos(0);
  }

  private Situation getSituation(int second) {
    return truth.getSituation(measurement.getSecondNanos(second));
  }

  private long countOverloadSignals(IntStream seconds) {
    return seconds
        .mapToLong(
            second ->
                calls.get(second, Column.OVERLOADED)
                    + CALLS_PER_DATAGRAM * calls.get(second, Column.DROPPED))
        .sum();
  }

  private double divideByCalls(long count, IntStream seconds) {
    return (double) count / Math.max(1, calls.sum(seconds, Column.CALLS));
  }

  private IntStream listSeconds() {
    return IntStream.range(0, secondCount);
  }
}
