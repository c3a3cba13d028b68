package io.kinetra.core.cluster;

import io.kinetra.core.control.SurveyMessages.SurveyReply;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.view.Quorums;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/** The combined replies of one survey pass, this node's own included. */
final class SurveyResult {
  private final LongLinkedOpenHashSet responders = new LongLinkedOpenHashSet();
  private long clusterId;
  private boolean isBound;
  private boolean isAborted;
  private boolean wereAllSealed = true;
  private int highestViewNumber;
  private int latestLiveViewNumber;
  private int latestMemberCount;
  private int liveMemberCount;
  private boolean isOldestLive;
  private long membershipDigest;

  void add(long source, SurveyReply reply) {
    if (!responders.add(source)) {
      return;
    }
    boolean isOtherCluster = isBound && reply.isBound() && reply.clusterId() != clusterId;
    isAborted |= isOtherCluster || reply.isContending() || reply.isLeased();
    if (clusterId == 0 || (reply.isBound() && !isBound)) {
      clusterId = reply.clusterId();
      isBound = reply.isBound();
    }
    wereAllSealed &= reply.wasSealed();
    highestViewNumber = Math.max(highestViewNumber, reply.highestViewNumber());
    liveMemberCount += reply.viewNumber() == 0 ? 0 : 1;
    isOldestLive |= reply.isOldest();
    membershipDigest += SeededRandom.deriveSeed(source, reply.viewNumber());
    if (reply.viewNumber() > latestLiveViewNumber) {
      latestLiveViewNumber = reply.viewNumber();
      latestMemberCount = reply.memberCount();
    }
  }

  LongLinkedOpenHashSet getResponders() {
    return responders;
  }

  /** Returns the cluster that a responder knows, preferring a membership to a hint, or 0. */
  long getClusterId() {
    return clusterId;
  }

  /** Returns whether a reply showed a working cluster, a rival or two clusters. */
  boolean isAborted() {
    return isAborted;
  }

  boolean wereAllSealed() {
    return wereAllSealed;
  }

  int getHighestViewNumber() {
    return highestViewNumber;
  }

  /** Returns whether {@code other} had the same responders, each in the same view or in none. */
  boolean hasSameMemberships(SurveyResult other) {
    return membershipDigest == other.membershipDigest;
  }

  /** Returns whether the responders that are members can still decide views by themselves. */
  boolean isQuorumPossible() {
    return liveMemberCount > 0
        && Quorums.isQuorum(liveMemberCount, isOldestLive, latestMemberCount);
  }
}
