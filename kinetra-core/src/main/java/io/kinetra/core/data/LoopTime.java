package io.kinetra.core.data;

import io.kinetra.api.Cancellable;
import io.kinetra.core.timer.TimerQueue;

/** The data loop's latest clock reading, and its timers. */
public final class LoopTime extends TimerQueue {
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

  public Cancellable scheduleAfter(long delayNanos, Runnable task) {
    return scheduleAt(nowNanos + delayNanos, task);
  }
}
