package io.kinetra.core.control.lease;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.LeaseMessages.Poll;
import io.kinetra.core.wire.LeaseMessages.PollRequest;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectList;

/**
 * Sends a leader's polls, directly and through relays. Relays take turns, and the last one that
 * worked is always asked, because it may be the only bridge.
 */
final class PollSender {
  private static final int RELAY_COUNT = 3;
  private static final int MAX_SLOTS_PER_REQUEST = 64;

  /** The relayed polls that one round may spend on the members that are about to be evicted. */
  private static final int LAST_CHANCE_POLL_COUNT = 512;

  private final LeaseSender sender;
  private final Broadcast directPolls;
  private int workingRelaySlot = -1;
  private int relayCursor;

  PollSender(LeaseSender sender) {
    this.sender = sender;
    directPolls = new Broadcast(sender.context.messenger());
  }

  void recordRelay(int relaySlot) {
    workingRelaySlot = relaySlot;
  }

  /** Polls three ascending lists of slots: directly, through a few relays, and through many. */
  void sendRound(
      long nowNanos,
      IntList directSlots,
      IntList relayedSlots,
      IntList lastChanceSlots,
      IntList relaySlots) {
    View view = sender.getView();
    if (!directSlots.isEmpty()) {
      ObjectList<NodeAddress> addresses = new ObjectArrayList<>(directSlots.size());
      directSlots.forEach(slot -> addresses.add(view.getAddress(slot)));
      directPolls.start(new Poll(view.getRef(), nowNanos), addresses, 1);
    }
    requestPolls(nowNanos, relayedSlots, relaySlots, /* isLastChance= */ false);
    requestPolls(nowNanos, lastChanceSlots, relaySlots, /* isLastChance= */ true);
  }

  void poll(long nowNanos) {
    directPolls.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return directPolls.getNextDeadlineNanos();
  }

  private void requestPolls(
      long nowNanos, IntList slots, IntList relaySlots, boolean isLastChance) {
    View view = sender.getView();
    for (int from = 0; from < slots.size(); from += MAX_SLOTS_PER_REQUEST) {
      IntList part = slots.subList(from, Math.min(slots.size(), from + MAX_SLOTS_PER_REQUEST));
      PollRequest request = new PollRequest(view.getRef(), nowNanos, part, isLastChance);
      int relayCount = isLastChance ? LAST_CHANCE_POLL_COUNT / slots.size() : RELAY_COUNT;
      for (int relaySlot : selectRelays(relaySlots, relayCount)) {
        sender.context.send(view.getAddress(relaySlot), request);
      }
    }
  }

  /** Evenly spaced relays are on different machines, and the offset covers all of them in turn. */
  private IntSet selectRelays(IntList relaySlots, int relayCount) {
    IntSet selected = new IntLinkedOpenHashSet();
    if (sender.isPeer(workingRelaySlot)) {
      selected.add(workingRelaySlot);
    }
    relayCursor = (relayCursor + 1) % View.MAX_SLOT_COUNT;
    addRelays(selected, relaySlots, relayCount);
    View view = sender.getView();
    if (view.getVoters().getCount() < view.getMemberCount()) {
      // Nearly all of relaySlots may be this process's own cores.
      IntList voterSlots = new IntArrayList(relaySlots);
      voterSlots.removeIf(slot -> !view.isPreferredRelay(slot, sender.selfSlot, sender.selfSlot));
      addRelays(selected, voterSlots, relayCount);
    }
    return selected;
  }

  private void addRelays(IntSet selected, IntList relaySlots, int relayCount) {
    int count = Math.min(relayCount, relaySlots.size());
    for (int i = 0; i < count; i++) {
      selected.add(
          relaySlots.getInt((relayCursor + i * relaySlots.size() / count) % relaySlots.size()));
    }
  }
}
