package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;

/**
 * The body of a {@link EventType#DRAIN} event. A drain that succeeds ends with its process.
 *
 * @param movableCount for a failure, the remaining actors that a longer drain could have moved
 * @param description for a failure, its cause
 */
public record DrainStep(Kind kind, int movableCount, String description) {
  /** The ordinal is the stored code. */
  public enum Kind {
    COMMANDED,
    FORCED,
    FAILED
  }

  public static DrainStep read(TraceEvent event) {
    WireReader body = event.openBody();
    return new DrainStep(
        body.readChoice(List.of(Kind.values())), body.readVarInt(), body.readString());
  }

  void write(WireWriter body) {
    body.writeByte(kind.ordinal()).writeVarLong(movableCount).writeString(description);
  }
}
