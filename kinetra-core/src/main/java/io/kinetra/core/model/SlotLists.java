package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** Encodes an ascending list of slots as a count and the gaps, mostly one byte a slot. */
public final class SlotLists {
  private SlotLists() {}

  public static void write(IntList ascendingSlots, WireWriter writer) {
    writer.writeVarLong(ascendingSlots.size());
    int previous = -1;
    for (int i = 0; i < ascendingSlots.size(); i++) {
      writer.writeVarLong(ascendingSlots.getInt(i) - previous - 1L);
      previous = ascendingSlots.getInt(i);
    }
  }

  public static IntList read(WireReader reader) {
    IntList slots = new IntArrayList();
    int previous = -1;
    for (int count = ViewRef.readSlot(reader); count > 0; count--) {
      previous += ViewRef.readSlot(reader) + 1;
      slots.add(previous);
    }
    return slots;
  }
}
