package io.kinetra.core.control;

import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import it.unimi.dsi.fastutil.ints.IntList;

/** Only a quorum issues leases and decides views, so the views form one sequence. */
enum ExclusivePolicy implements SplitPolicy {
  INSTANCE;

  @Override
  public long findBackedNanos(
      ControlConfig config, long nowNanos, long vouchedNanos, long quorumNanos) {
    return vouchedNanos;
  }

  @Override
  public boolean mayLead(boolean hasQuorum) {
    return hasQuorum;
  }

  @Override
  public IntList listAbsentSlots(View view, IntList unreachableSlots) {
    return IntList.of();
  }

  @Override
  public boolean mustAdopt(View view, ViewDelta accepted, IntList absentSlots) {
    return true;
  }

  @Override
  public boolean isRemovalBinding(View parent, ViewDelta delta, int slot) {
    return true;
  }

  @Override
  public boolean hasOneHistory() {
    return true;
  }

  @Override
  public Reaction judgeNotice(
      long nowNanos,
      ViewHistory history,
      int selfSlot,
      int senderSlot,
      boolean hasQuorum,
      ViewNotice notice) {
    View view = history.getView();
    boolean isRemoved =
        notice.view().number() > view.getNumber()
            && !notice.containsReceiver(view.getGeneration(selfSlot));
    return isRemoved ? Reaction.REJOIN : Reaction.IGNORE;
  }
}
