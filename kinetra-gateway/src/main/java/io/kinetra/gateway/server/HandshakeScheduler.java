package io.kinetra.gateway.server;

import io.netty.util.concurrent.Promise;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Admits TLS handshakes at the rate at which the workers compute them. The newest goes first: under
 * overload, the client of the oldest is about to time out, so a FIFO queue would complete none. The
 * later steps of an admitted handshake precede every new one.
 */
final class HandshakeScheduler implements Executor {
  private final Executor workers;
  private final int maxActiveCount;
  private final ObjectLinkedOpenHashSet<Promise<?>> waitingAdmissions =
      new ObjectLinkedOpenHashSet<>();

  /** The workers' unfinished tasks, and the admissions that have not been released. */
  private int activeCount;

  HandshakeScheduler(Executor workers, int maxActiveCount) {
    this.workers = workers;
    this.maxActiveCount = maxActiveCount;
  }

  /**
   * Completes {@code admission} when the handshake may begin. {@link #releaseSlot} must follow once
   * its first task has been submitted.
   */
  void requestAdmission(Promise<?> admission) {
    synchronized (this) {
      if (activeCount >= maxActiveCount) {
        waitingAdmissions.add(admission);
        return;
      }
      activeCount++;
    }
    admission.setSuccess(null);
  }

  /** Cancels {@code admission} if it still waits. */
  void cancelAdmission(Promise<?> admission) {
    boolean wasWaiting;
    synchronized (this) {
      wasWaiting = waitingAdmissions.remove(admission);
    }
    if (wasWaiting) {
      admission.cancel(false);
    }
  }

  void releaseSlot() {
    Promise<?> admission = transferSlot();
    if (admission != null) {
      admission.setSuccess(null);
    }
  }

  /** Returns the admission that takes over the slot, or null if the slot has been freed. */
  private synchronized @Nullable Promise<?> transferSlot() {
    if (activeCount <= maxActiveCount && !waitingAdmissions.isEmpty()) {
      return waitingAdmissions.removeLast();
    }
    activeCount--;
    return null;
  }

  /** Runs a step of an admitted handshake. */
  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      activeCount++;
    }
    workers.execute(
        () -> {
          try {
            task.run();
          } finally {
            releaseSlot();
          }
        });
  }
}
