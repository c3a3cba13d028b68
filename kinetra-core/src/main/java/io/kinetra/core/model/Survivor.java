package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * A process that has kept its memory from the last view before a recovery.
 *
 * @param joinId that of the join attempt which the recovery's seal began
 */
public record Survivor(NodeAddress address, int joinId) {
  public static Survivor read(WireReader reader) {
    return new Survivor(NodeAddress.read(reader), reader.readInt());
  }

  public void write(WireWriter writer) {
    address.write(writer).writeInt(joinId);
  }

  public boolean isIn(View view) {
    int slot = view.findSlot(address);
    return slot >= 0 && view.getJoinId(slot) == joinId;
  }
}
