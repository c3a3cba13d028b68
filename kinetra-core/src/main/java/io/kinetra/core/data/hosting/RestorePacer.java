package io.kinetra.core.data.hosting;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import java.util.function.LongSupplier;

/**
 * Delays batches of restores while the copies of earlier states still take memory. A state waits in
 * its actor's mailbox, and then often in the queue of the store's writes.
 */
final class RestorePacer extends DataComponent {
  private static final long CHECK_INTERVAL_NANOS = 5_000_000;

  /** The copies may belong to a stuck or busy actor, which must not stop all other restores. */
  private static final long MAX_DELAY_NANOS = 500_000_000;

  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final long maxBytes;
  private final LongSupplier copyBytes;
  private final Runnable retry;
  private long waitEndNanos = NOT_WAITING;
  private boolean isRetryScheduled;

  RestorePacer(DataContext context, long maxBytes, LongSupplier copyBytes, Runnable retry) {
    super(context);
    this.maxBytes = maxBytes;
    this.copyBytes = copyBytes;
    this.retry = retry;
  }

  /** Returns whether a batch may start now. Otherwise {@code retry} runs soon. */
  boolean tryStartBatch() {
    long nowNanos = time.getNowNanos();
    if (copyBytes.getAsLong() < maxBytes || nowNanos >= waitEndNanos) {
      waitEndNanos = NOT_WAITING;
      return true;
    }
    waitEndNanos = Math.min(waitEndNanos, nowNanos + MAX_DELAY_NANOS);
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      time.scheduleAt(
          nowNanos + CHECK_INTERVAL_NANOS,
          () -> {
            isRetryScheduled = false;
            retry.run();
          });
    }
    return false;
  }
}
