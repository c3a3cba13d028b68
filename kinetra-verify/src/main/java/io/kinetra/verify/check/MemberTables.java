package io.kinetra.verify.check;

import io.kinetra.trace.Records;
import io.kinetra.verify.model.ViewHistory;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** The generation that each observer regards as live for each member; 0 for none. */
final class MemberTables {
  private static final int[] EMPTY = new int[0];

  private final int[][] liveGenerations;
  private final long[] hashes;

  MemberTables(int nodeCount) {
    liveGenerations = new int[nodeCount][];
    Arrays.fill(liveGenerations, EMPTY);
    hashes = new long[nodeCount];
  }

  /** Returns an entry's term in a table's hash, which is the sum over all entries. */
  static long hashEntry(int member, int generation) {
    return generation == 0 ? 0 : HashCommon.murmurHash3(ViewHistory.toKey(member, generation));
  }

  int getLiveGeneration(int observer, int member) {
    return liveGenerations[observer].length == 0 ? 0 : liveGenerations[observer][member];
  }

  long getHash(int observer) {
    return hashes[observer];
  }

  void apply(int observer, Records.MemberChange change) {
    if (liveGenerations[observer].length == 0) {
      liveGenerations[observer] = new int[hashes.length];
    }
    int member = change.member();
    int previous = liveGenerations[observer][member];
    // The end of an old generation says nothing about its successor.
    int next =
        change.isLive() ? change.generation() : change.generation() < previous ? previous : 0;
    liveGenerations[observer][member] = next;
    hashes[observer] += hashEntry(member, next) - hashEntry(member, previous);
  }

  void clear(int observer) {
    liveGenerations[observer] = EMPTY;
    hashes[observer] = 0;
  }
}
