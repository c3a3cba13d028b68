package io.kinetra.core.cluster;

import io.kinetra.core.control.Durations;
import io.kinetra.core.control.JoinMessages.ViewNotice;
import io.kinetra.core.lease.Lease;
import io.kinetra.core.view.View;
import io.kinetra.core.view.ViewHistory;

/**
 * Decides which of two sides continues when they meet under the {@code available} policy: the one
 * with more members or, on a tie, the older member. A view counts only while a quorum vouches for
 * it, and only in the answer to a challenge, because a delayed notice or one from a deaf node
 * describes a side that no longer exists.
 */
final class MergeArbiter {
  private static final long CHALLENGE_TIMEOUT_NANOS = Durations.SECOND;

  private final ViewHistory history;
  private final Lease lease;
  private final NoticeSender notices;

  MergeArbiter(ViewHistory history, Lease lease, NoticeSender notices) {
    this.history = history;
    this.lease = lease;
    this.notices = notices;
  }

  /** Handles a notice of a view without this node, and returns whether to join that side. */
  boolean yieldsTo(long nowNanos, long source, ViewNotice notice) {
    View view = history.getView();
    boolean containsSender = view.findSlot(source) >= 0;
    // A member of this view that is not ahead merely lags behind this node's admission.
    boolean isComparable =
        notice.hasQuorum()
            && !history.contains(notice.view())
            && (containsSender
                ? notice.view().number() > view.getNumber()
                : lease.hasFreshQuorum(nowNanos));
    boolean isOutranked = isComparable && isOutranked(view, notice, containsSender);
    long echoAgeNanos = nowNanos - notice.echoNanos();
    if (isOutranked
        && notice.echoNanos() != 0
        && echoAgeNanos >= 0
        && echoAgeNanos < CHALLENGE_TIMEOUT_NANOS) {
      return true;
    }
    boolean opensExchange = notice.challengeNanos() == 0 && notice.echoNanos() == 0;
    if (notice.challengeNanos() != 0
        || (opensExchange && isComparable && (isOutranked || !containsSender))) {
      notices.sendChallenge(nowNanos, source, isOutranked ? nowNanos : 0, notice.challengeNanos());
    }
    return false;
  }

  /** Answers a node that lags, and still counts this one as a member. */
  void answerChallenge(long nowNanos, long source, ViewNotice notice) {
    if (notice.challengeNanos() != 0) {
      notices.sendChallenge(nowNanos, source, 0, notice.challengeNanos());
    }
  }

  /**
   * For two sides that have evicted each other, exactly one direction is true.
   *
   * @param containsSender whether {@code view} still counts the other side among its members
   */
  private static boolean isOutranked(View view, ViewNotice notice, boolean containsSender) {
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
