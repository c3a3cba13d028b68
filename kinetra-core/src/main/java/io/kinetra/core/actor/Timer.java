package io.kinetra.core.actor;

import io.kinetra.api.Tick;

/**
 * An application timer. A periodic one is armed again only when it runs, so ticks never pile up.
 */
public final class Timer extends Subscription {
  /** The period, or 0 for a timer that runs once. */
  public final long periodNanos;

  /** A {@link Tick} for a periodic timer, and otherwise a {@link Runnable}. */
  private final Object callback;

  /** A replay sets it to that of a recorded timer. */
  public long dueNanos;

  /** By how much the latest expiry was late. */
  public long latenessNanos;

  /** Whether a retry waits for it, so that a hand-over must not defer it. */
  final boolean isForRetry;

  /** Whether the handler of a request has started it. */
  private final boolean isForRequest;

  Timer(Scope scope, long periodNanos, Object callback) {
    super(scope);
    Turn turn = scope.executor.turn;
    isForRequest =
        turn != null
            && periodNanos == 0
            && turn.getInput(turn.handledCount) instanceof Input.Message message
            && message.isRequest();
    isForRetry = RetryTimers.isSchedulingIn(scope);
    this.periodNanos = periodNanos;
    this.callback = callback;
  }

  public Class<?> getCallbackClass() {
    return callback.getClass();
  }

  public boolean isIdleTimer() {
    return periodNanos == 0 && callback instanceof StoreClaim.IdleTask;
  }

  /** Returns whether a caller or a write may wait for it, so that no overload must defer it. */
  public boolean isAwaited() {
    return callback instanceof StoreClaim.Task || ((isForRequest || isForRetry) && !isIdleTimer());
  }

  Timer startAt(long timeNanos) {
    dueNanos = timeNanos;
    scope.emit(new Output.StartTimer(this, dueNanos));
    return this;
  }

  void handleExpiry() {
    latenessNanos = scope.getNanoTime() - dueNanos;
    if (isCancelled) {
      return;
    }
    if (periodNanos == 0) {
      handleEnd();
      ((Runnable) callback).run();
      return;
    }
    long skippedCount = latenessNanos < periodNanos ? 0 : latenessNanos / periodNanos;
    startAt(dueNanos + (skippedCount + 1) * periodNanos);
    ((Tick) callback).run(skippedCount, latenessNanos);
  }
}
