package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.migration.PendingStart;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code create} with local placement. A claim is never withdrawn, so after a timeout
 * the outcome is unknown and the actor may still start.
 */
final class LocalCreation implements PendingStart {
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

  @Override
  public StartReason getReason() {
    return StartReason.CREATED;
  }

  @Override
  public byte @Nullable [] getState() {
    return null;
  }

  @Override
  public void onStarted(long token) {
    DataPlane plane = runtime.plane;
    complete(
        OwnerRequest.createOutcome(
            plane.createOwner(plane.getSelfSlot(), plane.getState().refutation(), token)));
  }

  @Override
  public void onRefused(Refusal refusal) {
    complete(new Outcome.Refused<>(refusal));
  }

  private void tryClaim() {
    if (isComplete) {
      return;
    }
    Activation<?, ?> existing = runtime.registrar.find(target.key());
    Refusal refusal = runtime.checkAdmission(target.key());
    if (existing == null && refusal == null) {
      hasClaimed = true;
      runtime.claim(target.key(), null, this);
    } else if (existing != null && existing.isRunning()) {
      onRefused(Refusal.ALREADY_EXISTS);
    } else if (refusal != null) {
      onRefused(refusal);
    } else {
      runtime
          .plane
          .getTimers()
          .scheduleAt(runtime.plane.getNowNanos() + RETRY_NANOS, this::tryClaim);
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
