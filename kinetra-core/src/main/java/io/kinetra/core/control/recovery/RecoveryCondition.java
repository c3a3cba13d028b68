package io.kinetra.core.control.recovery;

import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists whom a set of processes lacks of everyone who can be a voter. If nobody is missing, sealing
 * them ends every earlier view. It holds for the process with the newest stored view among them,
 * once it has added their candidates. {@code models/recovery.pml} checks the rule.
 *
 * @param isSeedListComplete whether the seeds are all addresses that may ever be members
 */
record RecoveryCondition(ClusterMemory memory, boolean isSeedListComplete) {
  /** Returns why the processes with the given addresses and member ids need an operator. */
  Blocker findBlocker(Object2LongMap<NodeAddress> memberIds) {
    List<NodeAddress> silentSeeds = listSilentSeeds(memberIds);
    StateStore store = memory.getStore();
    if (isSeedListComplete && silentSeeds.isEmpty()) {
      return Blocker.NONE;
    }
    if (store.getViewNumber() == 0) {
      return isSeedListComplete
          ? Blocker.of(Blocker.Reason.MISSING_MEMBERS, silentSeeds)
          : Blocker.of(Blocker.Reason.UNKNOWN_MEMBERS, List.of());
    }
    if (!memory.hasResolvedSeeds() && needsSeeds(memberIds)) {
      return Blocker.of(Blocker.Reason.SILENT_SEEDS, List.of());
    }
    List<NodeAddress> missing = listMissing(memberIds);
    return missing.isEmpty() ? Blocker.NONE : Blocker.of(Blocker.Reason.MISSING_MEMBERS, missing);
  }

  /** Returns the last known addresses of the nodes that an operator would have to declare dead. */
  List<NodeAddress> listMissing(Object2LongMap<NodeAddress> memberIds) {
    List<NodeAddress> silentSeeds = listSilentSeeds(memberIds);
    if (isSeedListComplete && silentSeeds.isEmpty()) {
      return List.of();
    }
    StateStore store = memory.getStore();
    List<MemberRecord> members = store.listMembers();
    boolean hasView = store.getViewNumber() != 0;
    List<NodeAddress> missing =
        findMissing(hasView ? members : List.of(), store.listCandidates(), memberIds);
    if (!hasView) {
      members.stream()
          .map(MemberRecord::address)
          .filter(address -> !memberIds.containsKey(address))
          .forEach(missing::add);
    }
    if (!hasView || needsSeeds(memberIds)) {
      missing.addAll(silentSeeds);
    }
    return missing.stream().distinct().toList();
  }

  /**
   * Returns whether the last view's voters, and the candidates, all answer with their own disks.
   */
  boolean hasEveryDisk(Object2LongMap<NodeAddress> memberIds) {
    StateStore store = memory.getStore();
    return findMissing(store.listMembers(), store.listCandidates(), memberIds).isEmpty();
  }

  /** Returns whether a recovery should first wait for a late seed, which may know a later view. */
  boolean lacksSeedOfSingleMember(Object2LongMap<NodeAddress> memberIds) {
    return memory.getStore().listMembers().size() == 1
        && memory.getStore().getViewNumber() != 0
        && (!memory.hasResolvedSeeds() || !listSilentSeeds(memberIds).isEmpty());
  }

  /**
   * One stale disk can show a view of one while the cluster runs elsewhere. The nodes from which
   * the view has lately shrunk rule that out, but only together: an operator may have recovered the
   * cluster from any of them.
   */
  private boolean needsSeeds(Object2LongMap<NodeAddress> memberIds) {
    List<MemberRecord> members = new ArrayList<>(memory.getStore().listMembers());
    return members.size() == 1
        && !(members.addAll(memory.getStore().listFormerMembers())
            && findMissing(members, List.of(), memberIds).isEmpty());
  }

  private List<NodeAddress> listSilentSeeds(Object2LongMap<NodeAddress> memberIds) {
    return memory.getSeeds().stream().filter(seed -> !memberIds.containsKey(seed)).toList();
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
