package io.kinetra.trace.datagram;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.ControlMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Decodes control datagrams for traces. A message's fields are its record's components. */
final class ControlMessageDescriber {
  private ControlMessageDescriber() {}

  /**
   * Appends the fields of the message that follows the datagram header.
   *
   * @throws io.kinetra.core.codec.MalformedMessageException if the message is malformed
   */
  static void describeMessages(WireReader reader, List<Map<String, Object>> messages) {
    ControlMessage message = ControlMessage.read(reader);
    Map<String, Object> fields = new LinkedHashMap<>();

    fields.put("type", describeValue("type", message.getType()));
    fields.putAll(describeRecord(message));
    messages.add(fields);
  }

  private static Map<String, Object> describeRecord(Object record) {
    Map<String, Object> fields = RecordComponents.getValues(record);
    fields.replaceAll(ControlMessageDescriber::describeValue);
    return fields;
  }

  private static Object describeValue(String name, Object value) {
    if (value instanceof NodeAddress address) {
      return address.toString();
    } else if (value instanceof MemberProfile) {
      return value; // Exports have always named its fields in camel case.
    } else if (value instanceof Record) {
      return describeRecord(value);
    } else if (value instanceof Enum<?> constant) {
      return constant.name().toLowerCase(Locale.ROOT);
    } else if (value instanceof byte[] bytes) {
      return bytes.length + " bytes";
    } else if (value instanceof List<?> list) {
      return list.stream().map(element -> describeValue(name, element)).toList();
    } else if (value instanceof Long number && name.matches("(.*_)?(id|hash|nonce)")) {
      return Long.toHexString(number);
    }
    return value;
  }
}
