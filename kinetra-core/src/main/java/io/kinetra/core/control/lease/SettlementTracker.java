package io.kinetra.core.control.lease;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.wire.LeaseMessages.ViewSettled;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest view that all members have reported as completed, and announces it to each
 * member that no report lists as pending. A report lasts for its generation, so a series of
 * failures delays a view only until the members that failed before reporting it are evicted.
 */
final class SettlementTracker {
  private static final int NO_REPORT = -1;

  private final View view;
  private final LeaseSender sender;
  private final Lease lease;
  private final Broadcast announcement;
  private final ViewCompletion[] completions;

  /** For each slot, the number of {@link #completions} that list it as pending. */
  private final int[] pendingCounts;

  private final int[] settledViewNumbers;

  /** The number of members whose last report has each view number. */
  private final Int2IntSortedMap memberCounts = new Int2IntAVLTreeMap();

  private boolean isAnnouncementDue = true;

  SettlementTracker(LeaseSender sender, Lease lease, @Nullable SettlementTracker previous) {
    this.sender = sender;
    this.lease = lease;
    view = sender.getView();
    announcement = new Broadcast(sender.context.messenger());
    completions = new ViewCompletion[view.getSlotCount()];
    pendingCounts = new int[view.getSlotCount()];
    settledViewNumbers = new int[view.getSlotCount()];
    for (int slot : view.listSlots(view::isOccupied)) {
      completions[slot] = new ViewCompletion(NO_REPORT);
      if (previous != null && previous.view.getGeneration(slot) == view.getGeneration(slot)) {
        completions[slot] = previous.completions[slot];
        settledViewNumbers[slot] = previous.settledViewNumbers[slot];
      }
      addToPendingCounts(completions[slot], 1);
      memberCounts.mergeInt(completions[slot].viewNumber(), 1, Math::addExact);
    }
  }

  /** Returns the tracker for the next view. */
  SettlementTracker createSuccessor() {
    return new SettlementTracker(sender, lease, this);
  }

  void recordCompletion(int slot, ViewCompletion completion) {
    ViewCompletion previous = completions[slot];
    if (!completion.isAfter(previous) || completion.viewNumber() > view.getNumber()) {
      return;
    }
    completions[slot] = completion;
    addToPendingCounts(completion, 1);
    addToPendingCounts(previous, -1);
    int minViewNumber = memberCounts.firstIntKey();
    memberCounts.mergeInt(completion.viewNumber(), 1, Math::addExact);
    if (memberCounts.mergeInt(previous.viewNumber(), -1, Math::addExact) == 0) {
      memberCounts.remove(previous.viewNumber());
      isAnnouncementDue |= previous.viewNumber() == minViewNumber;
    }
    announceIfDue();
  }

  boolean hasCompletedView(int slot) {
    return completions[slot].viewNumber() == view.getNumber();
  }

  int getSettledViewNumber(int slot) {
    return settledViewNumbers[slot];
  }

  void poll(long nowNanos) {
    announcement.poll(nowNanos);
    announceIfDue();
  }

  long getNextDeadlineNanos() {
    return announcement.getNextDeadlineNanos();
  }

  private void addToPendingCounts(ViewCompletion completion, int difference) {
    for (int slot : completion.pendingSlots()) {
      if (slot < pendingCounts.length) {
        pendingCounts[slot] += difference;
        isAnnouncementDue |= pendingCounts[slot] == 0;
      }
    }
  }

  private void announceIfDue() {
    if (!isAnnouncementDue || announcement.getNextDeadlineNanos() != Durations.NEVER) {
      return;
    }
    isAnnouncementDue = false;
    int minViewNumber = memberCounts.firstIntKey();
    IntPredicate isNewlySettled =
        slot -> pendingCounts[slot] == 0 && settledViewNumbers[slot] < minViewNumber;
    announcement.start(
        new ViewSettled(view.getRef(), minViewNumber), view, isNewlySettled.and(sender::isPeer), 1);
    view.listSlots(isNewlySettled).forEach(slot -> settledViewNumbers[slot] = minViewNumber);
    lease.recordSettledView(settledViewNumbers[sender.selfSlot]);
  }
}
