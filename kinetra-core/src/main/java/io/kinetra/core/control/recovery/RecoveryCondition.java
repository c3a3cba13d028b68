package io.kinetra.core.control.recovery;

import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a set of processes includes everyone who can be a member, so that sealing them
 * ends every earlier view. It holds for the process with the newest stored view among them, once it
 * has added their candidates. {@code models/recovery.pml} checks the rule.
 *
 * @param isSeedListComplete whether the seeds are all addresses that may ever be members
 * @param startNanos when this process started
 */
record RecoveryCondition(ClusterMemory memory, boolean isSeedListComplete, long startNanos) {
  /**
   * How long a view of one waits for every seed in any case: one that is only late may know a later
   * view.
   */
  private static final long SEED_TIMEOUT_NANOS = 4 * StateQuery.TIMEOUT_NANOS;

  /** Returns what is missing among the processes with the given addresses and member ids. */
  Blocker findBlocker(long nowNanos, Object2LongMap<NodeAddress> memberIds) {
    List<NodeAddress> silentSeeds = new ArrayList<>(memory.getSeeds());
    silentSeeds.removeAll(memberIds.keySet());
    StateStore store = memory.getStore();
    if (isSeedListComplete && silentSeeds.isEmpty()) {
      return Blocker.NONE;
    }
    if (store.getViewNumber() == 0) {
      return isSeedListComplete
          ? Blocker.of(Blocker.Reason.MISSING_MEMBERS, silentSeeds)
          : Blocker.of(Blocker.Reason.UNKNOWN_MEMBERS, List.of());
    }
    List<MemberRecord> members = store.listMembers();
    List<NodeAddress> missing = findMissing(members, store.listCandidates(), memberIds);
    // One stale disk can show a view of one, as after a shutdown, while the cluster runs elsewhere.
    if (members.size() == 1
        && (nowNanos - startNanos < SEED_TIMEOUT_NANOS || !includesFormerMembers(memberIds))) {
      if (!memory.hasResolvedSeeds()) {
        return Blocker.of(Blocker.Reason.SILENT_SEEDS, List.of());
      }
      missing.addAll(silentSeeds);
    }
    return missing.isEmpty()
        ? Blocker.NONE
        : Blocker.of(Blocker.Reason.MISSING_MEMBERS, missing.stream().distinct().toList());
  }

  /**
   * Returns whether most of the nodes from which the view has shrunk to one member answer, and all
   * that were members when that one began to stop. A crash at that instant would need those too. If
   * it was already alone, all must answer: an operator may have recovered the cluster from any.
   */
  private boolean includesFormerMembers(Object2LongMap<NodeAddress> memberIds) {
    StateStore store = memory.getStore();
    List<MemberRecord> formerMembers = store.listFormerMembers();
    List<MemberRecord> members = new ArrayList<>(store.listMembers());
    members.addAll(formerMembers);
    List<MemberRecord> lastMembers = new ArrayList<>(store.listMembers());
    formerMembers.stream()
        .filter(member -> member.viewNumber() > store.getStopViewNumber())
        .forEach(lastMembers::add);
    return !formerMembers.isEmpty()
        && findMissing(lastMembers, List.of(), memberIds).isEmpty()
        && 2 * findMissing(members, List.of(), memberIds).size() < members.size();
  }

  /** Members whose disks are copies share an id, and each of them needs a process of its own. */
  private static List<NodeAddress> findMissing(
      List<MemberRecord> members,
      List<MemberRecord> candidates,
      Object2LongMap<NodeAddress> memberIds) {
    Long2IntOpenHashMap processCounts = new Long2IntOpenHashMap();
    memberIds.values().forEach((long memberId) -> processCounts.addTo(memberId, 1));
    List<NodeAddress> missing = new ArrayList<>();
    for (MemberRecord candidate : candidates) {
      if (processCounts.get(candidate.memberId()) == 0) {
        missing.add(candidate.address());
      }
    }
    for (MemberRecord member : members) {
      if (processCounts.addTo(member.memberId(), -1) <= 0) {
        missing.add(member.address());
      }
    }
    return missing;
  }
}
