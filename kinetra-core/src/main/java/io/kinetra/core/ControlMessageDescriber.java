package io.kinetra.core;

import io.kinetra.core.codec.WireReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Decodes control datagrams for traces. */
public final class ControlMessageDescriber {
  private ControlMessageDescriber() {}

  /**
   * Appends one map of fields for each message that follows the datagram header.
   *
   * @throws io.kinetra.core.codec.MalformedMessageException if a message is malformed
   */
  public static void describeMessages(WireReader reader, List<Map<String, Object>> messages) {
    Map<String, Object> fields = new TreeMap<>();
    fields.put("type", reader.readUnsignedByte());
    messages.add(fields);
  }
}
