package io.kinetra.core.data.replica;

import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one host's holders in one view.
 *
 * <p>Only the members of the best rank are <i>eligible</i>: those in another zone, then those on
 * another machine, then those that host the most of its replicated kinds. A draining member, a core
 * of the same process and a member with none of those kinds never are. So a pair never mixes
 * levels, and the loss of the host's zone or machine leaves every heir.
 */
final class PairSelector {
  /** Members serve two hosts on average; up to this many cost nothing in the choice. */
  static final int FAIR_HOST_COUNT = 3;

  private static final int SEPARATION_COUNT = 3;

  private final View view;
  private final int selfSlot;
  private final int[] ranks;
  private final int bestRank;

  /** For each slot, the number of other hosts whose pairs name it. */
  private final int[] hostCounts;

  PairSelector(View view, int selfSlot, List<String> kindNames) {
    this.view = view;
    this.selfSlot = selfSlot;
    ranks = new int[view.getSlotCount()];
    hostCounts = new int[view.getSlotCount()];
    Object2IntMap<MemberProfile> kindCounts = new Object2IntOpenHashMap<>();
    for (MemberProfile profile : view.getProfiles()) {
      kindCounts.put(profile, (int) kindNames.stream().filter(profile.kinds()::contains).count());
    }
    int best = 0;
    for (int slot = 0; slot < ranks.length; slot++) {
      if (view.isOccupied(slot) && slot != selfSlot) {
        ranks[slot] = computeRank(slot, kindCounts.getInt(view.getProfile(slot)));
        best = Math.max(best, ranks[slot]);
        countHolders(view.getPair(slot));
      }
    }
    bestRank = best;
  }

  boolean isEligible(MemberRef member) {
    return member.isIn(view) && isEligible(member.slot());
  }

  int getHostCount(int slot) {
    return hostCounts[slot];
  }

  /** Records that {@code slot} has stated more hosts than the view shows yet. */
  void raiseHostCount(int slot, int hostCount) {
    hostCounts[slot] = Math.max(hostCounts[slot], hostCount);
  }

  /** Returns {@code kept}, and the best members that pass {@code filter} until there are two. */
  List<MemberRef> complete(List<MemberRef> kept, IntPredicate filter) {
    List<MemberRef> holders = new ArrayList<>(kept);
    while (holders.size() < BackupPair.MAX_HOLDER_COUNT) {
      int slot = findBestSlot(holders.isEmpty() ? null : holders.get(0), filter);
      if (slot < 0) {
        break;
      }
      holders.add(MemberRef.of(view, slot));
    }
    return holders;
  }

  /** Replaces one of {@code holders} if another member is less overloaded or further separated. */
  List<MemberRef> improve(List<MemberRef> holders, IntPredicate filter) {
    for (int index = holders.size() - 1; index >= 0 && holders.size() > 1; index--) {
      MemberRef partner = holders.get(1 - index);
      int slot = findBestSlot(partner, filter);
      if (slot >= 0
          && !view.isStarting(slot)
          && computeCost(slot, partner) < computeCost(holders.get(index).slot(), partner)) {
        return List.of(partner, MemberRef.of(view, slot));
      }
    }
    return holders;
  }

  private boolean isEligible(int slot) {
    return bestRank > 0 && ranks[slot] == bestRank;
  }

  private int computeRank(int slot, int sharedKindCount) {
    if (sharedKindCount == 0 || view.isDraining(slot) || view.isSameProcess(slot, selfSlot)) {
      return 0;
    }
    int level =
        (view.isOtherZone(slot, selfSlot) ? 2 : 0) + (view.isSameMachine(slot, selfSlot) ? 0 : 1);
    return level * MemberProfile.MAX_ENCODED_LENGTH + sharedKindCount;
  }

  private void countHolders(BackupPair pair) {
    for (MemberRef holder : pair.holders()) {
      if (holder.isIn(view)) {
        hostCounts[holder.slot()]++;
      }
    }
  }

  /** Orders by cost, then warm members first, then by host count, and then by a hash. */
  private int findBestSlot(@Nullable MemberRef partner, IntPredicate filter) {
    int bestSlot = -1;
    long bestScore = Long.MAX_VALUE;
    for (int slot = 0; slot < ranks.length; slot++) {
      if (!isEligible(slot)) {
        continue;
      }
      long score = 2L * computeCost(slot, partner) + (view.isStarting(slot) ? 1 : 0);
      score = score * View.MAX_SLOT_COUNT + hostCounts[slot];
      score = score << 24 | HashCommon.murmurHash3(selfSlot * View.MAX_SLOT_COUNT + slot) >>> 8;
      if (score < bestScore
          && (partner == null || !view.isSameProcess(slot, partner.slot()))
          && filter.test(slot)) {
        bestScore = score;
        bestSlot = slot;
      }
    }
    return bestSlot;
  }

  /** Overload counts first, so the first member of a returning zone does not get every host. */
  private int computeCost(int slot, @Nullable MemberRef partner) {
    int overloadCost = SEPARATION_COUNT * Math.max(0, hostCounts[slot] + 1 - FAIR_HOST_COUNT);
    if (partner == null || view.isOtherZone(slot, partner.slot())) {
      return overloadCost;
    }
    return overloadCost + (view.isSameMachine(slot, partner.slot()) ? 2 : 1);
  }
}
