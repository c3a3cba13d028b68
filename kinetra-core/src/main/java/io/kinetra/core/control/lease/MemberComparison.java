package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.DataReach;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Report;
import io.kinetra.core.wire.ServiceEvidence;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/**
 * Compares the {@link ServiceEvidence} in the renewals that an issuer receives. A member whose data
 * port reaches no quorum is impaired only while another member reports that it reaches more, and a
 * quorum's data loops run. So a fault that all members share, or peers whose data loops stall,
 * count against nobody.
 */
final class MemberComparison {
  /** Bounds the length of an ack. A start that reaches one of the other full members is refused. */
  private static final int MAX_FULL_SLOT_COUNT = 256;

  private final ControlConfig config;
  private final BitSet quorumSlots = new BitSet();

  /** The members without a current result, such as those whose data loop a handler blocks. */
  private final BitSet unknownSlots = new BitSet();

  private final BitSet fullSlots = new BitSet();
  private IntList listedFullSlots = IntList.of();
  private long quorumReportNanos = Durations.DISTANT_PAST;
  private long minorityReportNanos = Durations.DISTANT_PAST;
  private View view;

  MemberComparison(ControlConfig config, View view) {
    this.config = config;
    this.view = view;
  }

  void enterView(View next) {
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (next.getGeneration(slot) != view.getGeneration(slot)) {
        quorumSlots.clear(slot);
        unknownSlots.clear(slot);
        setFull(slot, false);
      }
    }
    view = next;
  }

  /** Records the report of the member in {@code slot}, and returns why it cannot serve. */
  Impairment compareReport(long nowNanos, int slot, Report report) {
    ServiceEvidence evidence = report.evidence();
    DataReach reach = evidence.dataReach();
    setFull(slot, evidence.isFull());
    quorumSlots.set(slot, reach == DataReach.QUORUM);
    unknownSlots.set(slot, reach == DataReach.UNKNOWN);
    if (reach == DataReach.QUORUM) {
      quorumReportNanos = nowNanos;
    } else if (reach == DataReach.MINORITY) {
      minorityReportNanos = nowNanos;
    }
    if (report.impairment() != Impairment.NONE || !reach.isFailing()) {
      return report.impairment();
    }
    // Links find a relay through any member that reaches the others.
    int reachedSlot = evidence.reachedSlot();
    boolean hasRelay = view.isOccupied(reachedSlot) && quorumSlots.get(reachedSlot);
    long betterReportNanos =
        reach == DataReach.NONE
            ? Math.max(quorumReportNanos, minorityReportNanos)
            : quorumReportNanos;
    // Each member repeats its report twice in that time.
    return !hasRelay
            && nowNanos - betterReportNanos < 2 * config.getRenewNanos()
            && !isExcusedByStalledLoops(report)
        ? Impairment.DATA_PATHS
        : Impairment.NONE;
  }

  /** Returns whether {@code report} has a failed test that too few data loops could answer. */
  boolean isExcusedByStalledLoops(Report report) {
    return report.evidence().dataReach().isFailing()
        && !Quorums.isQuorum(view, voter -> !unknownSlots.get(voter));
  }

  /** Returns the members that can start no actor, in ascending order. */
  IntList getFullSlots() {
    return listedFullSlots;
  }

  private void setFull(int slot, boolean isFull) {
    if (fullSlots.get(slot) != isFull) {
      fullSlots.set(slot, isFull);
      listedFullSlots = IntArrayList.toList(fullSlots.stream().limit(MAX_FULL_SLOT_COUNT));
    }
  }
}
