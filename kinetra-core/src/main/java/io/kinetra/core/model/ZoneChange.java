package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** Records the zone of a member that was admitted before its cluster's views could hold zones. */
public record ZoneChange(int slot, int generation, String zone) {
  public static ZoneChange read(WireReader reader) {
    return new ZoneChange(
        ViewRef.readSlot(reader), ViewRef.readNumber(reader), reader.readString());
  }

  public void write(WireWriter writer) {
    writer.writeVarLong(slot).writeVarLong(generation).writeString(zone);
  }

  /** Returns whether {@code view} has the member, with another zone. */
  public boolean isNeededIn(View view) {
    return view.isOccupied(slot)
        && view.getGeneration(slot) == generation
        && !view.getZone(slot).equals(zone);
  }
}
