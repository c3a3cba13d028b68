package io.kinetra.core.registry;

import io.kinetra.core.data.DataPlane;

/**
 * Issues tokens: the view number in the upper 27 bits, and a counter in the lower 36. In each view
 * a primary counts from its slot in steps of the slot count, so no two primaries issue the same
 * token.
 */
final class FencingTokens {
  private static final int COUNTER_BITS = 36;

  private final DataPlane plane;
  private long nextToken;

  FencingTokens(DataPlane plane) {
    this.plane = plane;
  }

  void handleView() {
    nextToken = ((long) plane.getView().getNumber() << COUNTER_BITS) + plane.getSelfSlot();
  }

  /** Returns false if this node has used up its share of the current view's counter. */
  boolean canIssue() {
    return nextToken >>> COUNTER_BITS == plane.getView().getNumber();
  }

  /** Returns a token above every token of an earlier view and every token issued here before. */
  long issue() {
    long token = nextToken;
    nextToken += plane.getView().getSlotCount();
    return token;
  }
}
