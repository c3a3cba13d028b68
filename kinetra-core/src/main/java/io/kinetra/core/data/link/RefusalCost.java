package io.kinetra.core.data.link;

/**
 * Estimates the share of a loop's time that goes to messages which its mailboxes refuse. A node
 * with slow handlers can keep its input empty by doing little else, so that share counts like a
 * delay. While it is small, as for one slow actor, the senders to all others are left alone.
 */
final class RefusalCost {
  private static final double TARGET_SHARE = 0.1;
  private static final double SMOOTHING_NANOS = 100_000_000;

  private long firstDatagramNanos;
  private long readNanos;
  private long lastTurnNanos;
  private long lastReceivedCount;
  private long lastRefusedCount;
  private double share;

  void addDatagram(long nowNanos) {
    firstDatagramNanos = firstDatagramNanos == 0 ? nowNanos : firstDatagramNanos;
    readNanos = nowNanos - firstDatagramNanos;
  }

  /** Returns the delay that stands for the present share. */
  long finishTurn(long nowNanos, LinkCounters counters) {
    long refusedCount = counters.refusedMessageCount - lastRefusedCount;
    if (refusedCount > 0 || share > 0) {
      long receivedCount = Math.max(1, counters.receivedMessageCount - lastReceivedCount);
      double wastedNanos = readNanos * Math.min(1, (double) refusedCount / receivedCount);
      share =
          (share * SMOOTHING_NANOS + wastedNanos) / (SMOOTHING_NANOS + nowNanos - lastTurnNanos);
      share = refusedCount == 0 && share < TARGET_SHARE / 10 ? 0 : share;
    }
    firstDatagramNanos = 0;
    readNanos = 0;
    lastTurnNanos = nowNanos;
    lastReceivedCount = counters.receivedMessageCount;
    lastRefusedCount = counters.refusedMessageCount;
    return share < TARGET_SHARE / 2
        ? 0
        : (long) ((2 * share / TARGET_SHARE - 1) * ShareController.TARGET_NANOS);
  }
}
