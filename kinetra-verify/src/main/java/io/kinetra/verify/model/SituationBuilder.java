package io.kinetra.verify.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Derives a {@link Situation} from the network, the processes and the latest view. */
final class SituationBuilder {
  private final Network network;
  private final ProcessTable processes;
  private final ViewHistory views;
  private final int nodeCount;
  private final boolean isExclusive;
  private final boolean needsOperator;
  private final Electorate electorate;
  private final int[] viewGenerations;
  private final BitSet frozen;
  private final BitSet responsive = new BitSet();

  /** The responsive nodes that can vote. Without quorums, every responsive node counts. */
  private final BitSet voters = new BitSet();

  /** The other responsive members, which a quorum must serve too. */
  private final BitSet nonVoters = new BitSet();

  private final int[] responsiveCounts;
  private final int[] voterCounts;
  private int electorateSize;
  private int readOnlyElectorCount;

  /** The running processes that are no members of the latest view. */
  private final BitSet unadmitted = new BitSet();

  SituationBuilder(
      Network network,
      ProcessTable processes,
      ViewHistory views,
      boolean isExclusive,
      boolean needsOperator) {
    this.needsOperator = needsOperator;
    this.network = network;
    this.processes = processes;
    this.views = views;
    electorate = views.getLatestElectorate();
    viewGenerations = electorate.generations();
    this.isExclusive = isExclusive;
    nodeCount = viewGenerations.length;
    frozen = processes.copyFrozen();
    responsiveCounts = new int[network.getGroupCount()];
    voterCounts = new int[network.getGroupCount()];
    for (int node = 0; node < nodeCount; node++) {
      countNode(node);
    }
  }

  Situation build(boolean hasCondition) {
    int groupCount = network.getGroupCount();
    int[] reachableVoterCounts = new int[groupCount];

    for (int group = 0; group < groupCount; group++) {
      for (int other = 0; other < groupCount; other++) {
        reachableVoterCounts[group] += isGood(group, other) ? voterCounts[other] : 0;
      }
    }
    // A node reaches itself even if the links within its group are impaired.
    IntUnaryOperator countReached =
        node ->
            reachableVoterCounts[network.getGroup(node)]
                + (voters.get(node) && !isGroupConnected(node) ? 1 : 0);
    BitSet core = removeBlockedJoiners(findCore());
    BitSet quorumVoters = findQuorum();
    BitSet quorum = addNonVoters(quorumVoters);
    BitSet staying = select(node -> quorum.get(node) && processes.isStaying(node));
    return new Situation(
        network,
        frozen,
        select(node -> electorateSize > 0 && 2 * countReached.applyAsInt(node) > electorateSize),
        select(node -> electorateSize > 0 && 2 * countReached.applyAsInt(node) >= electorateSize),
        responsive,
        core,
        quorum,
        quorumVoters,
        hasHost(staying) ? staying : new BitSet(),
        electorateSize,
        network.computeTimeoutProbability(core),
        core.cardinality() == processes.countRunning(),
        !hasCondition && frozen.isEmpty());
  }

  private void countNode(int node) {
    boolean isResponsive =
        processes.isRunning(node)
            && processes.isObserved(node)
            && !frozen.get(node)
            && !network.isStarved(node);
    boolean isListed = isExclusive ? viewGenerations[node] != 0 : processes.isRunning(node);
    boolean isElector = isListed && electorate.hasVote(node);
    electorateSize += isElector ? 1 : 0;
    readOnlyElectorCount += isElector && network.hasReadOnlyDisk(node) ? 1 : 0;
    boolean isMember =
        viewGenerations[node] != 0
            && viewGenerations[node] == processes.getGeneration(node)
            && !processes.hasDeparted(node);
    unadmitted.set(node, processes.isRunning(node) && !isMember);
    if (isResponsive) {
      responsive.set(node);
      responsiveCounts[network.getGroup(node)]++;
      if (isListed && (!isExclusive || viewGenerations[node] == processes.getGeneration(node))) {
        (isElector ? voters : nonVoters).set(node);
        voterCounts[network.getGroup(node)] += isElector ? 1 : 0;
      }
    }
  }

  private boolean isGroupConnected(int node) {
    return isGood(network.getGroup(node), network.getGroup(node));
  }

  /**
   * Returns the side that must serve. There is one only if the running nodes fall into sides with
   * good links inside and none between, because otherwise no membership is the right one.
   */
  private BitSet findCore() {
    for (int node = 0; node < nodeCount; node++) {
      if (processes.isRunning(node) && !frozen.get(node) && !responsive.get(node)) {
        return new BitSet();
      }
    }
    BitSet core = new BitSet();
    BitSet remaining = (BitSet) responsive.clone();
    while (!remaining.isEmpty()) {
      int first = remaining.nextSetBit(0);
      BitSet side = select(node -> network.canReach(first, node));
      if (!isIsolatedClique(side)) {
        return new BitSet();
      }
      if (hasHost(side) && canServe(side) && side.cardinality() > core.cardinality()) {
        core = side;
      }
      remaining.andNot(side);
    }
    return core;
  }

  /** An admission needs a quorum of writable disks. Without one, only the members must serve. */
  private BitSet removeBlockedJoiners(BitSet core) {
    if (2 * readOnlyElectorCount < Math.max(1, electorateSize) || !core.intersects(unadmitted)) {
      return core;
    }
    core.andNot(unadmitted);
    return holdsView(core) ? core : new BitSet();
  }

  private boolean hasHost(BitSet nodes) {
    return nodes.stream().anyMatch(node -> !electorate.nonHostNodes().get(node));
  }

  private BitSet findQuorum() {
    BitSet clique = findClique(voters);
    boolean isLargeEnough = isExclusive || 2 * clique.cardinality() > electorateSize;
    return isLargeEnough && holdsView(clique) ? clique : new BitSet();
  }

  /** Adds the non-voters that have good links to all of {@code quorum} and to each other. */
  private BitSet addNonVoters(BitSet quorum) {
    if (quorum.isEmpty() || nonVoters.isEmpty()) {
      return quorum;
    }
    int[] groups = quorum.stream().map(network::getGroup).distinct().toArray();
    BitSet nodes =
        findClique(
            select(
                node ->
                    nonVoters.get(node)
                        && Arrays.stream(groups)
                            .allMatch(group -> isGood(network.getGroup(node), group))));
    nodes.or(quorum);
    return nodes;
  }

  /** Removes the group with the most bad links until the candidates that remain have none. */
  private BitSet findClique(BitSet candidates) {
    int groupCount = network.getGroupCount();
    int[] sizes = new int[groupCount];
    candidates.stream().forEach(node -> sizes[network.getGroup(node)]++);
    Arrays.setAll(sizes, group -> isGood(group, group) ? sizes[group] : Math.min(1, sizes[group]));
    int[] badLinkCounts = new int[groupCount];
    for (int group = 0; group < groupCount; group++) {
      addBadLinks(badLinkCounts, group, sizes[group]);
    }
    while (true) {
      int worst =
          IntStream.range(0, groupCount)
              .filter(group -> sizes[group] > 0 && badLinkCounts[group] > 0)
              .reduce((left, right) -> badLinkCounts[right] >= badLinkCounts[left] ? right : left)
              .orElse(-1);
      if (worst < 0) {
        break;
      }
      addBadLinks(badLinkCounts, worst, -sizes[worst]);
      sizes[worst] = 0;
    }
    return select(node -> candidates.get(node) && sizes[network.getGroup(node)]-- > 0);
  }

  private void addBadLinks(int[] badLinkCounts, int group, int nodeCountChange) {
    for (int other = 0; other < badLinkCounts.length; other++) {
      badLinkCounts[other] += other == group || isGood(group, other) ? 0 : nodeCountChange;
    }
  }

  private boolean isGood(int group, int other) {
    return network.getGroupQuality(group, other) == Network.Quality.GOOD;
  }

  private boolean isIsolatedClique(BitSet side) {
    int[] insideCounts = new int[network.getGroupCount()];
    side.stream().forEach(node -> insideCounts[network.getGroup(node)]++);
    for (int group = 0; group < insideCounts.length; group++) {
      for (int other = 0; insideCounts[group] > 0 && other < insideCounts.length; other++) {
        Network.Quality quality = network.getGroupQuality(group, other);
        boolean hasInsidePeer = insideCounts[other] > (other == group ? 1 : 0);
        boolean hasOutsidePeer = responsiveCounts[other] > insideCounts[other];
        if ((hasInsidePeer && quality != Network.Quality.GOOD)
            || (hasOutsidePeer && quality != Network.Quality.CUT)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean canServe(BitSet side) {
    // The only voter also waits for its seeds.
    boolean hasEveryDisk =
        IntStream.range(0, nodeCount)
            .allMatch(node -> side.get(node) || (electorateSize > 1 && !electorate.hasVote(node)));
    if (hasEveryDisk && !needsOperator) {
      return true; // Every voter answers with its disk, so a lost quorum must be recovered.
    }
    return holdsView(side);
  }

  private boolean holdsView(BitSet side) {
    if (!isExclusive) {
      return side.stream()
          .anyMatch(node -> processes.getGeneration(node) != 0 && electorate.hasVote(node));
    }
    // A side that missed the latest view can learn it only through a quorum of the view that it
    // knows.
    return isQuorum(side, electorate) && isQuorum(side, views.findNewestElectorate(side));
  }

  /** A tie counts only with every voter of the lowest generation, and hence with the oldest. */
  private boolean isQuorum(BitSet side, Electorate view) {
    int[] generations = view.generations();
    int[] members = view.listVoters();
    IntPredicate canVote =
        node -> side.get(node) && processes.getGeneration(node) == generations[node];
    long doubledCount = 2 * Arrays.stream(members).filter(canVote).count();
    if (doubledCount != members.length || doubledCount == 0) {
      return doubledCount > members.length;
    }
    int oldest = Arrays.stream(members).map(node -> generations[node]).min().orElseThrow();
    return Arrays.stream(members).filter(node -> generations[node] == oldest).allMatch(canVote);
  }

  private BitSet select(IntPredicate predicate) {
    BitSet nodes = new BitSet(nodeCount);
    for (int node = responsive.nextSetBit(0); node >= 0; node = responsive.nextSetBit(node + 1)) {
      nodes.set(node, predicate.test(node));
    }
    return nodes;
  }
}
