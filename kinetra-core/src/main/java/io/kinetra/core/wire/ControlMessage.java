package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** A message between control loops. Every implementation is a record. */
public interface ControlMessage {
  default ControlMessageType getType() {
    return ControlMessageType.of(this);
  }

  /** Writes the fields that follow the type byte. */
  default void write(WireWriter writer) {
    Layouts.write(this, writer);
  }

  default void writeWithType(WireWriter writer) {
    write(getType().write(writer));
  }

  /** Reverses {@link #writeWithType}. */
  static ControlMessage read(WireReader reader) {
    return ControlMessageType.read(reader).readBody(reader);
  }
}
