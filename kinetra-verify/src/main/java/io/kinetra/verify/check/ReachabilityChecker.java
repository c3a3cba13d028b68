package io.kinetra.verify.check;

import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * That no name of one shard stays unreachable for more than 15 s. P4 requires it of a name that
 * runs on a healthy host, whichever other nodes fail. S7 requires it of every name while a quorum
 * is well connected. Both apply to all callers together and to each one.
 */
final class ReachabilityChecker {
  /** A name stays unreachable between failed calls that are at most this far apart. */
  private static final long DEMAND_NANOS = 3 * Limits.SECOND;

  /** The attempts of a client that retries for 15 s. Fewer failures may be separate accidents. */
  private static final int MIN_FAILURE_COUNT = 8;

  private static final long RETENTION_NANOS = 120 * Limits.SECOND;

  /** Consecutive failed calls. */
  private static final class Streak {
    final long startNanos;
    long lastNanos;
    long longestGapNanos;
    int failureCount;

    Streak(long startNanos) {
      this.startNanos = startNanos;
      lastNanos = startNanos;
    }

    void add(NameEvent.Call call) {
      longestGapNanos = Math.max(longestGapNanos, call.startNanos() - lastNanos);
      lastNanos = call.timeNanos();
      failureCount++;
    }
  }

  /** The failures of one or all callers of a name since their last answer. */
  private static final class Failures {
    long firstNanos = Limits.NEVER;
    long lastNanos;
    boolean hasFailedRequest;
    @Nullable Activation owner;
    @Nullable Streak ownerStreak;
    @Nullable Streak quorumStreak;

    /** A lookup can find the owner of a name although no message gets through to it. */
    boolean isEndedBy(boolean isFromActor) {
      return isFromActor || !hasFailedRequest;
    }
  }

  /** The recent failures of one name. */
  private static final class Outage {
    long lastNanos;
    Failures allCallers = new Failures();

    /** Ordered by the last failure. */
    final Int2ObjectLinkedOpenHashMap<Failures> byCaller = new Int2ObjectLinkedOpenHashMap<>(1);
  }

  private final CheckContext context;
  private final GroundTruth truth;
  private final NameTable names;
  private final Long2ObjectLinkedOpenHashMap<Outage> outages = new Long2ObjectLinkedOpenHashMap<>();
  private final Violations violations;

  ReachabilityChecker(
      CheckContext context, GroundTruth truth, NameTable names, Violations violations) {
    this.violations = violations;
    this.context = context;
    this.truth = truth;
    this.names = names;
  }

  /**
   * Announces a failure in the coming batch, whose replies for that name must then be passed too.
   */
  void watchName(long nameId, long timeNanos) {
    Outage outage = outages.computeIfAbsent(nameId, unused -> new Outage());
    outage.lastNanos = Math.max(outage.lastNanos, timeNanos);
    outages.putAndMoveToLast(nameId, outage);
  }

  boolean isWatchingAny() {
    return !outages.isEmpty();
  }

  boolean isWatching(long nameId) {
    return outages.containsKey(nameId);
  }

  void onFailure(NameEvent.Call call) {
    if (!context.getMeasurement().hasEnded(call.timeNanos())) {
      Outage outage = outages.get(call.nameId());
      Failures own = outage.byCaller.get(call.node());
      // Other callers may have been answered during a gap.
      if (own == null || call.startNanos() - own.lastNanos > DEMAND_NANOS) {
        own = new Failures();
      }
      outage.byCaller.putAndMoveToLast(call.node(), own);
      boolean hasOtherAnswer = own.firstNanos < outage.allCallers.firstNanos;
      addFailure(call, outage.allCallers, "").forEach(violations::add);
      List<Violation> ownViolations = addFailure(call, own, " of that node");
      if (hasOtherAnswer) {
        ownViolations.forEach(violations::add);
      }
    }
  }

  /** Runs for a reply, and for a lookup that found an owner or none. */
  void onAnswer(long nowNanos, int caller, long nameId, boolean isFromActor) {
    Outage outage = outages.get(nameId);
    if (outage == null) {
      return;
    }
    Situation situation = truth.getSituation(nowNanos);
    if ((situation.healthy().get(caller) || situation.quorum().get(caller))
        && outage.allCallers.isEndedBy(isFromActor)) {
      outage.allCallers = new Failures();
    }
    Int2ObjectLinkedOpenHashMap<Failures> byCaller = outage.byCaller;
    if (byCaller.containsKey(caller) && byCaller.get(caller).isEndedBy(isFromActor)) {
      byCaller.remove(caller);
    }
    while (!byCaller.isEmpty()
        && nowNanos - byCaller.get(byCaller.firstIntKey()).lastNanos
            > DEMAND_NANOS + Limits.REQUEST_TIMEOUT_NANOS) {
      byCaller.removeFirst();
    }
    if (outage.lastNanos < nowNanos
        && byCaller.isEmpty()
        && outage.allCallers.firstNanos == Limits.NEVER) {
      outages.remove(nameId);
    }
  }

  void expire(long nowNanos) {
    while (!outages.isEmpty()
        && nowNanos - outages.get(outages.firstLongKey()).lastNanos > RETENTION_NANOS) {
      outages.removeFirst();
    }
  }

  /** Returns when the first call since the name's last answer failed, or {@link Limits#NEVER}. */
  long findOutageStart(long nameId) {
    Outage outage = outages.get(nameId);
    return outage == null ? Limits.NEVER : outage.allCallers.firstNanos;
  }

  private List<Violation> addFailure(NameEvent.Call call, Failures failures, String scope) {
    failures.firstNanos = Math.min(failures.firstNanos, call.timeNanos());
    failures.lastNanos = call.timeNanos();
    failures.hasFailedRequest |= !call.isLookup();
    List<Violation> found = new ArrayList<>();
    Streak ownerStreak = extendOwnerStreak(call, failures);
    if (ownerStreak != null) {
      found.add(
          createViolation(
              "P4",
              ownerStreak,
              call,
              scope,
              "activation=" + failures.owner + " ran on a healthy host"));
    }
    Streak quorumStreak = extendQuorumStreak(call, failures);
    if (quorumStreak != null) {
      found.add(
          createViolation(
              "S7",
              quorumStreak,
              call,
              scope,
              "a quorum had been well connected, with no new fault since time_ns="
                  + truth.findLastOnset(call.timeNanos())));
    }
    return found;
  }

  /** Returns the streak if {@code call} makes it violate P4. */
  private @Nullable Streak extendOwnerStreak(NameEvent.Call call, Failures failures) {
    Activation owner = names.findNewest(call.nameId());
    if (owner == null || !owner.isRunning(call.timeNanos()) || !call.isLeased()) {
      return null;
    }
    Predicate<Situation> isRoutable =
        situation ->
            situation.healthy().get(owner.getHost())
                && situation.healthy().get(call.node())
                && situation.network().canReach(call.node(), owner.getHost())
                && (context.getManifest().isExclusive() || situation.core().get(call.node()));
    if (!truth.holdsThroughout(call.startNanos(), call.timeNanos(), isRoutable)) {
      return null;
    }
    Streak streak = failures.ownerStreak;
    if (streak == null
        || failures.owner != owner
        || call.timeNanos() - streak.lastNanos > DEMAND_NANOS) {
      streak = new Streak(call.timeNanos());
      failures.owner = owner;
      failures.ownerStreak = streak;
    }
    streak.add(call);
    if (call.startNanos() - streak.startNanos <= Limits.UNROUTABLE_NANOS) {
      return null;
    }
    failures.ownerStreak = null;
    return truth.holdsThroughout(streak.startNanos, call.timeNanos(), isRoutable) ? streak : null;
  }

  /** Returns the streak if {@code call} makes it violate S7. */
  private @Nullable Streak extendQuorumStreak(NameEvent.Call call, Failures failures) {
    if (!truth.holdsThroughout(
        call.startNanos(), call.timeNanos(), situation -> situation.hosts().get(call.node()))) {
      return null;
    }
    Streak streak = failures.quorumStreak;
    if (streak == null || !isContinuedBy(streak, call)) {
      // A call that was in flight when a fault began shows no outage before that fault.
      streak = new Streak(Math.max(call.startNanos(), truth.findLastOnset(call.timeNanos())));
      failures.quorumStreak = streak;
    }
    streak.add(call);
    // Nothing is known of the name during a gap between calls, so the longest one does not count.
    if (streak.failureCount < MIN_FAILURE_COUNT
        || call.startNanos() - streak.startNanos - streak.longestGapNanos
            <= Limits.UNROUTABLE_NANOS) {
      return null;
    }
    failures.quorumStreak = null;
    return streak;
  }

  /**
   * Across a new fault, the calls must come from the same quorum. If they are rare, the name may
   * have recovered between them, so the fault must not have hit its path.
   */
  private boolean isContinuedBy(Streak streak, NameEvent.Call call) {
    return truth.findLastOnset(call.timeNanos()) <= streak.lastNanos
        || (truth.isInLastingQuorum(call.node(), streak.startNanos, call.timeNanos())
            && (call.startNanos() - streak.lastNanos <= DEMAND_NANOS
                || !hasNewFaultOnPath(call, streak.lastNanos)));
  }

  /** Returns whether the name's host or primary has left the quorum since {@code sinceNanos}. */
  private boolean hasNewFaultOnPath(NameEvent.Call call, long sinceNanos) {
    Activation owner = names.findNewest(call.nameId());
    return IntStream.of(call.primary(), owner == null ? -1 : owner.getHost())
        .filter(node -> node >= 0 && truth.getSituation(sinceNanos).quorum().get(node))
        .anyMatch(
            node ->
                !truth.holdsThroughout(
                    sinceNanos, call.timeNanos(), situation -> situation.quorum().get(node)));
  }

  private static Violation createViolation(
      String invariant, Streak streak, NameEvent.Call call, String scope, String circumstance) {
    String message =
        call.describeFailure()
            + ("; all " + streak.failureCount + " calls" + scope)
            + (" since time_ns=" + streak.startNanos)
            + (" had failed although " + circumstance);
    return new Violation(
        invariant, call.timeNanos(), message, call.node(), WorkloadNames.format(call.nameId()));
  }
}
