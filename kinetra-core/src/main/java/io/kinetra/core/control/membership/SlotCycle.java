package io.kinetra.core.control.membership;

import io.kinetra.core.random.SeededRandom;

/** Cycles through all slots from a random one, in an order that hops between machines. */
public final class SlotCycle {
  /** A prime above any slot count, so a cycle has every slot once. */
  private static final long STRIDE = 1_000_003;

  private long cursor;

  public SlotCycle(SeededRandom random) {
    cursor = random.nextInt(Integer.MAX_VALUE);
  }

  /** Creates a cycle that starts where {@code other} is, and advances independently. */
  public SlotCycle(SlotCycle other) {
    cursor = other.cursor;
  }

  public int takeSlot(int slotCount) {
    cursor = (cursor + STRIDE) % slotCount;
    return (int) cursor;
  }
}
