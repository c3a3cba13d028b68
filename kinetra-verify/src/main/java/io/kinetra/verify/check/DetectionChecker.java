package io.kinetra.verify.check;

import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * P2: every live node on a crashed node's side marks that generation dead, or sees its successor,
 * within 15 s. An observer that first hears of the generation after the crash has 15 s from then. A
 * node that knows it is evicted observes nobody until it has rejoined.
 */
final class DetectionChecker {
  /** A crashed generation, and the time from which each observer that has heard of it counts. */
  private static final class Crash {
    final int node;
    final int generation;
    final long timeNanos;
    final Int2LongOpenHashMap lateStartTimes = new Int2LongOpenHashMap();
    final BitSet informed = new BitSet();
    final BitSet pending = new BitSet();

    Crash(int node, int generation, long timeNanos) {
      this.node = node;
      this.generation = generation;
      this.timeNanos = timeNanos;
      lateStartTimes.defaultReturnValue(timeNanos);
    }
  }

  private final GroundTruth truth;
  private final MemberTables tables;
  private final Violations violations;
  private final int nodeCount;
  private final Int2ObjectLinkedOpenHashMap<List<Crash>> crashesByNode =
      new Int2ObjectLinkedOpenHashMap<>();
  private final BitSet nonMembers = new BitSet();
  private long maxNanos;
  private long coveredCount;

  DetectionChecker(int nodeCount, GroundTruth truth, MemberTables tables, Violations violations) {
    this.nodeCount = nodeCount;
    this.truth = truth;
    this.tables = tables;
    this.violations = violations;
  }

  void onCrash(long nowNanos, int node, int generation) {
    Crash crash = new Crash(node, generation, nowNanos);
    for (int observer = 0; observer < nodeCount; observer++) {
      crash.pending.set(observer, observer != node && isLive(crash, observer));
    }
    crash.informed.or(crash.pending);
    List<Crash> crashes = crashesByNode.computeIfAbsent(node, unused -> new ArrayList<>());
    crashes.removeIf(
        old -> old.pending.isEmpty() && nowNanos - old.timeNanos > 4 * Limits.DETECTION_NANOS);
    crashes.add(crash);
  }

  /** Runs after the entry of {@code member} in the table of {@code observer} has changed. */
  void onTableChange(long nowNanos, int observer, int member) {
    List<Crash> crashes = crashesByNode.get(member);
    for (int i = 0; crashes != null && observer != member && i < crashes.size(); i++) {
      Crash crash = crashes.get(i);
      boolean isLive = isLive(crash, observer);
      if (isLive && !crash.informed.get(observer)) {
        crash.informed.set(observer);
        crash.lateStartTimes.put(observer, nowNanos);
      } else if (!isLive && crash.pending.get(observer)) {
        checkDetection(crash, observer, nowNanos, true);
      }
      crash.pending.set(observer, isLive);
    }
  }

  /** Runs when the observer's process or its events end, and for every node when the run ends. */
  void onObserverEnd(long nowNanos, int observer) {
    for (List<Crash> crashes : crashesByNode.values()) {
      for (Crash crash : crashes) {
        if (crash.pending.get(observer)) {
          checkDetection(crash, observer, nowNanos, false);
        }
        crash.pending.clear(observer);
        crash.informed.clear(observer);
      }
    }
  }

  /** Runs when the observer learns that a view has admitted it, or has removed it. */
  void onMembershipChange(long nowNanos, int observer, boolean isMember) {
    if (!isMember) {
      onObserverEnd(nowNanos, observer);
      nonMembers.set(observer);
    } else if (nonMembers.get(observer)) {
      nonMembers.clear(observer);
      crashesByNode.keySet().forEach(member -> onTableChange(nowNanos, observer, member));
    }
  }

  long getMaxNanos() {
    return maxNanos;
  }

  long getCoveredCount() {
    return coveredCount;
  }

  private boolean isLive(Crash crash, int observer) {
    return !nonMembers.get(observer)
        && tables.getLiveGeneration(observer, crash.node) == crash.generation;
  }

  private void checkDetection(Crash crash, int observer, long nowNanos, boolean isDetected) {
    long startNanos = crash.lateStartTimes.get(observer);
    long elapsedNanos = nowNanos - startNanos;
    if (truth.holdsThroughout(
        startNanos, nowNanos, situation -> !situation.frozen().get(observer))) {
      maxNanos = Math.max(maxNanos, elapsedNanos);
    }
    long endNanos = Math.min(nowNanos, startNanos + Limits.DETECTION_NANOS);
    boolean isCovered =
        truth.getSituation(crash.timeNanos).network().canReach(observer, crash.node)
            && truth.holdsThroughout(
                startNanos, endNanos, situation -> situation.responsive().get(observer));
    boolean isLate = elapsedNanos > Limits.DETECTION_NANOS;
    coveredCount += isCovered && (isDetected || isLate) ? 1 : 0;
    if (isCovered && isLate) {
      violations.add(
          "P2",
          endNanos,
          observer,
          "observer=%d %s node=%d generation=%d dead %.3f s after %s at time_ns=%d; expected at most 15 s",
          observer,
          isDetected ? "marked" : "had not marked",
          crash.node,
          crash.generation,
          elapsedNanos / 1e9,
          startNanos == crash.timeNanos ? "its crash" : "first hearing of it",
          startNanos);
    }
  }
}
