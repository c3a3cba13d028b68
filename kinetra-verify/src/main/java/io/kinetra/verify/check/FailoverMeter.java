package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.RequestResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Measures, for one shard of names, the longest time from a fault until a name answers again. */
final class FailoverMeter {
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

  /** Consecutive failed calls to one name. */
  private static final class Outage {
    long faultNanos;
    long lastNanos;
    @Nullable Activation owner;
    int ownerHandledCount;
  }

  private final CheckContext context;
  private final GroundTruth truth;
  private final ViewHistory views;
  private final NameTable names;
  private final Long2ObjectLinkedOpenHashMap<Outage> outages = new Long2ObjectLinkedOpenHashMap<>();

  private long failoverNanos;

  FailoverMeter(CheckContext context, GroundTruth truth, ViewHistory views, NameTable names) {
    this.context = context;
    this.truth = truth;
    this.views = views;
    this.names = names;
  }

  void onCall(NameEvent.Call call) {
    Activation newest = names.findNewest(call.nameId());
    if (!call.isLeased()
        || call.refusal() == Refusal.OVERLOADED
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
    outage.owner = newest;
    outage.ownerHandledCount = newest == null ? 0 : newest.handledCount;
    outage.faultNanos = faultNanos;
    outage.lastNanos = call.timeNanos();
    outages.putAndMoveToLast(call.nameId(), outage);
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
}
