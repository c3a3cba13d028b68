package io.kinetra.core.control.consensus;

import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;

/** The disk of an acceptor, from which a recovery learns who may have become a member. */
public interface ProposalLog {
  /** Returns whether {@code proposal} may be accepted in {@code view}, and otherwise syncs it. */
  boolean trySync(View view, ViewDelta proposal);
}
