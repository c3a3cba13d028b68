package io.kinetra.core.control.consensus;

import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** Counts the answers of one Paxos phase among the members of a view. */
final class Electorate {
  private final IntSet excludedSlots;
  private final IntSet answeredSlots = new IntOpenHashSet();
  private final int size;
  private final int oldestSlot;

  /** Creates the electorate of {@code view} without {@code absentSlots}. */
  Electorate(View view, IntList absentSlots) {
    excludedSlots = new IntOpenHashSet(absentSlots);
    size = view.getMemberCount() - absentSlots.size();
    oldestSlot = view.getOldestSlot();
  }

  /** Records an answer, and returns whether the answers form a quorum. */
  boolean addAnswer(int slot) {
    if (!excludedSlots.contains(slot)) {
      answeredSlots.add(slot);
    }
    return Quorums.isQuorum(answeredSlots.size(), answeredSlots.contains(oldestSlot), size);
  }

  void clearAnswers() {
    answeredSlots.clear();
  }
}
