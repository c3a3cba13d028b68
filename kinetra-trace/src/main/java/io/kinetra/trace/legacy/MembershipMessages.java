package io.kinetra.trace.legacy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The failure detector's messages of wire version 1. */
final class MembershipMessages {
  /** In the order of the type bytes, which begin at 1. */
  private static final List<String> TYPES =
      LegacyDatagrams.splitWords(
          "ping ack probe_request indirect_ack notice gossip sync_request sync_reply stall_report");

  private MembershipMessages() {}

  static Map<String, Object> describeMessage(int code, WireReader reader) {
    if (code < 1 || code > TYPES.size()) {
      throw new MalformedMessageException("type=" + code + " must be in 1.." + TYPES.size());
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("type", TYPES.get(code - 1));
    switch (TYPES.get(code - 1)) {
      case "ping" -> {
        readEnvelope(reader, fields).put("target", readEntry(reader));
        long round = reader.readVarLong();
        if (round != 0) {
          fields.put("round", round);
          fields.put("digest", reader.readInt());
        }
      }
      case "ack" -> readEnvelope(reader, fields);
      case "probe_request", "indirect_ack" ->
          readEnvelope(reader, fields).put("entries", readEntries(reader));
      case "notice" -> {
        fields.put("is_reply", reader.readBoolean());
        fields.put("entries", readEntries(reader));
      }
      case "gossip", "sync_reply" -> fields.put("entries", readEntries(reader));
      case "sync_request" -> fields.put("bucket_count", reader.getRemaining() / Integer.BYTES);
      default -> {}
    }
    return fields;
  }

  private static Map<String, Object> readEnvelope(WireReader reader, Map<String, Object> fields) {
    fields.put("nonce", reader.readVarLong());
    readOptionalSlot("origin_slot", reader, fields);
    if (reader.readBoolean()) {
      fields.put("is_full_size", true);
    }
    return fields;
  }

  private static List<Map<String, Object>> readEntries(WireReader reader) {
    List<Map<String, Object>> entries = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      entries.add(readEntry(reader));
    }
    return entries;
  }

  private static Map<String, Object> readEntry(WireReader reader) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (String name : List.of("slot", "generation", "refutation")) {
      fields.put(name, reader.readVarInt());
    }
    boolean isAccused = reader.readBoolean();
    fields.put("status", isAccused ? "suspect" : "alive");
    if (isAccused) {
      readOptionalSlot("first_reporter_slot", reader, fields);
      readOptionalSlot("second_reporter_slot", reader, fields);
    }
    return fields;
  }

  private static void readOptionalSlot(String name, WireReader reader, Map<String, Object> fields) {
    int slot = reader.readVarInt() - 1;
    if (slot >= 0) {
      fields.put(name, slot);
    }
  }
}
