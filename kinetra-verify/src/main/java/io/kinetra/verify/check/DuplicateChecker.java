package io.kinetra.verify.check;

import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.report.Overlap;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * P5, for owners: of two activations that ran at once on nodes that now form one side, one has
 * stopped 30 s after the faults have. It also counts the overlaps.
 */
final class DuplicateChecker {
  /**
   * Two activations of one name, in the order in which they began to run. Activations are equal
   * only to themselves.
   */
  private record Pair(Activation older, Activation newer) {}

  private final GroundTruth truth;
  private final Violations violations;
  private final Long2ObjectLinkedOpenHashMap<List<Pair>> openOverlaps =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<Overlap> firstOverlaps = new ArrayList<>();
  private long overlapCount;
  private long convergenceNanos;
  private long nextCheckNanos = Limits.LONG_AGO;

  DuplicateChecker(GroundTruth truth, Violations violations) {
    this.truth = truth;
    this.violations = violations;
  }

  /** Notes that two activations run at once; returns false if that is known already. */
  boolean addOverlap(long timeNanos, Activation activation, Activation other) {
    Pair overlap = new Pair(other, activation);
    List<Pair> overlaps =
        openOverlaps.computeIfAbsent(activation.nameId, unused -> new ArrayList<>(1));
    if (overlaps.contains(overlap) || overlaps.contains(new Pair(activation, other))) {
      return false;
    }
    if (overlapCount++ < Violation.MAX_LISTED_COUNT) {
      firstOverlaps.add(new Overlap(timeNanos, activation.getName(), activation.getHost()));
    }
    return overlaps.add(overlap);
  }

  boolean hasOverlap(Activation activation) {
    return openOverlaps.getOrDefault(activation.nameId, List.of()).stream()
        .anyMatch(overlap -> overlap.older() == activation || overlap.newer() == activation);
  }

  /** Checks the open overlaps, at most once a second unless the run has ended. */
  void check(long nowNanos, boolean isFinal) {
    if (isFinal || nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + Limits.SECOND;
      openOverlaps
          .values()
          .removeIf(
              overlaps ->
                  overlaps.removeIf(overlap -> isClosed(overlap, nowNanos)) && overlaps.isEmpty());
    }
  }

  List<Overlap> getFirstOverlaps() {
    return firstOverlaps;
  }

  long getOverlapCount() {
    return overlapCount;
  }

  /** Returns the longest time from the end of the faults until a duplicate had stopped. */
  long getConvergenceNanos() {
    return convergenceNanos;
  }

  private boolean isClosed(Pair overlap, long nowNanos) {
    long endNanos =
        Math.min(getEndNanos(overlap.older(), nowNanos), getEndNanos(overlap.newer(), nowNanos));
    long lastNanos = Math.min(nowNanos, endNanos) - 1;
    Situation situation = truth.getSituation(lastNanos);
    if (!situation.core().get(overlap.older().getHost())
        || !situation.core().get(overlap.newer().getHost())) {
      return endNanos != Limits.NEVER;
    }
    long disturbanceNanos = truth.findLastDisturbance(lastNanos);
    if (situation.isFaultFree()) {
      convergenceNanos = Math.max(convergenceNanos, lastNanos - disturbanceNanos);
    }
    if (truth.isSettled(lastNanos)) {
      String name = overlap.newer().getName();
      violations.addForName(
          "P5",
          disturbanceNanos + Limits.CONVERGENCE_NANOS,
          overlap.newer().getHost(),
          name,
          "30 s after the last fault at time_ns=%d, name=%s still had activation=%s and activation=%s",
          disturbanceNanos,
          name,
          overlap.older(),
          overlap.newer());
      return true;
    }
    return endNanos != Limits.NEVER;
  }

  private static long getEndNanos(Activation activation, long nowNanos) {
    if (activation.hasEnded()) {
      return activation.stateNanos;
    }
    return activation.process.isAlive(nowNanos)
        ? Limits.NEVER
        : Math.min(nowNanos, activation.process.getEndNanos());
  }
}
