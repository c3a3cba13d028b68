package io.kinetra.api;

import org.jspecify.annotations.Nullable;

/**
 * The behaviour and state of one activation of a name. An exception from any callback stops this
 * activation with {@link StopReason#FAILED} and affects nothing else.
 *
 * @param <M> the message type
 * @param <R> the type of replies and published updates
 */
public interface Actor<M, R> {
  /** Runs once, after the registration is acknowledged and before the first message. */
  default void onStart(ActorContext<M, R> context, StartReason reason) {}

  /** Handles one message; {@code reply} may be completed now or from a later callback. */
  void onMessage(ActorContext<M, R> context, M message, Reply<R> reply);

  /** Runs when the node's lease has lapsed. Sends and effects are refused until the resume. */
  default void onSuspend(ActorContext<M, R> context) {}

  /** Runs after a suspension during which the name provably had no other owner. */
  default void onResume(ActorContext<M, R> context) {}

  /**
   * Runs last. Sends and effects are accepted only if the activation was running.
   *
   * @param winner the name's owner if {@code reason} is {@code LOST} and an owner is registered
   */
  default void onStop(ActorContext<M, R> context, StopReason reason, @Nullable Owner winner) {}

  /**
   * Returns the state that moves to another node, or null if this actor cannot move; a drain then
   * stops it with {@link StopReason#SHUTDOWN}. It runs when the actor owes no reply and awaits no
   * outcome. It may run more than once, so it must not change the state. Timers and subscriptions
   * do not move.
   */
  default byte @Nullable [] saveState() {
    return null;
  }

  /**
   * Returns whether a later activation can restore everything in {@link #saveState} from a store. A
   * drain that cannot move such an actor stops it without reporting a loss.
   */
  default boolean isStateDurable() {
    return false;
  }

  /**
   * Receives the result of {@link #saveState} on the new host, before {@link #onStart}. The host
   * refuses the state if a codec of {@link Codecs#forType} would misread it or lose a component.
   */
  default void restoreState(byte[] state) {}

  /**
   * Returns the state that a recording keeps at the start of each segment, or null for none. It
   * runs only if the kind is recorded, and when {@link #saveState} could. Override it together with
   * {@link #restoreSnapshot} if a move takes less than the whole state.
   */
  default byte @Nullable [] saveSnapshot() {
    return saveState();
  }

  /**
   * Receives the result of {@link #saveSnapshot} in a replay: before {@link #onStart}, and again if
   * that changes it.
   */
  default void restoreSnapshot(byte[] snapshot) {
    restoreState(snapshot);
  }

  /** Returns the object whose fields a replay shows as this actor's state. */
  default Object getStateView() {
    return this;
  }
}
