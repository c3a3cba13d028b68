package io.kinetra.core.control.membership;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.PathMessages.PathProbe;
import java.util.BitSet;
import java.util.List;

/**
 * One exact count of whether this node reaches a majority of a view directly. Two members that both
 * do have a neighbour in common, so where a relay is missing, one of them does not.
 *
 * <p>Each member is pinged four times at first, and four more times after the longest tolerated
 * pause, so a good link is missed with odds below 1e-8. The count ends as soon as its result is
 * known.
 */
final class Census {
  /** The probe numbers of a census begin here, above those of trials. */
  static final int FIRST_NUMBER = 1 << 21;

  private static final int ATTEMPT_COUNT = 4;

  /** A lead of this many answers ends a count early: only an eviction needs certainty. */
  private static final int SUFFICIENT_LEAD = 12;

  private final List<NodeAddress> peers;
  private final int requiredCount;
  private final int batchSize;
  private final int timeoutTicks;
  private final BitSet answered = new BitSet();
  private int tick;

  /**
   * Starts to count {@code peers}, whose order must be unrelated to their machines.
   *
   * @param requiredCount the answers that make a majority of the view
   * @param passTicks the number of ticks over which the first pings are spread, at most
   */
  Census(List<NodeAddress> peers, int requiredCount, int passTicks, int timeoutTicks) {
    this.peers = peers;
    this.requiredCount = requiredCount;
    this.timeoutTicks = timeoutTicks;
    batchSize = Math.max(2 * SUFFICIENT_LEAD, peers.size() / passTicks + 1);
  }

  void handleAck(int number) {
    if (number - FIRST_NUMBER < peers.size()) {
      answered.set(number - FIRST_NUMBER);
    }
  }

  boolean hasPassed() {
    int answeredCount = answered.cardinality();
    int silentCount = Math.min(peers.size(), tick * batchSize) - answeredCount;
    return answeredCount >= requiredCount || answeredCount - silentCount >= SUFFICIENT_LEAD;
  }

  /** Returns whether the last batch has had its attempts, and time for their answers. */
  boolean isOver() {
    return tick > peers.size() / batchSize + timeoutTicks + 2 * ATTEMPT_COUNT;
  }

  void runTick(MessageSender sender) {
    for (int index = 0; index < Math.min(peers.size(), (tick + 1) * batchSize); index++) {
      int age = tick - index / batchSize;
      boolean isDue =
          age < ATTEMPT_COUNT
              || (age >= timeoutTicks - 1 && age < timeoutTicks - 1 + ATTEMPT_COUNT);
      if (isDue && !answered.get(index)) {
        sender.sendAnonymously(
            peers.get(index), new PathProbe(FIRST_NUMBER + index, /* isPadded= */ false));
      }
    }
    tick++;
  }
}
