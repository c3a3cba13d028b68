package io.kinetra.core.model;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, numbered set of members, indexed by slot. A vacant slot remembers its last occupant
 * and that member's removal, until another address takes it. A view occupies 32 to 36 bytes a slot.
 */
public final class View {
  /** The limit on the number of slots. */
  public static final int MAX_SLOT_COUNT = 8_192;

  /** The limit on view numbers, which form the upper bits of a fencing token. */
  public static final int MAX_NUMBER = (1 << 27) - 1;

  /** The {@link #getShardStep} of a member that holds all its shards. */
  public static final int LAST_SHARD_STEP = 3;

  /** The view of a node that has never been a member. */
  public static final View EMPTY = new View(0, 0, 0, List.of());

  /** A page ends early after this many bytes, which only distinct profiles can fill. */
  private static final int MAX_PAGE_LENGTH = 16 << 10;

  private final ViewRef ref;
  final SlotTable slots;
  final ProfileColumn profiles;
  private final int wireVersion;
  private final long storeId;
  private final int discardViewNumber;
  private final StoreEpoch storeEpoch;
  private final PauseSetting pauseSetting;
  private final boolean isAwaitingFloor;

  /** Open addressing from an address to its slot plus one; vacant slots are included. */
  private final short[] addressIndex;

  private final int memberCount;
  private final int oldestSlot;
  private final transient Voters voters;

  /** A cache that threads may fill concurrently, since its entries are immutable and equal. */
  private transient @Nullable String @Nullable [] hostNames;

  /** Like {@link #hostNames}, for {@link #getDerivedTable}. */
  private transient @Nullable Object derivedTable;

  /**
   * Creates a view.
   *
   * @param id a hash of the view's content and history, which tells apart views of equal number
   * @param slotCount the number of slots ever used; it never decreases from view to view
   */
  public View(int number, long id, int slotCount, List<Member> members) {
    this(
        new ViewRef(number, id),
        SlotTable.of(slotCount, members),
        ProfileColumn.of(slotCount, members),
        WireVersions.OLDEST,
        StoreIds.UNIDENTIFIED,
        0,
        StoreEpoch.NONE,
        PauseSetting.NONE);
  }

  View(
      ViewRef ref,
      SlotTable slots,
      ProfileColumn profiles,
      int wireVersion,
      long storeId,
      int discardViewNumber,
      StoreEpoch storeEpoch,
      PauseSetting pauseSetting) {
    this.pauseSetting = pauseSetting;
    this.storeEpoch = storeEpoch;
    this.discardViewNumber = discardViewNumber;
    this.wireVersion = wireVersion;
    this.profiles = profiles;
    this.ref = ref;
    this.slots = slots;
    boolean isFloorUnknown = storeId < StoreIds.UNIDENTIFIED;
    isAwaitingFloor = isFloorUnknown && hasMember(MemberProfile::hasStore);
    // Actors may run from here on, so a store that a later release adds must not stop them.
    this.storeId =
        isFloorUnknown && !isAwaitingFloor && hasMember(profile -> !profile.kinds().isEmpty())
            ? StoreIds.UNIDENTIFIED
            : storeId;
    addressIndex = new short[Integer.highestOneBit(Math.max(1, slots.size() * 3 / 2)) * 2];
    int count = 0;
    int oldest = -1;
    for (int slot = 0; slot < slots.size(); slot++) {
      indexSlot(slot);
      int generation = slots.getGeneration(slot);
      if (generation != 0) {
        count++;
        oldest = oldest < 0 || generation < slots.getGeneration(oldest) ? slot : oldest;
      }
    }
    memberCount = count;
    oldestSlot = oldest;
    voters = new Voters(slots, profiles, wireVersion);
  }

  /** Returns the {@code host:port} of the member in {@code slot}. */
  public String getHostName(int slot) {
    @Nullable String[] names = hostNames;
    if (names == null) {
      names = new String[slots.size()];
      hostNames = names;
    }
    String name = names[slot];
    if (name == null) {
      name = getAddress(slot).toString();
      names[slot] = name;
    }
    return name;
  }

  /**
   * Returns what {@code derivation} computes from this view, and caches the last such value. It
   * must have only final fields, and depend on nothing but the view.
   */
  public <T> T getDerivedTable(Class<T> type, Function<View, T> derivation) {
    Object table = derivedTable;
    if (!type.isInstance(table)) {
      table = derivation.apply(this);
      derivedTable = table;
    }
    return type.cast(table);
  }

  public ViewRef getRef() {
    return ref;
  }

  public int getNumber() {
    return ref.number();
  }

  public long getId() {
    return ref.id();
  }

  /** Returns the wire version that members send. Every member supports it. */
  public int getWireVersion() {
    return wireVersion;
  }

  /** Returns the id of the store that all members must use, or a value of {@link StoreIds}. */
  public long getStoreId() {
    return storeId;
  }

  /** Returns the latest view that recorded a {@link ControlCommand.DiscardNewComponents}, or 0. */
  public int getDiscardViewNumber() {
    return discardViewNumber;
  }

  /** Returns the epoch in which members may use that store. */
  public StoreEpoch getStoreEpoch() {
    return storeEpoch;
  }

  public PauseSetting getPauseSetting() {
    return pauseSetting;
  }

  /** Returns whether a member's store may hold tokens above this view's. */
  public boolean isAwaitingFloor() {
    return isAwaitingFloor;
  }

  public int getSlotCount() {
    return slots.size();
  }

  public int getMemberCount() {
    return memberCount;
  }

  /** Returns the slot with the lowest generation, the lowest such slot on a tie, or -1. */
  public int getOldestSlot() {
    return oldestSlot;
  }

  public Voters getVoters() {
    return voters;
  }

  public boolean isVoter(int slot) {
    return voters.contains(slot);
  }

  /** Returns the slot of the member at {@code address}, or -1. */
  public int findSlot(NodeAddress address) {
    int slot = findLastSlot(address);
    return isOccupied(slot) ? slot : -1;
  }

  /** Returns the slot that {@code address} occupies or was the last to occupy, or -1. */
  public int findLastSlot(NodeAddress address) {
    return addressIndex[findIndexPosition(address)] - 1;
  }

  /** Returns the generation in {@code slot}, or 0 if the slot is vacant or out of range. */
  public int getGeneration(int slot) {
    return slot >= 0 && slot < slots.size() ? slots.getGeneration(slot) : 0;
  }

  public boolean isOccupied(int slot) {
    return getGeneration(slot) != 0;
  }

  /** Returns the occupied slots that pass {@code filter}, in ascending order. */
  public IntList listSlots(IntPredicate filter) {
    IntList result = new IntArrayList();
    for (int slot = 0; slot < slots.size(); slot++) {
      if (slots.getGeneration(slot) != 0 && filter.test(slot)) {
        result.add(slot);
      }
    }
    return result;
  }

  /** Returns the address in {@code slot}, or {@link NodeAddress#NONE} if the slot is vacant. */
  public NodeAddress getAddress(int slot) {
    return slots.getGeneration(slot) == 0 ? NodeAddress.NONE : slots.addresses[slot];
  }

  /** Returns the address that occupies {@code slot} or was the last to occupy it. */
  public NodeAddress getLastAddress(int slot) {
    return slots.addresses[slot];
  }

  public int getMachineId(int slot) {
    return slots.machineIds[slot];
  }

  public boolean isSameMachine(int slot, int otherSlot) {
    return getMachineId(slot) == getMachineId(otherSlot);
  }

  /**
   * Returns whether {@code relaySlot} is tried first between the two other slots. Only the paths to
   * voters are tested, and the members of one machine usually share its faults.
   */
  public boolean isPreferredRelay(int relaySlot, int slot, int otherSlot) {
    return isVoter(relaySlot)
        && !isSameMachine(relaySlot, slot)
        && !isSameMachine(relaySlot, otherSlot);
  }

  /** Returns the id of the process of the last member in {@code slot}: its first core's address. */
  public NodeAddress getProcessAddress(int slot) {
    return getProfile(slot).core().getProcessAddress(getLastAddress(slot));
  }

  /** Returns whether the last members in both slots are one, or cores of one process. */
  public boolean isSameProcess(int slot, int otherSlot) {
    return getProcessAddress(slot).equals(getProcessAddress(otherSlot));
  }

  /** Returns the zone of the last member in {@code slot}, or an empty string. */
  public String getZone(int slot) {
    return getProfile(slot).zone();
  }

  /** Returns whether both members have a zone, and these differ. */
  public boolean isOtherZone(int slot, int otherSlot) {
    String zone = getZone(slot);
    String otherZone = getZone(otherSlot);
    return !zone.isEmpty() && !otherZone.isEmpty() && !zone.equals(otherZone);
  }

  /** Returns the id in the data directory of the last member in {@code slot}. */
  public long getMemberId(int slot) {
    return slots.memberIds[slot];
  }

  /** Returns the backups of the member in {@code slot}; a vacant slot has none. */
  public BackupPair getPair(int slot) {
    return slots.getPair(slot);
  }

  public boolean isDraining(int slot) {
    return slots.isDraining(slot);
  }

  /** Returns whether the member drains, but stays if its drain fails. */
  public boolean isDrainCommanded(int slot) {
    return slots.isDrainCommanded(slot);
  }

  /** Returns how far the slow start of {@code slot} is: 0 without shards, up to the last step. */
  public int getShardStep(int slot) {
    return slots.getShardStep(slot);
  }

  /** Returns whether {@code slot} holds a member that has yet to take some of its shards. */
  public boolean isStarting(int slot) {
    return isOccupied(slot) && getShardStep(slot) < LAST_SHARD_STEP;
  }

  /** Returns the profile of the member that occupies {@code slot} or was the last to occupy it. */
  public MemberProfile getProfile(int slot) {
    return profiles.get(slot);
  }

  /** Returns the distinct results of {@link #getProfile}, vacant slots included, in slot order. */
  public List<MemberProfile> getProfiles() {
    return profiles.getDictionary();
  }

  /** Returns the random number of the join request that admitted the occupant of {@code slot}. */
  public int getJoinId(int slot) {
    return slots.tags[slot];
  }

  /** Returns the occupant of {@code slot}, which must be occupied. */
  public Member getMember(int slot) {
    return new Member(
        slot,
        getAddress(slot),
        getGeneration(slot),
        getMachineId(slot),
        isDraining(slot),
        getProfile(slot));
  }

  /** Returns the generation that occupies {@code slot} or was the last to occupy it. */
  public int getLastGeneration(int slot) {
    return slots.generations[slot];
  }

  /** Returns the number of the view that vacated {@code slot}, or 0 if it is occupied. */
  public int getRemovalViewNumber(int slot) {
    return slots.getRemovalViewNumber(slot);
  }

  /** Returns the number of the last view, up to this one, that has added or removed a member. */
  public int findMembershipViewNumber() {
    int number = 0;
    for (int slot = 0; slot < getSlotCount(); slot++) {
      number = Math.max(number, Math.max(getGeneration(slot), getRemovalViewNumber(slot)));
    }
    return number;
  }

  /** Returns the address that was evicted from the vacant {@code slot}, or {@code NONE}. */
  public NodeAddress getEvictedAddress(int slot) {
    return isOccupied(slot) || slots.hasLeft(slot) ? NodeAddress.NONE : slots.addresses[slot];
  }

  /** Returns whether {@code slot} was vacated without a fence, because its process had ended. */
  public boolean hasEnded(int slot) {
    return slot < slots.size() && slots.hasEnded(slot);
  }

  /** Returns this view as a node that has lost its membership in {@code slot} sees it. */
  public View withoutMember(int slot) {
    SlotTable copy = new SlotTable(slots, slots.size());
    copy.vacate(slot, getNumber(), /* hasLeft= */ false);
    return new View(
        ref, copy, profiles, wireVersion, storeId, discardViewNumber, storeEpoch, pauseSetting);
  }

  /** Encodes up to {@code maxCount} slots from {@code firstSlot} for {@link SnapshotAssembler}. */
  public byte[] encodeSlots(int firstSlot, int maxCount) {
    WireWriter writer = new WireWriter();
    int endSlot = Math.min(slots.size(), firstSlot + maxCount);
    int profileCount = profiles.countProfilesBefore(firstSlot);
    for (int slot = firstSlot; slot < endSlot && writer.getLength() < MAX_PAGE_LENGTH; slot++) {
      slots.writeSlot(slot, writer);
      profileCount = profiles.writeSlot(slot, profileCount, writer);
    }
    return writer.toByteArray();
  }

  private void indexSlot(int slot) {
    NodeAddress address = slots.addresses[slot];
    if (address.isNone()) {
      return;
    }
    int position = findIndexPosition(address);
    if (addressIndex[position] != 0) {
      throw new MalformedMessageException(
          "address=" + address + " occurs in two slots of view=" + ref);
    }
    addressIndex[position] = (short) (slot + 1);
  }

  private int findIndexPosition(NodeAddress address) {
    int mask = addressIndex.length - 1;
    int position = address.hashCode() & mask;
    while (addressIndex[position] != 0
        && !slots.addresses[addressIndex[position] - 1].equals(address)) {
      position = (position + 1) & mask;
    }
    return position;
  }

  private boolean hasMember(Predicate<MemberProfile> filter) {
    return !listSlots(slot -> filter.test(getProfile(slot))).isEmpty();
  }
}
