package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import java.util.ArrayDeque;

/**
 * Spreads a burst of pings over most of a tick, so that the probes of a split do not fill the queue
 * of a machine's network interface. A few pings are never delayed, and none waits a whole tick.
 */
final class PingPacer {
  private static final int SLICES_PER_TICK = 16;
  private static final int MAX_DELAY_SLICES = 12;
  private static final int MIN_SLICE_SIZE = 8;

  private final MemberTable table;
  private final MessageSender sender;
  private final long sliceNanos;
  private final ArrayDeque<Ping> pings = new ArrayDeque<>(1);
  private int sliceSize = MIN_SLICE_SIZE;
  private int sentCount;
  private long sliceEndNanos;

  PingPacer(Config config, MemberTable table, MessageSender sender) {
    this.table = table;
    this.sender = sender;
    sliceNanos = config.get(MembershipConfig.RETRY_INTERVAL) / SLICES_PER_TICK;
  }

  /** Queues {@code ping}; the next poll sends it unless it belongs to a burst. */
  void add(Ping ping) {
    pings.add(ping);
    sliceSize = Math.max(sliceSize, pings.size() / MAX_DELAY_SLICES + 1);
  }

  void clear() {
    pings.clear();
  }

  long getDeadlineNanos() {
    return pings.isEmpty() ? Long.MAX_VALUE : sliceEndNanos;
  }

  void poll(long nowNanos) {
    if (pings.isEmpty()) {
      return;
    }
    if (nowNanos >= sliceEndNanos) {
      sliceEndNanos = nowNanos + sliceNanos;
      sentCount = 0;
    }
    for (; sentCount < sliceSize && !pings.isEmpty(); sentCount++) {
      Ping ping = pings.remove();
      if (table.contains(ping.target())) {
        sender.sendPing(ping);
      }
    }
    if (pings.isEmpty()) {
      sliceSize = MIN_SLICE_SIZE;
    }
  }
}
