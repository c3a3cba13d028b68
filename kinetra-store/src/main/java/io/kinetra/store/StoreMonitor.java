package io.kinetra.store;

import io.kinetra.api.Service.MetricSink;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the results of a store's operations into log lines, metrics and readiness. */
final class StoreMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcCheckpointStore.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private @Nullable StoreFailure failure;

  /** Only polls use every table, so no other operation's success ends their misconfiguration. */
  private @Nullable StoreFailure pollMisconfiguration;

  private boolean hasSucceeded;
  private boolean isRefused;
  private boolean isFailureLogged;
  private long nextLogNanos = System.nanoTime();
  private long operationCount;
  private long operationNanos;
  private long failureCount;
  private long loadCount;
  private long saveCount;
  private long rejectionCount;
  private long lockedRowCount;

  synchronized void recordSuccess(long durationNanos) {
    operationCount++;
    operationNanos += durationNanos;
    hasSucceeded = true;
    // Only a durable write shows that a standby is back.
    if (failure != null && !StoreFailure.UNREPLICATED_STATE.equals(failure.getSQLState())) {
      clearFailure();
    }
  }

  synchronized void recordFailure(StoreFailure newFailure) {
    failureCount++;
    if (StoreFailure.BUSY_STATE.equals(newFailure.getSQLState())) {
      if (tryStartLogInterval()) {
        LOGGER.warn(
            "The checkpoint store is busy, so restores and saves wait ({} failures so far): {}",
            failureCount,
            String.valueOf(newFailure.getCause()));
      }
      return;
    }
    failure = newFailure;
    if (tryStartLogInterval()) {
      isFailureLogged = true;
      LOGGER.error(
          "No state can be restored or saved, because {} ({} failures so far): {}",
          newFailure.getMessage(),
          failureCount,
          String.valueOf(newFailure.getCause()));
    }
  }

  /** Records whether a node refuses the store for its epoch, which that node reports itself. */
  synchronized void setRefused(boolean newIsRefused) {
    isRefused = newIsRefused;
  }

  synchronized void recordPollResult(@Nullable StoreFailure pollFailure) {
    if (pollFailure == null || pollFailure.isMisconfiguration()) {
      pollMisconfiguration = pollFailure;
    }
  }

  synchronized void recordRows(int loadedCount, int savedCount, int rejectedCount) {
    loadCount += loadedCount;
    saveCount += savedCount;
    rejectionCount += rejectedCount;
    if (loadedCount + savedCount > 0) {
      clearFailure();
    }
  }

  synchronized void recordLockedRows(int rowCount) {
    lockedRowCount += rowCount;
    if (tryStartLogInterval()) {
      LOGGER.warn(
          "Another client of the checkpoint store locks rows, whose actors wait ({} attempts so far)",
          lockedRowCount);
    }
  }

  /**
   * Returns why the node is not ready, or null. An outage of a store that has worked is no reason:
   * it affects all nodes at once, and a load balancer would cut off the actors that need no store.
   */
  synchronized @Nullable String findProblem() {
    if (failure != null && (failure.isMisconfiguration() || !hasSucceeded)) {
      return failure.getMessage();
    }
    if (pollMisconfiguration != null) {
      return pollMisconfiguration.getMessage();
    }
    return hasSucceeded ? null : "the checkpoint store has not answered yet";
  }

  synchronized void collectMetrics(MetricSink sink) {
    sink.addGauge(
        "kinetra_store_up",
        "1 if the latest operation on the checkpoint store succeeded.",
        hasSucceeded && !isRefused && failure == null && pollMisconfiguration == null ? 1 : 0);
    sink.addCounter(
        "kinetra_store_failures_total",
        "Operations on the store that failed.",
        (double) failureCount);
    sink.addCounter(
        "kinetra_store_operations_total",
        "Operations on the store that succeeded; a batch is one.",
        (double) operationCount);
    sink.addCounter(
        "kinetra_store_operation_seconds_total",
        "Time taken by the operations that succeeded.",
        operationNanos / 1e9);
    sink.addCounter("kinetra_store_loads_total", "Checkpoints restored.", (double) loadCount);
    sink.addCounter("kinetra_store_saves_total", "Checkpoints made durable.", (double) saveCount);
    sink.addCounter(
        "kinetra_store_rejections_total",
        "Loads and saves rejected because another activation holds the claim.",
        (double) rejectionCount);
    sink.addCounter(
        "kinetra_store_locked_rows_total",
        "Loads and saves that failed because another client of the database locks the row.",
        (double) lockedRowCount);
  }

  private boolean tryStartLogInterval() {
    boolean isDue = System.nanoTime() - nextLogNanos >= 0;
    nextLogNanos = isDue ? System.nanoTime() + LOG_INTERVAL_NANOS : nextLogNanos;
    return isDue;
  }

  private void clearFailure() {
    if (isFailureLogged && pollMisconfiguration == null) {
      LOGGER.info("The checkpoint store works again");
      isFailureLogged = false;
    }
    failure = null;
  }
}
