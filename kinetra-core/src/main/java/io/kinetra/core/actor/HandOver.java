package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.Cancellable;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.migration.HandOverRequest;
import io.kinetra.core.migration.HandOverRequest.Mode;
import io.kinetra.core.migration.HandOverRequest.Urgency;
import io.kinetra.core.migration.MoveResult;
import org.jspecify.annotations.Nullable;

/** Waits until an activation is idle, and then saves its state and stops it for a move. */
final class HandOver {
  private final Activation<?, ?> activation;
  private final DataPlane plane;
  private final HandOverRequest request;
  private final Cancellable timer;
  private boolean isOverdue;

  HandOver(Activation<?, ?> activation, DataPlane plane, HandOverRequest request) {
    this.activation = activation;
    this.plane = plane;
    this.request = request;
    timer =
        plane
            .getTimers()
            .scheduleAt(
                plane.getNowNanos() + request.maxWaitNanos(),
                () -> activation.runCallback(() -> isOverdue = true));
  }

  void cancel() {
    timer.cancel();
  }

  /** Stops the actor or declines, if the time has come; call it after each of its callbacks. */
  void poll(Actor<?, ?> actor) {
    boolean isIdle =
        !activation.isOwingReply()
            && (request.urgency() != Urgency.NORMAL || !activation.isAwaitingOutcome());
    if (isIdle) {
      stop(actor, null);
    } else if (isOverdue && request.urgency() == Urgency.FORCED) {
      stop(actor, "it was stopped while callers waited for its replies");
    } else if (isOverdue) {
      activation.declineHandOver(MoveResult.BUSY);
    }
  }

  private void stop(Actor<?, ?> actor, @Nullable String loss) {
    if (request.mode() == Mode.SHUT_DOWN_WITH_CLUSTER) {
      activation.completeHandOver(null, loss);
      return;
    }
    byte[] state;
    boolean isDurable;
    try {
      state = actor.saveState();
      isDurable = actor.isStateDurable();
    } catch (Throwable failure) {
      plane.reportFailure(activation.toString(), failure);
      refuseState("saveState threw " + failure.getClass().getName());
      return;
    }
    if (state == null) {
      refuseState(loss);
    } else if (request.mode() == Mode.SHUT_DOWN_WITHOUT_HOST) {
      refuseState(isDurable ? loss : "no other member can run its kind or has room for it");
    } else if (plane.isOversized(state.length)) {
      refuseState(
          isDurable ? loss : "state length=" + state.length + " exceeds actor.max_message_size");
    } else {
      activation.completeHandOver(state, loss);
    }
  }

  /** Handles an actor whose state does not move; {@code loss} is what stopping it loses. */
  private void refuseState(@Nullable String loss) {
    if (request.mode() == Mode.MOVE) {
      activation.declineHandOver(MoveResult.IMMOVABLE);
    } else {
      activation.completeHandOver(null, loss);
    }
  }
}
