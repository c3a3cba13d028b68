package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.core.codec.StateRestorer;
import io.kinetra.core.codec.UnsupportedValueException;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an actor whose moved state this release cannot hold. It refuses every message, and its
 * next move passes on the state unchanged.
 */
final class UndecodedActor<M, R> implements Actor<M, R> {
  private final byte[] state;
  private final String detail;

  private UndecodedActor(byte[] state, String detail) {
    this.state = state;
    this.detail = detail;
  }

  /** Returns {@code actor} with {@code state} restored, or its replacement. */
  static <M, R> Actor<M, R> restoreOrReplace(
      Activation<M, R> activation,
      Actor<M, R> actor,
      byte[] state,
      @Nullable StateRestorer restorer) {
    try {
      if (restorer == null) {
        actor.restoreState(state);
      } else {
        restorer.restoreState(
            state,
            actor::restoreState,
            activation.executor.environment.threads().getCodecSupport());
      }
      return actor;
    } catch (UnsupportedValueException e) {
      activation.reportFailure(activation.toString(), e);
      return new UndecodedActor<>(
          state, "this release cannot decode the actor's state: " + e.getMessage());
    }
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
