package io.kinetra.core.actor;

import io.kinetra.api.Tick;

/**
 * An application timer. A periodic one is armed again only when it runs, so ticks never pile up.
 */
public final class Timer extends Subscription {
  /** The period, or 0 for a timer that runs once. */
  private final long periodNanos;

  private final Tick tick;
  private long dueNanos;

  Timer(Scope scope, long periodNanos, Tick tick) {
    super(scope);
    this.periodNanos = periodNanos;
    this.tick = tick;
  }

  public long getPeriodNanos() {
    return periodNanos;
  }

  Timer startAt(long timeNanos) {
    dueNanos = timeNanos;
    scope.emit(new Output.StartTimer(this, dueNanos));
    return this;
  }

  void handleExpiry() {
    if (isCancelled) {
      return;
    }
    long latenessNanos = scope.getNanoTime() - dueNanos;
    long skippedCount = 0;
    if (periodNanos > 0) {
      skippedCount = latenessNanos < periodNanos ? 0 : latenessNanos / periodNanos;
      startAt(dueNanos + (skippedCount + 1) * periodNanos);
    }
    tick.run(skippedCount, latenessNanos);
  }
}
