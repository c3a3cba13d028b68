package io.kinetra.trace.legacy;

import io.kinetra.core.codec.WireReader;
import java.util.LinkedHashMap;
import java.util.Map;

/** The control channel of wire version 1. */
final class ControlMessages {
  /** Lower type bytes belong to {@link MembershipMessages}. */
  private static final int FIRST_CODE = 64;

  private static final int TIMESTAMP_SHIFT = 10;
  private static final Layouts LAYOUTS =
      new Layouts("wire-1.properties", ControlMessages::readCustomValue);

  private ControlMessages() {}

  static Map<String, Object> describeMessage(WireReader reader) {
    int code = reader.readUnsignedByte();
    return code < FIRST_CODE
        ? MembershipMessages.describeMessage(code, reader)
        : LAYOUTS.readMessage("control", code, reader);
  }

  private static Object readCustomValue(String encoding, WireReader reader) {
    return switch (encoding) {
      case "time" -> reader.readVarLong() << TIMESTAMP_SHIFT;
      case "address" -> LegacyDatagrams.formatAddress(reader.readVarLong());
      case "admission" -> readAdmission(reader);
      default -> throw new IllegalArgumentException("encoding=" + encoding + " is unknown");
    };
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
