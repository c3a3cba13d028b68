package io.kinetra.core.data.ledger;

import org.jspecify.annotations.Nullable;

/**
 * A replicated state that a process had when it stopped, and that the store may lack. The row
 * decides whether it is used, so it may be offered at any later time, and more than once.
 *
 * @param view shared by all states of one stop, if they are all that the member had
 * @param remnant if it is proven, it completes the row, and is otherwise only the newest state left
 */
public record FinalState(
    long clusterId, LastStore store, @Nullable FinalView view, Remnant remnant) {
  public FinalState withView(@Nullable FinalView newView) {
    return new FinalState(clusterId, store, newView, remnant);
  }

  public boolean isProven() {
    return remnant.isProven();
  }
}
