package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.StopReason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Waits until an activation is idle, and then saves its state and stops it for a move. The answer
 * is one {@link Output.Stopped} or {@link Output.Declined}.
 */
public final class HandOver extends Input {
  private final HandOverRequest request;
  private volatile boolean isFinished;
  boolean isOverdue;

  public HandOver(HandOverRequest request) {

    this.request = request;
  }

  /** Withdraws the request, unless the actor is answering it; any thread may call it. */
  public void cancel() {
    isFinished = true;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Stops the actor or declines, if the time has come; returns whether the request is finished. */
  boolean poll(Activation<?, ?> activation) {
    boolean isOptional = request.urgency() == HandOverRequest.Urgency.OPTIONAL;
    boolean mustStay = isOptional && activation.hasUnmovableSubscription();
    boolean awaitsOutcomes = isOptional || request.urgency() == HandOverRequest.Urgency.NORMAL;
    boolean isIdle =
        !mustStay
            && !activation.isOwingReply()
            && !(awaitsOutcomes && activation.isAwaitingOutcome());
    if (isFinished || !(isIdle || isOverdue || mustStay)) {
      return isFinished;
    }
    isFinished = true;
    if (isIdle) {
      stop(activation, null);
    } else if (request.urgency() == HandOverRequest.Urgency.FORCED) {
      stop(activation, "it was stopped while callers waited for its replies");
    } else {
      activation.emit(new Output.Declined(true));
    }
    return true;
  }

  private void stop(Activation<?, ?> activation, @Nullable String loss) {
    if (request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITH_CLUSTER) {
      refuseState(activation, loss);
      return;
    }
    Actor<?, ?> actor = Objects.requireNonNull(activation.getActor());
    byte[] state;
    boolean isDurable;
    try {
      state = actor.saveState();
      isDurable = actor.isStateDurable();
    } catch (Throwable failure) {
      activation.reportFailure(activation.toString(), failure);
      refuseState(activation, "saveState threw " + failure.getClass().getName());
      return;
    }
    if (state == null) {
      refuseState(activation, loss);
    } else if (request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITHOUT_HOST) {
      refuseState(
          activation, isDurable ? loss : "no other member can run its kind or has room for it");
    } else if (state.length > activation.executor.environment.maxMessageBytes()) {
      refuseState(
          activation,
          isDurable ? loss : "state length=" + state.length + " exceeds actor.max_message_size");
    } else {
      activation.end(StopReason.MIGRATED, null, state, loss);
    }
  }

  /** Handles an actor whose state does not move; {@code loss} is what stopping it loses. */
  private void refuseState(Activation<?, ?> activation, @Nullable String loss) {
    if (request.mode() == HandOverRequest.Mode.MOVE) {
      activation.emit(new Output.Declined(false));
    } else {
      activation.end(StopReason.SHUTDOWN, null, null, loss);
    }
  }
}
