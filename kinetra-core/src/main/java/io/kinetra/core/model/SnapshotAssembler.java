package io.kinetra.core.model;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a view from consecutive results of {@link View#encodeSlots}. */
public final class SnapshotAssembler {
  private final ViewRef ref;
  private final int wireVersion;
  private final long storeId;
  private final int discardViewNumber;
  private final StoreEpoch storeEpoch;
  private final PauseSetting pauseSetting;
  private final SlotTable slots;
  private final @Nullable MemberProfile[] profilesBySlot;
  private List<MemberProfile> dictionary = List.of();
  private int nextSlot;

  public SnapshotAssembler(
      ViewRef ref,
      int slotCount,
      int wireVersion,
      long storeId,
      int discardViewNumber,
      StoreEpoch storeEpoch,
      PauseSetting pauseSetting) {
    this.storeEpoch = storeEpoch;
    this.pauseSetting = pauseSetting;
    this.discardViewNumber = discardViewNumber;
    this.storeId = storeId;
    this.wireVersion = wireVersion;
    this.ref = ref;
    slots = new SlotTable(slotCount);
    profilesBySlot = new MemberProfile[slotCount];
  }

  /** Returns the first slot that is still missing. */
  public int getNextSlot() {
    return nextSlot;
  }

  public boolean isComplete() {
    return nextSlot == slots.size();
  }

  /** Appends the slots of one page, which must begin at {@link #getNextSlot}. */
  public void append(byte[] encodedSlots) {
    WireReader reader = new WireReader().wrap(encodedSlots);
    int slot = nextSlot;
    List<MemberProfile> profiles = new ArrayList<>(dictionary);
    while (reader.getRemaining() > 0) {
      if (slot == slots.size()) {
        throw new MalformedMessageException("page exceeds slotCount=" + slots.size());
      }
      slots.readSlot(slot, reader);
      int profileIndex = reader.readVarInt("profileIndex", profiles.size());
      if (profileIndex == profiles.size()) {
        profiles.add(MemberProfile.read(reader));
      }
      profilesBySlot[slot++] = profiles.get(profileIndex);
    }
    dictionary = profiles;
    nextSlot = slot;
  }

  public View build() {
    return new View(
        ref,
        slots,
        new ProfileColumn(profilesBySlot),
        wireVersion,
        storeId,
        discardViewNumber,
        storeEpoch,
        pauseSetting);
  }
}
