package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.Ranking;
import io.kinetra.core.model.View;
import io.kinetra.core.model.Voters;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * Chooses this member's leader, and when to campaign for the role.
 *
 * <p>A member follows the best ranked issuer that answers and has a quorum, or else the best ranked
 * that answers, in each case yielding ones last. The order depends on the view alone, and a quorum
 * is never hearsay, so no two members can defer to each other. A member campaigns while every
 * issuer is <em>stale</em>, which means that its quorum is old or its ack overdue: the sooner and
 * the more often the better its own rank. Every voter gets a turn, so any that reaches a quorum can
 * lead. Two leaders only delay each other.
 */
final class Election {
  /** No member campaigns less often than this, unless it is unranked in a large view. */
  private static final int MAX_RANKED_INTERVAL_COUNT = 8;

  /** The unranked members together campaign this often per renewal interval. */
  private static final int UNRANKED_CAMPAIGN_COUNT = 4;

  private static final int STANDBY_COUNT = 3;

  private final LeaseSender sender;
  private final ControlConfig config;
  private final EndedMembers endedMembers;
  private IntList rankedSlots = IntList.of();
  private int selfRank;
  private long nextCampaignNanos = Durations.NEVER;

  Election(LeaseSender sender, EndedMembers endedMembers) {
    this.endedMembers = endedMembers;
    this.sender = sender;
    config = sender.context.config();
    enterView();
  }

  void enterView() {
    rankedSlots = IntArrayList.wrap(Ranking.rankSlots(sender.getView()));
    selfRank = rankedSlots.indexOf(sender.selfSlot);
    nextCampaignNanos = selfRank < 0 ? nextCampaignNanos : Durations.NEVER;
  }

  /** Returns whether {@code slot} is among the first to campaign, or to take the role back. */
  boolean isStandby(int slot) {
    int rank = rankedSlots.indexOf(slot);
    return rank >= 0 && (rank <= STANDBY_COUNT || selfRank < 0 || rank < selfRank);
  }

  int getFirstSlot() {
    return rankedSlots.getInt(0);
  }

  /**
   * Returns the leader among {@code issuers} and this member, or {@code leaderSlot} if none
   * answers.
   *
   * @param ownQuorumAgeNanos {@code NEVER} if this member is not an issuer
   */
  int selectLeader(
      long nowNanos,
      List<RemoteIssuer> issuers,
      long ownQuorumAgeNanos,
      boolean isYielding,
      int leaderSlot) {
    int bestSlot = leaderSlot;
    int bestOrder = Integer.MAX_VALUE;
    if (ownQuorumAgeNanos != Durations.NEVER) {
      bestSlot = sender.selfSlot;
      bestOrder = getOrder(bestSlot, ownQuorumAgeNanos, isYielding);
    }
    for (RemoteIssuer issuer : issuers) {
      int order = getOrder(issuer.slot, issuer.quorumAgeNanos, issuer.isYielding);
      if (order < bestOrder
          && !issuer.hasEnded()
          && sender.getView().isVoter(issuer.slot)
          && issuer.contactCount > 0
          && nowNanos - issuer.ackDueNanos < config.getRenewNanos() * 3 / 5) {
        bestSlot = issuer.slot;
        bestOrder = order;
      }
    }
    return bestSlot;
  }

  /** Returns the best ranked member that has neither ended nor is dead, or this one. */
  int findSuccessorSlot() {
    IntSet deadSlots = sender.getDeadSlots();
    return rankedSlots
        .intStream()
        .filter(slot -> !endedMembers.contains(slot) && !deadSlots.contains(slot))
        .findFirst()
        .orElse(sender.selfSlot);
  }

  /**
   * Returns whether this member is a candidate. One that outranks its leader is, unless it yields,
   * so that joiners find the leader and a draining one can leave.
   */
  boolean isCandidate(int leaderSlot, long stalenessNanos, boolean isYielding) {
    int leaderRank = rankedSlots.indexOf(leaderSlot);
    boolean outranksLeader = selfRank >= 0 && (leaderRank < 0 || selfRank < leaderRank);
    // The first comparison spares a healthy member the count.
    return (outranksLeader && (!isYielding || sender.getView().isDraining(leaderSlot)))
        || (stalenessNanos > getMaxStalenessNanos(config, 0)
            && stalenessNanos > getMaxStalenessNanos(config, countBetterCandidates(leaderSlot)));
  }

  /** Returns the staleness of all issuers above which a member campaigns. */
  static long getMaxStalenessNanos(ControlConfig config, int betterCandidateCount) {
    return config.getRenewNanos() * (15 + 3L * betterCandidateCount) / 10;
  }

  /** Returns whether a candidate polls the members now. Without hope of a quorum it never does. */
  boolean isCampaignDue(long nowNanos, int leaderSlot) {
    Voters voters = sender.getView().getVoters();
    boolean isRanked = selfRank >= 0;
    int intervalCount =
        isRanked
            ? Math.min(1 + countBetterCandidates(leaderSlot), MAX_RANKED_INTERVAL_COUNT)
            : Math.max(voters.getCount() / UNRANKED_CAMPAIGN_COUNT, MAX_RANKED_INTERVAL_COUNT);
    long intervalNanos = intervalCount * config.getRenewNanos();
    if (nextCampaignNanos == Durations.NEVER) {
      nextCampaignNanos =
          nowNanos + (isRanked ? 0 : sender.context.random().nextLong(intervalNanos));
    }
    if (nowNanos < nextCampaignNanos) {
      return false;
    }
    nextCampaignNanos = nowNanos + intervalNanos;
    return 2 * voters.countAmong(sender.getDeadSlots()) <= voters.getCount();
  }

  void endCandidacy() {
    nextCampaignNanos = Durations.NEVER;
  }

  long getNextDeadlineNanos() {
    return nextCampaignNanos;
  }

  private int getOrder(int slot, long quorumAgeNanos, boolean isYielding) {
    int rank = rankedSlots.indexOf(slot);
    boolean hasQuorum = quorumAgeNanos < config.getLeaderTimeoutNanos();
    return ((hasQuorum ? 0 : 4) + (isYielding ? 2 : 0)) * View.MAX_SLOT_COUNT
        + (rank < 0 ? Ranking.MAX_RANK_COUNT + slot : rank);
  }

  private int countBetterCandidates(int leaderSlot) {
    if (selfRank < 0) {
      return Ranking.MAX_RANK_COUNT;
    }
    IntSet deadSlots = sender.getDeadSlots();
    // A member that follows another candidate counts the former leader instead, and so lets it
    // finish. A former issuer follows itself once its leader has ended.
    boolean skipsEnded = endedMembers.contains(leaderSlot) || leaderSlot == sender.selfSlot;
    int count = 0;
    for (int slot : rankedSlots.subList(0, selfRank)) {
      boolean isOut = deadSlots.contains(slot) || (skipsEnded && endedMembers.contains(slot));
      count += slot == leaderSlot || isOut ? 0 : 1;
    }
    return count;
  }
}
