package io.kinetra.core.wire;

import io.kinetra.core.codec.WireWriter;
import java.util.Map;

/**
 * A message between data loops. On a link it is the code of its type, then the sender's view number
 * if the type is view-stamped, then what {@link #write} appends. Numbers are varints.
 */
public interface DataMessage {
  DataMessageType type();

  void write(WireWriter writer);

  /** Adds the fields that traces show. Application payloads stay opaque. */
  void describe(Map<String, Object> fields);
}
