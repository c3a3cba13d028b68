package io.kinetra.verify.check;

import io.kinetra.api.StopReason;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.report.Violations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * S6, for the state of one shard's session actors: unless a fault interferes, an actor that its
 * node stops continues elsewhere with all of its state. {@link CallChecker} covers the requests.
 */
final class MoveChecker {
  /** The time after its stop by which an actor must have started again. */
  private static final long MOVE_NANOS = 10 * Limits.SECOND;

  /**
   * A node that is no leaver and stays in the quorum for this long after a stop could have taken
   * the actor.
   */
  private static final long TARGET_NANOS = 5 * Limits.SECOND;

  /** A state that did not arrive. */
  private record Loss(Activation origin, @Nullable Activation successor, String problem) {}

  private final CheckContext context;
  private final ClusterStage cluster;
  private final GroundTruth truth;
  private final NameTable names;
  private final StoreWaits storeWaits;
  private final Violations violations;
  private final ArrayDeque<Activation> stopped = new ArrayDeque<>();
  private final List<Loss> losses = new ArrayList<>();
  private long moveCount;

  MoveChecker(
      CheckContext context,
      ClusterStage cluster,
      NameTable names,
      StoreWaits storeWaits,
      Violations violations) {
    this.storeWaits = storeWaits;
    this.context = context;
    this.cluster = cluster;
    truth = cluster.getTruth();
    this.names = names;
    this.violations = violations;
  }

  void onTransition(NameEvent.Transition transition) {
    StopReason reason = transition.stopReason();
    if ((reason == StopReason.MIGRATED || reason == StopReason.SHUTDOWN)
        && transition.activation().nameId >= 0
        && context.getManifest().checks().hasWorkload()
        && !context.getMeasurement().hasEnded(transition.timeNanos() + TARGET_NANOS)) {
      stopped.add(transition.activation());
    }
  }

  /** Checks the moves that must be complete at {@code nowNanos}. */
  void check(long nowNanos) {
    while (!stopped.isEmpty() && stopped.getFirst().stateNanos + MOVE_NANOS < nowNanos) {
      checkMove(stopped.removeFirst());
    }
  }

  long getMoveCount() {
    return moveCount;
  }

  /** Checks the lost states, now that all faults are known. */
  void finish() {
    Disturbances disturbances = new Disturbances(context, cluster);
    for (Loss loss : losses) {
      if (!isExplained(loss, disturbances)) {
        moveCount++;
        report(loss.origin(), loss.problem());
      }
    }
  }

  private void checkMove(Activation origin) {
    Activation successor = findSuccessor(origin);
    if (origin.stopReason == StopReason.MIGRATED && !context.getAssumedNodes().isEmpty()) {
      return; // The successor may run on a machine whose events are not checked.
    }
    if (context.getManifest().checks().isReplicated()
        && origin.inheritedCount == Activation.NOT_INHERITED) {
      return; // It never had the state, as when it refused a lost name; S11 follows that.
    }
    long expectedCount = Math.max(0, origin.inheritedCount) + origin.handledCount;
    if (origin.stopReason == StopReason.SHUTDOWN) {
      losses.add(
          new Loss(origin, null, "was shut down, although another node could have taken it"));
    } else if (successor == null || successor.inheritedCount == Activation.NOT_INHERITED) {
      if (storeWaits.explainsMove(origin, origin.stateNanos + MOVE_NANOS)) {
        return; // ReplicaChecker follows the state until the store has returned.
      }
      losses.add(
          new Loss(origin, successor, "handed over its state, but no activation began with it"));
    } else if (origin.handledCount > 0 && successor.inheritedCount != expectedCount) {
      String problem =
          ("had counted " + expectedCount + " messages")
              + (", but activation=" + successor + " began with " + successor.inheritedCount);
      losses.add(new Loss(origin, successor, problem));
    } else if (isOnlyPlanned(origin.stateNanos) && hasTarget(origin.stateNanos)) {
      moveCount++;
    }
  }

  /**
   * An earlier fault counts only at the source. Any node may have been the target, so that its
   * fault counts while the state was in transit, unless the successor started at once.
   */
  private boolean isExplained(Loss loss, Disturbances disturbances) {
    long stopNanos = loss.origin().stateNanos;
    long lookBackNanos = context.getMeasurement().getLookBackNanos(stopNanos);
    long endNanos = stopNanos + (loss.origin().stopReason == StopReason.SHUTDOWN ? 0 : MOVE_NANOS);
    if (loss.successor() != null) {
      endNanos = Math.min(endNanos, loss.successor().startNanos);
    }
    if (!hasTarget(stopNanos)) {
      return true;
    }
    return !isOnlyPlanned(stopNanos)
        && (disturbances.findImpairedNodes(stopNanos, endNanos).stream()
                .anyMatch(node -> mayHaveHeldState(node, loss))
            || !truth.holdsThroughout(
                stopNanos - Disturbances.AFTERMATH_NANOS, endNanos, Situation::isCoreReliable)
            || disturbances
                .findImpairedNodes(lookBackNanos, stopNanos)
                .get(loss.origin().getHost()));
  }

  /** Only its eviction releases the name from another target before the move times out. */
  private boolean mayHaveHeldState(int node, Loss loss) {
    Activation successor = loss.successor();
    return successor == null
        || !loss.origin().hasMovedDirectlyTo(successor)
        || node == loss.origin().getHost()
        || node == successor.getHost()
        || cluster.getFailures().listFailures().stream()
            .anyMatch(
                failure ->
                    failure.node == node
                        && failure.startNanos <= successor.startNanos
                        && failure.endNanos >= loss.origin().stateNanos);
  }

  private boolean isOnlyPlanned(long stopNanos) {
    return truth.isOnlyPlanned(
        context.getMeasurement().getLookBackNanos(stopNanos), stopNanos + MOVE_NANOS);
  }

  private boolean hasTarget(long stopNanos) {
    return truth.hasLastingMember(stopNanos - Limits.SECOND, stopNanos + TARGET_NANOS);
  }

  /**
   * Returns the first activation since the stop; under {@code available} a duplicate may lie
   * between.
   */
  private @Nullable Activation findSuccessor(Activation origin) {
    Activation successor = null;
    for (Activation newer = names.findNewest(origin.nameId);
        newer != null && newer != origin;
        newer = newer.previous) {
      boolean isLater =
          newer.startNanos
                  + context.getLimits().getClockErrorNanos(newer.getHost(), origin.getHost())
              >= origin.stateNanos;
      successor = isLater ? newer : successor;
    }
    return successor;
  }

  private void report(Activation origin, String problem) {
    violations.addForName(
        "S6",
        origin.stateNanos,
        origin.getHost(),
        origin.getName(),
        "in a planned move, activation=%s of name=%s %s",
        origin,
        origin.getName(),
        problem);
  }
}
