package io.kinetra.core.control.membership;

import io.kinetra.core.random.SeededRandom;

/**
 * Visits further slots while silent members keep turning up.
 *
 * <p>Each silent member earns a fixed number of visits. That branching process dies out when few
 * members are lost, and covers all of them within a few probe timeouts when many are, with no
 * threshold in between. The visits cycle through the slots, so a mass failure ends with a pass that
 * finds the members that failed just after their first visit.
 */
final class Sweep {

  private final SlotCycle order;
  private int credit;

  Sweep(SeededRandom random) {
    order = new SlotCycle(random);
  }

  boolean isActive() {
    return credit > 0;
  }

  void stop() {
    credit = 0;
  }

  /** Adds {@code visitCount} visits, up to one for each slot. */
  void extend(int visitCount, int slotCount) {
    credit = Math.min(slotCount, credit + visitCount);
  }

  /** Consumes one visit and returns its slot. */
  int takeSlot(int slotCount) {
    credit--;
    return order.takeSlot(slotCount);
  }
}
