package io.kinetra.core.wire;

import io.kinetra.core.codec.WireWriter;

/**
 * A message between data loops. On a link it is the code of its type, then the sender's view number
 * if the type is view-stamped, then what {@link #write} appends. Every implementation is a record.
 */
public interface DataMessage {
  default DataMessageType type() {
    return DataMessageType.of(this);
  }

  default void write(WireWriter writer) {
    Layouts.write(this, writer);
  }
}
