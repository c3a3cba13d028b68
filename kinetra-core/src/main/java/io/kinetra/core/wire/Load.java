package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The load of a node, or of some of its actors.
 *
 * @param cost estimated nanoseconds of work per second
 */
public record Load(long cost, int actorCount) {
  public static final Load NONE = new Load(0, 0);

  static Load read(WireReader reader) {
    return new Load(reader.readVarLong(), reader.readVarInt());
  }

  WireWriter write(WireWriter writer) {
    return writer.writeVarLong(cost).writeVarLong(actorCount);
  }
}
