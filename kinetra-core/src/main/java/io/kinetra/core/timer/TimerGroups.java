package io.kinetra.core.timer;

import io.kinetra.api.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets consecutive timers with the same deadline share one entry of a {@link TimerQueue}. It suits
 * timeouts that are started in batches and nearly always cancelled.
 */
public final class TimerGroups {
  /** Bounds the tasks that one entry of the queue runs. */
  private static final int MAX_GROUP_SIZE = 64;

  private static final class Group implements Runnable {
    final long deadlineNanos;
    final List<@Nullable Runnable> tasks = new ArrayList<>();
    Cancellable timer = () -> {};
    int pendingCount;
    boolean isClosed;

    Group(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }

    Cancellable addTask(Runnable task) {
      int index = tasks.size();
      tasks.add(task);
      pendingCount++;
      isClosed = tasks.size() == MAX_GROUP_SIZE;
      return () -> {
        if (tasks.set(index, null) != null && --pendingCount == 0) {
          isClosed = true;
          timer.cancel();
        }
      };
    }

    @Override
    public void run() {
      isClosed = true;
      for (int index = 0; index < tasks.size(); index++) {
        Runnable task = tasks.set(index, null);
        if (task != null) {
          task.run();
        }
      }
    }
  }

  private final TimerQueue queue;
  private @Nullable Group latest;

  public TimerGroups(TimerQueue queue) {
    this.queue = queue;
  }

  public Cancellable scheduleAt(long deadlineNanos, Runnable task) {
    Group group = latest;
    if (group == null || group.isClosed || group.deadlineNanos != deadlineNanos) {
      group = new Group(deadlineNanos);
      group.timer = queue.scheduleAt(deadlineNanos, group);
      latest = group;
    }
    return group.addTask(task);
  }
}
