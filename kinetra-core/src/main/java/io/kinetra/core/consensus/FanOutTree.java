package io.kinetra.core.consensus;

import io.kinetra.core.control.ConsensusMessages.Accept;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.view.View;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;

/**
 * Spreads a large proposal through the acceptors, so that the proposer's link does not carry a copy
 * for each. Members are placed in a heap by a hash of their address, which spreads the inner nodes
 * over the machines. The proposer sends directly to whoever has not answered, which repairs
 * subtrees.
 */
public final class FanOutTree {
  static final int FAN_OUT = 4;

  /** Below this many admissions times members, the proposer sends every copy itself. */
  private static final int MIN_ADMISSION_COPY_COUNT = 20_000;

  private FanOutTree() {}

  /** Returns the members to which {@code address} forwards {@code accept} when it accepts it. */
  public static LongList listChildren(View view, Accept accept, long address) {
    if (!isUsed(view, accept)) {
      return LongLists.EMPTY_LIST;
    }
    LongList heap = listAcceptors(view, accept);
    int index = heap.indexOf(address);
    int firstChild = index < 0 ? heap.size() : Math.min(heap.size(), (index + 1) * FAN_OUT);
    return heap.subList(firstChild, Math.min(heap.size(), firstChild + FAN_OUT));
  }

  static boolean isUsed(View view, Accept accept) {
    return accept.value().admissions().size() * view.getMemberCount() >= MIN_ADMISSION_COPY_COUNT;
  }

  /** Returns the members other than the proposer, in heap order; those to be evicted are last. */
  static LongList listAcceptors(View view, Accept accept) {
    IntSet evictedSlots = new IntOpenHashSet(accept.value().evictedSlots());
    LongList continuing = new LongArrayList();
    LongList evicted = new LongArrayList();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isOccupied(slot) && slot != Proposer.getProposerSlot(accept.ballot())) {
        (evictedSlots.contains(slot) ? evicted : continuing).add(view.getAddress(slot));
      }
    }
    continuing.sort(
        (long first, long second) ->
            Long.compare(SeededRandom.mix(first), SeededRandom.mix(second)));
    continuing.addAll(evicted);
    return continuing;
  }
}
