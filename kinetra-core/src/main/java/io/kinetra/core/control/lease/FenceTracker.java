package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Works out, for a proposer, when the leases of the members that it evicts end. That is usually a
 * lease duration after their last renewal, so the wait overlaps the eviction timeout.
 *
 * <p>The proposer knows the leases that it issued itself. Any other issuer needed vouches from a
 * quorum or, to pass on its own lease, from a <em>transfer set</em>. A member that accepts a
 * proposal vouches no more, and reports when it last did so for another issuer. The reporters meet
 * every quorum. If they are too few to meet every transfer set, the leases of all other members
 * count too.
 */
final class FenceTracker {
  private final ControlConfig config;
  private final BitSet reporterSlots = new BitSet();

  /** The latest start of a lease that another member may have issued, as far as it is known. */
  private long otherStartNanos;

  FenceTracker(long nowNanos, ControlConfig config) {
    this.config = config;
    otherStartNanos = nowNanos;
  }

  /** Returns the size of a transfer set: more than two fifths of {@code view}. */
  static int getTransferSetSize(View view) {
    return view.getMemberCount() * 2 / 5 + 1;
  }

  /** Records that {@code slot} has accepted, and vouched for others until {@code vouchedNanos}. */
  void recordReport(int slot, long vouchedNanos) {
    reporterSlots.set(slot);
    otherStartNanos = Math.max(otherStartNanos, vouchedNanos);
  }

  /** Returns whether more reports can bring the fence forward. */
  boolean needsReports(View view, int evictedCount) {
    int missingCount = view.getMemberCount() - reporterSlots.cardinality();
    return missingCount >= getTransferSetSize(view) && missingCount > evictedCount;
  }

  /** Returns the fence once a quorum has reported; {@code issued} is null if nothing was issued. */
  long computeFenceNanos(View view, IntList evictedSlots, @Nullable ContactTable issued) {
    boolean mayTransfer = needsReports(view, 0);
    long startNanos = 0;
    for (int slot = 0; issued != null && slot < view.getSlotCount(); slot++) {
      if (mayTransfer && view.isOccupied(slot) && !reporterSlots.get(slot)) {
        otherStartNanos = Math.max(otherStartNanos, issued.leaseStartNanos[slot]);
      }
    }
    for (int i = 0; issued != null && i < evictedSlots.size(); i++) {
      startNanos = Math.max(startNanos, issued.leaseStartNanos[evictedSlots.getInt(i)]);
    }
    return Math.max(startNanos, otherStartNanos) + config.getUpperBound(config.leaseNanos());
  }

  /** A view that another proposer decided shows only that no lease of its parent starts later. */
  void enterView(long nowNanos, boolean isOwnDecision) {
    reporterSlots.clear();
    otherStartNanos = isOwnDecision ? otherStartNanos : nowNanos;
  }
}
