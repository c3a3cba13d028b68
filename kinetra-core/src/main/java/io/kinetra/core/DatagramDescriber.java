package io.kinetra.core;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.link.LinkDescriber;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.DatagramHeader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decodes the datagrams of both channels for traces, without the state of either endpoint. */
public final class DatagramDescriber {
  private DatagramDescriber() {}

  /** Describes any bytes; an undecodable remainder becomes a message of type {@code malformed}. */
  public static DatagramDescription describe(
      Channel channel, byte[] buffer, int offset, int length) {
    WireReader reader = new WireReader().wrap(buffer, offset, length);
    DatagramHeader header = new DatagramHeader();
    List<Map<String, Object>> messages = new ArrayList<>();
    try {
      if (!header.tryRead(reader)) {
        throw new MalformedMessageException("unknown wire version");
      }
      if (channel == Channel.CONTROL) {
        ControlMessageDescriber.describeMessages(reader, messages);
      } else {
        new LinkDescriber(DataLoop::describeMessage, messages).describeMessages(reader);
      }
    } catch (MalformedMessageException e) {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("type", "malformed");
      fields.put("reason", String.valueOf(e.getMessage()));
      messages.add(fields);
    }
    return new DatagramDescription(header.getGeneration(), header.getRefutation(), messages);
  }
}
