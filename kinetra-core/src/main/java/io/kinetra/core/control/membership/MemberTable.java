package io.kinetra.core.control.membership;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.MemberEntry;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The status and refutation number of each member of the view, in arrays indexed by slot.
 *
 * <p>Within one incarnation the status only advances: ALIVE, SUSPECT, DEAD. A higher refutation
 * starts again at ALIVE or SUSPECT. A vacant slot reads as LEFT.
 */
public final class MemberTable {
  /** The number of consecutive slots that share one anti-entropy digest. */
  static final int BUCKET_SIZE = 32;

  private final EventSink events;
  private final Int2IntOpenHashMap deadRefutations = new Int2IntOpenHashMap();
  private final IntOpenHashSet deadSlots = new IntOpenHashSet();
  private final IntLinkedOpenHashSet verifiedSlots = new IntLinkedOpenHashSet();

  /**
   * The last refutation of recently removed members, by a hash of address and generation. It
   * matters only if a view of another history, as after a split under the available policy,
   * contains one again.
   */
  private final Long2IntLinkedOpenHashMap removedRefutations = new Long2IntLinkedOpenHashMap();

  private View view = View.EMPTY;
  private int selfSlot = -1;
  private MemberStatus[] statuses = new MemberStatus[0];
  private int[] refutations = new int[0];
  private IntList occupiedSlots = IntList.of();
  private int selfRank;
  private int aliveCount;
  private int[] bucketDigests = new int[0];
  private int digest;
  private @Nullable Int2IntMap deadSnapshot = Int2IntMaps.EMPTY_MAP;
  private @Nullable IntSet deadSlotsSnapshot = IntSets.EMPTY_SET;

  MemberTable(EventSink events) {
    this.events = events;
  }

  /** Installs {@code next} and returns the slots whose member was removed, added or replaced. */
  IntList applyView(
      long nowNanos, View next, int nextSelfSlot, ObjectSet<NodeAddress> leftAddresses) {
    IntList changedSlots = findChangedSlots(next);
    for (int slot : changedSlots) {
      if (view.isOccupied(slot)) {
        removeMember(nowNanos, slot, leftAddresses.contains(view.getAddress(slot)));
      }
    }
    view = next;
    selfSlot = nextSelfSlot;
    ensureCapacity(next.getSlotCount());
    for (int slot : changedSlots) {
      if (view.isOccupied(slot)) {
        addMember(nowNanos, slot);
      }
    }
    occupiedSlots = view.listSlots(slot -> true);
    selfRank = occupiedSlots.indexOf(selfSlot);
    return changedSlots;
  }

  /** Changes the entry of an occupied {@code slot}; {@code reporterSlot} is -1 if there is none. */
  void update(
      long nowNanos,
      int slot,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      int reporterSlot) {
    if (!view.isOccupied(slot)
        || refutation < refutations[slot]
        || (refutation == refutations[slot] && status.compareTo(statuses[slot]) <= 0)) {
      throw new IllegalStateException(
          ("slot="
                  + slot
                  + " with refutation="
                  + refutations[slot]
                  + " and status="
                  + getStatus(slot))
              + (" cannot change to refutation=" + refutation + " and status=" + status));
    }
    verifiedSlots.remove(slot);
    store(slot, refutation, status);
    report(nowNanos, slot, status, cause, reporterSlot);
  }

  /** Records that this node's own probe of the dead {@code slot} has just expired. */
  void markVerified(int slot) {
    verifiedSlots.add(slot);
  }

  /** Marks every verdict as unverified, and returns the slots of those that were verified. */
  IntList clearVerifiedSlots() {
    IntList slots = new IntArrayList(verifiedSlots);
    verifiedSlots.clear();
    return slots;
  }

  /** Returns whether {@code slot} is dead by a verdict that no sign of a heal has followed. */
  boolean isVerified(int slot) {
    return verifiedSlots.contains(slot);
  }

  View getView() {
    return view;
  }

  int getSelfSlot() {
    return selfSlot;
  }

  public MemberStatus getStatus(int slot) {
    return view.isOccupied(slot) ? statuses[slot] : MemberStatus.LEFT;
  }

  boolean isAlive(int slot) {
    return statuses[slot] == MemberStatus.ALIVE;
  }

  boolean isDead(int slot) {
    return statuses[slot] == MemberStatus.DEAD;
  }

  /** Returns whether this node is a member of the view. */
  boolean hasSelf() {
    return selfSlot >= 0;
  }

  /** Returns whether {@code entry} names this node's generation. */
  boolean isSelf(MemberEntry entry) {
    return entry.slot() == selfSlot && contains(entry);
  }

  /** Returns whether {@code slot} holds a member other than this node. */
  boolean isPeer(int slot) {
    return slot != selfSlot && view.isOccupied(slot);
  }

  /** Returns whether {@code entry} names a generation of the current view. */
  boolean contains(MemberEntry entry) {
    return entry.generation() != 0 && view.getGeneration(entry.slot()) == entry.generation();
  }

  public int getOwnRefutation() {
    return getRefutation(selfSlot);
  }

  public int getRefutation(int slot) {
    return slot >= 0 && slot < refutations.length ? refutations[slot] : 0;
  }

  MemberEntry getEntry(int slot, boolean isAccused) {
    return new MemberEntry(slot, view.getGeneration(slot), refutations[slot], isAccused);
  }

  /** Returns whether the incarnation was ever marked dead, also if a higher one is alive now. */
  boolean isDeadIncarnation(int slot, int refutation) {
    return !deadRefutations.isEmpty() && refutation <= deadRefutations.getOrDefault(slot, -1);
  }

  /** Returns the highest dead refutation by slot; the same instance while nothing changes. */
  public Int2IntMap getDeadRefutations() {
    if (deadSnapshot == null) {
      deadSnapshot = Int2IntMaps.unmodifiable(deadRefutations.clone());
    }
    return deadSnapshot;
  }

  /** Returns the slots that are dead now; the same instance while nothing changes. */
  public IntSet getDeadSlots() {
    if (deadSlotsSnapshot == null) {
      deadSlotsSnapshot = IntSets.unmodifiable(deadSlots.clone());
    }
    return deadSlotsSnapshot;
  }

  int getMemberCount() {
    return view.getMemberCount();
  }

  /** Returns the member {@code distance} positions after this node in cyclic slot order. */
  int getSlotAfterSelf(int distance) {
    return occupiedSlots.getInt((selfRank + distance) % getMemberCount());
  }

  /** Returns up to {@code count} distinct random peers that are marked alive. */
  IntList selectAlivePeers(SeededRandom random, int count) {
    int selectedCount = Math.max(0, Math.min(count, aliveCount - 1));
    IntList slots = new IntArrayList(selectedCount);
    while (slots.size() < selectedCount) {
      int slot = occupiedSlots.getInt(random.nextInt(getMemberCount()));
      if (slot != selfSlot && isAlive(slot) && !slots.contains(slot)) {
        slots.add(slot);
      }
    }
    return slots;
  }

  /** Returns a hash of all entries that does not tell SUSPECT from DEAD. */
  int getDigest() {
    return digest;
  }

  IntList getBucketDigests() {
    return IntList.of(bucketDigests);
  }

  /** Returns whether {@code slot} differs from what a view alone implies: alive at refutation 0. */
  boolean isModified(int slot) {
    return slot < statuses.length
        && (refutations[slot] != 0 || statuses[slot] == MemberStatus.SUSPECT || isDead(slot));
  }

  private IntList findChangedSlots(View next) {
    IntList slots = new IntArrayList();
    int slotCount = Math.max(view.getSlotCount(), next.getSlotCount());
    for (int slot = 0; slot < slotCount; slot++) {
      int generation = view.getGeneration(slot);
      if (generation != next.getGeneration(slot)
          || (generation != 0 && !view.getAddress(slot).equals(next.getAddress(slot)))) {
        slots.add(slot);
      }
    }
    return slots;
  }

  private void removeMember(long nowNanos, int slot, boolean hasLeft) {
    if (statuses[slot] != MemberStatus.DEAD) {
      report(nowNanos, slot, hasLeft ? MemberStatus.LEFT : MemberStatus.DEAD, MemberCause.VIEW, -1);
    }
    removedRefutations.putAndMoveToLast(hashMember(slot), refutations[slot]);
    if (removedRefutations.size() > View.MAX_SLOT_COUNT) {
      removedRefutations.removeFirstInt();
    }
    store(slot, 0, MemberStatus.LEFT);
    verifiedSlots.remove(slot);
    if (deadRefutations.containsKey(slot)) {
      deadRefutations.remove(slot);
      deadSnapshot = null;
    }
  }

  private void addMember(long nowNanos, int slot) {
    int removedRefutation = removedRefutations.getOrDefault(hashMember(slot), -1);
    if (slot != selfSlot && removedRefutation >= 0) {
      store(slot, removedRefutation, MemberStatus.DEAD);
    } else {
      store(slot, 0, MemberStatus.ALIVE);
      report(nowNanos, slot, MemberStatus.ALIVE, MemberCause.VIEW, -1);
    }
  }

  private void ensureCapacity(int slotCount) {
    if (slotCount > statuses.length) {
      int bucketCount = (slotCount + BUCKET_SIZE - 1) / BUCKET_SIZE;
      statuses = Arrays.copyOf(statuses, bucketCount * BUCKET_SIZE);
      refutations = Arrays.copyOf(refutations, statuses.length);
      bucketDigests = Arrays.copyOf(bucketDigests, bucketCount);
    }
  }

  private void store(int slot, int refutation, MemberStatus status) {
    if (status == MemberStatus.DEAD
        ? deadSlots.add(slot)
        : statuses[slot] == MemberStatus.DEAD && deadSlots.remove(slot)) {
      deadSlotsSnapshot = null;
    }
    int previousHash = hashEntry(slot);
    aliveCount +=
        (status == MemberStatus.ALIVE ? 1 : 0) - (statuses[slot] == MemberStatus.ALIVE ? 1 : 0);
    statuses[slot] = status;
    refutations[slot] = refutation;
    int hashChange = previousHash ^ hashEntry(slot);
    bucketDigests[slot / BUCKET_SIZE] ^= hashChange;
    digest ^= hashChange;
    if (status == MemberStatus.DEAD) {
      deadRefutations.put(slot, refutation);
      deadSnapshot = null;
    }
  }

  private int hashEntry(int slot) {
    if (!isModified(slot)) {
      return 0;
    }
    long state = 2L * refutations[slot] + (isAlive(slot) ? 0 : 1);
    return (int) SeededRandom.deriveSeed(hashMember(slot), state);
  }

  private long hashMember(int slot) {
    return SeededRandom.deriveSeed(view.getAddress(slot).getDigest(), view.getGeneration(slot));
  }

  private void report(
      long nowNanos, int slot, MemberStatus status, MemberCause cause, int reporterSlot) {
    NodeAddress reporter =
        view.isOccupied(reporterSlot) ? view.getAddress(reporterSlot) : NodeAddress.NONE;
    events.onMember(
        nowNanos,
        view.getAddress(slot),
        view.getGeneration(slot),
        refutations[slot],
        status,
        cause,
        reporter);
  }
}
