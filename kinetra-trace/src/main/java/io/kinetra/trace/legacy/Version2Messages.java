package io.kinetra.trace.legacy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.NodeAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The messages of wire versions 2 and 3, and the encodings that their table cannot express. */
final class Version2Messages {
  private static final Layouts LAYOUTS =
      new Layouts("wire-2.properties", Version2Messages::readCustomValue);
  private static final List<String> RELAYABLE_TYPES = List.of("renewal", "renewal_ack", "poll");
  private static final int FIRST_RELAYABLE_CODE = 65;
  private static final int TIMESTAMP_SHIFT = 20;
  private static final int ATTEMPT_SHIFT = 5;
  private static final int TIMEOUT_FLAG = 1;

  private Version2Messages() {}

  static Map<String, Object> describeControlMessage(WireReader reader) {
    return LAYOUTS.readMessage("control", reader.readUnsignedByte(), reader);
  }

  static void describeDataMessage(WireReader reader, Map<String, Object> fields) {
    fields.putAll(LAYOUTS.readMessage("data", reader.readUnsignedByte(), reader));
    fields.putIfAbsent("payload_size", 0);
  }

  private static Object readCustomValue(String encoding, WireReader reader) {
    return switch (encoding) {
      case "time" -> reader.readVarLong() << TIMESTAMP_SHIFT;
      case "nonce" -> Long.toHexString(reader.readVarLong());
      case "address" -> NodeAddress.read(reader).toString();
      case "entry" -> readEntry(reader);
      case "round" -> readRound(reader);
      case "relayable" -> readRelayable(reader);
      case "delta" -> readReordered("stored_delta", "wire_version", reader);
      case "admission" -> readAdmission(reader);
      case "profile" ->
          readReordered(
              "stored_profile",
              "applicationVersion roles gatewayUrl minWireVersion maxWireVersion encodedLength",
              reader);
      case "attempt" -> readAttempt(reader);
      case "migration_size" -> readMigrationSize(reader);
      case "shard_count" -> LAYOUTS.readRemaining("shard", reader).size();
      default -> throw new IllegalArgumentException("encoding=" + encoding + " is unknown");
    };
  }

  private static Map<String, Object> readEntry(WireReader reader) {
    Map<String, Object> fields = LAYOUTS.readStructure("incarnation", reader);
    boolean isAccused = Objects.equals(fields.get("is_accused"), true);
    fields.put("first_reporter", isAccused ? reader.readVarInt() - 1 : -1);
    fields.put("second_reporter", isAccused ? reader.readVarInt() - 1 : -1);
    return fields;
  }

  private static Map<String, Object> readRound(WireReader reader) {
    Map<String, Object> fields = new LinkedHashMap<>();
    long round = reader.readVarLong();
    fields.put("round", round);
    fields.put("digest", round == 0 ? 0 : reader.readInt());
    return fields;
  }

  private static Map<String, Object> readRelayable(WireReader reader) {
    int code = reader.readUnsignedByte();
    int index = code - FIRST_RELAYABLE_CODE;
    if (index < 0 || index >= RELAYABLE_TYPES.size()) {
      throw new MalformedMessageException("type=" + code + " cannot be relayed");
    }
    return LAYOUTS.readStructure(RELAYABLE_TYPES.get(index), reader);
  }

  /** Reads a structure whose fields {@code lastNames} are exported after the others. */
  private static Map<String, Object> readReordered(
      String structure, String lastNames, WireReader reader) {
    Map<String, Object> fields = LAYOUTS.readStructure(structure, reader);
    LegacyDatagrams.splitWords(lastNames).forEach(name -> fields.put(name, fields.remove(name)));
    return fields;
  }

  private static Map<String, Object> readAdmission(WireReader reader) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("slot", reader.readVarInt());
    NodeAddress address = NodeAddress.read(reader);
    fields.put("address", address.toString());
    fields.put("machine_id", address.isNone() ? 0 : reader.readInt());
    fields.put("member_id", Long.toHexString(address.isNone() ? 0 : reader.readLong()));
    fields.put("join_id", reader.readInt());
    fields.put("profile_index", reader.readVarInt());
    return fields;
  }

  /** Also skips the first id of a retry, and a timeout. */
  private static int readAttempt(WireReader reader) {
    int bits = reader.readVarInt();
    int attempt = bits >>> ATTEMPT_SHIFT;
    for (int count = Integer.signum(attempt) + (bits & TIMEOUT_FLAG); count > 0; count--) {
      reader.readVarLong();
    }
    return attempt;
  }

  /** Returns the length of the state and of the messages, without the watermarks between them. */
  private static int readMigrationSize(WireReader reader) {
    int stateLength = reader.readBoolean() ? reader.readBytes().length : 0;
    reader.skip(reader.readVarInt());
    return stateLength + reader.getRemaining();
  }
}
