package io.kinetra.core.control.membership;

import java.util.BitSet;

/**
 * Detects that many members answer this node, but all of them very late. Its probes would then
 * expire whether or not their targets are alive, and in a large cluster the resulting sweeps,
 * accusations and rechecks would last as long as the delay. A few late members never qualify, so
 * crashes are still detected beside them.
 */
final class LagDetector {
  private static final int MIN_LATE_MEMBER_COUNT = 32;

  /** Each round removes this fraction of the timely acks, so they count for about 8 s. */
  private static final double DECAY_FACTOR = 1.0 / 16;

  private final long timeoutNanos;

  /** The members that have answered late since the last timely ack. */
  private final BitSet lateSlots = new BitSet();

  private double timelyAckCount;
  private long lastTimelyAckNanos;
  private long lagEndNanos;
  private long nextAckDueNanos;

  /** Lag needs {@code timeoutNanos} without a timely ack, and outlasts a late ack by as much. */
  LagDetector(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  void recordTimelyAck(long nowNanos) {
    lastTimelyAckNanos = nowNanos;
    timelyAckCount++;
    lateSlots.clear();
    lagEndNanos = 0;
    nextAckDueNanos = 0;
  }

  void recordLateAck(long nowNanos, int slot, long roundTripNanos) {
    lateSlots.set(slot);
    if (nowNanos - lastTimelyAckNanos > timeoutNanos
        && lateSlots.cardinality() >= MIN_LATE_MEMBER_COUNT + 2 * timelyAckCount) {
      lagEndNanos = nowNanos + timeoutNanos;
      nextAckDueNanos = nowNanos + roundTripNanos;
    }
  }

  /** Any datagram prolongs the lag while the answers to the present pings are not yet due. */
  void recordReceive(long nowNanos) {
    if (nowNanos < nextAckDueNanos) {
      lagEndNanos = nowNanos + timeoutNanos;
    }
  }

  void recordRound() {
    timelyAckCount -= timelyAckCount * DECAY_FACTOR;
  }

  boolean isLagged(long nowNanos) {
    return nowNanos < lagEndNanos;
  }
}
