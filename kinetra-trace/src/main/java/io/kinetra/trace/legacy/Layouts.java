package io.kinetra.trace.legacy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Decodes messages by a table of layouts. The key {@code CHANNEL.CODE} holds a message's type and
 * its fields, and any other key the fields of a structure. A field is {@code name:encoding}. The
 * name {@code _} discards the value, and an empty name inlines a structure.
 *
 * <p>An encoding is a scalar, a structure, the choices {@code a|b|c} of one byte, or another
 * encoding with a suffix: {@code ?} after a flag, {@code []} after a count, {@code *} up to the
 * end.
 */
final class Layouts {
  private final Map<String, List<String>> layouts = new TreeMap<>();
  private final BiFunction<String, WireReader, Object> customReader;

  /**
   * Loads {@code resourceName}; {@code customReader} reads the encodings that it does not define.
   */
  Layouts(String resourceName, BiFunction<String, WireReader, Object> customReader) {
    this.customReader = customReader;
    Properties table = new Properties();
    try (InputStream input = Layouts.class.getResourceAsStream(resourceName)) {
      table.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (String key : table.stringPropertyNames()) {
      layouts.put(key, LegacyDatagrams.splitWords(table.getProperty(key)));
    }
  }

  /** Returns the type and the fields of the message that follows the type byte {@code code}. */
  Map<String, Object> readMessage(String channel, int code, WireReader reader) {
    List<String> layout = layouts.get(channel + "." + code);
    if (layout == null) {
      throw new MalformedMessageException("type=" + code + " is not a " + channel + " message");
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("type", layout.get(0));
    return readFields(layout.subList(1, layout.size()), reader, fields);
  }

  Map<String, Object> readStructure(String name, WireReader reader) {
    return readFields(
        Objects.requireNonNull(layouts.get(name), name), reader, new LinkedHashMap<>());
  }

  /** Reads values of {@code encoding} up to the end of {@code reader}. */
  List<Object> readRemaining(String encoding, WireReader reader) {
    List<Object> values = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      values.add(readValue(encoding, reader));
    }
    return values;
  }

  private Map<String, Object> readFields(
      List<String> layout, WireReader reader, Map<String, Object> fields) {
    for (String field : layout) {
      if (field.endsWith("?") && !reader.readBoolean()) {
        continue;
      }
      String name = field.substring(0, field.indexOf(':'));
      Object value = readValue(field.substring(name.length() + 1).replace("?", ""), reader);
      if (name.isEmpty()) {
        ((Map<?, ?>) value).forEach((key, inner) -> fields.put((String) key, inner));
      } else if (!name.equals("_")) {
        fields.put(name, value);
      }
    }
    return fields;
  }

  private Object readValue(String encoding, WireReader reader) {
    if (encoding.endsWith("*")) {
      return readRemaining(encoding.replace("*", ""), reader);
    } else if (encoding.endsWith("[]")) {
      return Stream.generate(() -> readValue(encoding.replace("[]", ""), reader))
          .limit(reader.readVarInt())
          .toList();
    } else if (encoding.contains("|")) {
      return reader.readChoice(List.of(encoding.split("\\|")));
    }
    return switch (encoding) {
      case "byte" -> reader.readUnsignedByte();
      case "int" -> reader.readVarInt();
      case "long" -> reader.readVarLong();
      case "signed" -> reader.readSignedVarLong();
      case "int32" -> reader.readInt();
      case "flag" -> reader.readBoolean();
      case "id" -> Long.toHexString(reader.readLong());
      case "string" -> reader.readString();
      case "bytes" -> reader.readBytes().length + " bytes";
      case "remaining" -> reader.getRemaining();
      case "name" -> readName(reader);
      case "slot" -> reader.readVarInt() - 1;
      case "slots" -> readSlots(reader);
      default ->
          layouts.containsKey(encoding)
              ? readStructure(encoding, reader)
              : customReader.apply(encoding, reader);
    };
  }

  /** Reads a kind id (int32), a length (uint8) and the name's UTF-8 bytes. */
  static String readName(WireReader reader) {
    reader.skip(Integer.BYTES);
    return new String(reader.readRawBytes(reader.readUnsignedByte()), StandardCharsets.UTF_8);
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
}
