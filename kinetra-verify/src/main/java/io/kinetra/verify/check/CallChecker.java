package io.kinetra.verify.check;

import io.kinetra.scenario.Expectation;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.verify.check.CallCounts.Column;
import io.kinetra.verify.check.FailedCalls.Group;
import io.kinetra.verify.model.FailureBounds;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks the failed calls at the end of a run. A failure that loss or overload may have caused
 * counts against a bound, and failures beyond that bound are violations.
 */
final class CallChecker {
  /** The share of failed calls from which a cluster without faults counts as overloaded. */
  static final double OVERLOAD_SHARE = 0.01;

  /** A drain ends with its process's stop at most this long after it began. */
  private static final long DRAIN_NANOS = 30 * Limits.SECOND;

  private final CheckContext context;
  private final Measurement measurement;
  private final GroundTruth truth;
  private final CallCounts calls;
  private final int secondCount;
  private final Violations violations = new Violations();

  private final NodeCounts signs;
  private final Disturbances disturbances;
  private final FailureHistory failures;

  /**
   * The failures in a settled cluster other than refusals as overloaded, and those of them that
   * overload explains.
   */
  private final CallCounts settledFailureCounts = new CallCounts();

  CallChecker(
      CheckContext context,
      ClusterStage cluster,
      TrafficStatistics traffic,
      List<NameStage> nameStages,
      long runEndNanos) {
    this.context = context;
    truth = cluster.getTruth();
    calls = traffic.getCalls();
    signs = traffic.getOverloadSigns();
    failures = cluster.getFailures();
    disturbances = new Disturbances(context, cluster);
    measurement = context.getMeasurement();
    secondCount = measurement.findSecond(measurement.getLoadEndNanos(runEndNanos) - 1) + 1;
    checkSettledFailures(nameStages);
    checkPlannedMoves(nameStages);
    if (context.getManifest().checks().expectations().contains(Expectation.OVERLOAD)) {
      checkRecoveryFromOverload();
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
    // Until the cluster has settled after its formation, P5 does not check any failure.
    long count =
        listSeconds()
            .filter(this::isCalm)
            .mapToLong(
                second ->
                    isSettled(second)
                        ? calls.get(second, Column.OVERLOADED)
                            + settledFailureCounts.get(second, Column.OVERLOADED)
                            + calls.get(second, Column.SKIPPED)
                        : calls.get(second, Column.FAILED))
            .sum();
    return divideByCalls(count, listSeconds());
  }

  /** Returns whether there was a fault, and the load's last second was settled after it. */
  boolean hasSettledAfterFaults() {
    return secondCount > 0 && isSettled(secondCount - 1) && !isBeforeFaults(secondCount - 1);
  }

  /**
   * The failures must stay within the bound both if the whole cluster's overload explains the
   * earliest ones, and if only the overload on a call's own path explains it.
   */
  private void checkSettledFailures(List<NameStage> nameStages) {
    List<Group> groups =
        mergeGroups(nameStages, stage -> stage.getSettledFailures().getFailedCalls());
    OverloadBudgets budgets = new OverloadBudgets(context, calls, signs);
    Map<Long, List<Group>> byPath = groupByPeriod(groups, budgets::explainCalls);
    Map<Long, List<Group>> byCluster =
        groupByPeriod(
            groups,
            group -> {
              long explainedCount = budgets.explainCallsByCluster(group);
              settledFailureCounts.add(group.path().second(), Column.OVERLOADED, explainedCount);
              settledFailureCounts.add(group.path().second(), Column.FAILED, group.count());
              return explainedCount;
            });
    byPath.forEach(
        (disturbanceNanos, unexplained) -> {
          if (checkSettledPeriod(disturbanceNanos, unexplained)) {
            byCluster.remove(disturbanceNanos);
          }
        });
    byCluster.forEach(this::checkSettledPeriod);
  }

  /** Returns the calls that {@code explainer} leaves, by the time of the last fault before them. */
  private Map<Long, List<Group>> groupByPeriod(
      List<Group> groups, ToLongFunction<Group> explainer) {
    Map<Long, List<Group>> groupsByPeriod = new TreeMap<>();
    for (Group group : groups) {
      long count = group.count() - explainer.applyAsLong(group);
      if (count > 0) {
        groupsByPeriod
            .computeIfAbsent(
                truth.findLastDisturbance(group.first().timeNanos()), unused -> new ArrayList<>())
            .add(new Group(group.path(), count, group.first()));
      }
    }
    return groupsByPeriod;
  }

  /** Each settled period has its own bound, so that a lossy one explains nothing in another. */
  private boolean checkSettledPeriod(long disturbanceNanos, List<Group> groups) {
    int first = measurement.findSecond(disturbanceNanos + Limits.CONVERGENCE_NANOS);
    int last = groups.get(groups.size() - 1).path().second();
    return checkGroups(
        groups,
        IntStream.rangeClosed(Math.max(0, first), last),
        group ->
            group.createViolation(
                "P5", "the last fault had been over 30 s before, at time_ns=" + disturbanceNanos));
  }

  /** Overload explains no unknown outcome here, since S9 has the excess refused. */
  private void checkPlannedMoves(List<NameStage> nameStages) {
    BitSet drainSeconds = new BitSet();
    listSeconds().filter(this::isNearGracefulStop).forEach(drainSeconds::set);
    List<Group> groups =
        Stream.concat(
                mergeGroups(nameStages, stage -> stage.getUnknownOutcomes().ofMovingNames).stream(),
                mergeGroups(nameStages, stage -> stage.getUnknownOutcomes().ofOtherNames).stream()
                    .filter(group -> drainSeconds.get(group.path().second())))
            .filter(group -> isUndisturbed(group.path()))
            .sorted(Comparator.comparing(Group::first, NameEvent.ORDER))
            .toList();
    Function<Group, Violation> toViolation =
        group ->
            group.createViolation(
                "S6",
                group.count()
                    + " requests on this path that began in one second ended as unknown during a planned move");
    BitSet plannedSeconds = new BitSet();
    drainSeconds.stream().filter(this::isOnlyPlanned).forEach(plannedSeconds::set);
    groups.forEach(group -> drainSeconds.set(group.path().second()));
    // The loss in other seconds must not explain the outcomes of a drain without faults.
    if (!checkGroups(
        groups, drainSeconds.stream().filter(this::hasNoConcurrentFault), toViolation)) {
      checkGroups(
          groups.stream().filter(group -> plannedSeconds.get(group.path().second())).toList(),
          plannedSeconds.stream(),
          toViolation);
    }
  }

  /** Returns the groups of all shards that began during the load. */
  private List<Group> mergeGroups(
      List<NameStage> nameStages, Function<NameStage, FailedCalls> source) {
    FailedCalls merged = new FailedCalls();
    nameStages.forEach(stage -> merged.addAll(source.apply(stage)));
    return merged.listGroups().stream().filter(group -> group.path().second() >= 0).toList();
  }

  /** Returns whether {@code groups} exceed their bound, and then reports them. */
  private boolean checkGroups(
      List<Group> groups, IntStream checkedSeconds, Function<Group, Violation> toViolation) {
    double meanCount =
        checkedSeconds
            .mapToDouble(
                second ->
                    calls.get(second, Column.CALLS) * getSituation(second).timeoutProbability())
            .sum();
    if (groups.stream().mapToLong(Group::count).sum()
            > FailureBounds.computeExplainedCount(meanCount)
        && !FailedCalls.areExplainedByStalls(groups, signs, context)) {
      groups.stream().map(toViolation).forEach(violations::add);
      return true;
    }
    return false;
  }

  private void checkRecoveryFromOverload() {
    if (!hasSettledAfterFaults()) {
      return;
    }
    int first = secondCount - 1;
    while (first > 0 && isSettled(first - 1)) {
      first--;
    }
    double share =
        divideByCalls(
            calls.sum(IntStream.range(first, secondCount), Column.OVERLOADED)
                + settledFailureCounts.sum(IntStream.range(first, secondCount), Column.FAILED),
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

  private boolean isNearGracefulStop(int second) {
    long startNanos = measurement.getSecondNanos(second);
    return truth.hasStop(startNanos - Limits.UNROUTABLE_NANOS, startNanos + DRAIN_NANOS);
  }

  private boolean isOnlyPlanned(int second) {
    long startNanos = measurement.getSecondNanos(second);
    long endNanos = startNanos + NodeCounts.REACH_SECONDS * Limits.SECOND;
    return truth.hasLastingMember(startNanos, endNanos)
        && truth.isOnlyPlanned(measurement.getLookBackNanos(startNanos), endNanos);
  }

  private boolean isUndisturbed(FailedCalls.Path path) {
    long startNanos = measurement.getSecondNanos(path.second());
    long lookBackNanos = measurement.getLookBackNanos(startNanos);
    if (!hasNoConcurrentFault(path.second())) {
      return false;
    }
    if (truth.isOnlyPlanned(lookBackNanos, startNanos)) {
      return true;
    }
    BitSet impaired =
        disturbances.findImpairedNodes(lookBackNanos + Disturbances.AFTERMATH_NANOS, startNanos);
    BitSet paused = failures.findPausedNodes(startNanos - Disturbances.AFTERMATH_NANOS, startNanos);
    return path.listKnownNodes().noneMatch(node -> impaired.get(node) || paused.get(node));
  }

  /** While names and shards move, a request may be redirected to any node. */
  private boolean hasNoConcurrentFault(int second) {
    long startNanos = measurement.getSecondNanos(second);
    long endNanos = startNanos + NodeCounts.REACH_SECONDS * Limits.SECOND;
    long lookBackNanos = measurement.getLookBackNanos(startNanos);
    return truth.hasLastingMember(startNanos, endNanos)
        && (truth.isOnlyPlanned(lookBackNanos, endNanos)
            || (truth.isConnected(
                    Math.max(lookBackNanos, startNanos - Disturbances.AFTERMATH_NANOS), endNanos)
                && failures.findPausedNodes(startNanos - Limits.SECOND, endNanos).isEmpty()
                && disturbances.findImpairedNodes(startNanos, endNanos).isEmpty()));
  }

  private boolean isSettled(int second) {
    long startNanos = measurement.getSecondNanos(second);
    return startNanos - truth.findLastDisturbance(startNanos + Limits.SECOND - 1)
            >= Limits.CONVERGENCE_NANOS
        && getSituation(second).isCoreReliable();
  }

  private boolean isCalm(int second) {
    return isSettled(second)
        || (isBeforeFaults(second + NodeCounts.REACH_SECONDS)
            && getSituation(second).isCoreReliable());
  }

  private boolean isBeforeFaults(int second) {
    return truth.findLastDisturbance(measurement.getSecondNanos(second))
        < measurement.getSecondNanos(0);
  }

  private Situation getSituation(int second) {
    return truth.getSituation(measurement.getSecondNanos(second));
  }

  private double divideByCalls(long count, IntStream seconds) {
    return (double) count / Math.max(1, calls.sum(seconds, Column.CALLS));
  }

  private IntStream listSeconds() {
    return IntStream.range(0, secondCount);
  }
}
