package io.kinetra.trace.datagram;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.DatagramHeader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decodes the datagrams of both channels for traces, without the state of either endpoint. */
public final class DatagramDescriber {
  private DatagramDescriber() {}

  /**
   * Returns the fields of each message. An undecodable remainder becomes a message of type {@code
   * malformed}.
   */
  public static List<Map<String, Object>> describeMessages(Channel channel, WireReader reader) {
    List<Map<String, Object>> messages = new ArrayList<>();
    try {
      if (!new DatagramHeader().tryRead(reader)) {
        throw new MalformedMessageException("unknown wire version");
      }
      if (channel == Channel.CONTROL) {
        ControlMessageDescriber.describeMessages(reader, messages);
      } else {
        new LinkDescriber(messages).describeMessages(reader);
      }
    } catch (MalformedMessageException e) {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("type", "malformed");
      fields.put("reason", String.valueOf(e.getMessage()));
      messages.add(fields);
    }
    return messages;
  }
}
