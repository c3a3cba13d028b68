package io.kinetra.verify.check;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.check.CallCounts.Column;
import io.kinetra.verify.model.FailureBounds;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.HostChanges;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.model.Network;
import io.kinetra.verify.model.NodeRoles;
import io.kinetra.verify.model.ViewHistory;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * S9: overload is local and temporary. It applies while the only faults are slow nodes, up to the
 * CPU factor at which a node can still answer in time, and returning ones.
 */
final class OverloadChecker {
  private static final long QUIET_NANOS = NodeRoles.QUIET_NANOS;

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

  private static final double MIN_CAPACITY_SHARE = 0.7;
  private static final int CAPACITY_WINDOW_SECONDS = 10;
  private static final int MIN_ROUTED_NODE_COUNT = 4;
  private static final int NODES_PER_ROUTER = 10;

  /** Consecutive seconds of the load; {@code end} is exclusive. */
  record Period(int first, int end) {
    IntStream listSeconds() {
      return IntStream.range(first, end);
    }
  }

  private final CheckContext context;
  private final Measurement measurement;
  private final Limits limits;
  private final boolean isSimulated;
  private final GroundTruth truth;
  private final NodeRoles roles;
  private final FailureHistory failures;
  private final Violations violations;

  OverloadChecker(
      CheckContext context,
      GroundTruth truth,
      NodeRoles roles,
      FailureHistory failures,
      Violations violations) {
    this.context = context;
    measurement = context.getMeasurement();
    limits = context.getLimits();
    isSimulated = context.getManifest().transport().equals(RunManifest.SIMULATOR);
    this.truth = truth;
    this.roles = roles;
    this.failures = failures;
    this.violations = violations;
  }

  /**
   * Checks a removal. S2 covers the nodes that are not slow enough to count as starved. S9 requires
   * the eviction of a node that cannot answer even one request in time.
   */
  void checkRemoval(ViewHistory.Removal removal) {
    long endNanos = removal.timeNanos() - 1;
    if (isOnlyOverloaded(endNanos - QUIET_NANOS, endNanos)
        && !failures.findStalledNodes(endNanos - QUIET_NANOS, endNanos).get(removal.node())
        && truth.getSituation(endNanos).network().isStarved(removal.node())
        && !isBlockedByHandler(removal.node(), endNanos)) {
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

  /** Returns whether a handler that outlasts the request timeout may be running on the node. */
  private boolean isBlockedByHandler(int node, long timeNanos) {
    for (long ageNanos = 0; ageNanos <= QUIET_NANOS; ageNanos += Limits.SECOND) {
      if (truth.getSituation(timeNanos - ageNanos).network().computeHandlerNanos(node)
          > (double) Math.max(ageNanos, Limits.REQUEST_TIMEOUT_NANOS)) {
        return true;
      }
    }
    return false;
  }

  static long getFailoverLimitNanos(Limits limits) {
    return MAX_FAILOVER_NANOS + limits.handoffNanos() + limits.clockErrorNanos();
  }

  /** Checks a loss of which {@link FailoverChecker#isOverdue} holds. */
  void checkOverdueFailover(HostChanges.Loss loss, long failoverNanos) {
    long limitNanos = getFailoverLimitNanos(limits);
    long endNanos = loss.timeNanos + limitNanos;
    if (!truth.getSituation(loss.timeNanos).network().getSlowNodes().isEmpty()
        // Any node may have to restore one of the names.
        && failures.findStalledNodes(loss.timeNanos - QUIET_NANOS, endNanos).isEmpty()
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

  /** Returns the periods in which S9 applies. */
  List<Period> listPeriods(int secondCount) {
    List<Period> periods = new ArrayList<>();
    int first = 0;
    for (int second = 0; second <= secondCount; second++) {
      if (second == secondCount || !isChecked(second)) {
        if (second > first) {
          periods.add(new Period(first, second));
        }
        first = second + 1;
      }
    }
    return periods;
  }

  void checkBystanders(
      Period period, CallCounts all, CallCounts calls, FailedCalls failedCalls, NodeCounts signs) {
    // A bystander's refusals may show its own overload, unless it has had none in a simulation.
    boolean countsRefusals =
        isSimulated
            && all.sum(IntStream.range(period.first() - 3, period.first() - 1), Column.OVERLOADED)
                == 0;
    long failureCount =
        calls.sum(period.listSeconds(), Column.FAILED)
            + (countsRefusals ? calls.sum(period.listSeconds(), Column.OVERLOADED) : 0);
    long callCount = calls.sum(period.listSeconds(), Column.CALLS);
    List<FailedCalls.Group> groups =
        failedCalls.listGroups().stream()
            .filter(
                group ->
                    group.path().second() >= period.first() && group.path().second() < period.end())
            .toList();
    if (failureCount > Math.ceil(MAX_BYSTANDER_FAILURE_SHARE * callCount)
        && (isSimulated || !FailedCalls.areExplainedByStalls(groups, signs, context))) {
      reportPeriod(
          period, failureCount, callCount, "between nodes that were neither slow nor returning");
    }
  }

  void checkSlowHosts(Period period, CallCounts calls) {
    long failureCount = calls.sum(period.listSeconds(), Column.FAILED);
    long callCount = calls.sum(period.listSeconds(), Column.CALLS);
    long admittedCount = callCount - calls.sum(period.listSeconds(), Column.OVERLOADED);
    if (callCount >= MIN_UNANSWERED_COUNT
        && failureCount == admittedCount
        && (period.end() - period.first()) * Limits.SECOND >= QUIET_NANOS) {
      reportPeriod(period, callCount, callCount, "to slow hosts");
    } else if (admittedCount >= MIN_ADMITTED_COUNT
        && failureCount > MAX_ADMITTED_FAILURE_SHARE * admittedCount) {
      reportPeriod(period, failureCount, admittedCount, "that were admitted for slow hosts");
    }
  }

  /** Checks the slow hosts of each machine together, and each one by itself. */
  void checkCapacities(Period period, NodeCounts calls) {
    ClusterSpec cluster = context.getCluster();
    IntStream.range(0, cluster.nodeCount())
        .filter(
            host ->
                period.listSeconds().anyMatch(second -> calls.get(host, second, Column.CALLS) > 0))
        .boxed()
        .collect(Collectors.groupingBy(cluster::getMachine, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(hosts -> checkMachine(period, calls, hosts));
  }

  /** A router spends its capacity on the other nodes, and the trace does not tell which is one. */
  private void checkMachine(Period period, NodeCounts calls, List<Integer> hosts) {
    Optional<Violation> ofMachine = checkCapacity(period, calls.sumNodes(hosts), hosts);
    List<Violation> ofHosts =
        hosts.stream()
            .map(List::of)
            .flatMap(host -> checkCapacity(period, calls.sumNodes(host), host).stream())
            .toList();
    ClusterSpec cluster = context.getCluster();
    long nodeCount =
        IntStream.range(0, cluster.nodeCount())
            .filter(node -> cluster.getMachine(node) == cluster.getMachine(hosts.get(0)))
            .count();
    long routerCount =
        nodeCount < MIN_ROUTED_NODE_COUNT ? 0 : (nodeCount - 1) / NODES_PER_ROUTER + 1;
    if (ofMachine.isPresent()) {
      violations.add(ofMachine.get());
    } else if (ofHosts.size() > routerCount) {
      ofHosts.forEach(violations::add);
    }
  }

  /**
   * A host's capacity is at least its mean rate of replies at full speed, divided by its CPU
   * factor.
   */
  void checkScaledCapacities(
      Period period, NodeCounts calls, Int2LongMap fullSpeedReplyCounts, int secondCount) {
    for (int host = 0; host < context.getManifest().nodeCount(); host++) {
      CallCounts hostCalls = calls.sumNodes(List.of(host));
      long offeredCount = hostCalls.sum(period.listSeconds(), Column.CALLS);
      if (offeredCount == 0) {
        continue;
      }
      int node = host;
      long fullSpeedSeconds =
          IntStream.range(0, secondCount)
              .filter(second -> !roles.getRoles(second).slow().get(node))
              .count();
      double rate = (double) fullSpeedReplyCounts.get(host) / Math.max(1, fullSpeedSeconds);
      double capacity =
          period
              .listSeconds()
              .mapToDouble(
                  second ->
                      Math.min(
                          (double) hostCalls.get(second, Column.CALLS),
                          rate * computeSpeed(node, second)))
              .sum();
      long answeredCount = countAnswers(hostCalls, period);
      if (FailureBounds.computeExplainedCount(answeredCount + 1.0)
          < MIN_CAPACITY_SHARE * capacity) {
        violations.add(createCapacityViolation(period, List.of(host), hostCalls, (long) capacity));
      }
    }
  }

  /** Returns the share of its full speed that the node has; a slow handler may take all of it. */
  private double computeSpeed(int node, int second) {
    Network network = truth.getSituation(measurement.getSecondNanos(second)).network();
    return network.computeHandlerNanos(node) > 0 ? 0 : 1 / network.computeCpuFactor(node);
  }

  private static long countAnswers(CallCounts calls, Period period) {
    return calls.sum(period.listSeconds(), Column.CALLS)
        - calls.sum(period.listSeconds(), Column.FAILED)
        - calls.sum(period.listSeconds(), Column.OVERLOADED);
  }

  private Violation createCapacityViolation(
      Period period, List<Integer> hosts, CallCounts calls, long capacity) {
    String message =
        ("in the next " + (period.end() - period.first()) + " s, the slow nodes=" + hosts)
            + (" answered " + countAnswers(calls, period))
            + (" of " + calls.sum(period.listSeconds(), Column.CALLS) + " traced requests")
            + (", although they had shown a capacity of " + capacity);
    return new Violation(
        "S9", measurement.getSecondNanos(period.first()), message, hosts.get(0), null);
  }

  /**
   * The hosts' capacity is at least what they have answered in an earlier window under the same
   * faults.
   */
  private Optional<Violation> checkCapacity(Period period, CallCounts calls, List<Integer> hosts) {
    long capacity = 0;
    for (int first = period.first(); first + CAPACITY_WINDOW_SECONDS <= period.end(); first++) {
      Period window = new Period(first, first + CAPACITY_WINDOW_SECONDS);
      long offeredCount = calls.sum(window.listSeconds(), Column.CALLS);
      long answeredCount = countAnswers(calls, window);
      long startNanos = measurement.getSecondNanos(first);
      if (truth.findLastDisturbance(measurement.getSecondNanos(window.end())) >= startNanos) {
        capacity = 0;
      } else if (FailureBounds.computeExplainedCount(answeredCount + 1.0)
          < MIN_CAPACITY_SHARE * Math.min(capacity, offeredCount)) {
        return Optional.of(createCapacityViolation(window, hosts, calls, capacity));
      } else {
        capacity = Math.max(capacity, answeredCount);
      }
    }
    return Optional.empty();
  }

  private void reportPeriod(Period period, long failureCount, long callCount, String subject) {
    violations.add(
        "S9",
        measurement.getSecondNanos(period.first()),
        NodeAddresses.NO_NODE,
        "in the next %d s, %d of the %d traced requests %s failed",
        period.end() - period.first(),
        failureCount,
        callCount,
        subject);
  }

  private boolean isChecked(int second) {
    long startNanos = measurement.getSecondNanos(second);
    long endNanos = startNanos + Limits.SECOND + Limits.REQUEST_TIMEOUT_NANOS;
    NodeRoles.Roles present = roles.getRoles(second);
    BitSet stalledNodes = failures.findStalledNodes(startNanos - QUIET_NANOS, endNanos);
    return !present.bystanders().isEmpty()
        && !stalledNodes.intersects(present.bystanders())
        && !stalledNodes.intersects(present.slow())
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
