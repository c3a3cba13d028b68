package io.kinetra.core.data.ledger;

import io.kinetra.api.Cancellable;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.ReplicaEffects.WakeUpFacts;
import java.util.concurrent.TimeUnit;

/**
 * What one activation knows about its name's wake-up, beyond what a row's state says. The store
 * derives the wake-up of every row from both, so no write has to remember an obligation.
 */
final class WakeUpTracker {
  private static final byte[] NO_BYTES = {};

  private final Replicas owner;
  private final boolean isRestartedKind;
  private byte[] requestedWakeUp = NO_BYTES;
  private boolean isStopped;
  private boolean isRefreshDue;
  private Cancellable refreshTimer = () -> {};

  WakeUpTracker(Replicas owner, boolean isRestartedKind) {
    this.owner = owner;
    this.isRestartedKind = isRestartedKind;
  }

  /** Returns whether the actor must start again without a message if this activation ends. */
  boolean needsRestart() {
    return isRestartedKind && !isStopped;
  }

  /** Returns whether the open row has a reminder whose time has passed. */
  boolean isRefreshDue() {
    return isRefreshDue;
  }

  byte[] getRequestedWakeUp() {
    return requestedWakeUp;
  }

  void setRequestedWakeUp(byte[] wakeUp) {
    requestedWakeUp = wakeUp;
  }

  /** Notes that an earlier activation has called {@code stop}, or an operator ends the actor. */
  void markStopped() {
    isStopped = true;
  }

  /** An activation that ends before its restore is FINISHED too, but has requested no wake-up. */
  void handleEnd(StopReason reason) {
    isStopped |= reason == StopReason.FINISHED && requestedWakeUp.length > 0;
  }

  void close() {
    refreshTimer.cancel();
  }

  WakeUpFacts createFacts(boolean isRunning) {
    return createFacts(requestedWakeUp, isRunning);
  }

  /** Returns the facts for the last write of an earlier activation. */
  WakeUpFacts createFacts(Remnant.LastWrite lastWrite) {
    return createFacts(lastWrite.wakeUp(), /* isRunning= */ false);
  }

  private WakeUpFacts createFacts(byte[] wakeUp, boolean isRunning) {
    String restartHost = needsRestart() ? owner.nodeAddress : "";
    return new WakeUpFacts(wakeUp, restartHost, isRunning, owner.getWallMillis());
  }

  /** Runs {@code listener} when the refresh is due; {@code delayMillis} is 0 if none will be. */
  void scheduleRefresh(long delayMillis, Runnable listener) {
    isRefreshDue = false;
    refreshTimer.cancel();
    if (delayMillis > 0) {
      refreshTimer =
          owner.scheduleAfter(
              TimeUnit.MILLISECONDS.toNanos(delayMillis),
              () -> {
                isRefreshDue = true;
                listener.run();
              });
    }
  }
}
