package io.kinetra.store;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import java.time.Instant;
import java.util.Optional;

/**
 * An actor whose state is restored before its first callback; see {@link DurableKind}. A callback
 * that throws writes and sends nothing, and the next activation restores what the earlier ones
 * left.
 *
 * @param <S> the state type
 * @param <M> the message type
 * @param <R> the type of replies and published updates
 */
public interface DurableActor<S, M, R> {
  /**
   * Runs before {@link #onStart} if a replicated actor has lost too many of its copies. {@code
   * newestState} is the newest that is left, and may lack confirmed changes. The result is the
   * state to continue with. If it is empty, the name is refused as {@code STATE_LOST}, and a later
   * message asks again. It also runs when an operator accepts the loss; an empty result then keeps
   * {@code newestState}.
   */
  default Optional<S> onStateLoss(ActorRef<M, R> self, S newestState) {
    return Optional.empty();
  }

  /** Runs once, after the restore and before the first message. */
  default void onStart(DurableContext<S, M, R> context, StartReason reason) {}

  /**
   * Handles one message; {@code reply} may be completed now or from a later callback.
   *
   * <p>A message of {@link DurableContext#tellDurably} must take effect now, because a crash would
   * lose a later callback. The actor fails, and the sender keeps the message, if this neither
   * changes the state nor uses {@code reply}, or if it starts a call, timer, watch or {@code
   * saveInBackground} outside {@link DurableContext#runAsStart}. Save what remains to be done, and
   * set a reminder.
   */
  void onMessage(DurableContext<S, M, R> context, M message, Reply<R> reply);

  /**
   * Runs at least once for each reminder, and never before {@code dueTime}. The reminder is removed
   * in the same write as this callback's {@link DurableContext#persist}, so that change happens
   * exactly once.
   */
  default void onReminder(DurableContext<S, M, R> context, String name, Instant dueTime) {}

  /**
   * Runs for a message of {@link DurableContext#tellDurably} that has ended without being applied
   * for certain. The message is removed in the same write as this callback's changes, so a refund
   * here happens exactly once. It also runs for an actor that has stopped, without {@link #onStart}
   * or after {@link #onStop}.
   */
  default void onDeliveryFailure(DurableContext<S, M, R> context, DeliveryFailure failure) {}

  /**
   * Runs last, if {@link #onStart} has run. Its changes are saved, unless {@code reason} is {@code
   * FAILED} or {@code LOST}. A move or a shutdown waits for up to 5 s for the write that its
   * outputs need.
   */
  default void onStop(DurableContext<S, M, R> context, StopReason reason) {}
}
