package io.kinetra.node;

import io.kinetra.api.FencedStore;
import io.kinetra.core.actor.ApplicationCatalog.StoreGuard;
import io.kinetra.core.actor.EffectResult;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the failures of an application's own checkpoint store, and notes its first answer. */
final class OwnStoreMonitor implements StoreGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnStoreMonitor.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final String NO_ANSWER = "the checkpoint store has not answered yet";

  private final StoreGuard guard;
  private @Nullable String problem = NO_ANSWER;
  private long nextLogNanos = System.nanoTime();

  OwnStoreMonitor(StoreGuard guard) {
    this.guard = guard;
  }

  @Override
  public void checkStore(FencedStore store, boolean isInspection) throws Exception {
    guard.checkStore(store, isInspection);
  }

  @Override
  public void recordResult(EffectResult result, boolean isInspection) {
    if (!result.isSuccess()) {
      String cause = new String(result.bytes(), StandardCharsets.UTF_8);
      if (recordFailure(cause)) {
        LOGGER.error("An operation of the checkpoint store has failed: {}", cause);
      }
    } else if (isInspection) {
      clearProblem();
    }
  }

  /** A later outage is no problem, because the node's other actors still serve. */
  synchronized @Nullable String findProblem() {
    return problem;
  }

  private synchronized void clearProblem() {
    problem = null;
  }

  /** Returns whether the failure is to be logged. */
  private synchronized boolean recordFailure(String cause) {
    problem = problem == null ? null : NO_ANSWER + ": " + cause;
    boolean isDue = System.nanoTime() - nextLogNanos >= 0;
    nextLogNanos = isDue ? System.nanoTime() + LOG_INTERVAL_NANOS : nextLogNanos;
    return isDue;
  }
}
