package io.kinetra.trace.legacy;

import io.kinetra.core.codec.WireReader;
import java.util.List;
import java.util.Map;

/** The messages in the segments of wire version 1. */
final class DataMessages {
  private static final List<String> TYPES =
      LegacyDatagrams.splitWords(
          """
          tell ask create lookup watch reply refused failed bounce flush flushed sync synced update
          terminated unwatch migrated claim grant deny publish release hint unhint hand_off migrate
          taken_names""");
  private static final List<String> REFUSALS =
      LegacyDatagrams.splitWords(
          "unavailable not_found already_exists overloaded too_large unknown_kind malformed start_failed");

  private DataMessages() {}

  static void describeMessage(WireReader reader, Map<String, Object> fields) {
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
        fields.put("name", Layouts.readName(reader));
      }
      case "claim", "grant", "deny", "publish", "release", "hint", "unhint", "migrate" -> {
        fields.put("view", reader.readVarInt());
        fields.put("name", Layouts.readName(reader));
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
      case "flush", "flushed" -> fields.put("name", Layouts.readName(reader));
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
    fields.put("name", Layouts.readName(reader));
  }
}
