package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.LeaseMessages.Poll;
import io.kinetra.core.control.LeaseMessages.PollRequest;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectList;

/**
 * Polls quiet members directly and through helpers. Helpers take turns, and one that has reached a
 * member is asked again, because it may be the only bridge to it.
 */
final class PollSender {
  private static final int HELPER_COUNT = 3;
  private static final int MAX_SLOTS_PER_REQUEST = 64;

  /** The number of indirect polls that one wide round may cause. */
  private static final int WIDE_POLL_COUNT = 512;

  private final ControlContext context;
  private final Broadcast directPolls;
  private final Int2IntOpenHashMap bridgesBySlot = new Int2IntOpenHashMap();
  private final IntSet askedHelperSlots = new IntOpenHashSet();
  private View view = View.EMPTY;
  private int helperCursor;
  private boolean hasHelperAnswered;

  PollSender(ControlContext context) {
    this.context = context;
    directPolls = new Broadcast(context.messenger());
  }

  void enterView(View newView) {
    view = newView;
    askedHelperSlots.clear();
  }

  /** Records a reply of {@code slot} that {@code senderSlot} has sent or forwarded. */
  void recordReply(int slot, int senderSlot) {
    hasHelperAnswered |= askedHelperSlots.remove(senderSlot);
    if (slot != senderSlot) {
      bridgesBySlot.put(slot, senderSlot);
    }
  }

  /** Returns whether a helper has confirmed a request since the last call. */
  boolean takeHelperAnswer() {
    boolean result = hasHelperAnswered;
    hasHelperAnswered = false;
    return result;
  }

  void send(long nowNanos, IntList slots, IntList helperSlots) {
    sendThrough(nowNanos, slots, helperSlots, HELPER_COUNT);
  }

  /** Asks as many helpers as is affordable, as the last step before an eviction. */
  void sendWidely(long nowNanos, IntList slots, IntList helperSlots) {
    sendThrough(
        nowNanos,
        slots,
        helperSlots,
        Math.max(HELPER_COUNT, WIDE_POLL_COUNT / Math.max(1, slots.size())));
  }

  void poll(long nowNanos) {
    directPolls.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return directPolls.getNextDeadlineNanos();
  }

  private void sendThrough(long nowNanos, IntList slots, IntList helperSlots, int helperCount) {
    ObjectList<NodeAddress> addresses = new ObjectArrayList<>(slots.size());
    slots.forEach(slot -> addresses.add(view.getAddress(slot)));
    directPolls.start(new Poll(view.getRef(), context.selfAddress()), addresses, 1);
    directPolls.poll(nowNanos);
    for (int from = 0; from < slots.size(); from += MAX_SLOTS_PER_REQUEST) {
      IntList part = slots.subList(from, Math.min(slots.size(), from + MAX_SLOTS_PER_REQUEST));
      for (int helperSlot : selectHelpers(part, helperSlots, helperCount)) {
        askedHelperSlots.add(helperSlot);
        context.send(view.getAddress(helperSlot), new PollRequest(view.getRef(), part));
      }
    }
  }

  private IntSet selectHelpers(IntList slots, IntList helperSlots, int helperCount) {
    IntSet selected = new IntLinkedOpenHashSet();
    for (int i = 0; i < slots.size() && selected.size() < HELPER_COUNT; i++) {
      int bridgeSlot = bridgesBySlot.getOrDefault(slots.getInt(i), -1);
      if (view.isOccupied(bridgeSlot)) {
        selected.add(bridgeSlot);
      }
    }
    // Evenly spaced helpers are on different machines, and the offset covers all of them in turn.
    int count = Math.min(helperCount, helperSlots.size());
    helperCursor = (helperCursor + 1) % View.MAX_SLOT_COUNT;
    for (int i = 0; i < count; i++) {
      selected.add(
          helperSlots.getInt((helperCursor + i * helperSlots.size() / count) % helperSlots.size()));
    }
    return selected;
  }
}
