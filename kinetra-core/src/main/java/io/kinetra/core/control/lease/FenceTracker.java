package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.LeaseStatement;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Works out, for a proposer, when the leases of the members that it evicts end. That is usually a
 * lease duration after their last renewal, so the wait overlaps the eviction timeout.
 *
 * <p>Each voter that accepts the proposal makes a {@link LeaseStatement}. An issuer among them, and
 * the proposer, knows the leases that it issued. Any other issuer needed vouches from a quorum or,
 * to pass on its own lease, from a <em>transfer set</em>. The statements meet every quorum. If they
 * are too few to meet every transfer set, the leases of all voters without one count too. {@code
 * models/fence.pml} checks these rules.
 */
final class FenceTracker {
  private final ControlConfig config;
  private final BitSet reporterSlots = new BitSet();

  /** The latest stated vouch for each rival issuer. */
  private final Int2LongMap vouchedNanosBySlot = new Int2LongLinkedOpenHashMap(0);

  private long statedStartNanos = Durations.DISTANT_PAST;

  /** The latest start of a lease that another member may have issued in an earlier view. */
  private long earlierStartNanos;

  FenceTracker(long nowNanos, ControlConfig config) {
    this.config = config;
    earlierStartNanos = nowNanos;
  }

  /** Returns the size of a transfer set: more than two fifths of the voters. */
  static int getTransferSetSize(View view) {
    return view.getVoters().getCount() * 2 / 5 + 1;
  }

  /** Forgets the statements, which were about another ballot's proposal. */
  void startBallot() {
    reporterSlots.clear();
    vouchedNanosBySlot.clear();
    statedStartNanos = Durations.DISTANT_PAST;
  }

  void recordStatement(long nowNanos, int slot, LeaseStatement statement) {
    reporterSlots.set(slot);
    statedStartNanos =
        Math.max(statedStartNanos, nowNanos - config.getLowerBound(statement.issuedAgeNanos()));
    for (LeaseStatement.Vouch vouch : statement.vouches()) {
      long vouchedNanos = nowNanos - config.getLowerBound(vouch.ageNanos());
      vouchedNanosBySlot.mergeLong(vouch.issuerSlot(), vouchedNanos, Math::max);
    }
  }

  /** Returns whether more statements can bring the fence forward. */
  boolean needsStatements(View view, IntList evictedSlots) {
    for (int slot : vouchedNanosBySlot.keySet()) {
      if (!evictedSlots.isEmpty() && !reporterSlots.get(slot) && !evictedSlots.contains(slot)) {
        return true;
      }
    }
    return mayTransfer(view) && countMissing(view) > view.getVoters().countAmong(evictedSlots);
  }

  /**
   * Returns the fence once a quorum and the proposer have made statements, and keeps what later
   * views need. {@code issued} holds the proposer's own leases, if it is an issuer.
   */
  long closeView(View view, @Nullable ContactTable issued) {
    boolean mayTransfer = mayTransfer(view);
    long startNanos = Math.max(statedStartNanos, earlierStartNanos);
    for (Int2LongMap.Entry vouch : vouchedNanosBySlot.int2LongEntrySet()) {
      earlierStartNanos = Math.max(earlierStartNanos, vouch.getLongValue());
      if (!reporterSlots.get(vouch.getIntKey())) {
        startNanos = Math.max(startNanos, vouch.getLongValue());
      }
    }
    for (int slot = 0; mayTransfer && issued != null && slot < view.getSlotCount(); slot++) {
      if (view.isVoter(slot) && !reporterSlots.get(slot)) {
        earlierStartNanos = Math.max(earlierStartNanos, issued.leaseStartNanos[slot]);
      }
    }
    startNanos = mayTransfer ? Math.max(startNanos, earlierStartNanos) : startNanos;
    return startNanos + config.getUpperBound(config.leaseNanos());
  }

  /** A view that another proposer decided shows only that no lease of its parent starts later. */
  void enterView(long nowNanos, boolean isOwnDecision) {
    startBallot();
    earlierStartNanos = isOwnDecision ? earlierStartNanos : nowNanos;
  }

  private boolean mayTransfer(View view) {
    return countMissing(view) >= getTransferSetSize(view);
  }

  private int countMissing(View view) {
    return view.getVoters().getCount() - reporterSlots.cardinality();
  }
}
