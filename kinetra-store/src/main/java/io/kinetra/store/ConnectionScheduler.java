package io.kinetra.store;

import com.zaxxer.hikari.HikariDataSource;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Orders the operations that wait for a connection of one pool. Bulk operations go last, and get at
 * most half of the connections. Unlike the pool's own timeout, a wait goes on while other
 * operations succeed.
 */
final class ConnectionScheduler {
  /** Below the timeout of the store's effects. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int connectionCount;
  private final long silenceNanos;
  private final Queue<Thread> waiting = new ArrayDeque<>();
  private final Queue<Thread> waitingBulk = new ArrayDeque<>();
  private int runningCount;
  private int runningBulkCount;
  private long successNanos;

  /** After a failure nothing waits here, so that each operation gets the pool's own diagnosis. */
  private boolean isFailing;

  ConnectionScheduler(HikariDataSource pool) {
    this(pool.getMaximumPoolSize(), TimeUnit.MILLISECONDS.toNanos(pool.getConnectionTimeout()));
  }

  /** A wait ends once no operation has succeeded for {@code silenceNanos}. */
  ConnectionScheduler(int connectionCount, long silenceNanos) {
    this.connectionCount = connectionCount;
    this.silenceNanos = silenceNanos;
    successNanos = System.nanoTime() - silenceNanos;
  }

  /** Waits for a connection's turn. Unless it throws, {@link #release} must follow. */
  synchronized void acquire(boolean isBulk) throws SQLException {
    Queue<Thread> queue = isBulk ? waitingBulk : waiting;
    long startNanos = System.nanoTime();
    queue.add(Thread.currentThread());
    try {
      while (!isFailing && !(Thread.currentThread().equals(queue.peek()) && hasRoom(isBulk))) {
        awaitChange(startNanos);
      }
    } finally {
      queue.remove(Thread.currentThread());
      notifyAll();
    }
    runningCount++;
    runningBulkCount += isBulk ? 1 : 0;
  }

  synchronized void release(boolean isBulk, boolean isSuccess) {
    runningCount--;
    runningBulkCount -= isBulk ? 1 : 0;
    isFailing = !isSuccess && !isProgressing();
    successNanos = isSuccess ? System.nanoTime() : successNanos;
    notifyAll();
  }

  /** Returns whether an operation has succeeded lately. */
  synchronized boolean isProgressing() {
    return System.nanoTime() - successNanos < silenceNanos;
  }

  private boolean hasRoom(boolean isBulk) {
    return runningCount < connectionCount
        && (!isBulk || (waiting.isEmpty() && 2 * runningBulkCount < connectionCount));
  }

  private void awaitChange(long startNanos) throws SQLException {
    long waitedNanos = System.nanoTime() - startNanos;
    long remainingNanos =
        Math.min(MAX_WAIT_NANOS, Math.max(0, successNanos - startNanos) + silenceNanos)
            - waitedNanos;
    if (remainingNanos <= 0) {
      throw new SQLTransientConnectionException(
          "all "
              + connectionCount
              + " connections were in use for "
              + waitedNanos / 1_000_000
              + " ms",
          isProgressing() ? StoreFailure.BUSY_STATE : "");
    }
    try {
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for a connection", e);
    }
  }
}
