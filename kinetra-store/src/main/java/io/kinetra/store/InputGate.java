package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.StoreClaim;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a durable actor's messages in its mailbox. While the store is overdue, requests are refused
 * with its fault. One-way messages go on waiting, because nobody would repeat them.
 */
final class InputGate {
  /**
   * Longer than a database's failover. Afterwards the gate opens, and the actor refuses everything.
   */
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A store that has answered some restore within this time is making progress. */
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ActorContext<?, ?> context;
  private final Runnable timeoutListener;
  private @Nullable Cancellable hold;
  private @Nullable Cancellable storeTimer;
  private @Nullable String overdueCause;
  private boolean hasTimedOut;
  private boolean isFailing;
  private boolean isRestoring;
  private boolean isTimeoutPostponed;

  InputGate(ActorContext<?, ?> context, Runnable timeoutListener) {
    this.context = context;
    this.timeoutListener = timeoutListener;
  }

  /**
   * Holds all messages for a restore. That may wait behind other restores when the timeout comes,
   * which is then postponed until the next failure.
   */
  void closeForRestore() {
    isRestoring = true;
    setClosed(true);
  }

  boolean isStoreOverdue() {
    return storeTimer != null;
  }

  boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Holds all messages or none, and ends any wait for the store. */
  void setClosed(boolean isClosed) {
    if (storeTimer != null) {
      storeTimer.cancel();
      storeTimer = null;
      overdueCause = null;
      hasTimedOut = false;
      isTimeoutPostponed = false;
      cancelHold();
    }
    if (!isClosed) {
      cancelHold();
    } else if (hold == null) {
      hold = context.holdMessages();
    }
  }

  /**
   * Holds all messages until the actor ends. Requests then get {@code cause} before their wait
   * counts as an overload.
   */
  void closeUntilFailure(Supplier<String> cause) {
    if (!isFailing) {
      isFailing = true;
      setClosed(true);
      context.schedule(
          StoreClaim.getTimeouts(context).getRestoreNanos(),
          (StoreClaim.Task) () -> setStoreOverdue(cause.get()));
    }
  }

  void setStoreOverdue(String cause) {
    if (storeTimer != null && !hasTimedOut && cause.equals(Call.STORE_BUSY_CAUSE)) {
      storeTimer.cancel(); // The timeout is for a store that makes no progress.
      storeTimer = null;
    } else if (isTimeoutPostponed) {
      markTimedOut();
    }
    isTimeoutPostponed = false;
    if (storeTimer == null) {
      storeTimer = context.schedule(STORE_TIMEOUT_NANOS, this::handleTimeout);
    }
    if (!hasTimedOut && !cause.equals(overdueCause)) {
      overdueCause = cause;
      cancelHold();
      hold = context.holdOneWayMessages(cause);
    }
  }

  private void handleTimeout() {
    isTimeoutPostponed = isRestoring && StoreClaim.hasRecentRestore(context, PROGRESS_NANOS);
    if (!isTimeoutPostponed) {
      markTimedOut();
    }
  }

  private void markTimedOut() {
    hasTimedOut = true;
    cancelHold();
    timeoutListener.run();
  }

  private void cancelHold() {
    if (hold != null) {
      hold.cancel();
      hold = null;
    }
  }
}
