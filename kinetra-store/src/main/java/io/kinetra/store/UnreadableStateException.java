package io.kinetra.store;

import io.kinetra.api.StartFailedException;

/** Fails the start of a {@link DurableKind}'s actor whose stored state this release cannot use. */
public final class UnreadableStateException extends StartFailedException {
  private static final long serialVersionUID = 1;

  UnreadableStateException(RuntimeException cause) {
    super(cause);
  }
}
