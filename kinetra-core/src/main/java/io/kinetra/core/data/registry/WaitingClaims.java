package io.kinetra.core.data.registry;

import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.LoopTime;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * The claims that a primary cannot decide yet. A node that rejoins sends one for each of its
 * actors, so they are retried incrementally, in their order of arrival.
 */
final class WaitingClaims<T> {
  private static final long RETRY_NANOS = 50_000_000;

  private final LoopTime time;
  private final Predicate<T> decider;
  private final IncrementalTask task;

  /** The claims that the running pass has tried, which are older than {@link #untried}. */
  private ArrayDeque<T> tried = new ArrayDeque<>(0);

  private ArrayDeque<T> untried = new ArrayDeque<>(0);
  private boolean isPassDue;
  private boolean isRetryScheduled;

  /** Creates an empty queue; {@code decider} returns false for a claim that has to wait. */
  WaitingClaims(LoopTime time, Predicate<T> decider) {
    this.time = time;
    this.decider = decider;
    task = new IncrementalTask(time, this::retryNext);
  }

  void add(T claim) {
    (untried.isEmpty() ? tried : untried).add(claim);
    scheduleRetry();
  }

  /** Starts a pass over all claims, after the one that is running. */
  void retryAll() {
    isPassDue = true;
    task.start();
  }

  void clear() {
    tried = new ArrayDeque<>(0);
    untried = new ArrayDeque<>(0);
  }

  private int retryNext() {
    if (untried.isEmpty()) {
      if (!isPassDue || tried.isEmpty()) {
        return IncrementalTask.COMPLETE;
      }
      isPassDue = false;
      untried = tried;
      tried = new ArrayDeque<>(0);
    }
    T claim = untried.remove();
    if (!decider.test(claim)) {
      tried.add(claim);
    }
    return 1;
  }

  private void scheduleRetry() {
    if (!isRetryScheduled && !(tried.isEmpty() && untried.isEmpty())) {
      isRetryScheduled = true;
      time.scheduleAfter(
          RETRY_NANOS,
          () -> {
            isRetryScheduled = false;
            retryAll();
            scheduleRetry();
          });
    }
  }
}
