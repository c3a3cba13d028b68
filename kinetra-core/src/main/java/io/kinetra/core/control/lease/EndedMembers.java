package io.kinetra.core.control.lease;

import io.kinetra.core.control.Durations;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.ExitNotice;
import io.kinetra.core.wire.ExitNotice.EndedMember;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;

/**
 * The members of the current view whose processes have provably ended. They are reported to the
 * leader until a view removes them, which needs neither an eviction timeout nor a fence. {@code
 * models/restart.pml} checks that.
 */
public final class EndedMembers {
  private final LeaseSender sender;
  private final IntSortedSet slots = new IntRBTreeSet();
  private long reportNanos = Durations.NEVER;
  private int recipientSlot = -1;

  EndedMembers(LeaseSender sender) {
    this.sender = sender;
  }

  public void handleNotice(long nowNanos, ExitNotice notice) {
    for (EndedMember member : notice.members()) {
      if (member.isIn(sender.getView())) {
        add(nowNanos, member.slot());
      }
    }
  }

  /** Records that the process of the member in {@code slot} has ended. */
  public void add(long nowNanos, int slot) {
    if (sender.isPeer(slot) && slots.add(slot)) {
      reportNanos = nowNanos;
    }
  }

  public boolean contains(int slot) {
    return slots.contains(slot);
  }

  /** Returns the ascending slots that the next view can record as ended. */
  public IntList listSlots() {
    return slots.isEmpty() ? IntList.of() : new IntArrayList(slots);
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  void enterView(View previous) {
    slots.removeIf(slot -> previous.getGeneration(slot) != sender.getView().getGeneration(slot));
    reportNanos = slots.isEmpty() ? Durations.NEVER : reportNanos;
  }

  /** Reports the members to {@code leaderSlot}, if that is due or it is another leader. */
  void report(long nowNanos, int leaderSlot) {
    if (nowNanos < reportNanos && leaderSlot == recipientSlot) {
      return;
    }
    recipientSlot = leaderSlot;
    reportNanos = nowNanos + sender.context.config().getRenewNanos() / 5;
    View view = sender.getView();
    IntList endedSlots = listSlots();
    if (sender.isPeer(leaderSlot) && !endedSlots.isEmpty()) {
      sender.context.send(
          view.getAddress(leaderSlot),
          new ExitNotice(
              endedSlots.intStream().mapToObj(slot -> EndedMember.of(view, slot)).toList()));
    }
  }

  long getNextDeadlineNanos() {
    return reportNanos;
  }
}
