package io.kinetra.core.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * States that a member's data loop has installed the view {@code viewNumber}, and that its registry
 * entries have reached all their primaries except those in the ascending {@code pendingSlots}.
 */
public record ViewCompletion(int viewNumber, IntList pendingSlots) {
  public ViewCompletion(int viewNumber) {
    this(viewNumber, new IntArrayList(0));
  }

  /** Returns whether one member made this statement later than {@code other}. */
  public boolean isAfter(ViewCompletion other) {
    return viewNumber == other.viewNumber
        ? pendingSlots.size() < other.pendingSlots.size()
        : viewNumber > other.viewNumber;
  }
}
