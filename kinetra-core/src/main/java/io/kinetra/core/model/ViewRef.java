package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** Names a view. Under the {@code available} policy, two views can share a number but not an id. */
public record ViewRef(int number, long id) {
  public static ViewRef read(WireReader reader) {
    return new ViewRef(readNumber(reader), reader.readLong());
  }

  /** Reads a view number or a generation, and checks it against {@link View#MAX_NUMBER}. */
  public static int readNumber(WireReader reader) {
    return reader.readVarInt("viewNumber", View.MAX_NUMBER);
  }

  /** Reads a slot or a slot count, and checks it against {@link View#MAX_SLOT_COUNT}. */
  public static int readSlot(WireReader reader) {
    return reader.readVarInt("slot", View.MAX_SLOT_COUNT);
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeVarLong(number).writeLong(id);
  }
}
