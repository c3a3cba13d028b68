package io.kinetra.api;

import io.kinetra.core.callback.CallbackBinder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The attempts of one {@link ActorSystem#retry}. */
final class RetriedCall<T> {
  private final ActorSystem system;
  private final CallbackBinder binder;
  private final RetryPolicy policy;
  private final Supplier<AsyncResult<T>> call;
  private final long deadlineNanos;
  private final AsyncResult<T> result;
  private final Runnable nextAttempt;
  private long delayNanos;

  /** The latest unknown outcome, which a later refusal does not undo. */
  private @Nullable Outcome<T> unknown;

  RetriedCall(ActorSystem system, RetryPolicy policy, Supplier<AsyncResult<T>> call) {
    this.system = system;
    this.policy = policy;
    this.call = call;
    binder = CallbackBinder.of(system);
    result = new AsyncResult<>(binder);
    nextAttempt = binder.bindToTrace(this::startAttempt);
    deadlineNanos = system.getNanoTime() + policy.timeout().toNanos();
    delayNanos = policy.firstDelay().toNanos();
  }

  AsyncResult<T> startAttempt() {
    call.get().onComplete(this::handleOutcome);
    return result;
  }

  private void handleOutcome(Outcome<T> outcome) {
    unknown = outcome instanceof Outcome.Unknown ? outcome : unknown;
    Outcome<T> last = outcome instanceof Outcome.Refused && unknown != null ? unknown : outcome;
    if (policy.allowsRetry(outcome) && deadlineNanos - system.getNanoTime() >= delayNanos) {
      long waitNanos = delayNanos - system.getRandom().nextLong(delayNanos / 2);
      Runnable abortTask = binder.bindToTrace(() -> result.complete(last));
      if (!binder.tryScheduleRetry(waitNanos, nextAttempt, abortTask)) {
        system.schedule(waitNanos, nextAttempt);
      }
      delayNanos = Math.min(2 * delayNanos, policy.maxDelay().toNanos());
    } else {
      result.complete(last);
    }
  }
}
