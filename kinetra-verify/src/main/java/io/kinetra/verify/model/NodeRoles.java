package io.kinetra.verify.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What S9 expects of each node in each second of the load, as of that second's beginning. */
public final class NodeRoles {
  /** The time in which a node must answer everything again after its slowness has ended. */
  private static final long RECOVERY_NANOS = 5 * Limits.SECOND;

  /** The time after another fault from which S9 applies. */
  public static final long QUIET_NANOS = 10 * Limits.SECOND;

  private static final Roles NONE = new Roles(new BitSet(), new BitSet());

  /**
   * Both sets are empty unless a node or a handler has been slow within 30 s or is returning.
   *
   * @param bystanders the healthy nodes that are neither slow, recovering, returning nor without
   *     the store
   */
  public record Roles(BitSet bystanders, BitSet slow) {}

  private final Measurement measurement;
  private final GroundTruth truth;
  private final HostChanges changes;
  private final ProcessTable processes;
  private final FailureHistory failures;
  private final int nodeCount;
  private final List<Roles> rolesBySecond = new ArrayList<>();

  public NodeRoles(
      Measurement measurement,
      GroundTruth truth,
      HostChanges changes,
      ProcessTable processes,
      FailureHistory failures,
      int nodeCount) {
    this.failures = failures;
    this.processes = processes;
    this.measurement = measurement;
    this.truth = truth;
    this.changes = changes;
    this.nodeCount = nodeCount;
  }

  /** Adds the seconds that begin by {@code nowNanos}, up to which the ground truth is known. */
  public void advance(long nowNanos) {
    while (measurement.hasStarted(nowNanos)
        && measurement.getSecondNanos(rolesBySecond.size())
            < measurement.getLoadEndNanos(nowNanos)) {
      rolesBySecond.add(computeRoles(measurement.getSecondNanos(rolesBySecond.size())));
    }
  }

  public Roles getRoles(int second) {
    return second >= 0 && second < rolesBySecond.size() ? rolesBySecond.get(second) : NONE;
  }

  private Roles computeRoles(long timeNanos) {
    BitSet excluded = findSlowNodes(timeNanos - RECOVERY_NANOS, timeNanos);
    for (int node = 0; node < nodeCount; node++) {
      // Under the available policy, the hosts include the nodes that are between two memberships.
      boolean isReturning =
          processes.hasDeparted(node)
              || changes.hasReturnedSince(node, timeNanos - HostChanges.RETURN_NANOS);
      excluded.set(node, excluded.get(node) || isReturning);
    }
    if (excluded.isEmpty()
        && truth.holdsThroughout(
            timeNanos - Limits.CONVERGENCE_NANOS,
            timeNanos,
            situation -> !situation.network().hasSlowness())) {
      return NONE;
    }
    BitSet bystanders = (BitSet) truth.getSituation(timeNanos).healthy().clone();
    bystanders.and(truth.getSituation(timeNanos).hosts());
    bystanders.andNot(excluded);
    bystanders.andNot(failures.findStalledNodes(timeNanos - QUIET_NANOS, timeNanos));
    return new Roles(bystanders, findSlowNodes(timeNanos, timeNanos));
  }

  private BitSet findSlowNodes(long startNanos, long endNanos) {
    BitSet nodes = new BitSet();
    truth.forEachSituation(
        startNanos, endNanos, situation -> nodes.or(situation.network().getSlowNodes()));
    return nodes;
  }
}
