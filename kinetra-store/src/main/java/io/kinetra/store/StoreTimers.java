package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Cancellable;

/** The timers of a wait for the store. A successor has its own, so they prevent no move. */
final class StoreTimers {
  private StoreTimers() {}

  static Cancellable scheduleTimer(ActorContext<?, ?> context, long delayNanos, Runnable task) {
    Cancellable[] timer = new Cancellable[1];
    context.runAsStart(() -> timer[0] = context.schedule(delayNanos, task));
    return timer[0];
  }
}
