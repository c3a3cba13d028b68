package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** A violation that the workload's own checks found on the event's node. */
public record LocalViolation(String invariant, long nameId, String message) {
  public static LocalViolation read(TraceEvent event) {
    WireReader body = event.openBody();
    return new LocalViolation(body.readString(), body.readVarLong() - 1, body.readString());
  }

  void write(WireWriter body) {
    body.writeString(invariant).writeVarLong(nameId + 1).writeString(message);
  }
}
