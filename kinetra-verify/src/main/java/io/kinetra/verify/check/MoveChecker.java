package io.kinetra.verify.check;

import io.kinetra.api.StopReason;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violations;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * S6, for the state of one shard's session actors: unless a fault interferes, an actor that its
 * node stops continues elsewhere with all of its state. {@link CallJudge} covers the requests.
 */
final class MoveChecker {
  /** The time after its stop by which an actor must have started again. */
  private static final long MOVE_NANOS = 10 * Limits.SECOND;

  /**
   * A node that is no leaver and stays in the quorum for this long after a stop could have taken
   * the actor.
   */
  private static final long TARGET_NANOS = 5 * Limits.SECOND;

  private final CheckContext context;
  private final GroundTruth truth;
  private final NameTable names;
  private final Violations violations;
  private final ArrayDeque<Activation> stopped = new ArrayDeque<>();
  private long moveCount;

  MoveChecker(CheckContext context, GroundTruth truth, NameTable names, Violations violations) {
    this.context = context;
    this.truth = truth;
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

  /** Judges the moves that must be complete at {@code nowNanos}. */
  void check(long nowNanos) {
    while (!stopped.isEmpty() && stopped.getFirst().stateNanos + MOVE_NANOS < nowNanos) {
      judge(stopped.removeFirst());
    }
  }

  long getMoveCount() {
    return moveCount;
  }

  private void judge(Activation origin) {
    long stopNanos = origin.stateNanos;
    if (!truth.isOnlyPlanned(
            context.getMeasurement().getLookBackNanos(stopNanos), stopNanos + MOVE_NANOS)
        || !truth.hasLastingMember(stopNanos - Limits.SECOND, stopNanos + TARGET_NANOS)) {
      return;
    }
    Activation successor = findSuccessor(origin);

    if (origin.stopReason == StopReason.MIGRATED && !context.getAssumedNodes().isEmpty()) {
      return; // The successor may run on a machine whose events are not checked.
    }
    moveCount++;
    long expectedCount = Math.max(0, origin.inheritedCount) + origin.handledCount;
    if (origin.stopReason == StopReason.SHUTDOWN) {
      report(origin, "was shut down, although another node could have taken it");
    } else if (successor == null || successor.inheritedCount == Activation.NOT_INHERITED) {
      report(origin, "handed over its state, but no activation began with it");
    } else if (origin.handledCount > 0 && successor.inheritedCount != expectedCount) {
      report(
          origin,
          "had counted "
              + expectedCount
              + " messages, but activation="
              + successor
              + " began with "
              + successor.inheritedCount);
    }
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
