package io.kinetra.events.follow;

/** The delays between attempts. The first are short, because a move takes only milliseconds. */
final class Backoff {
  private static final long MIN_DELAY_NANOS = 5_000_000;
  private static final long MAX_DELAY_NANOS = 250_000_000;

  private long delayNanos = MIN_DELAY_NANOS;

  long takeDelayNanos() {
    long result = delayNanos;
    delayNanos = Math.min(MAX_DELAY_NANOS, 2 * delayNanos);
    return result;
  }

  void reset() {
    delayNanos = MIN_DELAY_NANOS;
  }
}
