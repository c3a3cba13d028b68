package io.kinetra.trace.legacy;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.NodeAddress;
import java.util.List;
import java.util.Map;

/** The data channel below its messages. Version 2 added IPv6, halves and the routers' frames. */
final class LinkFraming {
  private static final List<String> LINK_KINDS =
      List.of("stream", "forward", "forwarded", "path_probe", "path_confirm", "half");
  private static final List<String> ACK_MODES = List.of("lazy", "delayed", "immediate", "probe");
  private static final List<String> BODY_TYPES =
      List.of("message", "routed_ack", "routed_probe", "routed_repeat");

  /** The low bits of a stream's flags, a record's header and a frame's body hold a type. */
  private static final int TYPE_MASK = 3;

  private static final int GAP_FLAG = 4;
  private static final int WHOLE_RECORD = 0;
  private static final int FRAME_RECORD = 3;
  private static final int ADDRESSED_FRAME = 0x80;
  private static final int ALIAS_FRAME = 0x81;
  private static final int DELAY_NOTICE_FRAME = 0x82;
  private static final int ENDPOINT_SLOT_SHIFT = 51;

  private LinkFraming() {}

  /** Describes what follows a datagram header of {@code version}. */
  static void describeLink(int version, WireReader reader, List<Map<String, Object>> messages) {
    int receiverGeneration = reader.readVarInt();
    String kind = reader.readChoice(LINK_KINDS);
    Map<String, Object> fields = LegacyDatagrams.addMessage(messages, "link_" + kind);
    fields.put("receiver_generation", receiverGeneration);
    if (kind.equals("stream")) {
      describeStreamHeader(reader, fields);
      describeSegments(version, reader, messages);
    } else if (kind.startsWith("forward")) {
      fields.put(
          kind.equals("forward") ? "destination" : "origin",
          version == 1
              ? LegacyDatagrams.formatAddress(reader.readLong())
              : NodeAddress.read(reader).toString());
      LegacyDatagrams.Header header = LegacyDatagrams.readHeader(reader);
      fields.put("origin_generation", header.generation());
      fields.put("origin_refutation", header.refutation());
      describeLink(version, reader, messages);
    }
  }

  private static void describeStreamHeader(WireReader reader, Map<String, Object> fields) {
    int flags = reader.readUnsignedByte();
    fields.put("ack", Integer.toUnsignedLong(reader.readInt()));
    fields.put("ack_mode", ACK_MODES.get(flags & TYPE_MASK));
    fields.put("is_gap_report", (flags & GAP_FLAG) != 0);
    // The end sequence, the timestamp, its echo and the bitmap of a gap report.
    reader.skip(3 * Integer.BYTES);
    reader.skip((flags & GAP_FLAG) != 0 ? reader.readUnsignedByte() : 0);
  }

  private static void describeSegments(
      int version, WireReader reader, List<Map<String, Object>> messages) {
    // A segment length of 0 starts the padding.
    for (int length; reader.getRemaining() > 0 && (length = reader.readVarInt()) > 0; ) {
      long sequence = Integer.toUnsignedLong(reader.readInt());
      WireReader segment = readSlice(reader, length);
      while (segment.getRemaining() > 0) {
        int header = segment.readUnsignedByte() | segment.readUnsignedByte() << Byte.SIZE;
        WireReader payload = readSlice(segment, header >>> 2);
        Map<String, Object> message = LegacyDatagrams.addMessage(messages, "link_fragment");
        if ((header & TYPE_MASK) == FRAME_RECORD) {
          describeFrame(payload, message);
        } else if ((header & TYPE_MASK) != WHOLE_RECORD) {
          message.put("length", payload.getRemaining());
        } else if (version == 1) {
          DataMessages.describeMessage(payload, message);
        } else {
          Version2Messages.describeDataMessage(payload, message);
        }
        message.put("segment", sequence);
      }
    }
  }

  private static void describeFrame(WireReader reader, Map<String, Object> fields) {
    int code = reader.readUnsignedByte();
    switch (code) {
      case ALIAS_FRAME -> fields.put("type", "router_alias");
      case DELAY_NOTICE_FRAME -> fields.put("type", "router_delay_notice");
      case ADDRESSED_FRAME -> {
        fields.put("source_slot", (int) (reader.readLong() >>> ENDPOINT_SLOT_SHIFT));
        fields.put("destination_slot", (int) (reader.readLong() >>> ENDPOINT_SLOT_SHIFT));
        describeFrameBody(reader, fields);
      }
      default -> {
        fields.put("source_alias", code);
        fields.put("destination_alias", reader.readUnsignedByte());
        describeFrameBody(reader, fields);
      }
    }
  }

  private static void describeFrameBody(WireReader reader, Map<String, Object> fields) {
    long prefix = reader.readVarLong();
    String type = BODY_TYPES.get((int) prefix & TYPE_MASK);
    fields.put("type", type);
    fields.put("routed_ack", prefix >>> 2);
    if (type.equals("message")) {
      fields.put("routed_sequence", reader.readVarLong());
      Version2Messages.describeDataMessage(reader, fields);
    }
  }

  private static WireReader readSlice(WireReader reader, int length) {
    return new WireReader().wrap(reader.getBuffer(), reader.skip(length), length);
  }
}
