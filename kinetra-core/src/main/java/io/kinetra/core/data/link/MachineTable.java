package io.kinetra.core.data.link;

import io.kinetra.core.model.View;
import io.kinetra.core.wire.link.Frames;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The members of one view, grouped by machine. Machines and their members are in slot order. */
final class MachineTable {
  static final int NO_MACHINE = -1;

  private final List<IntArrayList> slotsByMachine = new ArrayList<>();
  private final short[] machinesBySlot;
  private final byte[] aliasesBySlot;

  MachineTable(View view) {
    Int2IntOpenHashMap machinesById = new Int2IntOpenHashMap();
    machinesBySlot = new short[view.getSlotCount()];
    aliasesBySlot = new byte[view.getSlotCount()];
    Arrays.fill(machinesBySlot, (short) NO_MACHINE);
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (!view.isOccupied(slot)) {
        continue;
      }
      int machine = machinesById.computeIfAbsent(view.getMachineId(slot), id -> getMachineCount());
      if (machine == getMachineCount()) {
        slotsByMachine.add(new IntArrayList());
      }
      machinesBySlot[slot] = (short) machine;
      aliasesBySlot[slot] = (byte) (slotsByMachine.get(machine).size() % Frames.ALIAS_COUNT);
      slotsByMachine.get(machine).add(slot);
    }
  }

  int getMachineCount() {
    return slotsByMachine.size();
  }

  /**
   * Returns the machine of {@code slot}, or {@link #NO_MACHINE} if it is vacant or out of range.
   */
  int findMachine(int slot) {
    return slot < machinesBySlot.length ? machinesBySlot[slot] : NO_MACHINE;
  }

  IntArrayList getSlots(int machine) {
    return slotsByMachine.get(machine);
  }

  /** Returns a number below {@link Frames#ALIAS_COUNT} that rarely repeats within a machine. */
  int getAlias(int slot) {
    return slot < aliasesBySlot.length ? aliasesBySlot[slot] : 0;
  }
}
