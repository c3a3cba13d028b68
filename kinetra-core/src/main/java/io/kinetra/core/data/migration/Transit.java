package io.kinetra.core.data.migration;

import io.kinetra.core.wire.Envelope;

/** An actor's way out of this node or into it. */
interface Transit {
  /** Returns whether messages must not reach the actor now. */
  boolean isHoldingMessages();

  /** Keeps a message for later delivery; returns false if it has to be returned to its caller. */
  boolean tryBuffer(int slot, Envelope envelope);

  /** Returns the member that a returned message should try next, or -1 for this node. */
  int getRedirectSlot();
}
