package io.kinetra.verify.model;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.event.ViewRules;
import io.kinetra.trace.Records;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The members of one view and their votes, by node. A former member keeps its last role.
 *
 * @param generations 0 for a non-member
 * @param isRestricted whether {@code nonVotingNodes} count in no quorum
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Electorate(
    int[] generations, BitSet nonVotingNodes, BitSet nonHostNodes, boolean isRestricted) {
  static Electorate createEmpty(int nodeCount) {
    return new Electorate(new int[nodeCount], new BitSet(), new BitSet(), false);
  }

  /** Returns the electorate of the view that {@code change} installs after this one. */
  Electorate createSuccessor(Records.ViewChange change, int[] newGenerations) {
    ViewRules rules = change.rules();
    BitSet nonVoting = (BitSet) nonVotingNodes.clone();
    BitSet nonHosts = (BitSet) nonHostNodes.clone();
    for (int index = 0; index < change.addedSlots().size(); index++) {
      int node = change.added().getInt(2 * index);
      if (node >= 0) {
        nonVoting.set(node, rules.nonVotingSlots().get(change.addedSlots().getInt(index)));
        nonHosts.set(node, rules.nonHostSlots().get(change.addedSlots().getInt(index)));
      }
    }
    boolean hasVotingHost = rules.nonVotingSlots().cardinality() < change.memberCount();
    return new Electorate(
        newGenerations,
        nonVoting,
        nonHosts,
        hasVotingHost && rules.wireVersion() >= WireVersions.V6);
  }

  /** Returns whether {@code node} has a vote if it is a member. */
  boolean hasVote(int node) {
    return !isRestricted || !nonVotingNodes.get(node);
  }

  int[] listVoters() {
    return IntStream.range(0, generations.length)
        .filter(node -> generations[node] != 0 && hasVote(node))
        .toArray();
  }
}
