package io.kinetra.core.actor;

import io.kinetra.api.ActorLocal;
import org.jspecify.annotations.Nullable;

/** The claims in a store that an actor's state in memory continues. They move with that state. */
public final class StoreClaim implements ActorLocal {
  /** In the store's own encoding; null until the store has confirmed a claim. */
  public byte @Nullable [] encoded;

  @Override
  public byte[] saveSnapshot() {
    return encoded == null ? new byte[0] : encoded;
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    encoded = snapshot.length == 0 ? null : snapshot;
  }
}
