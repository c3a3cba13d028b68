package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.ViewRules;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An installed view as a difference from the previous one. It holds only what a trace needs, so
 * that the views of any build can be read.
 *
 * @param previousId the id of the previous view, unless {@code isFirst}
 */
public record RecordedView(
    long id,
    int number,
    int memberCount,
    boolean isFirst,
    long previousId,
    List<Occupant> added,
    List<Occupant> removed,
    ViewRules rules) {
  RecordedView withRules(ViewRules newRules) {
    return new RecordedView(id, number, memberCount, isFirst, previousId, added, removed, newRules);
  }

  /** The member in one slot. */
  public record Occupant(int slot, NodeAddress address, int generation) {}

  /** Writes the slots of {@code view} that differ from {@code base}. */
  static WireWriter write(WireWriter writer, View base, View view) {
    writer.writeVarLong(view.getNumber()).writeLong(view.getId()).writeVarLong(view.getSlotCount());
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      Occupant occupant = findOccupant(view, slot);
      if (!Objects.equals(occupant, findOccupant(base, slot))) {
        writer.writeVarLong(slot + 1L).writeVarLong(view.getGeneration(slot));
        if (occupant != null) {
          occupant
              .address()
              .write(writer)
              .writeInt(view.getMachineId(slot))
              .writeBoolean(view.isDraining(slot));
        }
      }
    }
    return writer.writeVarLong(0);
  }

  private static @Nullable Occupant findOccupant(View view, int slot) {
    return view.isOccupied(slot)
        ? new Occupant(slot, view.getAddress(slot), view.getGeneration(slot))
        : null;
  }

  /** Reads the views of one loop in order. */
  static final class Decoder {
    private final Int2ObjectRBTreeMap<Occupant> occupantsBySlot = new Int2ObjectRBTreeMap<>();
    private long id;

    /** Forgets the previous view, as its process did. */
    void reset() {
      occupantsBySlot.clear();
      id = 0;
    }

    /** Reverses {@link #write}; {@code isComplete} says that its base was the empty view. */
    RecordedView readView(WireReader reader, boolean isComplete) {
      boolean isFirst = occupantsBySlot.isEmpty();
      long previousId = id;
      int number = reader.readVarInt();
      id = reader.readLong();
      int slotCount = reader.readVarInt();
      SortedMap<Integer, Occupant> replaced =
          new TreeMap<>(occupantsBySlot.tailMap(isComplete ? 0 : slotCount));
      replaced.keySet().forEach(slot -> occupantsBySlot.remove(slot.intValue()));
      List<Occupant> added = new ArrayList<>();
      for (int slot = reader.readVarInt() - 1; slot >= 0; slot = reader.readVarInt() - 1) {
        Occupant previous = occupantsBySlot.remove(slot);
        if (previous != null) {
          replaced.put(slot, previous);
        }
        int generation = reader.readVarInt();
        if (generation != 0) {
          Occupant occupant = new Occupant(slot, NodeAddress.read(reader), generation);
          // The machine id and the draining flag.
          reader.skip(Integer.BYTES + 1);
          occupantsBySlot.put(slot, occupant);
          if (!replaced.remove(slot, occupant)) {
            added.add(occupant);
          }
        }
      }
      return new RecordedView(
          id,
          number,
          occupantsBySlot.size(),
          isFirst,
          previousId,
          added,
          List.copyOf(replaced.values()),
          ViewRules.DEFAULT);
    }
  }
}
