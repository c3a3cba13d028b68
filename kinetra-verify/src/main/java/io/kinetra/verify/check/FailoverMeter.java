package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.trace.RequestResult;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.HostChanges;
import io.kinetra.verify.model.HostChanges.Loss;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Attributes the failed and slow calls to one shard of names to the losses of their hosts, for the
 * figure of {@link FailoverGaps} and the verdict of {@link FailoverChecker}.
 */
final class FailoverMeter {
  /** A name counts as in demand while its failed calls are at most this far apart. */
  static final long DEMAND_NANOS = 3 * Limits.SECOND;

  /** An answer later than this after the last failure measures the callers' rate. */
  static final long RETRY_NANOS = Limits.SECOND / 2;

  /** For this long after an eviction, a call waits for the failover instead of being refused. */
  private static final long HOLD_NANOS = Limits.SECOND;

  /** From this long after an eviction, a later fault is the cause of new failures. */
  private static final long AFTERMATH_NANOS = 5 * Limits.SECOND;

  /** Consecutive failed calls to one name. */
  private record Outage(Loss loss, long hostKey, long lastNanos, boolean hasOtherCause) {}

  private final Measurement measurement;
  private final GroundTruth truth;
  private final HostChanges changes;
  private final FailoverGaps gaps;
  private final FailoverChecker checker;
  private final NameHosts hosts;
  private final Long2ObjectLinkedOpenHashMap<Outage> outages = new Long2ObjectLinkedOpenHashMap<>();

  /** By the time of a loss, the last time at which one of its names did not answer. */
  private final Long2LongOpenHashMap unansweredNanos = new Long2LongOpenHashMap();

  /** The times of the losses of which a name had been failing since an earlier impairment. */
  private final LongOpenHashSet earlyLossTimes = new LongOpenHashSet();

  FailoverMeter(CheckContext context, ClusterStage cluster, NameHosts hosts) {
    measurement = context.getMeasurement();

    truth = cluster.getTruth();
    changes = cluster.getChanges();
    gaps = new FailoverGaps(truth, changes);
    checker = new FailoverChecker(context, cluster);
    this.hosts = hosts;
  }

  /** {@code outageStartNanos} is when a call to the name first failed since its last answer. */
  void onCall(NameEvent.Call call, long outageStartNanos) {
    if (!call.isLeased()
        || call.refusal() == Refusal.OVERLOADED
        || !measurement.contains(call.startNanos())
        || !truth.holdsThroughout(
            call.startNanos(),
            call.timeNanos(),
            situation -> situation.healthy().get(call.node()))) {
      return;
    }
    long hostKey = hosts.findHostKey(call);
    gaps.onCall(call, hosts.getRemovalNanos(hostKey));
    Loss loss = changes.findLoss(hostKey);
    // A machine that was away has missed the failover, and its last replies are out of date.
    if (loss == null
        || (hosts.isFromReplies() && changes.hasReturnedSince(call.node(), loss.timeNanos))) {
      return;
    }
    Outage outage = findOutage(call.nameId(), call.timeNanos());
    Outage ongoing = outage != null && outage.loss().equals(loss) ? outage : null;
    if (ongoing != null || isCausedBy(loss, hosts.getRemovalNanos(hostKey), call)) {
      // A later fault does not explain an outage that began without it.
      boolean hasOtherCause =
          (ongoing == null || ongoing.hasOtherCause())
              && checker.hasLaterFaultOnPath(loss, hostKey, call);
      Outage next = new Outage(loss, hostKey, call.timeNanos(), hasOtherCause);
      // A request that timed out shows only that the name did not answer when it was sent.
      noteUnanswered(
          call.nameId(),
          next,
          call.result() == RequestResult.UNKNOWN ? call.startNanos() : call.timeNanos());
      if (call.result() != RequestResult.OK) {
        outages.putAndMoveToLast(call.nameId(), next);
      }
      if (outageStartNanos < loss.isolationNanos) {
        earlyLossTimes.add(loss.timeNanos);
      }
    }
  }

  /** Runs when an activation of the name has started or resumed, or a call has found it. */
  void onAnswer(long nameId, long nowNanos, boolean isNewlyRunning) {
    Outage outage = findOutage(nameId, nowNanos);
    if (outage != null) {
      if (isNewlyRunning && nowNanos - outage.lastNanos() <= RETRY_NANOS) {
        noteUnanswered(nameId, outage, nowNanos);
      }
      outages.remove(nameId);
    }
    // A lookup finds an owner that answers nothing.
    if (isNewlyRunning) {
      gaps.onAnswer(nameId, nowNanos);
    }
  }

  void onReply(NameEvent.Reply reply) {
    if (truth.getSituation(reply.timeNanos()).healthy().get(reply.node())) {
      gaps.onAnswer(reply.nameId(), reply.timeNanos());
    }
  }

  void expire(long nowNanos) {
    gaps.expire(nowNanos);
    while (!outages.isEmpty() && findOutage(outages.firstLongKey(), nowNanos) == null) {
      outages.removeFirst();
    }
  }

  FailoverGaps getGaps() {
    return gaps;
  }

  FailoverChecker getChecker() {
    return checker;
  }

  boolean hasFailedBefore(Loss loss) {
    return earlyLossTimes.contains(loss.timeNanos);
  }

  /** Returns the time from the loss to the last at which one of its names did not answer. */
  long getFailoverNanos(Loss loss) {
    return Math.max(
        0, unansweredNanos.getOrDefault(loss.timeNanos, loss.timeNanos) - loss.timeNanos);
  }

  private @Nullable Outage findOutage(long nameId, long nowNanos) {
    Outage outage = outages.get(nameId);
    return outage != null && nowNanos - outage.lastNanos() <= DEMAND_NANOS ? outage : null;
  }

  private void noteUnanswered(long nameId, Outage outage, long timeNanos) {
    unansweredNanos.mergeLong(outage.loss().timeNanos, timeNanos, Math::max);
    gaps.noteUnanswered(nameId, outage.loss(), outage.hostKey(), timeNanos);
    checker.noteUnanswered(outage.loss(), timeNanos, outage.hasOtherCause());
  }

  /**
   * Returns whether the first failed or slow call to a name shows that {@code loss} still lasts. A
   * slow reply, or a name that may have started again unseen, does so only while other names fail.
   */
  private boolean isCausedBy(Loss loss, long removalNanos, NameEvent.Call call) {
    long startNanos = call.startNanos();
    long lastFailureNanos = loss.timeNanos + getFailoverNanos(loss);
    if (call.result() == RequestResult.OK) {
      return startNanos - HOLD_NANOS < removalNanos || startNanos < lastFailureNanos;
    }
    if (hosts.isFromReplies()) {
      return startNanos - DEMAND_NANOS < Math.max(removalNanos, lastFailureNanos);
    }
    return startNanos - AFTERMATH_NANOS < removalNanos
        || (truth.findLastDisturbance(call.timeNanos()) <= removalNanos
            && !truth.isSettled(startNanos));
  }
}
