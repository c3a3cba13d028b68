package io.kinetra.verify.check;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.verify.model.FailureHistory.Failure;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Tells the failures that S11 covers from greater ones. A <i>burst</i> is a series of crashes and
 * evictions, each less than 60 s after the one before or still undetected then. It is a single
 * failure while it is confined to one node, or to one machine or zone that had a host outside it.
 */
final class FailureBursts {
  static final long REPAIR_NANOS = 60 * Limits.SECOND;

  /** A member that has only just joined holds no copies yet. */
  private static final long CATCH_UP_NANOS = 5 * Limits.SECOND;

  /** A burst from the failure that made it greater than a single one, until its last removal. */
  private record GreaterFailure(long startNanos, long endNanos) {}

  private final ClusterSpec spec;
  private final GroundTruth truth;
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
    List<Failure> failures = new ArrayList<>(cluster.getFailures().listFailures());
    failures.sort(Comparator.comparingLong(failure -> failure.startNanos));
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
    return isConfined(burst, toDomain)
        && truth.holdsThroughout(
            Math.max(loadStartNanos, burst.get(0).startNanos - CATCH_UP_NANOS),
            burst.get(burst.size() - 1).startNanos,
            situation ->
                situation.hosts().stream().anyMatch(node -> toDomain.applyAsInt(node) != domain));
  }
}
