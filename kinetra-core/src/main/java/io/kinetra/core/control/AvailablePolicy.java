package io.kinetra.core.control;

import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Each side of a split issues leases and decides views, and the sides merge when they meet.
 *
 * <p>Merging always ends, in two steps. Every side has a leader, to which the members of another
 * side are silent, so each view soon holds only its own side. Such views are disjoint and totally
 * ordered, by size and then by their oldest member, and the members of the lower one rejoin.
 */
enum AvailablePolicy implements SplitPolicy {
  INSTANCE;

  private static final long CHALLENGE_TIMEOUT_NANOS = Durations.SECOND;

  @Override
  public long findBackedNanos(
      ControlConfig config, long nowNanos, long vouchedNanos, long quorumNanos) {
    boolean hasQuorum = quorumNanos != 0 && nowNanos - quorumNanos < 3 * config.getRenewNanos();
    return hasQuorum ? vouchedNanos : nowNanos;
  }

  @Override
  public boolean mayLead(boolean hasQuorum) {
    return true;
  }

  @Override
  public IntList listAbsentSlots(View view, IntList unreachableSlots) {
    return Quorums.remainsQuorum(view, unreachableSlots) ? IntList.of() : unreachableSlots;
  }

  /** The sides of a split decide independently, so neither completes the other's proposal. */
  @Override
  public boolean mustAdopt(View view, ViewDelta accepted, IntList absentSlots) {
    return absentSlots.isEmpty() && Quorums.remainsQuorum(view, accepted.evictedSlots());
  }

  /** A side without a quorum cannot evict the members of the other side. */
  @Override
  public boolean isRemovalBinding(View parent, ViewDelta delta, int slot) {
    return delta.leftSlots().contains(slot) || Quorums.remainsQuorum(parent, delta.evictedSlots());
  }

  @Override
  public boolean hasOneHistory() {
    return false;
  }

  /**
   * A view counts only while it has a quorum, and only in the answer to a challenge, because a
   * delayed notice or one from a deaf node describes a side that no longer exists.
   */
  @Override
  public Reaction judgeNotice(
      long nowNanos,
      ViewHistory history,
      int selfSlot,
      int senderSlot,
      boolean hasQuorum,
      ViewNotice notice) {
    View view = history.getView();
    boolean containsSelf = notice.containsReceiver(view.getGeneration(selfSlot));
    boolean containsSender = senderSlot >= 0;
    boolean isOtherSide =
        notice.hasQuorum() && !(containsSelf && containsSender) && !history.contains(notice.view());
    // A member of this view that is not ahead may merely lag behind this node's admission. One that
    // is ahead is first evicted by a quorum that works, since the views' overlap is unknown.
    boolean isComparable =
        containsSender ? !hasQuorum && notice.view().number() > view.getNumber() : hasQuorum;
    if (isOtherSide && isComparable && isOutranked(view, notice, containsSender, containsSelf)) {
      long echoAgeNanos = nowNanos - notice.echoNanos();
      boolean isFresh =
          notice.echoNanos() != 0 && echoAgeNanos >= 0 && echoAgeNanos < CHALLENGE_TIMEOUT_NANOS;
      if (isFresh || notice.echoNanos() == 0 || notice.challengeNanos() != 0) {
        return isFresh ? Reaction.REJOIN : Reaction.CHALLENGE;
      }
    }
    if (notice.challengeNanos() != 0) {
      return Reaction.ECHO;
    }
    return isOtherSide && notice.echoNanos() == 0 ? Reaction.CHALLENGE : Reaction.IGNORE;
  }

  /**
   * A view that still contains the other side does not count those members, so both sides compare
   * the same two numbers, and exactly one of them is outranked.
   */
  private static boolean isOutranked(
      View view, ViewNotice notice, boolean containsSender, boolean containsSelf) {
    int ownCount = view.getMemberCount() - (containsSender ? notice.memberCount() : 0);
    int otherCount = notice.memberCount() - (containsSelf ? view.getMemberCount() : 0);
    if (otherCount != ownCount) {
      return otherCount > ownCount;
    }
    int oldestSlot = view.getOldestSlot();
    if (notice.oldestGeneration() != view.getGeneration(oldestSlot)) {
      return notice.oldestGeneration() < view.getGeneration(oldestSlot);
    }
    // Both views name the same oldest member only if one of them has yet to evict it.
    return notice.oldestAddress().equals(view.getAddress(oldestSlot))
        ? containsSender
        : notice.oldestAddress().compareTo(view.getAddress(oldestSlot)) < 0;
  }
}
