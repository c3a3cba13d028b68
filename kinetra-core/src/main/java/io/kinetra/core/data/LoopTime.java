package io.kinetra.core.data;

import io.kinetra.api.Cancellable;
import io.kinetra.core.timer.TimerQueue;

/** The data loop's latest clock reading, and its timers. */
public final class LoopTime extends TimerQueue {
  /** A longer turn shrinks the steps in proportion, and one below half of this doubles them. */
  private static final long TOLERATED_TURN_NANOS = 120_000_000;

  private static final int MIN_STEP_SIZE = 64;

  /** The records that all steps of {@link IncrementalTask}s have processed. */
  long stepRecordCount;

  private long nowNanos;
  private long timerDelayNanos;
  private int stepSize = IncrementalTask.STEP_SIZE;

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

  /** Returns how long the oldest due timer of an actor had waited at the end of the last poll. */
  public long getTimerDelayNanos() {
    return timerDelayNanos;
  }

  public void setTimerDelayNanos(long delayNanos) {
    timerDelayNanos = delayNanos;
  }

  /** Returns the number of records that one step of bulk work may process now. */
  public int getStepSize() {
    return stepSize;
  }

  public long getStepRecordCount() {
    return stepRecordCount;
  }

  /** Adapts the step size, once per poll, to the length of the loop's last turn. */
  public void observeTurn(long turnNanos) {
    if (turnNanos > TOLERATED_TURN_NANOS) {
      stepSize = (int) Math.max(stepSize * TOLERATED_TURN_NANOS / turnNanos, MIN_STEP_SIZE);
    } else if (turnNanos < TOLERATED_TURN_NANOS / 2) {
      stepSize = Math.min(2 * stepSize, IncrementalTask.STEP_SIZE);
    }
  }

  @Override
  protected int getBatchSize() {
    return 2 * stepSize;
  }

  public Cancellable scheduleAfter(long delayNanos, Runnable task) {
    return scheduleAt(nowNanos + delayNanos, task);
  }
}
