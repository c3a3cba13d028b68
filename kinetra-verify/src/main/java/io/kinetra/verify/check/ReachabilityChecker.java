package io.kinetra.verify.check;

import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.report.Violation;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * That no name of one shard stays unreachable for more than 15 s. P4 requires it of a name that
 * runs on a healthy host, whichever other nodes fail. S7 requires it of every name while a quorum
 * is well connected, and counts from the latest fault.
 */
final class ReachabilityChecker {
  /** P4 regards a name as unreachable between failed calls that are at most this far apart. */
  private static final long DEMAND_NANOS = 3 * Limits.SECOND;

  /** The attempts of a client that retries for 15 s. Fewer failures may be separate accidents. */
  private static final int MIN_FAILURE_COUNT = 8;

  private static final long RETENTION_NANOS = 120 * Limits.SECOND;
  private static final int MAX_FINDING_COUNT = 1_000;

  /** Consecutive failures, which are a violation unless overload failed most calls anyway. */
  record Finding(long startNanos, int failureCount, Violation violation) {}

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

  /** The failures of one name since its last answer. */
  private static final class Outage {
    long lastNanos;
    boolean hasFailedRequest;
    @Nullable Activation owner;
    @Nullable Streak ownerStreak;
    @Nullable Streak quorumStreak;
  }

  private final CheckContext context;
  private final GroundTruth truth;
  private final NameTable names;
  private final Long2ObjectLinkedOpenHashMap<Outage> outages = new Long2ObjectLinkedOpenHashMap<>();
  private final List<Finding> findings = new ArrayList<>();

  ReachabilityChecker(CheckContext context, GroundTruth truth, NameTable names) {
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
      outage.hasFailedRequest |= !call.isLookup();
      checkOwner(call, outage);
      checkQuorum(call, outage);
    }
  }

  /** Runs for a reply, and for a lookup that found an owner or none. */
  void onAnswer(long nowNanos, int caller, long nameId, boolean isFromActor) {
    Outage outage = outages.get(nameId);
    if (outage == null) {
      return;
    }
    Situation situation = truth.getSituation(nowNanos);
    // A lookup can find the owner of a name although no message gets through to it.
    if ((situation.healthy().get(caller) || situation.quorum().get(caller))
        && (isFromActor || !outage.hasFailedRequest)) {
      outage.ownerStreak = null;
      outage.quorumStreak = null;
      outage.hasFailedRequest = false;
      if (outage.lastNanos < nowNanos) {
        outages.remove(nameId);
      }
    }
  }

  void expire(long nowNanos) {
    while (!outages.isEmpty()
        && nowNanos - outages.get(outages.firstLongKey()).lastNanos > RETENTION_NANOS) {
      outages.removeFirst();
    }
  }

  List<Finding> getFindings() {
    return findings;
  }

  private void checkOwner(NameEvent.Call call, Outage outage) {
    Activation owner = names.findNewest(call.nameId());
    if (owner == null || !owner.isRunning(call.timeNanos()) || !call.isLeased()) {
      return;
    }
    Predicate<Situation> isRoutable =
        situation ->
            situation.healthy().get(owner.getHost())
                && situation.healthy().get(call.node())
                && situation.network().canReach(call.node(), owner.getHost())
                && (context.getManifest().isExclusive() || situation.core().get(call.node()));
    if (!truth.holdsThroughout(call.startNanos(), call.timeNanos(), isRoutable)) {
      return;
    }
    Streak streak = outage.ownerStreak;
    if (streak == null
        || outage.owner != owner
        || call.timeNanos() - streak.lastNanos > DEMAND_NANOS) {
      streak = new Streak(call.timeNanos());
      outage.owner = owner;
      outage.ownerStreak = streak;
    }
    streak.add(call);
    if (call.startNanos() - streak.startNanos > Limits.UNROUTABLE_NANOS) {
      outage.ownerStreak = null;
      if (truth.holdsThroughout(streak.startNanos, call.timeNanos(), isRoutable)) {
        addFinding("P4", streak, call, "activation=" + owner + " ran on a healthy host");
      }
    }
  }

  private void checkQuorum(NameEvent.Call call, Outage outage) {
    long onsetNanos = truth.findLastOnset(call.timeNanos());
    if (call.startNanos() < onsetNanos
        || !truth.holdsThroughout(
            call.startNanos(), call.timeNanos(), situation -> situation.hosts().get(call.node()))) {
      return;
    }
    Streak streak = outage.quorumStreak;
    if (streak == null || streak.startNanos < onsetNanos) {
      streak = new Streak(call.startNanos());
      outage.quorumStreak = streak;
    }
    streak.add(call);
    // Nothing is known of the name during a gap between calls, so the longest one does not count.
    if (streak.failureCount >= MIN_FAILURE_COUNT
        && call.startNanos() - streak.startNanos - streak.longestGapNanos
            > Limits.UNROUTABLE_NANOS) {
      outage.quorumStreak = null;
      addFinding(
          "S7",
          streak,
          call,
          "a quorum had been well connected, with no new fault since time_ns=" + onsetNanos);
    }
  }

  private void addFinding(
      String invariant, Streak streak, NameEvent.Call call, String circumstance) {
    if (findings.size() < MAX_FINDING_COUNT) {
      String message =
          call.describeFailure()
              + "; all "
              + streak.failureCount
              + " calls since time_ns="
              + streak.startNanos
              + " had failed although "
              + circumstance;
      findings.add(
          new Finding(
              streak.startNanos,
              streak.failureCount,
              new Violation(
                  invariant,
                  call.timeNanos(),
                  message,
                  call.node(),
                  WorkloadNames.format(call.nameId()))));
    }
  }
}
