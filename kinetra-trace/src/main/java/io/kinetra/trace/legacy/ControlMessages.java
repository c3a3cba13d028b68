package io.kinetra.trace.legacy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The view, lease and survey messages of wire version 1, as a table of layouts. */
final class ControlMessages {
  /** Lower type bytes belong to {@link MembershipMessages}. */
  private static final int FIRST_CODE = 64;

  private static final int TIMESTAMP_SHIFT = 10;

  /** In the order of the type bytes: the type, then each field as {@code name:encoding}. */
  private static final List<List<String>> LAYOUTS =
      Stream.of(
              "fragment message_hash:id index:number fragment_count:number content:bytes",
              "vote view:view sent_nanos:time vouched_nanos:time has_recent_grant:flag report:report",
              """
              grant view:view echo_nanos:time relay_nanos:time evidence_nanos:time
              is_unilateral:flag settled_view_number:number""",
              "poll view:view origin:address",
              "poll_request view:view slots:slots",
              """
              poll_reply view:view origin:address subject_slot:number subject_generation:number
              subject_view:view report:report""",
              "prepare view:view ballot:number known_ballot:number",
              "promise view:view promised_ballot:number accepted_ballot:number value:optional_delta",
              "accept view:view ballot:number value:delta",
              "accepted view:view promised_ballot:number accepted_ballot:number",
              "catch_up_request view:view",
              "decision parent:view next:view latest_view_number:number value:optional_delta",
              """
              view_notice view:view member_count:number oldest_generation:number
              oldest_address:address has_quorum:flag challenge_nanos:time echo_nanos:time
              config_fingerprint:int32 subject_generation:number removal_view_number:number
              is_padded:flag""",
              """
              join_request address:address machine_id:int32 join_id:int32 config_fingerprint:int32
              seen_view_number:number floor_view_number:number is_padded:flag""",
              """
              welcome view:view join_id:int32 previous_generation:number removal_view_number:number
              joiner_count:number""",
              "snapshot_request view:view first_slot:number",
              """
              snapshot_page view:view slot_count:number first_slot:number has_fence:flag
              fence_remaining_nanos:signed slots:bytes earlier_steps:bytes""",
              "survey_request nonce:id purpose:purpose seal_number:number",
              """
              survey_reply nonce:id cluster_id:id is_bound:flag highest_view_number:number
              view_number:number member_count:number is_oldest:flag is_leased:flag
              is_contending:flag was_sealed:flag""")
          .map(LegacyDatagrams::splitWords)
          .toList();

  private static final List<String> VIEW = List.of("number:number", "id:id");
  private static final List<String> REPORT =
      List.of("completed_view_number:number", "intent:intent", "has_accepted:flag");
  private static final List<String> DELTA =
      LegacyDatagrams.splitWords(
          "number:number evicted_slots:slots left_slots:slots draining_slots:slots admissions:admissions");

  private ControlMessages() {}

  static Map<String, Object> describeMessage(WireReader reader) {
    int code = reader.readUnsignedByte();
    if (code < FIRST_CODE) {
      return MembershipMessages.describeMessage(code, reader);
    } else if (code >= FIRST_CODE + LAYOUTS.size()) {
      throw new MalformedMessageException("type=" + code + " is not a control message");
    }
    List<String> layout = LAYOUTS.get(code - FIRST_CODE);
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("type", layout.get(0));
    fields.putAll(readFields(layout.subList(1, layout.size()), reader));
    return fields;
  }

  private static Map<String, Object> readFields(List<String> layout, WireReader reader) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (String field : layout) {
      int separatorIndex = field.indexOf(':');
      Object value = readValue(field.substring(separatorIndex + 1), reader);
      if (value != null) {
        fields.put(field.substring(0, separatorIndex), value);
      }
    }
    return fields;
  }

  private static @Nullable Object readValue(String encoding, WireReader reader) {
    return switch (encoding) {
      case "number" -> reader.readVarLong();
      case "signed" -> reader.readSignedVarLong();
      case "int32" -> reader.readInt();
      case "flag" -> reader.readBoolean();
      case "time" -> reader.readVarLong() << TIMESTAMP_SHIFT;
      case "id" -> Long.toHexString(reader.readLong());
      case "address" -> LegacyDatagrams.formatAddress(reader.readVarLong());
      case "bytes" -> reader.readBytes().length + " bytes";
      case "intent" -> reader.readChoice(List.of("stay", "drain", "leave"));
      case "purpose" -> reader.readChoice(List.of("found", "inspect", "seal"));
      case "view" -> readFields(VIEW, reader);
      case "report" -> readFields(REPORT, reader);
      case "delta" -> readFields(DELTA, reader);
      case "optional_delta" -> reader.readBoolean() ? readFields(DELTA, reader) : null;
      case "slots" -> readSlots(reader);
      case "admissions" ->
          Stream.generate(() -> readAdmission(reader)).limit(reader.readVarInt()).toList();
      default -> throw new IllegalArgumentException("encoding=" + encoding + " is unknown");
    };
  }

  private static List<Integer> readSlots(WireReader reader) {
    List<Integer> slots = new ArrayList<>();
    int slot = -1;
    for (int count = reader.readVarInt(); count > 0; count--) {
      slot += reader.readVarInt() + 1;
      slots.add(slot);
    }
    return slots;
  }

  private static Map<String, Object> readAdmission(WireReader reader) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("slot", reader.readVarInt());
    long address = reader.readVarLong();
    fields.put("address", LegacyDatagrams.formatAddress(address));
    fields.put("machine_id", address == 0 ? 0 : reader.readInt());
    fields.put("join_id", reader.readInt());
    return fields;
  }
}
