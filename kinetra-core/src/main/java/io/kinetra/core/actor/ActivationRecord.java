package io.kinetra.core.actor;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.DiscardDecision;

/** The data loop's record of an activation. No value changes once the activation has started. */
public interface ActivationRecord {
  ActorKey getKey();

  long getFencingToken();

  /** Returns the operator's decision that applies to this activation's checkpoint. */
  default DiscardDecision getDiscardDecision() {
    return DiscardDecision.NONE;
  }
}
