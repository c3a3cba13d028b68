package io.kinetra.core.control;

import io.kinetra.core.codec.WireWriter;

/** A message of the view and lease protocols. Every implementation is a record. */
public interface ControlMessage {
  MessageType getType();

  /** Writes the fields that follow the type byte. */
  void write(WireWriter writer);
}
