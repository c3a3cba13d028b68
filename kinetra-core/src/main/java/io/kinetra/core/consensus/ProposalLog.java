package io.kinetra.core.consensus;

import io.kinetra.core.view.View;
import io.kinetra.core.view.ViewDelta;

/** The disk of an acceptor, from which a recovery learns who may have become a member. */
public interface ProposalLog {
  /** Returns whether {@code proposal} may be accepted in {@code view}, and otherwise syncs it. */
  boolean trySync(View view, ViewDelta proposal);
}
