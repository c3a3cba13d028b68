package io.kinetra.trace.legacy;

import io.kinetra.core.codec.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** The data channel of wire version 1: the link's framing, and the messages in its segments. */
final class DataMessages {
  private static final List<String> LINK_KINDS =
      List.of("stream", "forward", "forwarded", "path_probe", "path_confirm");
  private static final List<String> ACK_MODES = List.of("lazy", "delayed", "immediate", "probe");
  private static final List<String> TYPES =
      LegacyDatagrams.splitWords(
          """
          tell ask create lookup watch reply refused failed bounce flush flushed sync synced update
          terminated unwatch migrated claim grant deny publish release hint unhint hand_off migrate
          taken_names""");
  private static final List<String> REFUSALS =
      LegacyDatagrams.splitWords(
          "unavailable not_found already_exists overloaded too_large unknown_kind malformed start_failed");

  /** The low bits of a stream header's flags, and of a record's header, hold a type. */
  private static final int TYPE_MASK = 3;

  private static final int GAP_FLAG = 4;

  private DataMessages() {}

  /** Describes what follows the datagram header. */
  static void describeLink(WireReader reader, List<Map<String, Object>> messages) {
    int receiverGeneration = reader.readVarInt();
    String kind = reader.readChoice(LINK_KINDS);
    Map<String, Object> fields = LegacyDatagrams.addMessage(messages, "link_" + kind);
    fields.put("receiver_generation", receiverGeneration);
    if (kind.equals("stream")) {
      describeStream(reader, fields, messages);
    } else if (kind.startsWith("forward")) {
      fields.put(
          kind.equals("forward") ? "destination" : "origin",
          LegacyDatagrams.formatAddress(reader.readLong()));
      reader.skip(LegacyDatagrams.INCARNATION_OFFSET);
      fields.put("origin_generation", reader.readVarInt());
      fields.put("origin_refutation", reader.readVarInt());
      describeLink(reader, messages);
    }
  }

  private static void describeStream(
      WireReader reader, Map<String, Object> fields, List<Map<String, Object>> messages) {
    int flags = reader.readUnsignedByte();
    fields.put("ack", Integer.toUnsignedLong(reader.readInt()));
    fields.put("ack_mode", ACK_MODES.get(flags & TYPE_MASK));
    fields.put("is_gap_report", (flags & GAP_FLAG) != 0);
    // The end sequence, the timestamp, its echo and the bitmap of a gap report.
    reader.skip(3 * Integer.BYTES);
    reader.skip((flags & GAP_FLAG) != 0 ? reader.readUnsignedByte() : 0);
    // A segment length of 0 starts the padding.
    for (int length; reader.getRemaining() > 0 && (length = reader.readVarInt()) > 0; ) {
      long sequence = Integer.toUnsignedLong(reader.readInt());
      WireReader segment = readSlice(reader, length);
      while (segment.getRemaining() > 0) {
        int header = segment.readUnsignedByte() | segment.readUnsignedByte() << Byte.SIZE;
        WireReader payload = readSlice(segment, header >>> 2);
        Map<String, Object> message = LegacyDatagrams.addMessage(messages, "link_fragment");
        if ((header & TYPE_MASK) == 0) {
          describeMessage(payload, message);
        } else {
          message.put("length", payload.getRemaining());
        }
        message.put("segment", sequence);
      }
    }
  }

  private static void describeMessage(WireReader reader, Map<String, Object> fields) {
    String type = reader.readChoice(TYPES);
    fields.put("type", type);
    switch (type) {
      case "tell", "ask", "create", "lookup", "watch" -> describeEnvelope(reader, fields);
      case "bounce" -> {
        fields.put("suggested_slot", reader.readVarInt() - 1);
        fields.put("suggested_generation", reader.readVarInt());
        reader.skip(1);
        describeEnvelope(reader, fields);
      }
      case "migrated" -> {
        fields.put("accepted", reader.readBoolean());
        fields.put("name", readName(reader));
      }
      case "claim", "grant", "deny", "publish", "release", "hint", "unhint", "migrate" -> {
        fields.put("view", reader.readVarInt());
        fields.put("name", readName(reader));
        fields.put("fencing_token", reader.readVarLong());
      }
      case "hand_off" -> fields.put("view", reader.readVarInt());
      case "taken_names" -> {
        fields.put("view", reader.readVarInt());
        fields.put("shard", reader.readVarInt());
      }
      default -> describeResponse(type, reader, fields);
    }
    fields.put("payload_size", reader.getRemaining());
  }

  private static void describeResponse(String type, WireReader reader, Map<String, Object> fields) {
    fields.put("id", reader.readVarLong());
    switch (type) {
      case "reply", "update" -> fields.put("fencing_token", reader.readVarLong());
      case "refused" -> fields.put("reason", reader.readChoice(REFUSALS));
      case "flush", "flushed" -> fields.put("name", readName(reader));
      default -> {}
    }
  }

  private static void describeEnvelope(WireReader reader, Map<String, Object> fields) {
    fields.put("id", reader.readVarLong());
    int attempt = reader.readVarInt();
    fields.put("attempt", attempt);
    // The first id of a retry, and the pinned token.
    for (int count = attempt == 0 ? 1 : 2; count > 0; count--) {
      reader.readVarLong();
    }
    fields.put("name", readName(reader));
  }

  /** Reads a kind id (int32), a length (uint8) and the name's UTF-8 bytes. */
  private static String readName(WireReader reader) {
    reader.skip(Integer.BYTES);
    return new String(reader.readRawBytes(reader.readUnsignedByte()), StandardCharsets.UTF_8);
  }

  private static WireReader readSlice(WireReader reader, int length) {
    return new WireReader().wrap(reader.getBuffer(), reader.skip(length), length);
  }
}
