package io.kinetra.core.control.membership;

import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The suspect and dead members that wait for another probe, each at most once. The order is random,
 * which keeps the nodes of one side from probing the same members at the same time.
 */
final class RecontactQueue {
  private final IntArrayList slots = new IntArrayList();
  private final BitSet queuedSlots = new BitSet();

  void add(int slot) {
    if (!queuedSlots.get(slot)) {
      queuedSlots.set(slot);
      slots.add(slot);
    }
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  void clear() {
    slots.clear();
    queuedSlots.clear();
  }

  int removeRandom(SeededRandom random) {
    int slot = slots.set(random.nextInt(slots.size()), slots.topInt());
    slots.popInt();
    queuedSlots.clear(slot);
    return slot;
  }
}
