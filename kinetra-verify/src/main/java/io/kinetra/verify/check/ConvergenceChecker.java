package io.kinetra.verify.check;

import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.ProcessTable;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.model.ViewHistory;
import io.kinetra.verify.report.Violations;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * P5, for membership: 30 s after the faults have stopped, the nodes of the serving side have one
 * view that consists of exactly them, regard each other as live, hold leases and have no suspended
 * actor. {@link DuplicateChecker} and {@link CallChecker} cover the names.
 */
final class ConvergenceChecker {
  static final long SAMPLE_PERIOD_NANOS = 50 * Limits.MILLISECOND;

  /**
   * The time that a disagreement may last in a settled cluster under lasting loss or delay, or
   * while a view with the same members spreads.
   */
  private static final long RELAPSE_NANOS = 5 * Limits.SECOND;

  private final boolean isSimulated;
  private final GroundTruth truth;
  private final ProcessTable processes;
  private final ViewHistory views;
  private final MemberTables tables;
  private final Violations violations;
  private final long[] viewIds;
  private final long[] leaseExpiries;
  private final BitSet suspending = new BitSet();
  private long disagreementNanos = Limits.NEVER;
  private long reportedDisturbanceNanos = Limits.NEVER;

  /** Whether the latest disagreement is only that a view with the same members is spreading. */
  private boolean hasSameMembers;

  private long formationStartNanos = -1;
  private long formationNanos = -1;
  private long maxNanos;
  private long settledNanos;

  ConvergenceChecker(
      RunManifest manifest,
      GroundTruth truth,
      ProcessTable processes,
      ViewHistory views,
      MemberTables tables,
      Violations violations) {
    this.truth = truth;
    this.processes = processes;
    this.views = views;
    this.tables = tables;
    this.violations = violations;
    // Real machines lose and delay datagrams that no scenario declares.
    isSimulated = manifest.transport().equals(RunManifest.SIMULATOR);
    viewIds = new long[manifest.nodeCount()];
    leaseExpiries = new long[manifest.nodeCount()];
  }

  void onView(int node, long viewId) {
    viewIds[node] = viewId;
  }

  void onLease(int node, long expiryNanos) {
    leaseExpiries[node] = Math.max(leaseExpiries[node], expiryNanos);
  }

  void onSuspension(int node, boolean hasSuspended) {
    suspending.set(node, hasSuspended);
  }

  void onStart(int node) {
    viewIds[node] = 0;
    leaseExpiries[node] = 0;
    suspending.clear(node);
  }

  /** Evaluates the agreement; the cluster stage calls it every {@link #SAMPLE_PERIOD_NANOS}. */
  void sample(long nowNanos, boolean isMeasuring) {
    Situation situation = truth.getSituation(nowNanos);
    BitSet core = situation.core();
    boolean hadSameMembers = hasSameMembers;
    String disagreement = core.isEmpty() ? null : findDisagreement(nowNanos, core);
    long disturbanceNanos = truth.findLastDisturbance(nowNanos);
    long quietNanos = nowNanos - disturbanceNanos;
    boolean isFormed = disagreement == null && core.cardinality() == viewIds.length;
    measureFormation(nowNanos, disturbanceNanos, isMeasuring, isFormed);
    boolean isFromFault = disagreementNanos - Limits.CONVERGENCE_NANOS < disturbanceNanos;
    boolean isSpreading = hasSameMembers || (disagreement == null && hadSameMembers);
    if (isMeasuring && isFromFault && !isSpreading && situation.isFaultFree() && !core.isEmpty()) {
      maxNanos = Math.max(maxNanos, quietNanos);
    }
    disagreementNanos = disagreement == null ? Limits.NEVER : Math.min(disagreementNanos, nowNanos);
    if (core.isEmpty()
        || quietNanos < Limits.CONVERGENCE_NANOS
        || (!isMeasuring && formationNanos < 0)) {
      return;
    }
    settledNanos += SAMPLE_PERIOD_NANOS;
    if (disagreement != null
        && ((isFromFault && !hasSameMembers)
            || nowNanos - disagreementNanos >= getRelapseNanos(situation))
        && reportedDisturbanceNanos != disturbanceNanos) {
      reportedDisturbanceNanos = disturbanceNanos;
      violations.add(
          "P5",
          nowNanos,
          NodeAddresses.NO_NODE,
          "%.1f s after the last fault at time_ns=%d, %s",
          quietNanos / 1e9,
          disturbanceNanos,
          disagreement);
    }
  }

  private void measureFormation(
      long nowNanos, long disturbanceNanos, boolean isMeasuring, boolean isFormed) {
    if (!isMeasuring || formationStartNanos < 0) {
      // A fault at scenario time 0 can begin before the sample that first sees the agreement.
      formationStartNanos = disturbanceNanos;
    }
    if (formationNanos < 0 && isFormed) {
      formationNanos = nowNanos - formationStartNanos;
    }
  }

  long getMaxNanos() {
    return maxNanos;
  }

  long getSettledNanos() {
    return settledNanos;
  }

  @Nullable Double getFormationSeconds() {
    return formationNanos < 0 ? null : Limits.toSeconds(formationNanos);
  }

  boolean isConverged() {
    return disagreementNanos == Limits.NEVER;
  }

  private long getRelapseNanos(Situation situation) {
    return isSimulated && !hasSameMembers && situation.timeoutProbability() == 0
        ? getDepartureNanos(situation.core())
        : RELAPSE_NANOS;
  }

  /** A leaving process ends once it has the view without it, so one sample can fall in between. */
  private long getDepartureNanos(BitSet core) {
    int[] generations = views.getLatestGenerations();
    return core.stream().anyMatch(node -> processes.isLeaving(node) && generations[node] == 0)
        ? SAMPLE_PERIOD_NANOS
        : 0;
  }

  private @Nullable String findDisagreement(long nowNanos, BitSet core) {
    hasSameMembers = false;
    int first = core.stream().filter(node -> !processes.isAssumed(node)).findFirst().orElse(-1);
    if (first < 0) {
      return null;
    }
    int[] generations = views.findGenerations(viewIds[first]);
    if (generations == null) {
      return "node=" + first + " has no view";
    }
    long expectedHash = 0;
    for (int node = 0; node < generations.length; node++) {
      int expected = core.get(node) ? processes.getGeneration(node) : 0;
      // Only its own machine knows when a process opened its sockets, and checks its joining.
      if (core.get(node) && expected == 0 && !processes.isAssumed(node)) {
        return "node=" + node + " has not joined";
      }
      if (generations[node] != expected) {
        return "the view of node=" + first + describeEntry(node, generations[node], expected);
      }
      expectedHash += MemberTables.hashEntry(node, expected);
    }
    return compareNodes(nowNanos, core, first, generations, expectedHash);
  }

  private @Nullable String compareNodes(
      long nowNanos, BitSet core, int first, int[] generations, long expectedHash) {
    String viewDifference = null;
    for (int node = first; node >= 0; node = core.nextSetBit(node + 1)) {
      if (processes.isAssumed(node)) {
        continue;
      }
      if (viewIds[node] != viewIds[first]) {
        viewDifference = "node=" + node + " and node=" + first + " have different views";
        if (!Arrays.equals(views.findGenerations(viewIds[node]), generations)) {
          return viewDifference;
        }
      }
      if (tables.getHash(node) != expectedHash) {
        return describeTable(node, generations);
      } else if (leaseExpiries[node] <= nowNanos) {
        return "node=" + node + " holds no lease";
      } else if (suspending.get(node)) {
        return "node="
            + node
            + " has suspended actors that have neither resumed nor been told that they lost";
      }
    }
    hasSameMembers = viewDifference != null;
    return viewDifference;
  }

  private String describeTable(int observer, int[] generations) {
    int member = 0;
    while (tables.getLiveGeneration(observer, member) == generations[member]) {
      member++;
    }
    return "the table of node="
        + observer
        + describeEntry(member, tables.getLiveGeneration(observer, member), generations[member]);
  }

  private static String describeEntry(int member, int actual, int expected) {
    return " has member="
        + member
        + " "
        + describeGeneration(actual)
        + "; expected "
        + describeGeneration(expected);
  }

  private static String describeGeneration(int generation) {
    return generation == 0 ? "dead or absent" : "live with generation=" + generation;
  }
}
