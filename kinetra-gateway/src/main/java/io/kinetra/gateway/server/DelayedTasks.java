package io.kinetra.gateway.server;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** One I/O thread's tasks that all have the same delay, and so share a queue and a timer. */
final class DelayedTasks {
  private static final long DELAY_MILLIS = 50;

  /** A task may run this much later, so that many share a wake-up. */
  private static final long TOLERANCE_MILLIS = 10;

  private final IoThread ioThread;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final LongArrayFIFOQueue dueNanos = new LongArrayFIFOQueue();
  private boolean isScheduled;

  DelayedTasks(IoThread ioThread) {
    this.ioThread = ioThread;
  }

  void addTask(Runnable task) {
    tasks.add(task);
    dueNanos.enqueue(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(DELAY_MILLIS));
    scheduleRun(DELAY_MILLIS);
  }

  private void scheduleRun(long delayMillis) {
    if (!isScheduled && !tasks.isEmpty()) {
      isScheduled = true;
      ioThread.schedule(delayMillis, this::runDueTasks);
    }
  }

  private void runDueTasks() {
    isScheduled = false;
    try {
      for (long nowNanos = System.nanoTime();
          !tasks.isEmpty() && dueNanos.firstLong() - nowNanos <= 0; ) {
        dueNanos.dequeueLong();
        tasks.remove().run();
      }
    } finally {
      scheduleRun(TOLERANCE_MILLIS);
    }
  }
}
