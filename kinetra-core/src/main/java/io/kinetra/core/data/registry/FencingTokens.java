package io.kinetra.core.data.registry;

import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;

/**
 * Issues tokens: the view number in the upper 27 bits, and a counter in the lower 36. The counter
 * starts at 35 bits of the view's random id, so views of two clusters or sides that share a number
 * still issue different tokens. A primary counts from its slot in steps of the slot count, so no
 * two primaries issue the same token. It asks for another view before its share is used up.
 */
final class FencingTokens {
  private static final long OFFSET_MASK = (1L << (ViewNumbers.TOKEN_COUNTER_BITS - 1)) - 1;

  /** Leaves a sixteenth of the counter for the time until the next view. */
  private static final long RENEWAL_MARGIN = 1L << (ViewNumbers.TOKEN_COUNTER_BITS - 4);

  private final ClusterContext cluster;
  private final TokenFloor floor;
  private long nextToken;
  private long lastToken;

  FencingTokens(ClusterContext cluster, TokenFloor floor) {
    this.cluster = cluster;
    this.floor = floor;
  }

  void handleView() {
    View view = cluster.getView();
    nextToken =
        ViewNumbers.toLowestToken(view.getNumber())
            + (view.getId() & OFFSET_MASK)
            + cluster.getSelfSlot();
  }

  /**
   * Returns false until the store's floor is known, and after this node's share of the view's
   * counter.
   */
  boolean canIssue() {
    return !cluster.getView().isAwaitingFloor()
        && nextToken >>> ViewNumbers.TOKEN_COUNTER_BITS == cluster.getView().getNumber();
  }

  /** Returns a token above every token of an earlier view and every token issued here before. */
  long issue() {
    if (nextToken <= lastToken || !canIssue()) {
      throw new IllegalStateException(
          "token order: token="
              + nextToken
              + " must exceed lastToken="
              + lastToken
              + " and belong to view="
              + cluster.getView().getRef());
    }
    lastToken = nextToken;
    nextToken += cluster.getView().getSlotCount();
    if ((lastToken + RENEWAL_MARGIN) >>> ViewNumbers.TOKEN_COUNTER_BITS
        != cluster.getView().getNumber()) {
      floor.raise(lastToken);
    }
    return lastToken;
  }
}
