package io.kinetra.core;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.routing.Envelope;
import io.kinetra.core.migration.Arrivals;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Decodes the protocol fields of a link message for traces. Application payloads stay opaque. */
final class DataMessageDescriber {
  private DataMessageDescriber() {}

  static void describe(WireReader reader, Map<String, Object> fields) {
    MessageType type = reader.readChoice(MessageType.VALUES);
    fields.put("type", type.name().toLowerCase(Locale.ROOT));
    if (type.isViewStamped()) {
      fields.put("view", reader.readVarInt());
      if (type == MessageType.TAKEN_NAMES) {
        fields.put("shard", reader.readVarInt());
      } else if (type != MessageType.HAND_OFF) {
        fields.put("name", ActorKey.read(reader).getName());
        fields.put("fencing_token", reader.readVarLong());
      }
    } else if (type == MessageType.BOUNCE) {
      fields.put("suggested_slot", reader.readVarInt() - 1);
      fields.put("suggested_generation", reader.readVarInt());
      describeEnvelope(Envelope.read(reader.readChoice(MessageType.VALUES), reader), fields);
    } else if (type.isEnvelope()) {
      describeEnvelope(Envelope.read(type, reader), fields);
    } else if (type == MessageType.MIGRATED) {
      fields.put("accepted", reader.readChoice(Arrivals.Answer.VALUES) != Arrivals.Answer.REJECTED);
      fields.put("name", ActorKey.read(reader).getName());
    } else {
      fields.put("id", reader.readVarLong());
      switch (type) {
        case REPLY, UPDATE -> fields.put("fencing_token", reader.readVarLong());
        case REFUSED ->
            fields.put(
                "reason",
                reader.readChoice(List.of(Refusal.values())).name().toLowerCase(Locale.ROOT));
        case FLUSH, FLUSHED -> fields.put("name", ActorKey.read(reader).getName());
        default -> {}
      }
    }
    fields.put("payload_size", reader.getRemaining());
  }

  private static void describeEnvelope(Envelope envelope, Map<String, Object> fields) {
    fields.put("id", envelope.id());
    fields.put("attempt", envelope.attempt());
    fields.put("name", envelope.key().getName());
  }
}
