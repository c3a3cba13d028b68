package io.kinetra.trace.legacy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.Channel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decodes a datagram of wire version 1 into the fields that its build exported. */
public final class LegacyDatagrams {
  /** The first byte of such a datagram. */
  public static final int WIRE_VERSION = 1;

  /** The version (uint8) and the cluster id (int64), which the sender's incarnation follows. */
  public static final int INCARNATION_OFFSET = 1 + Long.BYTES;

  private LegacyDatagrams() {}

  /** Describes any bytes; an undecodable remainder becomes a message of type {@code malformed}. */
  public static List<Map<String, Object>> describeMessages(Channel channel, WireReader reader) {
    List<Map<String, Object>> messages = new ArrayList<>();
    try {
      reader.skip(INCARNATION_OFFSET);
      reader.readVarInt();
      reader.readVarInt();
      if (channel == Channel.CONTROL) {
        messages.add(ControlMessages.describeMessage(reader));
      } else {
        DataMessages.describeLink(reader, messages);
      }
    } catch (MalformedMessageException e) {
      addMessage(messages, "malformed").put("reason", String.valueOf(e.getMessage()));
    }
    return messages;
  }

  static Map<String, Object> addMessage(List<Map<String, Object>> messages, String type) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("type", type);
    messages.add(fields);
    return fields;
  }

  /** Formats an IPv4 address in bits 16 to 47 and a port in the bits below. */
  static String formatAddress(long address) {
    return IntStream.of(40, 32, 24, 16)
        .mapToObj(shift -> Long.toString(address >>> shift & 0xFF))
        .collect(Collectors.joining(".", "", ":" + (address & 0xFFFF)));
  }

  static List<String> splitWords(String words) {
    return List.of(words.strip().split("\\s+"));
  }
}
