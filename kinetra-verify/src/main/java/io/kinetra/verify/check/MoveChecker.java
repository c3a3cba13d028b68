package io.kinetra.verify.check;

import io.kinetra.api.StopReason;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.report.Violations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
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

  /** A state that did not arrive by {@code dueNanos}. */
  private record Loss(
      Activation origin, @Nullable Activation successor, long dueNanos, String problem) {}

  /** A move that is complete at {@code dueNanos}, unless it has to wait for the store. */
  private record Move(Activation origin, long dueNanos) {}

  private final CheckContext context;
  private final ClusterStage cluster;
  private final GroundTruth truth;
  private final NameTable names;
  private final StoreWaits storeWaits;
  private final ReplicaChecker replicas;
  private final Violations violations;
  private final ArrayDeque<Move> moves = new ArrayDeque<>();
  private final List<Move> waitingMoves = new ArrayList<>();
  private final List<Loss> losses = new ArrayList<>();

  /** The moves of a finished actor's last write, whose state only the next start shows. */
  private final List<Loss> undecodedMoves = new ArrayList<>();

  private long moveCount;

  MoveChecker(
      CheckContext context,
      ClusterStage cluster,
      NameTable names,
      StoreWaits storeWaits,
      ReplicaChecker replicas,
      Violations violations) {
    this.replicas = replicas;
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
      moves.add(new Move(transition.activation(), transition.timeNanos() + MOVE_NANOS));
    }
  }

  /** Checks the moves that must be complete at {@code nowNanos}. */
  void check(long nowNanos) {
    while (!moves.isEmpty() && moves.getFirst().dueNanos() < nowNanos) {
      waitingMoves.add(moves.removeFirst());
    }
    waitingMoves.removeIf(
        move -> {
          long dueNanos = findDueNanos(move);
          if (dueNanos < nowNanos) {
            checkMove(move.origin(), dueNanos);
          }
          return dueNanos < nowNanos;
        });
  }

  long getMoveCount() {
    return moveCount;
  }

  /** Checks the lost states, now that all faults are known. */
  void finish() {
    Disturbances disturbances = new Disturbances(context, cluster);
    undecodedMoves.stream().filter(move -> hasOlderNextStart(move.origin())).forEach(losses::add);
    for (Loss loss : losses) {
      if (!isExplained(loss, disturbances)) {
        moveCount++;
        report(loss.origin(), loss.problem());
      }
    }
    if (!waitingMoves.isEmpty()) {
      violations.addUndecidedCheck(
          "S6: the run ended while a moved state waited for the store; end the stall 10 s earlier");
    }
  }

  /** A state that has not arrived, and needs a stalled store, gets its time after that stall. */
  private long findDueNanos(Move move) {
    Activation successor = findSuccessor(move.origin());
    long dueNanos = move.dueNanos();
    if (successor != null && successor.inheritedCount != Activation.NOT_INHERITED) {
      return dueNanos;
    }
    for (long endNanos = storeWaits.findWaitEndNanos(move.origin(), dueNanos);
        endNanos > dueNanos - MOVE_NANOS;
        endNanos = storeWaits.findWaitEndNanos(move.origin(), dueNanos)) {
      if (endNanos == Limits.NEVER) {
        return Limits.NEVER;
      }
      dueNanos = endNanos + MOVE_NANOS;
    }
    return dueNanos;
  }

  private void checkMove(Activation origin, long dueNanos) {
    Activation successor = findSuccessor(origin);
    if (origin.stopReason == StopReason.MIGRATED && !context.getAssumedNodes().isEmpty()) {
      return; // The successor may run on a machine whose events are not checked.
    }
    if (hasNoState(origin) && replicas.hasBeenLostSince(origin.nameId, origin.startNanos)) {
      return; // It refused a lost name, whose loss S11 checks.
    }
    long expectedCount = Math.max(0, origin.inheritedCount) + origin.handledCount;
    if (origin.stopReason == StopReason.SHUTDOWN) {
      losses.add(
          new Loss(
              origin,
              null,
              origin.stateNanos,
              "was shut down, although another node could have taken it"));
    } else if (successor != null && hasFinishedWithState(origin, successor)) {
      if (origin != findWriter(origin)) {
        String problem = "handed over a last write, but the next start had an older state";
        undecodedMoves.add(new Loss(origin, successor, dueNanos, problem));
      }
      moveCount += isOnlyPlanned(origin.stateNanos) && hasTarget(origin.stateNanos) ? 1 : 0;
    } else if (successor == null || successor.inheritedCount == Activation.NOT_INHERITED) {
      losses.add(
          new Loss(
              origin,
              successor,
              dueNanos,
              "handed over its state, but no activation began with it"));
    } else if (origin.handledCount > 0 && successor.inheritedCount != expectedCount) {
      String problem =
          ("had counted " + expectedCount + " messages")
              + (", but activation=" + successor + " began with " + successor.inheritedCount);
      losses.add(new Loss(origin, successor, dueNanos, problem));
    } else if (isOnlyPlanned(origin.stateNanos) && hasTarget(origin.stateNanos)) {
      moveCount++;
    }
  }

  /**
   * Returns whether the move has overtaken the actor's own stop, and {@code successor} has finished
   * it with exactly its last state. Such a successor runs no {@code onStart}, and may move too. If
   * that stop had already ended the actor, only its row's last write moves. No activation then
   * decodes the state, so {@link #hasOlderNextStart} checks it.
   */
  private boolean hasFinishedWithState(Activation origin, Activation successor) {
    Activation writer = findWriter(origin);
    return writer != null
        && writer.finalVersion != null
        && hasNoState(successor)
        && successor.stopReason == StopReason.FINISHED
        && (writer.stopReason == StopReason.FINISHED
            || successor.process.getDormantRestores().hasRestored(successor, writer.finalVersion));
  }

  /** Returns whether the name has started again, unannounced, behind its writer's last state. */
  private boolean hasOlderNextStart(Activation origin) {
    Activation writer = findWriter(origin);
    if (writer == null || writer.finalVersion == null) {
      return false;
    }
    ReplicaStep start = replicas.findNextStart(origin.nameId, writer.fencingToken);
    return start != null
        && start.version().isBehind(writer.finalVersion)
        && !replicas.hasBeenLostSince(origin.nameId, origin.startNanos);
  }

  /** Returns the latest activation up to {@code origin} that did not move without a state. */
  private @Nullable Activation findWriter(Activation origin) {
    Activation writer = origin;
    while (writer != null && hasMovedWithoutState(writer)) {
      writer = writer.previous;
    }
    return writer;
  }

  /**
   * An earlier fault counts only at the source. Any node may have been the target, so that its
   * fault counts while the state was in transit, unless the successor started at once.
   */
  private boolean isExplained(Loss loss, Disturbances disturbances) {
    long stopNanos = loss.origin().stateNanos;
    long lookBackNanos = context.getMeasurement().getLookBackNanos(stopNanos);
    Activation successor = loss.successor();
    long transitEndNanos =
        successor == null ? loss.dueNanos() : Math.min(loss.dueNanos(), successor.startNanos);
    // A replicated actor gets its state after its start, when the move's path is known.
    boolean awaitsState = successor != null && hasNoState(successor);
    long endNanos = awaitsState ? loss.dueNanos() : transitEndNanos;
    if (!hasTarget(stopNanos)) {
      return true;
    }
    return !truth.isOnlyPlanned(lookBackNanos, Math.max(endNanos, stopNanos + MOVE_NANOS))
        && (disturbances.findImpairedNodes(stopNanos, transitEndNanos).stream()
                .anyMatch(node -> mayHaveHeldState(node, loss))
            || (awaitsState
                && disturbances.findImpairedNodes(stopNanos, endNanos).intersects(findPath(loss)))
            || !truth.holdsThroughout(
                stopNanos - Disturbances.AFTERMATH_NANOS, endNanos, Situation::isCoreReliable)
            || disturbances
                .findImpairedNodes(lookBackNanos, stopNanos)
                .get(loss.origin().getHost()));
  }

  /** Returns the hosts of the origin, the successor and the activations between them. */
  private static BitSet findPath(Loss loss) {
    BitSet nodes = new BitSet();
    nodes.set(loss.origin().getHost());
    for (Activation activation = loss.successor();
        activation != null && activation != loss.origin();
        activation = activation.previous) {
      nodes.set(activation.getHost());
    }
    return nodes;
  }

  /** Only its eviction releases the name from another target before the move times out. */
  private boolean mayHaveHeldState(int node, Loss loss) {
    Activation successor = loss.successor();
    return successor == null
        || mayBeOnRoute(node, loss.origin(), successor)
        || cluster.getFailures().listFailures().stream()
            .anyMatch(
                failure ->
                    failure.node == node
                        && failure.startNanos <= successor.startNanos
                        && failure.endNanos >= loss.origin().stateNanos);
  }

  /** Returns whether a hop has {@code node} as a host, or was slow enough to have tried it. */
  private boolean mayBeOnRoute(int node, Activation origin, Activation successor) {
    Activation target = successor;
    for (Activation source = successor.previous;
        source != null && source != origin;
        source = source.previous) {
      if (hasMovedWithoutState(source)) {
        if (node == target.getHost() || !source.hasMovedDirectlyTo(target)) {
          return true;
        }
        target = source;
      }
    }
    return node == target.getHost()
        || node == origin.getHost()
        || !origin.hasMovedDirectlyTo(target);
  }

  private boolean hasMovedWithoutState(Activation activation) {
    return hasNoState(activation) && activation.stopReason == StopReason.MIGRATED;
  }

  /** Returns whether a replicated actor has neither reported its state nor handled a message. */
  private boolean hasNoState(Activation activation) {
    return context.getManifest().checks().isReplicated()
        && activation.inheritedCount == Activation.NOT_INHERITED
        && activation.handledCount == 0;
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
      // A replicated actor can move on before it has its state.
      boolean isPassedOver = successor != null && hasMovedWithoutState(newer);
      successor = isLater && !isPassedOver ? newer : successor;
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
