package io.kinetra.core.control.consensus;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.ConsensusMessages.Accept;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectList;
import java.util.Comparator;
import java.util.List;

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
  public static List<NodeAddress> listChildren(View view, Accept accept, NodeAddress address) {
    if (!isUsed(view, accept)) {
      return List.of();
    }
    ObjectList<NodeAddress> heap = listAcceptors(view, accept);
    int index = heap.indexOf(address);
    int firstChild = index < 0 ? heap.size() : Math.min(heap.size(), (index + 1) * FAN_OUT);
    return heap.subList(firstChild, Math.min(heap.size(), firstChild + FAN_OUT));
  }

  static boolean isUsed(View view, Accept accept) {
    return accept.value().admissions().size() * view.getMemberCount() >= MIN_ADMISSION_COPY_COUNT;
  }

  /** Returns the members other than the proposer, in heap order; those to be evicted are last. */
  static ObjectList<NodeAddress> listAcceptors(View view, Accept accept) {
    IntSet evictedSlots = new IntOpenHashSet(accept.value().evictedSlots());
    ObjectList<NodeAddress> continuing = new ObjectArrayList<>();
    ObjectList<NodeAddress> evicted = new ObjectArrayList<>();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isOccupied(slot) && slot != Proposer.getProposerSlot(accept.ballot())) {
        (evictedSlots.contains(slot) ? evicted : continuing).add(view.getAddress(slot));
      }
    }
    continuing.sort(Comparator.comparingLong(NodeAddress::getDigest));
    continuing.addAll(evicted);
    return continuing;
  }
}
