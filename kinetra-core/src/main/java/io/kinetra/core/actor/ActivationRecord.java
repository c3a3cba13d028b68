package io.kinetra.core.actor;

import io.kinetra.core.codec.ActorKey;

/** The data loop's record of an activation. No value changes once the activation has started. */
public interface ActivationRecord {
  ActorKey getKey();

  long getFencingToken();

  /** Returns the encoded schema of the kind's moved state, or no bytes if it is unknown. */
  default byte[] getMovedSchema() {
    return new byte[0];
  }
}
