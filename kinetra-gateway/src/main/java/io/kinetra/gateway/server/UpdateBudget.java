package io.kinetra.gateway.server;

import java.util.IdentityHashMap;
import java.util.concurrent.TimeUnit;

/** Bounds the heap of the long updates that are being sent. One that clients share counts once. */
final class UpdateBudget {
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long STALL_CHECK_INTERVAL_NANOS = STALL_TIMEOUT_NANOS / 10;

  private final long maxTotalLength;
  private final OutputBudget outputBudget;
  private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>();
  private long totalLength;
  private long lastStallCheckNanos = System.nanoTime();

  UpdateBudget(long maxTotalLength, OutputBudget outputBudget) {
    this.maxTotalLength = maxTotalLength;
    this.outputBudget = outputBudget;
  }

  synchronized void addReference(byte[] message) {
    totalLength += referenceCounts.merge(message, 1, Integer::sum) == 1 ? message.length : 0;
  }

  synchronized void removeReference(byte[] message) {
    if (referenceCounts.merge(message, -1, Integer::sum) == 0) {
      referenceCounts.remove(message);
      totalLength -= message.length;
    }
  }

  /** Returns whether another update may be encoded. If not, it disconnects stalled clients. */
  boolean checkCapacity() {
    synchronized (this) {
      if (totalLength < maxTotalLength) {
        return true;
      }
      if (System.nanoTime() - lastStallCheckNanos < STALL_CHECK_INTERVAL_NANOS) {
        return false;
      }
      lastStallCheckNanos = System.nanoTime();
    }
    outputBudget.closeStalledChannels(STALL_TIMEOUT_NANOS);
    return false;
  }
}
