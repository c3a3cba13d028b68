package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.Durations;
import io.kinetra.core.control.JoinMessages.ViewNotice;
import io.kinetra.core.control.lease.Lease;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewHistory;

/**
 * Decides which of two sides continues when they meet under the {@code available} policy: the one
 * with more members or, on a tie, the older member. A view counts only while a quorum vouches for
 * it, and only in the answer to a challenge, because a delayed notice or one from a deaf node
 * describes a side that no longer exists.
 */
final class MergeArbiter {
  private static final long CHALLENGE_TIMEOUT_NANOS = Durations.SECOND;

  /** Longer than a side needs to decide a view of its own. */
  private static final long STRANDED_TIMEOUT_NANOS = 8 * Durations.SECOND;

  private final ViewHistory history;
  private final Lease lease;
  private final NoticeSender notices;
  private long strandedSinceNanos;
  private long lastEvictionNoticeNanos = Durations.DISTANT_PAST;

  MergeArbiter(ViewHistory history, Lease lease, NoticeSender notices) {
    this.history = history;
    this.lease = lease;
    this.notices = notices;
  }

  /**
   * Handles a notice, and returns whether to join its sender's side.
   *
   * @param containsSelf whether the sender's view has this node's generation
   */
  boolean yieldsTo(long nowNanos, NodeAddress source, ViewNotice notice, boolean containsSelf) {
    View view = history.getView();
    boolean containsSender = view.findSlot(source) >= 0;
    boolean isOtherSide =
        notice.hasQuorum() && !(containsSelf && containsSender) && !history.contains(notice.view());
    // A member of this view that is not ahead may merely lag behind this node's admission.
    boolean isComparable =
        isOtherSide
            && (containsSender
                ? notice.view().number() > view.getNumber()
                : lease.hasFreshQuorum(nowNanos));
    boolean isOutranked =
        isComparable
            && (isOutranked(view, notice, containsSender, containsSelf)
                || (containsSender && isStranded(nowNanos)));
    if (isOutranked && isFreshEcho(nowNanos, notice)) {
      return true;
    }
    boolean opensExchange = isOtherSide && notice.challengeNanos() == 0 && notice.echoNanos() == 0;
    if (opensExchange || notice.challengeNanos() != 0) {
      notices.sendChallenge(
          nowNanos, source, opensExchange || isOutranked ? nowNanos : 0, notice.challengeNanos());
    }
    return false;
  }

  /**
   * Returns whether this node has long heard of a newer view without it while its own has had no
   * quorum. Its view then counts members that will never vouch for it, so size must not decide.
   */
  private boolean isStranded(long nowNanos) {
    if (lease.hasFreshQuorum(nowNanos)
        || nowNanos - lastEvictionNoticeNanos > STRANDED_TIMEOUT_NANOS / 2) {
      strandedSinceNanos = nowNanos;
    }
    lastEvictionNoticeNanos = nowNanos;
    return nowNanos - strandedSinceNanos > STRANDED_TIMEOUT_NANOS;
  }

  private static boolean isFreshEcho(long nowNanos, ViewNotice notice) {
    long ageNanos = nowNanos - notice.echoNanos();
    return notice.echoNanos() != 0 && ageNanos >= 0 && ageNanos < CHALLENGE_TIMEOUT_NANOS;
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
