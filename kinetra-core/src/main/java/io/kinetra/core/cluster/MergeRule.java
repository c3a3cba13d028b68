package io.kinetra.core.cluster;

import io.kinetra.core.control.JoinMessages.ViewNotice;
import io.kinetra.core.view.View;

/** Decides which of two sides continues when they meet under the {@code available} policy. */
final class MergeRule {
  private MergeRule() {}

  /**
   * Returns whether the side of {@code notice} outranks the side of {@code view}: it has more
   * members or, on a tie, the older member. For two sides that have evicted each other, exactly one
   * direction is true.
   *
   * @param containsSender whether {@code view} still counts the other side among its members
   */
  static boolean isOutranked(View view, ViewNotice notice, boolean containsSender) {
    int ownCount = view.getMemberCount() - (containsSender ? notice.memberCount() : 0);
    if (notice.memberCount() != ownCount) {
      return notice.memberCount() > ownCount;
    }
    int oldestSlot = view.getOldestSlot();
    if (notice.oldestGeneration() != view.getGeneration(oldestSlot)) {
      return notice.oldestGeneration() < view.getGeneration(oldestSlot);
    }
    return notice.oldestAddress() <= view.getAddress(oldestSlot);
  }
}
