package io.kinetra.verify.check;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.trace.Records;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.ProcessTable;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.model.ViewHistory;
import io.kinetra.verify.report.Violations;
import java.util.ArrayDeque;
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

  /** A removal that may yet turn out to be a graceful stop. */
  private record OpenRemoval(ViewHistory.Removal removal, boolean wasHealthy) {}

  private final GroundTruth truth;
  private final ProcessTable processes;
  private final ViewHistory views;
  private final Violations violations;
  private final boolean isExclusive;

  private final ArrayDeque<OpenRemoval> openRemovals = new ArrayDeque<>();
  private final Set<List<Integer>> falselyDeadIncarnations = new HashSet<>();

  private long evictionCount;
  private long healthyEvictionCount;

  FalseDeathChecker(
      boolean isExclusive,
      GroundTruth truth,
      ProcessTable processes,
      ViewHistory views,
      Violations violations) {
    this.isExclusive = isExclusive;
    this.truth = truth;
    this.processes = processes;
    this.views = views;
    this.violations = violations;
  }

  void onMember(long nowNanos, int observer, Records.MemberChange change) {
    int member = change.member();
    if (change.status() == MemberStatus.LEFT) {
      openRemovals.removeIf(
          open ->
              open.removal().node() == member
                  && open.removal().generation() == change.generation());
    } else if (change.status() == MemberStatus.DEAD
        && change.cause() != MemberCause.VIEW
        && observer != member
        && nowNanos < views.getRemovalNanos(member, change.generation())) {
      checkVerdict(nowNanos, observer, change);
    }
  }

  void onRemoval(ViewHistory.Removal removal) {
    // A machine that was cut off learns of a removal later than it happened.
    boolean isTimeKnown = removal.isWitnessed() || !processes.hasAssumedNodes();
    if (followsLostView(removal) && truth.hasOnlyUnknownDisks()) {
      violations.addUndecidedCheck(
          "a recovery removed members, and the recordings do not show whether disks had been lost");
    }
    boolean wasHealthy =
        isTimeKnown
            && !followsLostView(removal)
            && processes.getGeneration(removal.node()) == removal.generation()
            // A node that has moved to another side no longer runs as the removed generation.
            && (isExclusive || !processes.hasDeparted(removal.node()))
            && truth.holdsThroughout(
                removal.timeNanos() - EVICTION_WINDOW_NANOS,
                removal.timeNanos() - 1,
                situation ->
                    situation.healthy().get(removal.node())
                        && (isExclusive
                            || situation.network().canReach(removal.installer(), removal.node())));
    openRemovals.add(new OpenRemoval(removal, wasHealthy));
  }

  /**
   * Returns whether the latest view was lost with its disks, and the survivors were no quorum of
   * the one that they knew. Their majority of the lost view could decide nothing.
   */
  private boolean followsLostView(ViewHistory.Removal removal) {
    return isExclusive
        && !removal.wasParentKnown()
        && truth.hasLostDisks()
        && truth.holdsThroughout(
            removal.timeNanos() - EVICTION_WINDOW_NANOS,
            removal.timeNanos() - 1,
            situation -> situation.quorum().isEmpty());
  }

  /** Counts as evictions the removals that no table has reported as a graceful stop in time. */
  void closeRemovals(long nowNanos) {
    while (!openRemovals.isEmpty()
        && openRemovals.getFirst().removal().timeNanos() < nowNanos - Limits.SECOND) {
      OpenRemoval open = openRemovals.removeFirst();
      ViewHistory.Removal removal = open.removal();
      evictionCount++;
      if (open.wasHealthy()) {
        healthyEvictionCount++;
        falselyDeadIncarnations.add(List.of(removal.node(), removal.generation()));
        violations.add(
            "S2",
            removal.timeNanos(),
            removal.node(),
            "node=%d generation=%d was evicted by view number=%d although it had been healthy for %d s",
            removal.node(),
            removal.generation(),
            removal.viewNumber(),
            EVICTION_WINDOW_NANOS / Limits.SECOND);
      }
    }
  }

  long getEvictionCount() {
    return evictionCount;
  }

  long getHealthyEvictionCount() {
    return healthyEvictionCount;
  }

  /** Returns the number of incarnations that were falsely marked dead or evicted. */
  long getFalseDeathCount() {
    return falselyDeadIncarnations.size();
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
    return processes.getGeneration(change.member()) == change.generation()
        && !processes.hasDeparted(change.member());
  }

  private boolean addIncarnation(Records.MemberChange change) {
    return falselyDeadIncarnations.add(
        List.of(change.member(), change.generation(), change.refutation()));
  }
}
