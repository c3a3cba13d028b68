package io.kinetra.core.actor;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorLocal;
import org.jspecify.annotations.Nullable;

/** The claims in a store that an actor's state in memory continues. They move with that state. */
public final class StoreClaim implements ActorLocal {
  /** The callback of a timer that a write needs, and that a drain therefore never defers. */
  public interface Task extends Runnable {}

  /** Whether one of the activation's migration holds waits for a write. */
  public boolean isHoldingMigration;

  /** In the store's own encoding; null until the store has confirmed a claim. */
  public byte @Nullable [] encoded;

  /** Handles an {@link Input.ClaimCheck}. */
  public Runnable checker = () -> {};

  /** The state that moves, if the stop callback has changed it since it was saved. */
  public byte @Nullable [] finalState;

  /** Why a stop for a drain has lost changes, if it has. */
  public @Nullable String loss;

  /** Returns the limit on the encoded input of a write by {@code context}. */
  public static long getMaxWriteBytes(ActorContext<?, ?> context) {
    return context instanceof Scope scope
        ? scope.executor.environment.maxMessageBytes()
        : Integer.MAX_VALUE;
  }

  @Override
  public byte[] saveSnapshot() {
    return encoded == null ? new byte[0] : encoded;
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    encoded = snapshot.length == 0 ? null : snapshot;
  }
}
