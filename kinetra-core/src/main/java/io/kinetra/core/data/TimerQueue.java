package io.kinetra.core.data;

import io.kinetra.api.Cancellable;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The data loop's timers, ordered by deadline and then by creation, and its deferred tasks. Distant
 * timers wait in a heap of their own, so that frequent short ones do not sift through them.
 */
public final class TimerQueue {
  private static final int MIN_PURGE_COUNT = 64;
  private static final long NEAR_HORIZON_NANOS = 4_000_000_000L;

  private final TimerHeap<Timer> nearTimers = new TimerHeap<>();
  private final TimerHeap<Timer> distantTimers = new TimerHeap<>();
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();

  /** Every near timer is due before this time, and no distant one is. */
  private long horizonNanos;

  private long nextDeadlineNanos = Long.MAX_VALUE;
  private long nextSequence;
  private int cancelledCount;

  private final class Timer implements Cancellable, Comparable<Timer> {
    private final long sequence = nextSequence++;
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      if (task != null) {
        task = null;
        if (++cancelledCount
            > Math.max(MIN_PURGE_COUNT, (nearTimers.getSize() + distantTimers.getSize()) / 2)) {
          nearTimers.removeIf(timer -> timer.task == null);
          distantTimers.removeIf(timer -> timer.task == null);
          cancelledCount = 0;
        }
      }
    }

    @Override
    public int compareTo(Timer other) {
      return Long.compare(sequence, other.sequence);
    }
  }

  public Cancellable scheduleAt(long deadlineNanos, Runnable task) {
    Timer timer = new Timer(task);
    (deadlineNanos < horizonNanos ? nearTimers : distantTimers).add(deadlineNanos, timer);
    nextDeadlineNanos = Math.min(nextDeadlineNanos, deadlineNanos);
    return timer;
  }

  /** Runs {@code task} in the next call of {@link #runDue}. */
  public void defer(Runnable task) {
    deferredTasks.add(task);
  }

  /**
   * Runs what is due. Tasks that these tasks add wait for the next call, so the call is bounded.
   */
  public void runDue(long nowNanos) {
    long sequenceLimit = nextSequence;
    for (int count = deferredTasks.size(); count > 0; count--) {
      deferredTasks.remove().run();
    }
    if (nowNanos < nextDeadlineNanos) {
      return;
    }
    advanceHorizon(nowNanos);
    while (nearTimers.getFirstDeadlineNanos() <= nowNanos
        && nearTimers.getFirst().sequence < sequenceLimit) {
      Timer timer = nearTimers.removeFirst();
      Runnable task = timer.task;
      timer.task = null;
      if (task == null) {
        cancelledCount--;
      } else {
        task.run();
      }
    }
    nextDeadlineNanos =
        (nearTimers.getSize() == 0 ? distantTimers : nearTimers).getFirstDeadlineNanos();
  }

  public long getNextDeadlineNanos(long nowNanos) {
    return deferredTasks.isEmpty() ? nextDeadlineNanos : nowNanos;
  }

  /**
   * Reads the first timer and its task if they are due at {@code timeNanos}; returns a checksum.
   */
  public int prefetchDueTimer(long timeNanos) {
    boolean isDue = timeNanos >= nextDeadlineNanos && nearTimers.getSize() > 0;
    Object task = isDue ? nearTimers.getFirst().task : null;
    return task != null && task.getClass() == Object.class ? 1 : 0;
  }

  private void advanceHorizon(long nowNanos) {
    if (horizonNanos - nowNanos < NEAR_HORIZON_NANOS / 2) {
      horizonNanos = nowNanos + NEAR_HORIZON_NANOS;
      while (distantTimers.getFirstDeadlineNanos() < horizonNanos) {
        nearTimers.add(distantTimers.getFirstDeadlineNanos(), distantTimers.removeFirst());
      }
    }
  }
}
