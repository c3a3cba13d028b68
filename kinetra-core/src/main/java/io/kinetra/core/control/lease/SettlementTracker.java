package io.kinetra.core.control.lease;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.LeaseMessages.ViewSettled;
import java.util.Arrays;

/** Finds the highest view that all members of one view report as completed, and announces it. */
final class SettlementTracker {
  private static final int NO_REPORT = -1;

  private final View view;
  private final int selfSlot;
  private final Lease lease;
  private final Broadcast announcement;
  private final int[] completedViewNumbers;
  private int minViewNumber = NO_REPORT;
  private int membersAtMinimumCount;

  SettlementTracker(LeaseSender sender, Lease lease) {
    this.lease = lease;
    view = sender.getView();
    selfSlot = sender.selfSlot;
    announcement = new Broadcast(sender.context.messenger());
    completedViewNumbers = new int[view.getSlotCount()];
    Arrays.fill(completedViewNumbers, NO_REPORT);
    membersAtMinimumCount = view.getMemberCount();
  }

  void recordCompletion(int slot, int viewNumber) {
    int previous = completedViewNumbers[slot];
    if (viewNumber <= previous || viewNumber > view.getNumber()) {
      return;
    }
    completedViewNumbers[slot] = viewNumber;
    if (previous == minViewNumber && --membersAtMinimumCount == 0) {
      recomputeMinimum();
      if (minViewNumber > lease.getSettledViewNumber()) {
        lease.recordSettledView(minViewNumber);
        announcement.start(
            new ViewSettled(view.getRef(), minViewNumber), Broadcast.listPeers(view, selfSlot), 1);
      }
    }
  }

  boolean hasReported(int slot) {
    return completedViewNumbers[slot] != NO_REPORT;
  }

  void poll(long nowNanos) {
    announcement.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return announcement.getNextDeadlineNanos();
  }

  private void recomputeMinimum() {
    minViewNumber = Integer.MAX_VALUE;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      int viewNumber = completedViewNumbers[slot];
      if (view.isOccupied(slot) && viewNumber <= minViewNumber) {
        membersAtMinimumCount = viewNumber < minViewNumber ? 1 : membersAtMinimumCount + 1;
        minViewNumber = viewNumber;
      }
    }
  }
}
