package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.UnsupportedValueException;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an actor whose moved state this release refuses or fails to start with, and that no
 * other member can keep. It refuses every message, and its next move passes on the state unchanged.
 */
final class UndecodedActor<M, R> implements Actor<M, R> {
  /** Ends a callback of the replaced actor, without failing the activation that holds its state. */
  private static final class StateHeldException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StateHeldException(String refusal) {
      super(refusal);
    }
  }

  private final byte[] state;
  private final String detail;

  private UndecodedActor(byte[] state, String detail) {
    this.state = state;
    this.detail = detail;
  }

  /**
   * Holds a state that a callback is about to misread, and returns what to throw. A start fails
   * instead, which returns the state to its sender.
   */
  static <M, R> RuntimeException refuseState(
      Activation<M, R> activation, byte[] state, String refusal) {
    if (activation.getRunningInput() instanceof Input.Start) {
      return new IncompatibleSchemaException("the moved state is refused: " + refusal);
    }
    if (!(activation.getActor() instanceof UndecodedActor)) {
      activation.replaceActor(replaceActor(activation, state, refusal));
    }
    return new StateHeldException(refusal);
  }

  /** Fails {@code activation} for the exception of a callback, unless it holds its state. */
  static void endUnlessHeld(Activation<?, ?> activation, Throwable failure, String cause) {
    if (!(failure instanceof StateHeldException)) {
      ActivationLifecycle.end(activation, StopReason.FAILED, null, null, cause);
    }
  }

  /** Reports {@code refusal}, and returns the actor that holds {@code state}. */
  static <M, R> Actor<M, R> replaceActor(
      Activation<M, R> activation, byte[] state, String refusal) {
    activation.reportFailure(activation.toString(), new UnsupportedValueException(refusal));
    return new UndecodedActor<>(state, "this release cannot decode the actor's state: " + refusal);
  }

  /**
   * Returns the actor that holds the state of {@code start}, or null unless that has failed before.
   */
  static <M, R> @Nullable Actor<M, R> holdFailedState(
      Activation<M, R> activation, Input.Start start) {
    byte[] state = start.state;
    StateArrival arrival = start.arrival;
    if (state == null || arrival == null || arrival.startFailure().isEmpty()) {
      return null;
    }
    activation.getExtras().importRemainder =
        new StateImport.Remainder(
            arrival.getForwardedTypes(),
            StateExport.computeHash(state, 0, state.length),
            StateTypes.NO_BYTES,
            null);
    return new UndecodedActor<>(
        state, "the actor failed to start with its moved state: " + arrival.startFailure());
  }

  @Override
  public void onMessage(ActorContext<M, R> context, M message, Reply<R> reply) {
    reply.refuse(Refusal.START_FAILED, detail);
  }

  @Override
  public byte[] saveState() {
    return state;
  }

  @Override
  public byte @Nullable [] saveSnapshot() {
    return null;
  }
}
