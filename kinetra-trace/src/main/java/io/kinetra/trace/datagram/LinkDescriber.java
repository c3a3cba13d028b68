package io.kinetra.trace.datagram;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.link.DatagramKind;
import io.kinetra.core.wire.link.Frames;
import io.kinetra.core.wire.link.Records;
import io.kinetra.core.wire.link.StreamHeader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Decodes a data datagram for traces: first the link's own fields, then each record. */
final class LinkDescriber {

  private final List<Map<String, Object>> messages;

  /** Creates a describer that appends to {@code messages}. */
  LinkDescriber(List<Map<String, Object>> messages) {

    this.messages = messages;
  }

  /**
   * Describes what follows a {@link DatagramHeader}, or throws {@link MalformedMessageException}.
   */
  void describeMessages(WireReader reader) {
    int receiverGeneration = reader.readVarInt();
    DatagramKind kind = DatagramKind.read(reader);
    Map<String, Object> fields = addMessage();
    fields.put("type", "link_" + kind.name().toLowerCase(Locale.ROOT));
    fields.put("receiver_generation", receiverGeneration);
    if (kind == DatagramKind.STREAM) {
      describeStream(reader, fields);
    } else if (kind == DatagramKind.FORWARD || kind == DatagramKind.FORWARDED) {
      fields.put(
          kind == DatagramKind.FORWARD ? "destination" : "origin",
          NodeAddress.read(reader).toString());
      DatagramHeader header = new DatagramHeader();
      if (header.tryRead(reader)) {
        fields.put("origin_generation", header.getGeneration());
        fields.put("origin_refutation", header.getRefutation());
        describeMessages(reader);
      }
    }
  }

  private void describeStream(WireReader reader, Map<String, Object> fields) {
    StreamHeader header = new StreamHeader();
    header.read(reader);
    fields.put("ack", Integer.toUnsignedLong(header.ackSequence));
    fields.put("ack_mode", header.ackMode.name().toLowerCase(Locale.ROOT));
    fields.put("is_gap_report", header.isGapReport);
    for (int length = Records.readSegmentLength(reader);
        length > 0;
        length = Records.readSegmentLength(reader)) {
      int sequence = reader.readInt();
      describeSegment(sequence, reader.getBuffer(), reader.skip(length), length);
    }
  }

  private void describeSegment(int sequence, byte[] buffer, int offset, int length) {
    Records.validate(buffer, offset, length);
    int position = offset;
    while (position < offset + length) {
      int payloadLength = Records.getPayloadLength(buffer, position);
      Map<String, Object> fields = addMessage();
      if (Records.getType(buffer, position) == Records.WHOLE) {
        fields.put("type", "unknown");
        DataMessageDescriber.describeMessage(
            new WireReader().wrap(buffer, position + Records.HEADER_LENGTH, payloadLength), fields);
      } else if (Records.getType(buffer, position) == Records.FRAME) {
        describeFrame(
            new WireReader().wrap(buffer, position + Records.HEADER_LENGTH, payloadLength), fields);
      } else {
        fields.put("type", "link_fragment");
        fields.put("length", payloadLength);
      }
      fields.put("segment", Integer.toUnsignedLong(sequence));
      position += Records.HEADER_LENGTH + payloadLength;
    }
  }

  private void describeFrame(WireReader frame, Map<String, Object> fields) {
    int code = frame.readUnsignedByte();
    if (code >= Frames.DEFINITION) {
      fields.put("type", code == Frames.DEFINITION ? "router_alias" : "router_shares");
      return;
    }
    fields.put("type", "routed_ack");
    if (code == Frames.ADDRESSED) {
      fields.put("source_slot", Frames.getSlot(frame.readLong()));
      fields.put("destination_slot", Frames.getSlot(frame.readLong()));
    } else {
      fields.put("source_alias", code);
      fields.put("destination_alias", frame.readUnsignedByte());
    }
    long prefix = frame.readVarLong();
    fields.put("routed_ack", prefix >>> Frames.TYPE_BIT_COUNT);
    switch (Frames.getBodyType(prefix)) {
      case Frames.MESSAGE -> {
        fields.put("routed_sequence", frame.readVarLong());
        DataMessageDescriber.describeMessage(frame, fields);
      }
      case Frames.PROBE -> fields.put("type", "routed_probe");
      case Frames.REPEAT -> fields.put("type", "routed_repeat");
      default -> {}
    }
  }

  private Map<String, Object> addMessage() {
    Map<String, Object> fields = new LinkedHashMap<>();
    messages.add(fields);
    return fields;
  }
}
