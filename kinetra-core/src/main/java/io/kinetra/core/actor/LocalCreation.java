package io.kinetra.core.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.data.DataPlane;
import java.util.function.Consumer;

/**
 * One call of {@code create} with local placement. A claim is never withdrawn, so after a timeout
 * the outcome is unknown and the actor may still start.
 */
final class LocalCreation {
  private static final long RETRY_NANOS = 5_000_000;

  private final ActorRuntime runtime;
  private final ActorRef<?, ?> target;
  private final Consumer<Outcome<Owner>> callback;
  private final Cancellable timeout;
  private boolean hasClaimed;
  private boolean isComplete;

  private LocalCreation(
      ActorRuntime runtime, ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback) {
    this.runtime = runtime;
    this.target = target;
    this.callback = callback;
    long timeoutNanos = runtime.requestTimeoutNanos - runtime.requestTimeoutNanos / 64;
    timeout =
        runtime
            .plane
            .getTimers()
            .scheduleAt(runtime.plane.getNowNanos() + timeoutNanos, this::expire);
  }

  static void start(
      ActorRuntime runtime, ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback) {
    new LocalCreation(runtime, target, callback).tryClaim();
  }

  void reportSuccess(long token) {
    DataPlane plane = runtime.plane;
    complete(
        OwnerRequest.createOutcome(
            plane.createOwner(plane.getSelfSlot(), plane.getState().refutation(), token)));
  }

  void refuse(Refusal refusal) {
    complete(new Outcome.Refused<>(refusal));
  }

  private void tryClaim() {
    if (isComplete) {
      return;
    }
    ActorKind<?, ?> kind = runtime.catalog.findKind(target.key());
    Activation<?, ?> existing = runtime.registrar.find(target.key());
    if (kind == null) {
      refuse(Refusal.UNKNOWN_KIND);
    } else if (!runtime.plane.isLeased() || runtime.plane.isDraining()) {
      refuse(Refusal.UNAVAILABLE);
    } else if (existing != null && existing.isRunning()) {
      refuse(Refusal.ALREADY_EXISTS);
    } else if (existing != null) {
      runtime
          .plane
          .getTimers()
          .scheduleAt(runtime.plane.getNowNanos() + RETRY_NANOS, this::tryClaim);
    } else if (runtime.isFull()) {
      refuse(Refusal.OVERLOADED);
    } else {
      hasClaimed = true;
      runtime.registrar.claim(new Activation<>(runtime, kind, target.key(), this));
    }
  }

  private void expire() {
    complete(
        hasClaimed
            ? new Outcome.Unknown<>("the shard's primary did not answer within the timeout")
            : new Outcome.Refused<>(Refusal.UNAVAILABLE));
  }

  private void complete(Outcome<Owner> outcome) {
    if (!isComplete) {
      isComplete = true;
      timeout.cancel();
      runtime.deferOutcome(callback, outcome);
    }
  }
}
