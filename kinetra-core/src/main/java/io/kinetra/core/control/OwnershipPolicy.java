package io.kinetra.core.control;

import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;

/** What the side of a split that has no quorum does. */
public enum OwnershipPolicy {
  /** It suspends its actors, so two activations of one name never run at once. */
  EXCLUSIVE,
  /** It decides its own views and keeps serving, so each side can have an owner for one name. */
  AVAILABLE;

  /** Returns whether only a quorum leads and decides, so that the views form one sequence. */
  public boolean hasOneHistory() {
    return this == EXCLUSIVE;
  }

  /** Returns whether the members that remain of {@code view} decide as a side of their own. */
  public boolean isFork(View view, IntList evictedSlots) {
    return this == AVAILABLE && !Quorums.remainsQuorum(view, evictedSlots);
  }
}
