package io.kinetra.api;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The attempts of one {@link ActorSystem#retry}. */
final class RetriedCall<T> {
  private final ActorSystem system;
  private final RetryPolicy policy;
  private final Supplier<AsyncResult<T>> call;
  private final long deadlineNanos;
  private final AsyncResult<T> result = new AsyncResult<>();
  private long delayNanos;

  /** The latest unknown outcome, which a later refusal does not undo. */
  private @Nullable Outcome<T> unknown;

  RetriedCall(ActorSystem system, RetryPolicy policy, Supplier<AsyncResult<T>> call) {
    this.system = system;
    this.policy = policy;
    this.call = call;
    deadlineNanos = system.getNanoTime() + policy.timeout().toNanos();
    delayNanos = policy.firstDelay().toNanos();
  }

  AsyncResult<T> startAttempt() {
    call.get().onComplete(this::handleOutcome);
    return result;
  }

  private void handleOutcome(Outcome<T> outcome) {
    unknown = outcome instanceof Outcome.Unknown ? outcome : unknown;
    if (policy.allowsRetry(outcome) && deadlineNanos - system.getNanoTime() >= delayNanos) {
      system.schedule(delayNanos - system.getRandom().nextLong(delayNanos / 2), this::startAttempt);
      delayNanos = Math.min(2 * delayNanos, policy.maxDelay().toNanos());
    } else {
      result.complete(outcome instanceof Outcome.Refused && unknown != null ? unknown : outcome);
    }
  }
}
