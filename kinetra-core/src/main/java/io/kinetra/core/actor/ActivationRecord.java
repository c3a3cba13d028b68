package io.kinetra.core.actor;

import io.kinetra.core.codec.ActorKey;

/**
 * The data loop's record of an activation. Neither value changes once the activation has started.
 */
public interface ActivationRecord {
  ActorKey getKey();

  long getFencingToken();
}
