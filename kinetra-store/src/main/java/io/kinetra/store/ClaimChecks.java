package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.StoreClaim;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a durable actor's claim that the store has yet to answer. Messages wait for them.
 */
final class ClaimChecks {
  private final ActorContext<?, ?> context;
  private final Runnable listener;
  private int pendingCount;
  private @Nullable Cancellable timer;
  private String lastFailure = StateWriter.NO_ANSWER;

  /** {@code listener} runs after each answer of the store, and when it becomes overdue. */
  ClaimChecks(ActorContext<?, ?> context, Runnable listener) {
    this.context = context;
    this.listener = listener;
  }

  boolean isPending() {
    return pendingCount > 0;
  }

  /** Returns the store's fault if a check has waited too long, or else null. */
  @Nullable String findOverdueCause() {
    return isPending() && timer == null ? lastFailure : null;
  }

  /** If the claim is gone, this activation stops, and its successor gets the messages. */
  void startCheck() {
    if (pendingCount++ == 0) {
      lastFailure = StateWriter.NO_ANSWER;
      timer =
          context.schedule(
              StoreClaim.getTimeouts(context).getWriteNanos(),
              () -> {
                timer = null;
                listener.run();
              });
    }
    CheckpointSession.of(context)
        .checkClaim(
            failure -> {
              if (failure != null) {
                lastFailure = failure;
              } else if (--pendingCount == 0 && timer != null) {
                timer.cancel();
              }
              listener.run();
            });
  }
}
