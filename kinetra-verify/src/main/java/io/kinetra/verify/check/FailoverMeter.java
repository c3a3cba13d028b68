package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.trace.RequestResult;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.HostChanges;
import io.kinetra.verify.model.HostChanges.Loss;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.model.Situation;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures, for one shard of names, the time from each loss of hosts until their names answer. */
final class FailoverMeter {
  /** A name counts as in demand while its failed calls are at most this far apart. */
  private static final long DEMAND_NANOS = 3 * Limits.SECOND;

  /** An answer later than this after the last failure measures the callers' rate. */
  private static final long RETRY_NANOS = Limits.SECOND / 2;

  /** For this long after an eviction, a call waits for the failover instead of being refused. */
  private static final long HOLD_NANOS = Limits.SECOND;

  /** From this long after an eviction, a later fault is the cause of new failures. */
  private static final long AFTERMATH_NANOS = 5 * Limits.SECOND;

  /** Consecutive failed calls to one name. */
  private record Outage(Loss loss, long lastNanos, boolean hasOtherCause) {}

  private final Measurement measurement;
  private final GroundTruth truth;
  private final HostChanges changes;
  private final FailureHistory failures;
  private final NameHosts hosts;
  private final Long2ObjectLinkedOpenHashMap<Outage> outages = new Long2ObjectLinkedOpenHashMap<>();

  /** By the time of a loss, the last time at which one of its names did not answer. */
  private final Long2LongOpenHashMap unansweredNanos = new Long2LongOpenHashMap();

  /** The times of the losses of which a name had been failing since an earlier impairment. */
  private final LongOpenHashSet earlyLossTimes = new LongOpenHashSet();

  /** The times of the losses for which {@link #isOverdue} holds. */
  private final LongOpenHashSet overdueLossTimes = new LongOpenHashSet();

  private final long limitNanos;

  FailoverMeter(CheckContext context, ClusterStage cluster, NameHosts hosts) {
    measurement = context.getMeasurement();
    limitNanos = OverloadJudge.getFailoverLimitNanos(context.getLimits());
    truth = cluster.getTruth();
    changes = cluster.getChanges();
    failures = cluster.getFailures();
    this.hosts = hosts;
  }

  /** {@code outageStartNanos} is when a call to the name first failed since its last answer. */
  void onCall(NameEvent.Call call, long outageStartNanos) {
    long hostKey = hosts.findHostKey(call);
    Loss loss = changes.findLoss(hostKey);
    if (loss == null
        || !call.isLeased()
        // A machine that was away has missed the failover, and its last replies are out of date.
        || (hosts.isFromReplies() && changes.hasReturnedSince(call.node(), loss.timeNanos))
        || call.refusal() == Refusal.OVERLOADED
        || !measurement.contains(call.startNanos())
        || !truth.holdsThroughout(
            call.startNanos(),
            call.timeNanos(),
            situation -> situation.healthy().get(call.node()))) {
      return;
    }
    Outage outage = findOutage(call.nameId(), call.timeNanos());
    Outage ongoing = outage != null && outage.loss().equals(loss) ? outage : null;
    if (ongoing != null || isCausedBy(loss, hosts.getRemovalNanos(hostKey), call)) {
      // A later fault does not explain an outage that began without it.
      boolean hasOtherCause =
          (ongoing == null || ongoing.hasOtherCause()) && hasLaterFaultOnPath(loss, hostKey, call);
      // A request that timed out shows only that the name did not answer when it was sent.
      noteUnanswered(
          loss,
          call.result() == RequestResult.UNKNOWN ? call.startNanos() : call.timeNanos(),
          hasOtherCause);
      if (call.result() != RequestResult.OK) {
        outages.putAndMoveToLast(call.nameId(), new Outage(loss, call.timeNanos(), hasOtherCause));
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
        noteUnanswered(outage.loss(), nowNanos, outage.hasOtherCause());
      }
      outages.remove(nameId);
    }
  }

  void expire(long nowNanos) {
    while (!outages.isEmpty() && findOutage(outages.firstLongKey(), nowNanos) == null) {
      outages.removeFirst();
    }
  }

  /** Returns whether a name did not answer after S9's limit, with no later fault on its path. */
  boolean isOverdue(Loss loss) {
    return overdueLossTimes.contains(loss.timeNanos);
  }

  boolean hasFailedBefore(Loss loss) {
    return earlyLossTimes.contains(loss.timeNanos);
  }

  long getFailoverNanos(Loss loss) {
    return Math.max(
        0, unansweredNanos.getOrDefault(loss.timeNanos, loss.timeNanos) - loss.timeNanos);
  }

  private @Nullable Outage findOutage(long nameId, long nowNanos) {
    Outage outage = outages.get(nameId);
    return outage != null && nowNanos - outage.lastNanos() <= DEMAND_NANOS ? outage : null;
  }

  private void noteUnanswered(Loss loss, long timeNanos, boolean hasOtherCause) {
    unansweredNanos.mergeLong(loss.timeNanos, timeNanos, Math::max);
    if (timeNanos - loss.timeNanos > limitNanos && !hasOtherCause) {
      overdueLossTimes.add(loss.timeNanos);
    }
  }

  /**
   * Returns whether a view evicted the host within S9's limit, and a fault after that limit hit the
   * path of {@code call} during it, or one retransmission before it. The path is the caller, the
   * name's primary, and the primary's links to the caller and to the name's backups.
   */
  private boolean hasLaterFaultOnPath(Loss loss, long hostKey, NameEvent.Call call) {
    long dueNanos = loss.timeNanos + limitNanos;
    if (call.startNanos() <= dueNanos || failures.findFirstRemovalNanos(hostKey) > dueNanos) {
      return false;
    }
    List<Predicate<Situation>> conditions = new ArrayList<>();
    conditions.add(situation -> situation.isRunning(call.node()));
    int primary = call.primary();
    if (primary >= 0) {
      conditions.add(situation -> situation.isRunning(primary));
      Stream.concat(Stream.of(call.node()), call.backups().stream())
          .filter(peer -> peer >= 0)
          .forEach(
              peer -> conditions.add(situation -> situation.network().canReach(primary, peer)));
    }
    long startNanos = Math.max(dueNanos, call.startNanos() - RETRY_NANOS);
    // A call that had already waited for that long was late before the fault.
    long endNanos = Math.min(call.timeNanos(), call.startNanos() + RETRY_NANOS);
    return conditions.stream()
        .filter(condition -> condition.test(truth.getSituation(dueNanos)))
        .anyMatch(condition -> !truth.holdsThroughout(startNanos, endNanos, condition));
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
