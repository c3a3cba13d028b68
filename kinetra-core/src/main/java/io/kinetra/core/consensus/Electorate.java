package io.kinetra.core.consensus;

import io.kinetra.core.view.Quorums;
import io.kinetra.core.view.View;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/** Counts the answers of one Paxos phase among the members of a view. */
final class Electorate {
  private final BitSet excludedSlots = new BitSet();
  private final BitSet answeredSlots = new BitSet();
  private final int size;
  private final int oldestSlot;
  private int answerCount;

  /** Creates the electorate of {@code view} without {@code absentSlots}. */
  Electorate(View view, IntList absentSlots) {
    absentSlots.forEach(excludedSlots::set);
    size = view.getMemberCount() - absentSlots.size();
    oldestSlot = view.getOldestSlot();
  }

  /** Records an answer, and returns whether the answers form a quorum. */
  boolean addAnswer(int slot) {
    if (!excludedSlots.get(slot) && !answeredSlots.get(slot)) {
      answeredSlots.set(slot);
      answerCount++;
    }
    return Quorums.isQuorum(answerCount, answeredSlots.get(oldestSlot), size);
  }

  void clearAnswers() {
    answeredSlots.clear();
    answerCount = 0;
  }
}
