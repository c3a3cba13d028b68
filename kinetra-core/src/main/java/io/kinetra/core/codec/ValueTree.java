package io.kinetra.core.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes a value by its schema alone, into the maps, lists and scalars of a JSON document. */
public final class ValueTree {
  private static final int MAX_DEPTH = 256;

  private final Schema schema;
  private final WireReader reader;

  private ValueTree(Schema schema, byte[] bytes) {
    this.schema = schema;
    reader = new WireReader().wrap(bytes);
  }

  /**
   * An enum constant becomes its name, a subtype an object with its name as the only key, and a map
   * whose keys have parts a list of pairs.
   */
  public static @Nullable Object decode(Schema schema, byte[] bytes) {
    return new ValueTree(schema, bytes).readValue(schema.getRoot(), 0);
  }

  /** Returns whether two schemas read different values for a component with the same name. */
  public static boolean hasDifferentComponent(Schema first, Schema second, byte[] bytes) {
    try {
      return hasDifference(decode(first, bytes), decode(second, bytes));
    } catch (MalformedMessageException e) {
      return false;
    }
  }

  private static boolean hasDifference(@Nullable Object first, @Nullable Object second) {
    if (first instanceof Map<?, ?> left && second instanceof Map<?, ?> right) {
      return left.keySet().stream()
          .anyMatch(
              name -> right.containsKey(name) && hasDifference(left.get(name), right.get(name)));
    } else if (first instanceof List<?> left && second instanceof List<?> right) {
      return left.size() != right.size()
          || IntStream.range(0, left.size())
              .anyMatch(index -> hasDifference(left.get(index), right.get(index)));
    } else if (first instanceof Number left && second instanceof Number right) {
      return left.longValue() != right.longValue()
          || Double.compare(left.doubleValue(), right.doubleValue()) != 0;
    }
    return !Objects.deepEquals(first, second);
  }

  private @Nullable Object readValue(Schema.Node node, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedMessageException("the value is nested deeper than " + MAX_DEPTH);
    }
    return switch (node.kind()) {
      case RECORD -> readRecord(node, depth);
      case CHOICE -> {
        Schema.Member alternative = ValueSkipper.readAlternative(node, reader);
        Schema.Node content = schema.getNode(alternative);
        yield content.kind() == Schema.Kind.CONSTANT
            ? alternative.name()
            : Collections.singletonMap(alternative.name(), readValue(content, depth + 1));
      }
      case OPTIONAL ->
          reader.readBoolean() ? readValue(schema.getNode(node.members().get(0)), depth + 1) : null;
      case LIST, SET -> readElements(node, depth);
      case MAP -> convertEntries(readElements(node, depth));
      case ACTOR_REF -> {
        reader.skip(Integer.BYTES);
        reader.readVarLong();
        yield reader.readString();
      }
      default -> readScalar(node.kind());
    };
  }

  private Object readScalar(Schema.Kind kind) {
    Object value =
        ScalarFormat.BUILT_IN.stream()
            .filter(format -> format.kind() == kind)
            .findFirst()
            .orElseThrow()
            .read(reader, 0);
    return value instanceof Number || value instanceof Boolean || value instanceof byte[]
        ? value
        : value.toString();
  }

  private Map<String, @Nullable Object> readRecord(Schema.Node node, int depth) {
    int outerLimit = reader.enter(reader.readInt());
    Map<String, @Nullable Object> components = new LinkedHashMap<>();
    for (Schema.Member member : node.members()) {
      if (reader.getRemaining() > 0) {
        components.put(
            member.name(),
            !member.isNullable() || reader.readBoolean()
                ? readValue(schema.getNode(member), depth + 1)
                : null);
      }
    }
    reader.leave(outerLimit);
    return components;
  }

  /** Returns a map's keys and values in turn. */
  private List<@Nullable Object> readElements(Schema.Node node, int depth) {
    ContainerHeader header = ContainerHeader.read(reader);
    List<@Nullable Object> elements = new ArrayList<>();
    for (int index = 0; index < header.count(); index++) {
      for (Schema.Member member : node.members()) {
        elements.add(
            header.readPresence(reader) ? readValue(schema.getNode(member), depth + 1) : null);
      }
    }
    return elements;
  }

  private static Object convertEntries(List<@Nullable Object> elements) {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    List<Object> pairs = new ArrayList<>();
    for (int index = 0; index < elements.size(); index += 2) {
      Object key = elements.get(index);
      if (key instanceof String || key instanceof Number) {
        map.put(key.toString(), elements.get(index + 1));
      }
      pairs.add(elements.subList(index, index + 2));
    }
    return map.size() == pairs.size() ? map : pairs;
  }
}
