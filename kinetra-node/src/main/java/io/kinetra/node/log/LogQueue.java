package io.kinetra.node.log;

import io.kinetra.node.support.DaemonThreads;
import java.io.Closeable;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the loops' log statements on another thread, so that a blocked log never stalls a loop. */
public final class LogQueue implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogQueue.class);
  private static final int CAPACITY = 4_096;

  private final ThreadPoolExecutor executor =
      DaemonThreads.createPool("log", 1, new ArrayBlockingQueue<>(CAPACITY));
  private final AtomicLong droppedCount = new AtomicLong();

  /** Creates a queue that drops and counts statements while it is full. */
  public LogQueue() {
    executor.setRejectedExecutionHandler((statement, pool) -> droppedCount.incrementAndGet());
  }

  /** Queues {@code statement} without blocking. */
  public void submit(Runnable statement) {
    executor.execute(
        () -> {
          statement.run();
          if (executor.getQueue().isEmpty() && droppedCount.get() > 0) {
            LOGGER.warn("Dropped {} log lines because the log is slow", droppedCount.getAndSet(0));
          }
        });
  }

  /** Waits up to a second for the queued statements. */
  @Override
  public void close() {
    DaemonThreads.shutDown(executor, 1);
  }
}
