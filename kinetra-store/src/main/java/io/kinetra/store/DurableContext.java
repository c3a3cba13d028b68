package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import java.time.Instant;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * The context of a {@link DurableActor}. Its outputs (replies, messages, updates, creations,
 * effects and {@link #stop}) leave in order, after their callback has returned and everything
 * persisted until then is durable, as is each earlier input, keyed call and durable message. So
 * {@link #tell} always returns true.
 */
public interface DurableContext<S, M, R> extends ActorContext<M, R> {
  /** Returns the latest state, which may not be durable yet. */
  S getState();

  /**
   * Replaces the state, and holds the outputs of this and later callbacks until it is durable. The
   * write is repeated while the store fails.
   */
  void persist(S state);

  /**
   * Like {@link #persist}, but the outputs wait only until another machine holds the state. Without
   * a backup, or without {@link DurableKind#withReplication}, they wait for the store.
   */
  default void replicate(S state) {
    persist(state);
  }

  /**
   * Replaces the state in memory only, and holds nothing. The next write includes it, as do a move,
   * a passivation, {@link #stop} and the exception of a later callback, for which it is encoded
   * when this callback ends; a crash loses it. A replicated actor copies it within 0.5 s.
   */
  void setState(S state);

  /**
   * Writes the latest state once, and holds nothing. {@code callback} receives the store's failure,
   * or an empty value if the state is durable.
   */
  void saveInBackground(Consumer<Optional<String>> callback);

  /**
   * Persists {@code message} in the same write as this callback's changes, and then delivers it to
   * the durable actor {@code target}, which applies it exactly once and after this actor's earlier
   * ones. The delivery continues through crashes, moves, {@link #stop} and {@link #deleteState}. A
   * message on which the receiver throws is logged and repeated, and delays only the later ones to
   * that receiver. One that it refuses goes to {@link DurableActor#onDeliveryFailure}.
   *
   * @throws IllegalArgumentException if {@code target} is pinned
   * @throws IllegalStateException if 1,024 messages or 256 KiB for {@code target} are undelivered,
   *     or twice that in the callback of a durable message or of its failure. A cycle of full
   *     outboxes raises that
   */
  <T> void tellDurably(ActorRef<T, ?> target, T message);

  /** Returns how many of this actor's durable messages {@code target} has not confirmed yet. */
  int getUndeliveredCount(ActorRef<?, ?> target);

  /**
   * Like {@link #persist} of the initial state, but removes the stored state and all reminders.
   * Undelivered messages and idempotency keys stay.
   */
  void deleteState();

  /**
   * Persists a reminder, replacing any of the same name. It fires whether or not the actor is
   * running then; one that became due during a failure fires late.
   *
   * @throws IllegalArgumentException past 1,024 reminders, or 255 characters in {@code name}
   */
  void setReminder(String name, Instant dueTime);

  /** Persists the removal of a reminder, if it exists. */
  void cancelReminder(String name);

  /** Returns the due times of the reminders that have not fired, by name. */
  SortedMap<String, Instant> getReminders();
}
