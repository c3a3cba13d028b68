package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * S1, S4 and the durability part of P4, for one shard of names. Under the exclusive policy, two
 * activations of a name never run at once, fencing tokens increase, a name moves only after its
 * release or its host's eviction, and an activation whose name has had another owner never resumes.
 * Under the available policy, overlaps are only counted.
 */
final class OwnershipChecker {
  /**
   * The time within which a data loop that adopts a generation suspends the earlier one's actors.
   */
  private static final long SUSPENSION_NANOS = Limits.SECOND;

  /**
   * A start or resume while the data loop of {@code rival} was in a turn of an ended generation.
   */
  private record BlockedRival(NameEvent.Transition transition, Activation rival, long timeNanos) {}

  private final List<BlockedRival> blockedRivals = new ArrayList<>();
  private final boolean isReplay;
  private final boolean isExclusive;
  private final Limits limits;
  private final GroundTruth truth;
  private final NameTable names;
  private final DuplicateChecker duplicates;
  private final ReleaseOrder releases;
  private final Violations violations;
  private final List<Activation> newlySuperseded = new ArrayList<>();
  private final long[] transitionCounts = new long[ActorEvent.values().length];
  private long lostUntakenCount;

  OwnershipChecker(
      CheckContext context,
      GroundTruth truth,
      NameTable names,
      DuplicateChecker duplicates,
      ReleaseOrder releases,
      Violations violations) {
    isExclusive = context.getManifest().isExclusive();
    isReplay = context.getManifest().transport().equals(RunManifest.REPLAY);
    limits = context.getLimits();
    this.truth = truth;
    this.names = names;
    this.duplicates = duplicates;
    this.releases = releases;
    this.violations = violations;
  }

  /** Runs when the name table has applied the transition. */
  void onTransition(NameEvent.Transition transition) {
    Activation activation = transition.activation();
    transitionCounts[transition.event().ordinal()]++;
    if (transition.event() == ActorEvent.STARTED) {
      releases.onStart(activation);
      supersedePredecessors(transition.timeNanos(), activation);
      if (activation.supersededNanos != Limits.NEVER) {
        newlySuperseded.add(activation);
      }
    } else if (transition.event() == ActorEvent.RESUMED
        && isExclusive
        && activation.supersededNanos != Limits.NEVER) {
      report(
          "S4",
          transition.timeNanos(),
          activation,
          "resumed although another activation had started at time_ns="
              + activation.supersededNanos);
    } else if (transition.event() == ActorEvent.LOST && !hasRival(activation)) {
      lostUntakenCount++;
    }
  }

  /** Runs once the clock error has passed since the transition, so that its causes are known. */
  void checkTransition(NameEvent.Transition transition, long nowNanos) {
    Activation activation = transition.activation();
    if (transition.event() == ActorEvent.LOST) {
      if (isExclusive
          && activation.process.isObserved(nowNanos)
          && !truth.isRemoved(activation.getHost(), activation.generation, nowNanos)) {
        report(
            "P4",
            transition.timeNanos(),
            activation,
            "lost although its generation=" + activation.generation + " had not been evicted");
      }
      return;
    }
    forEachRival(transition, other -> checkPair(transition, other, nowNanos));
    if (isExclusive && limits.clockErrorNanos() > 0 && transition.event() == ActorEvent.STARTED) {
      // Another clock can put the successor's start first, and that is not checked if it is the
      // first.
      for (Activation newer = names.findNewest(activation.nameId);
          newer != null && newer != activation;
          newer = newer.previous) {
        if (newer.previous == activation && newer.startNanos <= activation.startNanos) {
          checkOrder(activation, newer);
        }
      }
      if (activation.previous != null) {
        checkOrder(activation.previous, activation);
      }
    }
  }

  /** Within the clock error, only the causal order shows whether two activations overlapped. */
  private void checkOrder(Activation earlier, Activation later) {
    long errorNanos = limits.getClockErrorNanos(earlier.getHost(), later.getHost());
    if (errorNanos > 0
        && earlier.wasRunning(later.startNanos - errorNanos)
        && !earlier.wasRunning(later.startNanos + errorNanos)
        && !releases.isOrdered(earlier, later)) {
      addUndecidedOverlap(
          later,
          earlier,
          "the clocks of the two differ by up to error_ns="
              + errorNanos
              + ", and no recorded release orders them");
    }
  }

  private void addUndecidedOverlap(Activation activation, Activation other, String cause) {
    violations.addUndecidedCheck(
        ("activation=" + activation + " of name=" + activation.getName())
            + (" at time_ns=" + activation.startNanos)
            + (" may overlap activation=" + other + " (S1): " + cause));
  }

  /** Runs after all events at the time of a start or resume, which one clock orders exactly. */
  void checkOverlapsOnOneClock(NameEvent.Transition transition) {
    forEachRival(
        transition,
        other -> {
          if (limits.getClockErrorNanos(transition.node(), other.getHost()) == 0
              && other.isRunning(transition.timeNanos())) {
            checkPair(transition, other, transition.timeNanos());
          }
        });
  }

  private void forEachRival(NameEvent.Transition transition, Consumer<Activation> consumer) {
    Activation activation = transition.activation();
    for (Activation other = names.findNewest(activation.nameId);
        other != null;
        other = other.findPreviousUnended()) {
      // One node can resume an actor, stop it and start its successor on one clock reading.
      boolean isLaterSuccessor = other.previous == activation && activation.hasEndedBeforeSuccessor;
      if (other != activation
          && !isLaterSuccessor
          && !isEarlySuccessor(activation, other)
          && !other.hasEnded()
          && other.stateNanos <= transition.timeNanos()) {
        consumer.accept(other);
      }
    }
  }

  /** Passes the activations that were superseded since the last call to {@code target}. */
  void drainSuperseded(SupersededActivations target) {
    newlySuperseded.forEach(target::add);
    newlySuperseded.clear();
  }

  long getTransitionCount(ActorEvent event) {
    return transitionCounts[event.ordinal()];
  }

  long getLostUntakenCount() {
    return lostUntakenCount;
  }

  /**
   * Returns whether the whole life of {@code activation} is within the clock error after {@code
   * other} began.
   */
  private boolean isEarlySuccessor(Activation activation, Activation other) {
    return other.fencingToken > activation.fencingToken
        && activation.supersededNanos <= activation.startNanos
        && activation.hasEnded()
        && activation.stateNanos < other.startNanos + names.getOrderErrorNanos(activation, other);
  }

  private void checkPair(NameEvent.Transition transition, Activation other, long nowNanos) {
    Activation activation = transition.activation();
    if (isExclusive && other.process.isUnflushed(transition.timeNanos())) {
      if (other.isRunning(nowNanos) || isUnreleased(transition, other, nowNanos)) {
        addUndecidedOverlap(
            activation, other, "its stop may be missing from the last second of its recording");
      }
      return;
    }
    LoopGenerations.Lease lease =
        other.process.getGenerations().classifyLease(other.generation, nowNanos);
    boolean isRunning = other.isRunning(nowNanos);
    if (isExclusive && isRunning && lease == LoopGenerations.Lease.DOES_NOT_APPLY) {
      blockedRivals.add(new BlockedRival(transition, other, nowNanos));
      isRunning = false;
    }
    if (isExclusive && isRunning && isReplay && lease == LoopGenerations.Lease.UNKNOWN) {
      addUndecidedOverlap(
          activation,
          other,
          "its node was admitted again, and the generation of that node's turns is unrecorded");
    } else if (isRunning) {
      if (duplicates.addOverlap(transition.timeNanos(), activation, other) && isExclusive) {
        reportOverlap(transition, other, "had been running since time_ns=" + other.stateNanos);
      }
    } else if (isExclusive && isUnreleased(transition, other, nowNanos)) {
      report(
          "P4",
          transition.timeNanos(),
          activation,
          "started although activation="
              + other
              + " had not been released and its generation="
              + other.generation
              + " had not been evicted");
    }
  }

  /**
   * Requires that each rival in a blocked data loop stopped running when that loop continued.
   * {@link HostChecker} requires that it handled nothing until then.
   */
  void finish(long endNanos) {
    for (BlockedRival blocked : blockedRivals) {
      Activation rival = blocked.rival();
      long adoptionNanos =
          rival.process.getGenerations().findNextAdoptionNanos(blocked.timeNanos());
      if (adoptionNanos < endNanos - SUSPENSION_NANOS
          && rival.wasRunning(adoptionNanos + SUSPENSION_NANOS)) {
        reportOverlap(
            blocked.transition(),
            rival,
            "was running, and its node's next generation kept it at time_ns=" + adoptionNanos);
      }
    }
  }

  private void reportOverlap(NameEvent.Transition transition, Activation other, String detail) {
    report(
        "S1",
        transition.timeNanos(),
        transition.activation(),
        Records.formatConstant(transition.event()) + " while activation=" + other + " " + detail);
  }

  /** Returns whether {@code transition} is a start while {@code other} still had the name. */
  private boolean isUnreleased(NameEvent.Transition transition, Activation other, long nowNanos) {
    return transition.event() == ActorEvent.STARTED
        && other.process.isObserved(nowNanos)
        && !truth.isRemoved(other.getHost(), other.generation, nowNanos);
  }

  private void supersedePredecessors(long nowNanos, Activation successor) {
    for (Activation other = successor.previous;
        other != null && other.supersededNanos == Limits.NEVER;
        other = other.previous) {
      other.markSuperseded(successor);
      other.hasEndedBeforeSuccessor = other.hasEnded();
      if (isExclusive) {
        newlySuperseded.add(other);
        if (successor.fencingToken <= other.fencingToken) {
          report(
              "S1",
              nowNanos,
              successor,
              "has a fencing token that is not above that of its predecessor=" + other);
        }
      }
    }
  }

  private boolean hasRival(Activation activation) {
    return activation.supersededNanos != Limits.NEVER
        || (activation.previous != null && duplicates.hasOverlap(activation));
  }

  private void report(String invariant, long timeNanos, Activation activation, String problem) {
    violations.addForName(
        invariant,
        timeNanos,
        activation.getHost(),
        activation.getName(),
        "activation=%s of name=%s %s",
        activation,
        activation.getName(),
        problem);
  }
}
