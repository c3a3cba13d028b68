package io.kinetra.verify.check;

import io.kinetra.trace.Records;
import io.kinetra.trace.RequestResult;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.report.Violations;
import java.util.BitSet;

/**
 * P4, for lookups: one returns the current owner or fails. It never returns an incarnation that the
 * caller knows is dead or an owner replaced before it began, and never reports a held name as free.
 */
final class LookupChecker {
  private final CheckContext context;
  private final GroundTruth truth;
  private final NameTable names;
  private final Violations violations;

  LookupChecker(CheckContext context, GroundTruth truth, NameTable names, Violations violations) {
    this.context = context;
    this.truth = truth;
    this.names = names;
    this.violations = violations;
  }

  /** Checks the result against the caller's own table, which only the node stage has. */
  static void checkCallerKnowledge(
      long nowNanos,
      int caller,
      Records.Lookup lookup,
      FinalityChecker finality,
      Violations violations) {
    if (lookup.result() == RequestResult.OK
        && finality.isKnownDead(
            nowNanos, lookup.host(), lookup.generation(), lookup.refutation(), true)) {
      report(
          violations,
          new NameEvent.Answer(nowNanos, caller, lookup),
          "owner="
              + lookup.host()
              + " incarnation=("
              + lookup.generation()
              + ", "
              + lookup.refutation()
              + "), which the caller knew to be dead");
    }
  }

  /** Runs once the clock error has passed since the lookup ended. */
  void check(NameEvent.Answer answer, long nowNanos) {
    Records.Lookup lookup = answer.lookup();

    if (lookup.result() == RequestResult.OK) {
      checkOwner(answer);
      return;
    }
    Activation newest = names.findNewest(lookup.nameId());
    if (newest != null
        && isBeforeLookup(newest.stateNanos, newest.getHost(), answer)
        && mustBeFound(newest, answer.node(), nowNanos)) {
      report(
          violations,
          answer,
          "not_found, although activation=" + newest + " held the name throughout");
    }
  }

  private boolean mustBeFound(Activation holder, int caller, long nowNanos) {
    if (context.getManifest().isExclusive()) {
      return !holder.hasEnded()
          && holder.process.isObserved(nowNanos)
          && !truth.isRemoved(holder.getHost(), holder.generation, nowNanos);
    }
    // Under the available policy each side evicts by itself and cannot know the names of another.
    BitSet core = truth.getSituation(nowNanos).core();
    return holder.isRunning(nowNanos)
        && truth.isSettled(nowNanos)
        && core.get(caller)
        && core.get(holder.getHost());
  }

  private boolean isBeforeLookup(long timeNanos, int node, NameEvent.Answer answer) {
    return timeNanos
        < answer.lookup().startNanos()
            - context.getLimits().getClockErrorNanos(node, answer.node());
  }

  private void checkOwner(NameEvent.Answer answer) {
    Records.Lookup lookup = answer.lookup();
    Activation owner = names.find(lookup.nameId(), lookup.host(), lookup.fencingToken());
    if (owner == null) {
      if (!context.hasGap(lookup.host())
          && answer.timeNanos() - lookup.startNanos() < NameTable.RETENTION_NANOS) {
        report(
            violations,
            answer,
            "activation="
                + Records.formatActivation(lookup.host(), lookup.fencingToken())
                + ", which had not started under that name or had ended long before");
      }
    } else if (context.getManifest().isExclusive()
        && isBeforeLookup(owner.supersededNanos, owner.successorHost, answer)) {
      report(
          violations,
          answer,
          "activation=" + owner + ", which had been replaced at time_ns=" + owner.supersededNanos);
    } else if (owner.hasEnded() && isBeforeLookup(owner.stateNanos, owner.getHost(), answer)) {
      report(
          violations,
          answer,
          "activation=" + owner + ", which had ended at time_ns=" + owner.stateNanos);
    }
  }

  private static void report(Violations violations, NameEvent.Answer answer, String result) {
    String name = WorkloadNames.format(answer.lookup().nameId());
    violations.addForName(
        "P4",
        answer.timeNanos(),
        answer.node(),
        name,
        "the lookup of name=%s that node=%d began at time_ns=%d returned %s",
        name,
        answer.node(),
        answer.lookup().startNanos(),
        result);
  }
}
