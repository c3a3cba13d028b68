package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.verify.trace.Records;
import io.kinetra.verify.trace.RequestResult;
import io.kinetra.verify.trace.WorkloadNames;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * That names answer, for one shard of them. P4: a name whose host is healthy does not fail for its
 * healthy callers for more than 15 s. P5: once the cluster has settled, no call fails. Overload
 * excuses both, so the findings are judged when the run ends. It also measures the failover time.
 */
final class AvailabilityChecker {
  /** A name counts as in demand while its failed calls are at most this far apart. */
  private static final long DEMAND_NANOS = 3 * Limits.SECOND;

  /**
   * An answer later than this after the last failure measures the callers' rate, not the failover.
   */
  private static final long RETRY_NANOS = Limits.SECOND / 2;

  /** A fault this soon after the start of a call may have hit it in flight. */
  private static final long FLIGHT_NANOS = Limits.SECOND;

  /**
   * From this long after an eviction, a later fault is the cause of new failures of the host's
   * names.
   */
  private static final long AFTERMATH_NANOS = 5 * Limits.SECOND;

  /**
   * A failure that violates {@code invariant} unless the cluster was overloaded from {@code
   * startNanos} to {@code timeNanos}.
   */
  record Finding(
      String invariant, long startNanos, long timeNanos, int node, String name, String message) {}

  /** Consecutive failed calls to one name. */
  private static final class Outage {
    long faultNanos;
    long lastNanos;
    @Nullable Activation owner;
    int ownerHandledCount;
    long unroutableNanos = Limits.NEVER;
  }

  private final CheckContext context;
  private final GroundTruth truth;
  private final ViewHistory views;
  private final NameTable names;
  private final Long2ObjectLinkedOpenHashMap<Outage> outages = new Long2ObjectLinkedOpenHashMap<>();
  private final List<Finding> findings = new ArrayList<>();
  private long lastFindingSecond = -1;
  private long failoverNanos;

  AvailabilityChecker(CheckContext context, GroundTruth truth, ViewHistory views, NameTable names) {
    this.context = context;
    this.truth = truth;
    this.views = views;
    this.names = names;
  }

  void onCall(NameEvent.Call call) {
    Activation newest = names.findNewest(call.nameId());
    if (call.result() != RequestResult.OK) {
      checkSettled(call, newest);
    }
    if (!call.isLeased()
        || !context.getMeasurement().contains(call.startNanos())
        || !truth.holdsThroughout(
            call.startNanos(),
            call.timeNanos(),
            situation -> situation.healthy().get(call.node()))) {
      return;
    }
    Outage outage = findOutage(call.nameId(), call.timeNanos());
    boolean isContinued =
        outage != null
            && outage.faultNanos != Limits.NEVER
            && outage.owner == newest
            && (newest == null || newest.handledCount == outage.ownerHandledCount);
    long faultNanos = outage != null && isContinued ? outage.faultNanos : findFault(newest, call);
    // A request that timed out shows only that the name did not answer when it was sent.
    noteUnanswered(
        faultNanos, call.result() == RequestResult.UNKNOWN ? call.startNanos() : call.timeNanos());
    if (call.result() == RequestResult.OK) {
      return;
    }
    if (outage == null) {
      outage = new Outage();
    }
    if (outage.owner != newest
        || (newest != null && newest.handledCount != outage.ownerHandledCount)) {
      outage.owner = newest;
      outage.ownerHandledCount = newest == null ? 0 : newest.handledCount;
      outage.unroutableNanos = Limits.NEVER;
    }
    outage.faultNanos = faultNanos;
    outage.lastNanos = call.timeNanos();
    outages.putAndMoveToLast(call.nameId(), outage);
    checkRoutable(call, outage, newest);
  }

  /** Runs when an activation of the name has started or resumed, or a lookup has found it. */
  void onAnswer(long nameId, long nowNanos, boolean isNewlyRunning) {
    Outage outage = findOutage(nameId, nowNanos);
    if (outage != null) {
      if (isNewlyRunning && nowNanos - outage.lastNanos <= RETRY_NANOS) {
        noteUnanswered(outage.faultNanos, nowNanos);
      }
      outages.remove(nameId);
    }
  }

  void expire(long nowNanos) {
    while (!outages.isEmpty() && findOutage(outages.firstLongKey(), nowNanos) == null) {
      outages.removeFirst();
    }
  }

  long getFailoverNanos() {
    return failoverNanos;
  }

  List<Finding> getFindings() {
    return findings;
  }

  private @Nullable Outage findOutage(long nameId, long nowNanos) {
    Outage outage = outages.get(nameId);
    return outage != null && nowNanos - outage.lastNanos <= DEMAND_NANOS ? outage : null;
  }

  private void noteUnanswered(long faultNanos, long timeNanos) {
    if (faultNanos != Limits.NEVER && context.getMeasurement().hasStarted(faultNanos)) {
      failoverNanos = Math.max(failoverNanos, timeNanos - faultNanos);
    }
  }

  /** Returns the time of the fault that made a call fail, or {@link Limits#NEVER} if none did. */
  private long findFault(@Nullable Activation newest, NameEvent.Call call) {
    long timeNanos = Math.min(call.timeNanos(), call.startNanos() + FLIGHT_NANOS);
    boolean isReplacement =
        newest != null
            && newest.state == ActorEvent.STARTED
            && newest.stateNanos > call.startNanos();
    Activation owner = newest != null && isReplacement ? newest.previous : newest;
    if (owner != null && !owner.hasEnded() && !isRecovered(owner, timeNanos)) {
      if (owner.process.getEndNanos() <= timeNanos) {
        return owner.process.getEndNanos();
      }
      if (owner.process.isObserved(timeNanos)
          && !truth.getSituation(timeNanos).healthy().get(owner.getHost())) {
        return truth.findLastDisturbance(truth.findUnhealthyStart(owner.getHost(), timeNanos));
      }
    }
    // While loss or delay lasts, a slow or failed call to a running actor shows the link, not a
    // failover.
    boolean isServed =
        call.result() == RequestResult.OK
            || (newest != null && newest.isRunning(call.startNanos()));
    if (truth.isSettled(timeNanos)
        || (isServed && !truth.getSituation(call.startNanos()).network().isPerfect())) {
      return Limits.NEVER;
    }
    return truth.findLastDisturbance(timeNanos);
  }

  private boolean isRecovered(Activation owner, long timeNanos) {
    long removalNanos = views.getRemovalNanos(owner.getHost(), owner.generation);
    return timeNanos - AFTERMATH_NANOS >= removalNanos
        && (truth.findLastDisturbance(timeNanos) > removalNanos || truth.isSettled(timeNanos));
  }

  private void checkRoutable(NameEvent.Call call, Outage outage, @Nullable Activation owner) {
    if (owner == null
        || !owner.isRunning(call.timeNanos())
        || !truth.getSituation(call.timeNanos()).network().canReach(call.node(), owner.getHost())) {
      return;
    }
    outage.unroutableNanos = Math.min(outage.unroutableNanos, call.timeNanos());
    long startNanos = outage.unroutableNanos;
    if (call.startNanos() - startNanos > Limits.UNROUTABLE_NANOS) {
      outage.unroutableNanos = Limits.NEVER;
      Predicate<Situation> isRoutable =
          situation ->
              situation.healthy().get(owner.getHost())
                  && situation.healthy().get(call.node())
                  && situation.network().canReach(call.node(), owner.getHost())
                  && !situation.network().isSlow(owner.getHost())
                  && (context.getManifest().isExclusive() || situation.core().get(call.node()));
      if (truth.holdsThroughout(startNanos, call.timeNanos(), isRoutable)) {
        addFinding(
            "P4",
            startNanos,
            call,
            "every call since time_ns="
                + startNanos
                + " had failed although activation="
                + owner
                + " ran on a healthy host");
      }
    }
  }

  private void checkSettled(NameEvent.Call call, @Nullable Activation newest) {
    long disturbanceNanos =
        truth.findLastDisturbance(call.timeNanos() + context.getLimits().handoffNanos());
    Situation situation = truth.getSituation(call.startNanos());
    // A call may race with the end of the name's activation.
    boolean isRacing =
        newest != null
            && (isEndingSince(newest, call)
                || (newest.previous != null && isEndingSince(newest.previous, call)));
    if (call.startNanos() - disturbanceNanos >= Limits.CONVERGENCE_NANOS
        && situation.core().get(call.node())
        && situation.network().isPerfect()
        && !isRacing
        && !context.getMeasurement().hasEnded(call.timeNanos())
        && call.timeNanos() / Limits.SECOND != lastFindingSecond) {
      lastFindingSecond = call.timeNanos() / Limits.SECOND;
      addFinding(
          "P5",
          call.startNanos(),
          call,
          "the last fault had been over 30 s before, at time_ns=" + disturbanceNanos);
    }
  }

  private static boolean isEndingSince(Activation activation, NameEvent.Call call) {
    return activation.state == ActorEvent.STOPPED
        && activation.stateNanos > call.startNanos() - Limits.SECOND;
  }

  private void addFinding(String invariant, long startNanos, NameEvent.Call call, String context) {
    String name = WorkloadNames.format(call.nameId());
    String result = Records.formatConstant(call.refusal() != null ? call.refusal() : call.result());
    findings.add(
        new Finding(
            invariant,
            startNanos,
            call.timeNanos(),
            call.node(),
            name,
            "name="
                + name
                + " did not answer node="
                + call.node()
                + " ("
                + result
                + "); "
                + context));
  }
}
