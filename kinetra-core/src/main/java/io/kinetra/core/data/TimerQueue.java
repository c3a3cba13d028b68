package io.kinetra.core.data;

import io.kinetra.api.Cancellable;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The data loop's timers, ordered by deadline and then by creation, and its deferred tasks. */
public final class TimerQueue {
  private static final int MIN_PURGE_COUNT = 64;

  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private long nextSequence;
  private int cancelledCount;

  private final class Timer implements Cancellable, Comparable<Timer> {
    private final long deadlineNanos;
    private final long sequence = nextSequence++;
    private @Nullable Runnable task;

    Timer(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      if (task != null) {
        task = null;
        if (++cancelledCount > Math.max(MIN_PURGE_COUNT, timers.size() / 2)) {
          timers.removeIf(timer -> timer.task == null);
          cancelledCount = 0;
        }
      }
    }

    @Override
    public int compareTo(Timer other) {
      int order = Long.compare(deadlineNanos, other.deadlineNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  public Cancellable scheduleAt(long deadlineNanos, Runnable task) {
    Timer timer = new Timer(deadlineNanos, task);
    timers.add(timer);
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
    for (Timer timer = timers.peek();
        timer != null && timer.deadlineNanos <= nowNanos && timer.sequence < sequenceLimit;
        timer = timers.peek()) {
      timers.remove();
      Runnable task = timer.task;
      timer.task = null;
      if (task == null) {
        cancelledCount--;
      } else {
        task.run();
      }
    }
  }

  public long getNextDeadlineNanos(long nowNanos) {
    if (!deferredTasks.isEmpty()) {
      return nowNanos;
    }
    Timer timer = timers.peek();
    return timer == null ? Long.MAX_VALUE : timer.deadlineNanos;
  }
}
