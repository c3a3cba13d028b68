package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Decodes membership messages into named fields, for traces. */
final class MessageDescriber {
  private MessageDescriber() {}

  static void describe(MessageType type, WireReader reader, Map<String, Object> fields) {
    fields.put("type", type.name().toLowerCase(Locale.ROOT));
    switch (type) {
      case PING -> describePing(Ping.read(reader), fields);
      case ACK -> describeEnvelope(Envelope.read(reader), fields);
      case PROBE_REQUEST, INDIRECT_ACK -> {
        describeEnvelope(Envelope.read(reader), fields);
        describeEntries(Entry.readAll(reader), fields);
      }
      case NOTICE -> {
        fields.put("is_reply", reader.readBoolean());
        describeEntries(Entry.readAll(reader), fields);
      }
      case GOSSIP, SYNC_REPLY -> describeEntries(Entry.readAll(reader), fields);
      case STALL_REPORT -> {}
      case PATH_PROBE, PATH_PROBE_ACK -> fields.put("number", PathProbe.read(reader).number());
      case SYNC_REQUEST -> fields.put("bucket_count", reader.getRemaining() / Integer.BYTES);
    }
    reader.skip(reader.getRemaining());
  }

  private static void describePing(Ping ping, Map<String, Object> fields) {
    describeEnvelope(ping.envelope(), fields);
    fields.put("target", describeEntry(ping.target()));
    if (ping.round() != 0) {
      fields.put("round", ping.round());
      fields.put("digest", ping.digest());
    }
  }

  private static void describeEnvelope(Envelope envelope, Map<String, Object> fields) {
    fields.put("nonce", envelope.nonce());
    if (envelope.originSlot() >= 0) {
      fields.put("origin_slot", envelope.originSlot());
    }
  }

  private static void describeEntries(List<Entry> entries, Map<String, Object> fields) {
    List<Map<String, Object>> descriptions = new ArrayList<>();
    for (Entry entry : entries) {
      descriptions.add(describeEntry(entry));
    }
    fields.put("entries", descriptions);
  }

  private static Map<String, Object> describeEntry(Entry entry) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("slot", entry.slot());
    fields.put("generation", entry.generation());
    fields.put("refutation", entry.refutation());
    fields.put("status", entry.isAccused() ? "suspect" : "alive");
    if (entry.firstReporter() >= 0) {
      fields.put("first_reporter_slot", entry.firstReporter());
    }
    if (entry.secondReporter() >= 0) {
      fields.put("second_reporter_slot", entry.secondReporter());
    }
    return fields;
  }
}
