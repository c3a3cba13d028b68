package io.kinetra.core.actor;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Tick;

/**
 * An application timer. A periodic one is armed again only when it runs, so ticks never pile up.
 */
final class ScheduledTask implements Cancellable {
  private final Scope scope;
  private final long periodNanos;
  private final Tick tick;
  private final Runnable tickCallback = this::runTick;
  private final Runnable expiryTask = this::handleExpiry;
  private long dueNanos;
  private Cancellable timer;
  private boolean isCancelled;

  private ScheduledTask(Scope scope, long delayNanos, long periodNanos, Tick tick) {
    this.scope = scope;
    this.periodNanos = periodNanos;
    this.tick = tick;
    dueNanos = scope.getNanoTime() + delayNanos;
    timer = scope.getRuntime().plane.getTimers().scheduleAt(dueNanos, expiryTask);
  }

  static Cancellable startOnce(Scope scope, long delayNanos, Runnable task) {
    return new ScheduledTask(scope, delayNanos, 0, (skippedCount, latenessNanos) -> task.run());
  }

  static Cancellable startPeriodic(Scope scope, long periodNanos, Tick tick) {
    return new ScheduledTask(scope, periodNanos, periodNanos, tick);
  }

  @Override
  public void cancel() {
    isCancelled = true;
    timer.cancel();
  }

  private void handleExpiry() {
    scope.runCallback(tickCallback);
  }

  private void runTick() {
    if (isCancelled) {
      return;
    }
    long latenessNanos = scope.getNanoTime() - dueNanos;
    long skippedCount = 0;
    if (periodNanos > 0) {
      skippedCount = latenessNanos / periodNanos;
      dueNanos += (skippedCount + 1) * periodNanos;
      timer = scope.getRuntime().plane.getTimers().scheduleAt(dueNanos, expiryTask);
    }
    tick.run(skippedCount, latenessNanos);
  }
}
