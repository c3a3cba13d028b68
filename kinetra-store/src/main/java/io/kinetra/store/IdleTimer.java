package io.kinetra.store;

import io.kinetra.core.actor.StoreClaim;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Stops a durable actor that has had no message or reminder for its idle timeout. */
final class IdleTimer implements StoreClaim.IdleTask {
  private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Long enough for the receivers' and senders' last steps. */
  private static final Duration DORMANT_TIMEOUT = Duration.ofSeconds(1);

  private final RestoredActor<?, ?, ?> owner;

  IdleTimer(RestoredActor<?, ?, ?> owner) {
    this.owner = owner;
  }

  /** Stops the actor, or runs again when it may be idle. */
  @Override
  public void run() {
    Duration timeout = owner.isDormant() ? DORMANT_TIMEOUT : owner.definition.idleTimeout();
    if (timeout == null) {
      return;
    }
    long remainingNanos = owner.getLastActivityNanos() + timeout.toNanos() - owner.getNanoTime();
    if (remainingNanos <= 0
        && !owner.isAwaitingOutcome()
        && !owner.hasWaitingCaller()
        && !owner.isReminderNear()
        && !owner.state.hasOutbox()) {
      owner.runCallback(owner::requestStop);
    } else {
      long delayNanos = remainingNanos > 0 ? remainingNanos : RECHECK_NANOS;
      owner.runAsStart(() -> owner.context.schedule(delayNanos, this));
    }
  }
}
