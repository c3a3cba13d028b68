package io.kinetra.core.model;

import io.kinetra.core.codec.WireVersions;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.BitSet;

/**
 * The members of a view that count in a quorum and may lead: those whose profile {@link
 * MemberProfile#canVote can vote}. If there is none, or wire version 6 is not active, all members
 * do. {@code models/views.pml} checks the rule.
 */
public final class Voters {
  private final BitSet slots = new BitSet();
  private final boolean isRestricted;
  private final int[] sortedSlots;
  private final int oldestSlot;

  Voters(SlotTable table, ProfileColumn profiles, int wireVersion) {
    BitSet memberSlots = new BitSet();
    for (int slot = 0; slot < table.size(); slot++) {
      if (table.getGeneration(slot) != 0) {
        memberSlots.set(slot);
        slots.set(slot, wireVersion >= WireVersions.V6 && profiles.get(slot).canVote());
      }
    }
    isRestricted = !slots.isEmpty();
    if (!isRestricted) {
      slots.or(memberSlots);
    }
    sortedSlots = slots.stream().toArray();
    oldestSlot =
        slots.stream()
            .reduce(
                (best, slot) -> table.getGeneration(slot) < table.getGeneration(best) ? slot : best)
            .orElse(-1);
  }

  public boolean contains(int slot) {
    return slot >= 0 && slots.get(slot);
  }

  /** Returns whether a member with {@code profile} would vote beside these. */
  public boolean accepts(MemberProfile profile) {
    return !isRestricted || profile.canVote();
  }

  /** Returns whether only the members that {@link MemberProfile#canVote can vote} do. */
  public boolean isRestricted() {
    return isRestricted;
  }

  public int getCount() {
    return sortedSlots.length;
  }

  /** Returns the voter with {@code index} in the order of slots. */
  public int getSlot(int index) {
    return sortedSlots[index];
  }

  /** Returns the voter with the lowest generation, the lowest such slot on a tie, or -1. */
  public int getOldestSlot() {
    return oldestSlot;
  }

  /** Returns the number of voters in {@code candidateSlots}, which must be distinct. */
  public int countAmong(IntCollection candidateSlots) {
    return (int) candidateSlots.intStream().filter(this::contains).count();
  }
}
