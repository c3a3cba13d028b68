package io.kinetra.core.data;

import io.kinetra.core.model.ControlCommand.ReportDataPaths;
import io.kinetra.core.model.DataReach;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Counts the voters that answer on the data port, until they are a quorum or a clear majority of a
 * sample. The voters on this machine that are not tested are no part of the sample, and are probed
 * only if the quorum depends on them.
 */
final class DataCensus {
  /** A sample passes once its answers outnumber the missing ones by this many. */
  private static final int SAMPLE_MARGIN = 12;

  /** An answer counts for one or two windows, each longer than a pause of the peer. */
  private static final int MIN_WINDOW_ROUND_COUNT = 10;

  /** A member no longer counts as reached after this many rounds without its answer. */
  private static final int MAX_SILENT_ROUND_COUNT = 4;

  private final ClusterContext cluster;
  private final IntPredicate testedPeers;
  private final BitSet probedSlots = new BitSet();
  private BitSet answeredSlots = new BitSet();
  private BitSet earlierAnsweredSlots = new BitSet();
  private int probeCount;
  private int roundCount;
  private int windowEndRoundCount = MIN_WINDOW_ROUND_COUNT;
  private int windowStartProbeCount;
  private int reachedSlot = -1;
  private int reachedRoundCount;

  DataCensus(ClusterContext cluster, IntPredicate testedPeers) {
    this.testedPeers = testedPeers;
    this.cluster = cluster;
  }

  boolean hasProbed() {
    return probeCount > 0;
  }

  int getRoundCount() {
    return roundCount;
  }

  /** Returns a member that has answered lately, or -1. */
  int getReachedSlot() {
    return reachedSlot;
  }

  /** Returns whether {@code slot} needs a probe, which then counts as sent. */
  boolean tryAddProbe(int slot) {
    probeCount++;
    probedSlots.set(slot);
    return reachedSlot < 0 || !answeredSlots.get(slot);
  }

  /** Records an answer of a tested peer, and returns whether it is that member's first. */
  boolean recordAnswer(int slot) {
    if (reachedSlot < 0 || reachedSlot == slot) {
      reachedSlot = slot;
      reachedRoundCount = roundCount;
    }
    boolean isNew = !hasAnswered(slot);
    answeredSlots.set(slot);
    return isNew;
  }

  boolean hasPassed() {
    if (2 * countSampleAnswers() - probedSlots.cardinality() >= SAMPLE_MARGIN) {
      return true;
    }
    return Quorums.isQuorum(
        cluster.getView(), slot -> hasAnswered(slot) || slot == cluster.getSelfSlot());
  }

  /** Records an answer of a voter that is not tested, and returns whether it is its first. */
  boolean recordLocalAnswer(int slot) {
    boolean isNew = !hasAnswered(slot);
    answeredSlots.set(slot);
    return isNew;
  }

  /** Returns the untested voters without an answer, if theirs would complete a quorum. */
  IntList listAwaitedLocalSlots() {
    View view = cluster.getView();
    return Quorums.isQuorum(view, slot -> hasAnswered(slot) || !testedPeers.test(slot))
        ? view.listSlots(
            slot ->
                view.isVoter(slot)
                    && slot != cluster.getSelfSlot()
                    && !testedPeers.test(slot)
                    && !hasAnswered(slot))
        : IntList.of();
  }

  /** Ends a round that has not passed, and returns what the answers show. */
  ReportDataPaths finishRound(int peerCount) {
    View view = cluster.getView();
    roundCount++;
    if (roundCount >= windowEndRoundCount && probeCount - windowStartProbeCount >= 2 * peerCount) {
      earlierAnsweredSlots = answeredSlots;
      answeredSlots = new BitSet();
      windowEndRoundCount = roundCount + MIN_WINDOW_ROUND_COUNT;
      windowStartProbeCount = probeCount;
    }
    if (roundCount - reachedRoundCount > MAX_SILENT_ROUND_COUNT || !view.isOccupied(reachedSlot)) {
      reachedSlot = -1;
    }
    // Near one half, only a second probe of each member tells a minority from losses.
    if (probeCount < 2 * peerCount && 3 * countSampleAnswers() > probedSlots.cardinality()) {
      return new ReportDataPaths(DataReach.UNKNOWN, -1);
    }
    return new ReportDataPaths(reachedSlot < 0 ? DataReach.NONE : DataReach.MINORITY, reachedSlot);
  }

  private boolean hasAnswered(int slot) {
    return answeredSlots.get(slot) || earlierAnsweredSlots.get(slot);
  }

  /** Acks of other members do not count, because a node's traffic is no random sample. */
  private int countSampleAnswers() {
    BitSet slots = (BitSet) answeredSlots.clone();
    slots.or(earlierAnsweredSlots);
    slots.and(probedSlots);
    return slots.cardinality();
  }
}
