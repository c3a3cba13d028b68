package io.kinetra.core.data;

import io.kinetra.api.Cancellable;
import io.kinetra.core.timer.TimerQueue;

/** The data loop's latest clock reading, and its timers. */
public final class LoopTime {
  private final TimerQueue timers = new TimerQueue();
  private long nowNanos;

  public LoopTime(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Accepts a clock reading, which may be older than one that another thread has passed in. */
  public void advanceTo(long readingNanos) {
    nowNanos = Math.max(nowNanos, readingNanos);
  }

  public Cancellable scheduleAt(long deadlineNanos, Runnable task) {
    return timers.scheduleAt(deadlineNanos, task);
  }

  public Cancellable scheduleAfter(long delayNanos, Runnable task) {
    return timers.scheduleAt(nowNanos + delayNanos, task);
  }

  /** Runs {@code task} in the next poll. */
  public void defer(Runnable task) {
    timers.defer(task);
  }

  public TimerQueue getTimers() {
    return timers;
  }
}
