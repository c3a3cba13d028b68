package io.kinetra.core.view;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/** An immutable, numbered set of members, indexed by slot. */
public final class View {
  /** The limit on the number of slots. */
  public static final int MAX_SLOT_COUNT = 8_192;

  /** The limit on view numbers, which form the upper bits of a fencing token. */
  public static final int MAX_NUMBER = (1 << 27) - 1;

  /** The view of a node that has never been a member. */
  public static final View EMPTY = new View(0, 0, 0, List.of());

  private final int number;
  private final long id;
  private final long[] addresses;
  private final int[] generations;
  private final int[] machineIds;
  private final boolean[] drainingFlags;
  private final Long2IntOpenHashMap slotsByAddress = new Long2IntOpenHashMap();

  /**
   * Creates a view.
   *
   * @param id a hash of the view's content and history, which tells apart views of equal number
   * @param slotCount the number of slots ever used; it never decreases from view to view
   */
  public View(int number, long id, int slotCount, List<Member> members) {
    this.number = number;
    this.id = id;
    addresses = new long[slotCount];
    generations = new int[slotCount];
    machineIds = new int[slotCount];
    drainingFlags = new boolean[slotCount];
    for (Member member : members) {
      addresses[member.slot()] = member.address();
      generations[member.slot()] = member.generation();
      machineIds[member.slot()] = member.machineId();
      drainingFlags[member.slot()] = member.isDraining();
      slotsByAddress.put(member.address(), member.slot());
    }
  }

  public int getNumber() {
    return number;
  }

  public long getId() {
    return id;
  }

  public int getSlotCount() {
    return addresses.length;
  }

  public int getMemberCount() {
    return slotsByAddress.size();
  }

  /** Returns the slot of the member at {@code address}, or -1. */
  public int findSlot(long address) {
    return slotsByAddress.getOrDefault(address, -1);
  }

  /** Returns the generation in {@code slot}, or 0 if the slot is vacant or out of range. */
  public int getGeneration(int slot) {
    return slot >= 0 && slot < generations.length ? generations[slot] : 0;
  }

  public boolean isOccupied(int slot) {
    return getGeneration(slot) != 0;
  }

  public long getAddress(int slot) {
    return addresses[slot];
  }

  public int getMachineId(int slot) {
    return machineIds[slot];
  }

  public boolean isDraining(int slot) {
    return drainingFlags[slot];
  }
}
