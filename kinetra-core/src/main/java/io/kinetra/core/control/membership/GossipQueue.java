package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;

/**
 * The slots with news to gossip, each with the number of datagrams that have carried it. A slot has
 * at most one pending update, whose content is read from the table when it is sent.
 */
final class GossipQueue {
  /** The two traffic classes, each in sending order. */
  final Int2IntLinkedOpenHashMap refutations = new Int2IntLinkedOpenHashMap(4);

  final Int2IntLinkedOpenHashMap accusations = new Int2IntLinkedOpenHashMap(4);

  private final int sizeLimit;
  private final boolean isPrioritized;

  GossipQueue(Config config) {
    sizeLimit = config.get(MembershipConfig.GOSSIP_QUEUE_LIMIT);
    isPrioritized = config.get(MembershipConfig.GOSSIP_PRIORITY);
  }

  void addRefutation(int slot) {
    add(isPrioritized ? refutations : accusations, slot);
  }

  void addAccusation(int slot) {
    add(accusations, slot);
  }

  void remove(int slot) {
    refutations.remove(slot);
    accusations.remove(slot);
  }

  void clear() {
    refutations.clear();
    accusations.clear();
  }

  int size() {
    return refutations.size() + accusations.size();
  }

  private void add(Int2IntLinkedOpenHashMap queue, int slot) {
    remove(slot);
    if (size() >= sizeLimit) {
      (accusations.size() >= sizeLimit / 4 + 1 || refutations.isEmpty() ? accusations : refutations)
          .removeLastInt();
    }
    if (isPrioritized) {
      queue.putAndMoveToFirst(slot, 0);
    } else {
      queue.put(slot, 0);
    }
  }
}
