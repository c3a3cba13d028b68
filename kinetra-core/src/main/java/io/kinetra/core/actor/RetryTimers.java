package io.kinetra.core.actor;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Objects;

/**
 * The retries of one activation that are between two attempts. Each holds back a move as an owed
 * reply does, so its timer is never deferred. A hand-over that cannot wait aborts them.
 */
public final class RetryTimers {
  /** It is positive, so that a loop of retries that are refused at once cannot spin. */
  private static final long ABORT_DELAY_NANOS = 1_000_000;

  /** The wait before one attempt. */
  private final class Backoff {
    private final long number = nextNumber++;
    private final ActorContext<?, ?> context;
    private final Runnable abortTask;
    private Cancellable timer = () -> {};
    private boolean isAborted;

    Backoff(ActorContext<?, ?> context, Runnable abortTask) {
      this.context = context;
      this.abortTask = abortTask;
    }

    /** Runs {@code task} unless the attempt or the abort has run. */
    void finishWith(Runnable task) {
      if (backoffs.remove(number) != null) {
        task.run();
        timer.cancel();
      }
    }

    void scheduleAbort() {
      if (!isAborted) {
        isAborted = true;
        Cancellable unused = startTimer(ABORT_DELAY_NANOS, abortTask);
      }
    }

    /** The context may wrap the task, so the timer learns of its purpose from the activation. */
    Cancellable startTimer(long delayNanos, Runnable task) {
      isScheduling = true;
      try {
        return context.schedule(delayNanos, () -> finishWith(task));
      } finally {
        isScheduling = false;
      }
    }
  }

  /** By their numbers, the oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Backoff> backoffs =
      new Long2ObjectLinkedOpenHashMap<>(1);

  private long nextNumber;
  private boolean hasNewBackoff;
  private boolean isScheduling;

  private RetryTimers() {}

  /**
   * Implements {@link io.kinetra.core.callback.CallbackBinder#tryScheduleRetry} with the timers of
   * {@code context}, which is {@code activation} or wraps it.
   */
  public static void scheduleRetry(
      Activation<?, ?> activation,
      ActorContext<?, ?> context,
      long delayNanos,
      Runnable attempt,
      Runnable abortTask) {
    if (activation.isRestartable()) { // A successor begins this retry again.
      context.schedule(delayNanos, () -> context.runAsStart(attempt));
      return;
    }
    Activation.Extras extras = activation.getExtras();
    RetryTimers timers = Objects.requireNonNullElseGet(extras.retryTimers, RetryTimers::new);
    extras.retryTimers = timers;
    Backoff backoff = timers.new Backoff(context, abortTask);
    backoff.timer = backoff.startTimer(delayNanos, attempt);
    timers.backoffs.put(backoff.number, backoff);
    timers.hasNewBackoff = true;
  }

  /** Returns whether a timer that {@code scope} starts now is that of a backoff. */
  static boolean isSchedulingIn(Scope scope) {
    return scope instanceof Activation<?, ?> activation
        && activation.extras != null
        && activation.extras.retryTimers != null
        && activation.extras.retryTimers.isScheduling;
  }

  boolean isEmpty() {
    return backoffs.isEmpty();
  }

  /** Ends each retry with its last outcome, in a callback of its own. */
  void abortAll() {
    if (hasNewBackoff) {
      hasNewBackoff = false;
      backoffs.values().forEach(Backoff::scheduleAbort);
    }
  }
}
