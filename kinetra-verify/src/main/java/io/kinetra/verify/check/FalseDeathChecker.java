package io.kinetra.verify.check;

import io.kinetra.core.event.MemberCause;
import io.kinetra.verify.trace.Records;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * S2: a healthy node is never evicted, and never marked dead by a healthy node that can reach it. A
 * decision takes time, so the node must have been healthy for a window before it.
 */
final class FalseDeathChecker {
  /** Covers a suspicion that was running when a fault ended, and a pause of the observer. */
  private static final long VERDICT_WINDOW_NANOS = 5 * Limits.SECOND;

  /** Covers a proposal that was accepted during a fault and can only be decided after it. */
  private static final long EVICTION_WINDOW_NANOS = 10 * Limits.SECOND;

  private final GroundTruth truth;
  private final ProcessTable processes;
  private final ViewHistory views;
  private final Violations violations;
  private final long evictionWindowNanos;
  private final LongOpenHashSet evictedGenerations = new LongOpenHashSet();
  private final Set<List<Integer>> falselyDeadIncarnations = new HashSet<>();

  private long healthyEvictionCount;

  FalseDeathChecker(
      boolean isExclusive,
      GroundTruth truth,
      ProcessTable processes,
      ViewHistory views,
      Violations violations) {
    this.truth = truth;
    this.processes = processes;
    this.views = views;
    this.violations = violations;
    // Under the available policy, the smaller side gives up its generations while it converges.
    evictionWindowNanos = isExclusive ? EVICTION_WINDOW_NANOS : Limits.CONVERGENCE_NANOS;
  }

  void onDead(long nowNanos, int observer, Records.MemberChange change) {
    int member = change.member();
    long removalNanos = views.getRemovalNanos(member, change.generation());
    if (change.cause() == MemberCause.VIEW) {
      if (observer != member
          && evictedGenerations.add(ViewHistory.toKey(member, change.generation()))) {
        checkEviction(Math.min(nowNanos, removalNanos), observer, change);
      }
    } else if (observer != member && nowNanos < removalNanos) {
      checkVerdict(nowNanos, observer, change);
    }
  }

  long getEvictionCount() {
    return evictedGenerations.size();
  }

  long getHealthyEvictionCount() {
    return healthyEvictionCount;
  }

  /** Returns the number of incarnations that were falsely marked dead or evicted. */
  long getFalseDeathCount() {
    return falselyDeadIncarnations.size();
  }

  private void checkEviction(long timeNanos, int observer, Records.MemberChange change) {
    int member = change.member();
    if (isOwnGeneration(change)
        && truth.holdsThroughout(
            timeNanos - evictionWindowNanos,
            timeNanos - 1,
            situation -> situation.healthy().get(member))) {
      healthyEvictionCount++;
      addIncarnation(change);
      violations.add(
          "S2",
          timeNanos,
          member,
          "node=%d generation=%d was evicted (first seen by node=%d) although it had been healthy for %d s",
          member,
          change.generation(),
          observer,
          evictionWindowNanos / Limits.SECOND);
    }
  }

  private void checkVerdict(long nowNanos, int observer, Records.MemberChange change) {
    int member = change.member();
    Predicate<Situation> isFalse =
        situation ->
            situation.halfHealthy().get(member)
                && situation.halfHealthy().get(observer)
                && situation.network().canReach(observer, member);
    if (isOwnGeneration(change)
        && truth.holdsThroughout(nowNanos - VERDICT_WINDOW_NANOS, nowNanos, isFalse)
        && addIncarnation(change)) {
      violations.add(
          "S2",
          nowNanos,
          member,
          "observer=%d marked node=%d incarnation=(%d, %d) dead with cause=%s, although both had been"
              + " healthy and connected for %d s",
          observer,
          member,
          change.generation(),
          change.refutation(),
          Records.formatConstant(change.cause()),
          VERDICT_WINDOW_NANOS / Limits.SECOND);
    }
  }

  /** Returns whether the generation is the one under which the node's present process runs. */
  private boolean isOwnGeneration(Records.MemberChange change) {
    return processes.getGeneration(change.member()) == change.generation();
  }

  private boolean addIncarnation(Records.MemberChange change) {
    return falselyDeadIncarnations.add(
        List.of(change.member(), change.generation(), change.refutation()));
  }
}
