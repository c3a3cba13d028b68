package io.kinetra.trace.datagram;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.HostingMessages;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Selects the fields of a data message that traces show. Application payloads stay opaque. */
final class DataMessageDescriber {
  private DataMessageDescriber() {}

  /** Adds the fields of the message in {@code reader} to {@code fields}. */
  static void describeMessage(WireReader reader, Map<String, Object> fields) {
    DataMessageType type = DataMessageType.read(reader);
    fields.put("type", type.name().toLowerCase(Locale.ROOT));
    if (type.isViewStamped()) {
      fields.put("view", reader.readVarInt());
    }
    describeRecord(type.readBody(reader), fields);
    fields.putIfAbsent("payload_size", 0);
  }

  private static void describeRecord(Object record, Map<String, Object> fields) {
    RecordComponents.getValues(record)
        .forEach((name, value) -> describeComponent(name, value, fields));
  }

  private static void describeComponent(String name, Object value, Map<String, Object> fields) {
    switch (name) {
      case "id", "attempt", "suggested_slot", "suggested_generation", "cost", "actor_count" ->
          fields.put(name, value);
      case "watch_id" -> fields.put("id", value);
      case "max_cost" -> fields.put("cost", value);
      case "token" -> fields.put("fencing_token", value);
      case "key", "actor" -> fields.put("name", value.toString());
      case "peer" -> fields.put("peer_name", value.toString());
      case "reason" -> fields.put(name, ((Enum<?>) value).name().toLowerCase(Locale.ROOT));
      case "answer" -> fields.put("accepted", value != HostingMessages.Answer.REJECTED);
      case "shards" -> fields.put("shard_count", ((List<?>) value).size());
      case "payload", "state" ->
          fields.put(
              "payload_size",
              (int) fields.getOrDefault("payload_size", 0) + ((byte[]) value).length);
      case "messages" -> {
        for (Object message : (List<?>) value) {
          byte[] payload = ((HostingMessages.MovedMessage) message).envelope().payload();
          describeComponent("payload", payload, fields);
        }
      }
      case "envelope", "load", "moved" -> describeRecord(value, fields);
      default -> {}
    }
  }
}
