package io.kinetra.core.model;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The difference between a view and its successor, which is the value that consensus decides. Slot
 * lists are ascending. A restart appears as a removal and an admission of the same slot.
 *
 * @param number the successor's number, which is higher than its parent's but need not be adjacent
 * @param evictedSlots members that are removed without having asked for it
 * @param leftSlots members that are removed and have stopped their actors, or whose process has
 *     ended
 * @param newProfiles the profiles of admitted members that the parent does not contain
 * @param wireVersion the successor's active wire version, which never falls
 * @param startingSlots admitted members that begin without shards
 * @param promotedSlots starting members that advance by one shard step
 * @param storeId the successor's {@link View#getStoreId}, or 0 for its parent's
 * @param discardViewNumber the successor's {@link View#getDiscardViewNumber}. Every delta repeats
 *     it, so a data directory has it in its last step
 * @param zoneChanges empty before wire version 6
 * @param storeEpoch the successor's {@link View#getStoreEpoch}, or {@code NONE} for its parent's
 * @param resumedSlots members that no longer drain; it is empty before wire version 6
 * @param commandedSlots members that begin a drain that may fail; it is empty before wire version 6
 * @param pairChanges new pairs of members that stay; it is empty before wire version 6
 * @param pauseSetting the successor's, or {@code NONE} for its parent's, as before wire version 6
 * @param endedSlots those of {@code evictedSlots} whose processes have ended, so that they need no
 *     fence; it is empty before wire version 6
 */
public record ViewDelta(
    int number,
    IntList evictedSlots,
    IntList leftSlots,
    IntList drainingSlots,
    List<Admission> admissions,
    List<MemberProfile> newProfiles,
    int wireVersion,
    IntList startingSlots,
    IntList promotedSlots,
    long storeId,
    int discardViewNumber,
    List<ZoneChange> zoneChanges,
    StoreEpoch storeEpoch,
    IntList resumedSlots,
    IntList commandedSlots,
    List<PairChange> pairChanges,
    PauseSetting pauseSetting,
    IntList endedSlots) {

  /** Set in the encoded wire version if {@code storeId} follows it. */
  private static final int STORE_ID_FLAG = 0x80;

  /**
   * Set in the encoded profile count if the last two lists follow. Data directories hold deltas
   * without them, and a view's id depends on the encoding.
   */
  private static final int SLOW_START_FLAG = 2 * View.MAX_SLOT_COUNT;

  /** Set in the same count if {@code resumedSlots} and {@code commandedSlots} follow the epoch. */
  private static final int DRAIN_CHANGE_FLAG = 2 * SLOW_START_FLAG;

  /** Set in the same count if {@code pairChanges} follows that. */
  private static final int PAIR_FLAG = 2 * DRAIN_CHANGE_FLAG;

  /** Set in the same count if {@code pauseSetting} follows that. */
  private static final int PAUSE_FLAG = 2 * PAIR_FLAG;

  /** Set in the same count if {@code endedSlots} ends the delta. */
  private static final int ENDED_FLAG = 2 * PAUSE_FLAG;

  /** Creates a delta that changes no zone or pair, and resumes no member. */
  public ViewDelta(
      int number,
      IntList evictedSlots,
      IntList leftSlots,
      IntList drainingSlots,
      List<Admission> admissions,
      List<MemberProfile> newProfiles,
      int wireVersion,
      IntList startingSlots,
      IntList promotedSlots,
      long storeId,
      int discardViewNumber) {
    this(
        number,
        evictedSlots,
        leftSlots,
        drainingSlots,
        admissions,
        newProfiles,
        wireVersion,
        startingSlots,
        promotedSlots,
        storeId,
        discardViewNumber,
        List.of(),
        StoreEpoch.NONE,
        IntList.of(),
        IntList.of(),
        List.of(),
        PauseSetting.NONE,
        IntList.of());
  }

  /**
   * A process that becomes a member; {@code joinId} identifies its request.
   *
   * @param address {@code NONE} if the address, the machine and the member id are those of the
   *     slot's last occupant
   * @param profileIndex an index into the parent's {@link View#getProfiles}, continued by {@code
   *     newProfiles}
   */
  public record Admission(
      int slot, NodeAddress address, int machineId, long memberId, int joinId, int profileIndex) {
    private static Admission read(WireReader reader) {
      int slot = ViewRef.readSlot(reader);
      NodeAddress address = NodeAddress.read(reader);
      return new Admission(
          slot,
          address,
          address.isNone() ? 0 : reader.readInt(),
          address.isNone() ? 0 : reader.readLong(),
          reader.readInt(),
          reader.readVarInt());
    }

    private void write(WireWriter writer) {
      address.write(writer.writeVarLong(slot));
      if (!address.isNone()) {
        writer.writeInt(machineId).writeLong(memberId);
      }
      writer.writeInt(joinId).writeVarLong(profileIndex);
    }
  }

  public static ViewDelta read(WireReader reader) {
    int number = ViewRef.readNumber(reader);
    IntList evictedSlots = SlotLists.read(reader);
    IntList leftSlots = SlotLists.read(reader);
    IntList drainingSlots = SlotLists.read(reader);
    int flaggedVersion = reader.readUnsignedByte();
    int wireVersion = flaggedVersion % STORE_ID_FLAG;
    long storeId = flaggedVersion < STORE_ID_FLAG ? 0 : reader.readVarLong();
    List<Admission> admissions = reader.readList(Admission::read);
    int flaggedCount = reader.readVarInt();
    return new ViewDelta(
        number,
        evictedSlots,
        leftSlots,
        drainingSlots,
        admissions,
        Stream.generate(() -> MemberProfile.read(reader))
            .limit(flaggedCount % SLOW_START_FLAG)
            .toList(),
        wireVersion,
        (flaggedCount & SLOW_START_FLAG) == 0 ? new IntArrayList() : SlotLists.read(reader),
        (flaggedCount & SLOW_START_FLAG) == 0 ? new IntArrayList() : SlotLists.read(reader),
        storeId,
        wireVersion < WireVersions.V6 ? 0 : ViewRef.readNumber(reader),
        wireVersion < WireVersions.V6 ? List.of() : reader.readList(ZoneChange::read),
        wireVersion >= WireVersions.V6 && reader.readUnsignedByte() != 0
            ? StoreEpoch.read(reader)
            : StoreEpoch.NONE,
        (flaggedCount & DRAIN_CHANGE_FLAG) == 0 ? IntList.of() : SlotLists.read(reader),
        (flaggedCount & DRAIN_CHANGE_FLAG) == 0 ? IntList.of() : SlotLists.read(reader),
        (flaggedCount & PAIR_FLAG) == 0 ? List.of() : reader.readList(PairChange::read),
        (flaggedCount & PAUSE_FLAG) == 0 ? PauseSetting.NONE : PauseSetting.read(reader),
        (flaggedCount & ENDED_FLAG) == 0 ? IntList.of() : SlotLists.read(reader));
  }

  public WireWriter write(WireWriter writer) {
    writer.writeVarLong(number);
    SlotLists.write(evictedSlots, writer);
    SlotLists.write(leftSlots, writer);
    SlotLists.write(drainingSlots, writer);
    writer.writeByte(wireVersion | (storeId == 0 ? 0 : STORE_ID_FLAG));
    (storeId == 0 ? writer : writer.writeVarLong(storeId)).writeVarLong(admissions.size());
    admissions.forEach(admission -> admission.write(writer));
    boolean hasDrainChange = !resumedSlots.isEmpty() || !commandedSlots.isEmpty();
    boolean hasSlowStart = !startingSlots.isEmpty() || !promotedSlots.isEmpty();
    writer.writeVarLong(
        newProfiles.size()
            | (hasSlowStart ? SLOW_START_FLAG : 0)
            | (hasDrainChange ? DRAIN_CHANGE_FLAG : 0)
            | (pauseSetting.equals(PauseSetting.NONE) ? 0 : PAUSE_FLAG)
            | (endedSlots.isEmpty() ? 0 : ENDED_FLAG)
            | (pairChanges.isEmpty() ? 0 : PAIR_FLAG));
    newProfiles.forEach(profile -> profile.write(writer));
    if (hasSlowStart) {
      SlotLists.write(startingSlots, writer);
      SlotLists.write(promotedSlots, writer);
    }
    if (wireVersion >= WireVersions.V6) {
      writeVersion6Fields(writer, hasDrainChange);
    }
    return writer;
  }

  private void writeVersion6Fields(WireWriter writer, boolean hasDrainChange) {
    writer.writeVarLong(discardViewNumber).writeList(zoneChanges, ZoneChange::write);
    if (storeEpoch.equals(StoreEpoch.NONE)) {
      writer.writeByte(0);
    } else {
      storeEpoch.write(writer.writeByte(1));
    }
    if (hasDrainChange) {
      SlotLists.write(resumedSlots, writer);
      SlotLists.write(commandedSlots, writer);
    }
    if (!pairChanges.isEmpty()) {
      writer.writeList(pairChanges, PairChange::write);
    }
    if (!pauseSetting.equals(PauseSetting.NONE)) {
      pauseSetting.write(writer);
    }
    if (!endedSlots.isEmpty()) {
      SlotLists.write(endedSlots, writer);
    }
  }

  public byte[] encode() {
    return write(new WireWriter()).toByteArray();
  }

  /** Returns the number of changes. A delta without any only ends an unfinished round. */
  public int countChanges() {
    return evictedSlots.size()
        + leftSlots.size()
        + drainingSlots.size()
        + resumedSlots.size()
        + commandedSlots.size()
        + admissions.size()
        + promotedSlots.size()
        + zoneChanges.size()
        + pairChanges.size();
  }

  /** Returns this delta with another number. */
  public ViewDelta withNumber(int newNumber) {
    return new ViewDelta(
        newNumber,
        evictedSlots,
        leftSlots,
        drainingSlots,
        admissions,
        newProfiles,
        wireVersion,
        startingSlots,
        promotedSlots,
        storeId,
        discardViewNumber == number ? newNumber : discardViewNumber,
        zoneChanges,
        storeEpoch,
        resumedSlots,
        commandedSlots,
        pairChanges,
        pauseSetting,
        endedSlots);
  }

  /** Returns whether an evicted member may still run under its lease. */
  public boolean needsFence() {
    return evictedSlots.size() > endedSlots.size();
  }

  /** Returns whether a recovery must know of this delta, so that a quorum syncs it first. */
  public boolean needsSync(View parent) {
    return !listNewVoters(parent).isEmpty() || weakensSeparation(parent);
  }

  /** See {@link CopySeparation}. */
  public boolean weakensSeparation(View parent) {
    return (!pairChanges.isEmpty() || !admissions.isEmpty())
        && new CopySeparation(parent).isWeakenedBy(this);
  }

  /**
   * Returns the nodes that may vote in the successor, except those whose disk is already a voter in
   * their slot of {@code parent}.
   */
  public List<MemberRecord> listNewVoters(View parent) {
    Voters voters = parent.getVoters();
    boolean removesAllVoters =
        voters.countAmong(leftSlots) + voters.countAmong(evictedSlots) >= voters.getCount();
    List<MemberRecord> records = new ArrayList<>();
    List<MemberProfile> profiles = new ArrayList<>(parent.getProfiles());
    profiles.addAll(newProfiles);
    for (Admission admission : admissions) {
      int slot = admission.slot();
      require(admission.profileIndex() < profiles.size(), "profileIndex", admission.profileIndex());
      if (!removesAllVoters && !voters.accepts(profiles.get(admission.profileIndex()))) {
        continue;
      }
      if (!admission.address().isNone()) {
        records.add(new MemberRecord(admission.memberId(), admission.address(), number));
      } else if (slot < parent.getSlotCount() && !voters.contains(slot)) {
        records.add(
            new MemberRecord(parent.getMemberId(slot), parent.getLastAddress(slot), number));
      }
    }
    if (removesAllVoters) {
      for (int slot :
          parent.listSlots(slot -> !leftSlots.contains(slot) && !evictedSlots.contains(slot))) {
        records.add(new MemberRecord(parent.getMemberId(slot), parent.getAddress(slot), number));
      }
    }
    return records;
  }

  /** Returns the name of the view that results from applying this delta to {@code parent}. */
  public ViewRef deriveRef(ViewRef parent) {
    return new ViewRef(number, Hashing.komihash5_0(parent.id()).hashBytesToLong(encode()));
  }

  /**
   * Returns the successor of {@code parent}.
   *
   * @throws MalformedMessageException if this delta does not fit {@code parent}
   */
  public View applyTo(View parent) {
    require(number > parent.getNumber(), "number", number);
    require(wireVersion >= parent.getWireVersion(), "wireVersion", wireVersion);
    int slotCount = parent.getSlotCount();
    for (Admission admission : admissions) {
      slotCount = Math.max(slotCount, admission.slot() + 1);
    }
    require(slotCount <= View.MAX_SLOT_COUNT, "slotCount", slotCount);
    SlotTable slots = new SlotTable(parent.slots, slotCount);
    for (int slot : commandedSlots) {
      slots.markDrainCommanded(requireOccupied(parent, slot));
    }
    for (int slot : drainingSlots) {
      slots.markDraining(requireOccupied(parent, slot));
    }
    for (int slot : resumedSlots) {
      slots.clearDraining(requireOccupied(parent, slot));
    }
    for (PairChange change : pairChanges) {
      require(change.isNeededIn(parent), "pair change", change);
      slots.setPair(change.host().slot(), change.pair());
    }
    for (int slot : leftSlots) {
      slots.vacate(requireOccupied(parent, slot), number, /* hasLeft= */ true);
    }
    for (int slot : evictedSlots) {
      slots.vacate(requireOccupied(parent, slot), number, /* hasLeft= */ false);
    }
    for (int slot : endedSlots) {
      require(evictedSlots.contains(slot), "ended slot", slot);
      slots.markEnded(slot);
    }
    List<MemberProfile> profiles = new ArrayList<>(parent.getProfiles());
    profiles.addAll(newProfiles);
    for (Admission admission : admissions) {
      require(admission.profileIndex() < profiles.size(), "profileIndex", admission.profileIndex());
      NodeAddress address =
          admission.address().isNone() ? slots.addresses[admission.slot()] : admission.address();
      require(!address.isNone(), "address", address);
      require(slots.getGeneration(admission.slot()) == 0, "admitted slot", admission.slot());
      slots.admit(admission, number);
    }
    zoneChanges.forEach(change -> require(change.isNeededIn(parent), "zone change", change));
    applySlowStart(parent, slots);
    View view =
        new View(
            deriveRef(parent.getRef()),
            slots,
            parent
                .profiles
                .changeZones(parent.getSlotCount(), zoneChanges)
                .admit(slotCount, admissions, profiles),
            wireVersion,
            storeId == 0 ? parent.getStoreId() : storeId,
            discardViewNumber,
            storeEpoch.equals(StoreEpoch.NONE) ? parent.getStoreEpoch() : storeEpoch,
            pauseSetting.equals(PauseSetting.NONE) ? parent.getPauseSetting() : pauseSetting);
    require(view.getMemberCount() > 0, "memberCount", view.getMemberCount());
    return view;
  }

  private void applySlowStart(View parent, SlotTable slots) {
    for (int slot : promotedSlots) {
      require(parent.isStarting(slot), "promoted slot", slot);
      if (slots.getGeneration(slot) == parent.getGeneration(slot)) {
        slots.setShardStep(slot, parent.getShardStep(slot) + 1);
      }
    }
    for (int slot : startingSlots) {
      require(slot < slots.size() && slots.getGeneration(slot) == number, "starting slot", slot);
      slots.setShardStep(slot, 0);
    }
    if (!isReturnToSoleMember(parent)) {
      slots.limitStartingMembers();
    }
  }

  /**
   * Returns whether this delta only readmits an evicted address to a view of one. That member holds
   * all shards already, and the joiner must first show that its data port works. No other process
   * applies such a delta, so releases without this rule get the same view from the snapshot.
   */
  private boolean isReturnToSoleMember(View parent) {
    return parent.getMemberCount() == 1
        && !parent.isDraining(parent.getOldestSlot())
        && drainingSlots.isEmpty()
        && commandedSlots.isEmpty()
        && admissions.size() == 1
        && admissions.get(0).slot() < parent.getSlotCount()
        && !parent.getEvictedAddress(admissions.get(0).slot()).isNone();
  }

  private static int requireOccupied(View parent, int slot) {
    require(parent.isOccupied(slot), "changed slot", slot);
    return slot;
  }

  private static void require(boolean isValid, String name, Object value) {
    if (!isValid) {
      throw new MalformedMessageException(name + "=" + value + " does not fit the parent view");
    }
  }
}
