package io.kinetra.gateway.server;

import java.util.IdentityHashMap;
import java.util.concurrent.TimeUnit;

/** Bounds the heap of the long updates that are being sent. One that clients share counts once. */
final class UpdateBudget {
  static final long RETRY_DELAY_MILLIS = 50;
  private static final long CONTENTION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * RETRY_DELAY_MILLIS);
  private static final long STALL_CHECK_INTERVAL_NANOS = OutputBudget.STALL_TIMEOUT_NANOS / 10;

  private final long maxTotalLength;
  private final OutputBudget outputBudget;
  private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>();
  private long totalLength;
  private int refusedLength;
  private long lastRefusalNanos = System.nanoTime() - CONTENTION_NANOS;
  private long lastStallCheckNanos = System.nanoTime();

  UpdateBudget(long maxTotalLength, OutputBudget outputBudget) {
    this.maxTotalLength = maxTotalLength;
    this.outputBudget = outputBudget;
  }

  synchronized void addReference(byte[] message) {
    totalLength += referenceCounts.merge(message, 1, Integer::sum) == 1 ? message.length : 0;
  }

  /** Like {@link #addReference}, but returns false instead of exceeding the budget. */
  synchronized boolean tryAddReference(byte[] message) {
    boolean isAllowed =
        referenceCounts.containsKey(message) || totalLength + message.length <= maxTotalLength;
    if (isAllowed) {
      addReference(message);
    }
    return isAllowed;
  }

  synchronized void removeReference(byte[] message) {
    if (referenceCounts.merge(message, -1, Integer::sum) == 0) {
      referenceCounts.remove(message);
      totalLength -= message.length;
    }
  }

  /**
   * Returns whether an update of about {@code length} bytes may be encoded. Shorter ones may exceed
   * the budget by more, up to its double. While some wait, only their retries are admitted. A full
   * budget disconnects stalled clients.
   */
  boolean checkCapacity(int length, boolean isRetry) {
    synchronized (this) {
      if (totalLength + length < maxTotalLength + maxTotalLength * FrameWriter.PART_LENGTH / length
          || totalLength == 0) {
        return isRetry
            || 2L * length < refusedLength
            || System.nanoTime() - lastRefusalNanos > CONTENTION_NANOS;
      }
      lastRefusalNanos = System.nanoTime();
      refusedLength = length;
      if (System.nanoTime() - lastStallCheckNanos < STALL_CHECK_INTERVAL_NANOS) {
        return false;
      }
      lastStallCheckNanos = System.nanoTime();
    }
    outputBudget.closeStalledChannels();
    return false;
  }
}
