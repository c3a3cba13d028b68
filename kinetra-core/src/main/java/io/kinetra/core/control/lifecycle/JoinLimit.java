package io.kinetra.core.control.lifecycle;

import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.core.model.Voters;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;

/**
 * Limits the joiners of one view. The continuing voters stay a quorum, so joiners that never arrive
 * cannot block the cluster, and each joiner has a continuing member to welcome it. The first host
 * takes all votes, and so is the only host that joins.
 */
final class JoinLimit {
  private final Voters voters;
  private final boolean lacksHost;

  /** The continuing members less the joiners. */
  private int spareMemberCount;

  /** The continuing voters less the joiners that will vote. */
  private int spareVoterCount;

  private int hostCount;

  JoinLimit(View view, IntSet evictedSlots, IntSet leftSlots) {
    voters = view.getVoters();
    lacksHost = !voters.isRestricted();
    spareMemberCount = view.getMemberCount() - evictedSlots.size() - leftSlots.size();
    spareVoterCount =
        voters.getCount() - voters.countAmong(evictedSlots) - voters.countAmong(leftSlots);
  }

  /** Counts a joiner that removes the members in {@code replacedSlots}, where -1 means none. */
  boolean tryAdmit(MemberProfile profile, int... replacedSlots) {
    int memberCount = 1 + (int) IntStream.of(replacedSlots).filter(slot -> slot >= 0).count();
    int voterCount =
        (voters.accepts(profile) ? 1 : 0)
            + (int) IntStream.of(replacedSlots).filter(voters::contains).count();
    if (memberCount > spareMemberCount
        || voterCount > spareVoterCount
        || (lacksHost && hostCount > 0 && profile.canVote())) {
      return false;
    }
    spareMemberCount -= memberCount;
    spareVoterCount -= voterCount;
    hostCount += profile.canVote() ? 1 : 0;
    return true;
  }
}
