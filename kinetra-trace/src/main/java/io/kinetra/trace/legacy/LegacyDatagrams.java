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

/** Decodes a datagram of wire version 1, 2 or 3 into the fields that its build exported. */
public final class LegacyDatagrams {
  /** Version 3 was the test version of version 2, and has the cluster id at the header's end. */
  private static final int LAST_WIRE_VERSION = 3;

  /** The wire version of a datagram, and its sender's incarnation. */
  public record Header(int version, int generation, int refutation) {}

  private LegacyDatagrams() {}

  /**
   * Returns whether the datagram at {@code reader}, which is not empty, has one of these versions.
   */
  public static boolean isLegacy(WireReader reader) {
    int version = reader.getBuffer()[reader.getPosition()];
    return version >= 1 && version <= LAST_WIRE_VERSION;
  }

  public static Header readHeader(WireReader reader) {
    int version = reader.readUnsignedByte();
    reader.skip(version == LAST_WIRE_VERSION ? 0 : Long.BYTES);
    Header header = new Header(version, reader.readVarInt(), reader.readVarInt());
    reader.skip(version == LAST_WIRE_VERSION ? Long.BYTES : 0);
    return header;
  }

  /** Describes any bytes; an undecodable remainder becomes a message of type {@code malformed}. */
  public static List<Map<String, Object>> describeMessages(Channel channel, WireReader reader) {
    List<Map<String, Object>> messages = new ArrayList<>();
    try {
      int version = readHeader(reader).version();
      if (channel != Channel.CONTROL) {
        LinkFraming.describeLink(version, reader, messages);
      } else if (version == 1) {
        messages.add(ControlMessages.describeMessage(reader));
      } else {
        messages.add(Version2Messages.describeControlMessage(reader));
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
