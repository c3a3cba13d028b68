package io.kinetra.core.data.ledger;

import io.kinetra.api.Cancellable;
import io.kinetra.core.data.LoopTime;

/** Limits the refused states that a host offers again, because its holders may still be full. */
final class OfferPacer {
  private static final long MIN_DELAY_NANOS = 1_000_000_000;

  /** 4 MB a second. */
  private static final long NANOS_PER_BYTE = 250;

  /** At most 1,000 offers a second. */
  private static final long NANOS_PER_OFFER = 1_000_000;

  private final LoopTime time;
  private long nextOfferNanos = Long.MIN_VALUE;

  OfferPacer(LoopTime time) {
    this.time = time;
  }

  /** Runs {@code task} after the offers that were scheduled before. */
  Cancellable scheduleOffer(int stateLength, Runnable task) {
    long offerNanos = Math.max(nextOfferNanos, time.getNowNanos() + MIN_DELAY_NANOS);
    nextOfferNanos = offerNanos + NANOS_PER_OFFER + stateLength * NANOS_PER_BYTE;
    return time.scheduleAfter(offerNanos - time.getNowNanos(), task);
  }
}
