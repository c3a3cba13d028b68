package io.kinetra.verify.check;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.FailureHistory.Failure;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.PairHistory;
import io.kinetra.verify.model.Situation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Tells the failures that S11 covers from greater ones. A <i>burst</i> is a series of crashes and
 * evictions, each less than 60 s after the one before or still undetected then. It is a single
 * failure while it is confined to one node, or to one machine or zone that had a host outside it.
 * The new generation that a recovery gives a survivor is no failure.
 */
final class FailureBursts {
  static final long REPAIR_NANOS = 60 * Limits.SECOND;

  /** A member that has only just joined holds no copies yet. */
  private static final long CATCH_UP_NANOS = 5 * Limits.SECOND;

  /** A burst from the failure that made it greater than a single one, until its last removal. */
  private record GreaterFailure(long startNanos, long endNanos) {}

  private final ClusterSpec spec;
  private final GroundTruth truth;
  private final FailureHistory history;
  private final PairHistory pairs;
  private final List<Failure> failures;
  private final List<Long> recoveryNanos;
  private final long loadStartNanos;
  private final long clockErrorNanos;
  private final List<GreaterFailure> greaterFailures = new ArrayList<>();

  FailureBursts(CheckContext context, ClusterStage cluster) {
    spec =
        new ClusterSpec(context.getManifest().nodeCount(), context.getManifest().machineCount())
            .withZones(context.getManifest().checks().zoneCount());
    truth = cluster.getTruth();
    loadStartNanos = context.getMeasurement().getSecondNanos(0);
    clockErrorNanos = context.getLimits().clockErrorNanos();
    history = cluster.getFailures();
    pairs = cluster.getPairs();
    failures =
        history.listFailures().stream()
            .filter(failure -> !history.isEndedByRecovery(failure))
            .sorted(Comparator.comparingLong(failure -> failure.startNanos))
            .toList();
    int firstIndex = 0;
    long quietNanos = Limits.LONG_AGO;
    for (int index = 0; index < failures.size(); index++) {
      Failure failure = failures.get(index);
      if (failure.startNanos >= quietNanos) {
        addBurst(failures.subList(firstIndex, index));
        firstIndex = index;
      }
      quietNanos =
          Math.max(quietNanos, Math.max(failure.startNanos + REPAIR_NANOS, failure.endNanos));
    }
    addBurst(failures.subList(firstIndex, failures.size()));
    recoveryNanos = cluster.getFailures().listRecoveriesWithoutDisks();
  }

  /**
   * Returns whether an operator has replaced a quorum that had lost its disks between the two
   * times. Nothing shows what that quorum had confirmed last, so the survivors' states are refused:
   * see journal/lost-quorum-without-disks.md.
   */
  boolean hasRecoveryWithoutDisks(long startNanos, long endNanos) {
    return recoveryNanos.stream()
        .anyMatch(
            nanos -> nanos <= endNanos + clockErrorNanos && nanos >= startNanos - clockErrorNanos);
  }

  /** Returns whether a failure beyond S11 was under way at some time between the two. */
  boolean hasGreaterFailure(long startNanos, long endNanos) {
    return greaterFailures.stream()
        .anyMatch(
            failure ->
                failure.startNanos() <= endNanos + clockErrorNanos
                    && failure.endNanos() >= startNanos - clockErrorNanos);
  }

  /** Returns whether a recovery ended all generations between the two times. */
  boolean hasRecovery(long startNanos, long endNanos) {
    return history.hasRecovery(startNanos - clockErrorNanos, endNanos + clockErrorNanos);
  }

  /**
   * Like {@link #hasGreaterFailure}, for a name whose state depends on the hosts with {@code
   * hostKeys}. One of these and one of its heirs must have failed, or else a quorum, whose unknown
   * views may have given the name to any failed member.
   */
  boolean hasGreaterFailureOf(List<Long> hostKeys, long startNanos, long endNanos) {
    return hasGreaterFailure(startNanos, endNanos)
        && (hasRecovery(startNanos, endNanos)
            || hostKeys.stream().anyMatch(hostKey -> hasFailedWithHeir(hostKey, endNanos)));
  }

  private boolean hasFailedWithHeir(long hostKey, long timeNanos) {
    return hasFailed(NameHosts.getNode(hostKey), (int) hostKey, timeNanos)
        && (pairs.isEmpty()
            || pairs.listHolders(hostKey).stream()
                .anyMatch(
                    heir ->
                        heir.node() == NodeAddresses.NO_NODE
                            || hasFailed(heir.node(), heir.generation(), timeNanos)));
  }

  /** A gap in a node's events, whose generation is 0, may hide the failure of any generation. */
  private boolean hasFailed(int node, int generation, long timeNanos) {
    return failures.stream()
        .anyMatch(
            failure ->
                failure.node == node
                    && (failure.generation == generation || failure.isGap())
                    && failure.startNanos <= timeNanos + clockErrorNanos);
  }

  private void addBurst(List<Failure> burst) {
    for (int count = 2; count <= burst.size(); count++) {
      if (!isSingle(burst.subList(0, count))) {
        long endNanos = burst.stream().mapToLong(failure -> failure.endNanos).max().orElseThrow();
        greaterFailures.add(new GreaterFailure(burst.get(count - 1).startNanos, endNanos));
        return;
      }
    }
  }

  private boolean isSingle(List<Failure> burst) {
    return isConfined(burst, node -> node)
        || isConfinedWithHostOutside(burst, spec::getMachine)
        || (spec.zoneCount() > 0
            && isConfinedWithHostOutside(burst, node -> spec.getZone(spec.getMachine(node))));
  }

  private static boolean isConfined(List<Failure> burst, IntUnaryOperator toDomain) {
    int domain = toDomain.applyAsInt(burst.get(0).node);
    return burst.stream().allMatch(failure -> toDomain.applyAsInt(failure.node) == domain);
  }

  private boolean isConfinedWithHostOutside(List<Failure> burst, IntUnaryOperator toDomain) {
    int domain = toDomain.applyAsInt(burst.get(0).node);
    long firstNanos = burst.get(0).startNanos;
    long lastNanos = burst.get(burst.size() - 1).startNanos;
    Predicate<Situation> hasHostOutside =
        situation ->
            situation.hosts().stream().anyMatch(node -> toDomain.applyAsInt(node) != domain);
    // If the failure itself takes the quorum, no node counts as a host from then on.
    return isConfined(burst, toDomain)
        && truth.holdsThroughout(
            Math.max(loadStartNanos, firstNanos - CATCH_UP_NANOS), firstNanos - 1, hasHostOutside)
        && truth.holdsThroughout(
            firstNanos, lastNanos - 1, hasHostOutside.or(situation -> situation.hosts().isEmpty()));
  }
}
