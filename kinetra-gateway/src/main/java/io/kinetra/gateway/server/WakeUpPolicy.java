package io.kinetra.gateway.server;

/**
 * Lets an I/O thread with a steady flow of updates and inputs handle them in batches. A wake-up
 * with cold caches costs more than the update that it is for; journal/players-per-core.md has the
 * measurements. Requests do not count, so callers that wait for each reply cause no batching.
 */
final class WakeUpPolicy {
  /** An event loop that obeys a policy. */
  interface Owner {
    WakeUpPolicy getWakeUpPolicy();
  }

  private static final long EPOCH_NANOS = 100_000_000;

  /** At 5,000 items a second, a thread without batching takes about a fifth of a core. */
  private static final long MAX_NANOS_PER_ITEM = 200_000;

  private final long intervalNanos;
  private long epochStartNanos;
  private long batchStartNanos;
  private int itemCount;
  private boolean isBatching;

  /** Creates a policy; an {@code intervalNanos} of 0 never batches. */
  WakeUpPolicy(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    epochStartNanos = nowNanos;
    batchStartNanos = nowNanos;
  }

  /** Counts updates for clients, or their numbered inputs. */
  void addItems(int count) {
    itemCount += count;
  }

  /** Runs when the thread has no task; returns for how long it must not be woken. */
  long finishBatch(long nowNanos) {
    long elapsedNanos = nowNanos - epochStartNanos;
    if (elapsedNanos >= EPOCH_NANOS) {
      isBatching = itemCount * MAX_NANOS_PER_ITEM >= elapsedNanos;
      epochStartNanos = nowNanos;
      itemCount = 0;
    }
    long delayNanos = isBatching ? Math.max(0, batchStartNanos + intervalNanos - nowNanos) : 0;
    batchStartNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
