package io.kinetra.replay.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.core.actor.ActorFields;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.net.URI;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows the application's objects by their fields. It calls none of their methods but those of
 * collections, so showing a value cannot change it, and it stops at a size that a person can read.
 */
final class ValueText {
  private static final Set<Class<?>> COMPLETE_TEXT_TYPES =
      Set.of(
          Boolean.class,
          Character.class,
          UUID.class,
          BitSet.class,
          URI.class,
          Locale.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class);

  private static final int MAX_DEPTH = 10;
  private static final int MAX_FIELD_COUNT = 2_000;
  private static final int MAX_TEXT_LENGTH = 400;
  private static final String ELLIPSIS = "...";

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return ActorFields.listInstanceFields(type);
        }
      };

  private ValueText() {}

  /** Returns text such as {@code Steer(player="alice", x=1)}. */
  static String format(@Nullable Object value) {
    StringBuilder text = new StringBuilder();
    append(text, value, 0, MAX_TEXT_LENGTH);
    return text.length() > MAX_TEXT_LENGTH
        ? text.substring(0, MAX_TEXT_LENGTH) + ELLIPSIS
        : text.toString();
  }

  /** Ends a text that is cut with a hash of all of it, so that different values look different. */
  static String formatField(@Nullable Object value) {
    String text = format(value);
    return text.length() > MAX_TEXT_LENGTH
        ? text + formatHash(formatScalar(value).hashCode())
        : text;
  }

  private static String formatHash(int hash) {
    return " (hash " + HexFormat.of().toHexDigits(hash) + ")";
  }

  static String extendPath(String path, String key) {
    return path + (path.isEmpty() || key.startsWith("[") ? "" : ".") + key;
  }

  /** Returns a name that all maps share, as do all sets and all other collections. */
  static String getTypeName(@Nullable Object value) {
    if (value == null) {
      return "null";
    }
    return Stream.<Class<?>>of(Map.class, Set.class, Collection.class)
        .filter(type -> type.isInstance(value))
        .findFirst()
        .orElse(value.getClass())
        .getName();
  }

  /**
   * Returns whether {@link #formatScalar} shows the content of {@code scalar}, and not its
   * identity.
   */
  static boolean hasReadableContent(@Nullable Object scalar) {
    return scalar == null
        || scalar instanceof CharSequence
        || scalar instanceof Enum
        || scalar instanceof ActorRef
        || (scalar instanceof Number && scalar.getClass().getModule().isNamed())
        || scalar.getClass().getPackageName().equals("java.time")
        || COMPLETE_TEXT_TYPES.contains(scalar.getClass());
  }

  /**
   * Like {@link #listChildren}, but complete. The whole content of a key or a set's element names
   * it.
   */
  static @Nullable Map<String, @Nullable Object> listAllChildren(@Nullable Object value) {
    Map<String, @Nullable Object> children = new LinkedHashMap<>();
    if (value instanceof Map<?, ?> map) {
      map.forEach((key, child) -> addKeyedChild(children, key, child));
    } else if (value instanceof Set<?> set) {
      set.forEach(element -> addKeyedChild(children, element, element));
    } else {
      return listChildren(value, Integer.MAX_VALUE);
    }
    return children;
  }

  /** Keys with the same text are numbered, so that none hides another's value. */
  private static void addKeyedChild(
      Map<String, @Nullable Object> children, @Nullable Object key, @Nullable Object child) {
    StringBuilder text = new StringBuilder("[");
    append(text, key, 0, Integer.MAX_VALUE);
    String name = text + "]";
    children.put(children.containsKey(name) ? name + "#" + children.size() : name, child);
  }

  /** Returns the text of each scalar in {@code value} by its path, such as {@code players[0].x}. */
  static Map<String, String> flatten(@Nullable Object value) {
    Map<String, String> fields = new LinkedHashMap<>();
    addFields(fields, "", value, Collections.newSetFromMap(new IdentityHashMap<>()));
    return fields;
  }

  private static void append(StringBuilder text, @Nullable Object value, int depth, int maxLength) {
    Map<String, @Nullable Object> children = listChildren(value, maxLength);
    if (value == null || children == null) {
      text.append(formatScalar(value));
      return;
    }
    boolean isContainer =
        value instanceof Collection || value instanceof Map || value.getClass().isArray();
    text.append(isContainer ? "[" : value.getClass().getSimpleName() + "(");
    String separator = "";
    for (Map.Entry<String, @Nullable Object> child : children.entrySet()) {
      if (text.length() > maxLength || depth == MAX_DEPTH) {
        text.append(ELLIPSIS);
        break;
      }
      String key = child.getKey();
      text.append(separator)
          .append(
              value instanceof Map
                  ? key.substring(1, key.length() - 1) + "="
                  : isContainer ? "" : key + "=");
      append(text, child.getValue(), depth + 1, maxLength);
      separator = ", ";
    }
    text.append(isContainer ? "]" : ")");
  }

  private static void addFields(
      Map<String, String> fields, String path, @Nullable Object value, Set<Object> ancestors) {
    Map<String, @Nullable Object> children = listChildren(value, MAX_FIELD_COUNT);
    if (fields.size() >= MAX_FIELD_COUNT) {
      fields.put(ELLIPSIS, "further fields are not shown");
    } else if (value == null || children == null || children.isEmpty()) {
      fields.put(path, formatField(value));
    } else if (ancestors.size() == MAX_DEPTH || !ancestors.add(value)) {
      fields.put(path, ELLIPSIS);
    } else {
      children.forEach((key, child) -> addFields(fields, extendPath(path, key), child, ancestors));
      ancestors.remove(value);
    }
  }

  /**
   * Returns the elements by {@code [index]} or {@code [key]}, the fields by name, or null for a
   * scalar.
   */
  private static @Nullable Map<String, @Nullable Object> listChildren(
      @Nullable Object value, int maxCount) {
    if (value == null
        || value instanceof Number
        || value instanceof CharSequence
        || value instanceof Enum
        || value instanceof byte[]) {
      return null;
    }
    Map<String, @Nullable Object> children = new LinkedHashMap<>();
    if (value instanceof Map<?, ?> map) {
      map.entrySet().stream()
          .limit(maxCount)
          .forEach(entry -> children.put("[" + format(entry.getKey()) + "]", entry.getValue()));
    } else if (value instanceof Collection<?> collection) {
      collection.stream()
          .limit(maxCount)
          .forEach(element -> children.put("[" + children.size() + "]", element));
    } else if (value.getClass().isArray()) {
      IntStream.range(0, Math.min(maxCount, Array.getLength(value)))
          .forEach(i -> children.put("[" + i + "]", Array.get(value, i)));
    } else if (value instanceof Optional<?> optional) {
      optional.ifPresent(content -> children.put("value", content));
    } else if (isOpaque(value)) {
      return null;
    } else {
      FIELDS
          .get(value.getClass())
          .forEach(field -> children.put(field.getName(), ActorFields.readField(field, value)));
    }
    return children;
  }

  /** Lambdas and the runtime's own objects lead to the whole node, and the JDK's are closed. */
  private static boolean isOpaque(Object value) {
    Class<?> type = value.getClass();
    return type.isHidden()
        || value instanceof ActorRef
        || value instanceof ActorKind
        || type.getModule().isNamed()
        || (Stream.of("core.", "api.", "store.")
                .anyMatch(layer -> type.getName().startsWith("io.kinetra." + layer))
            && !type.isRecord());
  }

  static String formatScalar(@Nullable Object value) {
    if (value instanceof CharSequence text) {
      return "\"" + text + "\"";
    } else if (value instanceof byte[] bytes) {
      int shownLength = Math.min(bytes.length, MAX_TEXT_LENGTH / 8);
      return bytes.length
          + " bytes "
          + HexFormat.of().formatHex(bytes, 0, shownLength)
          + (shownLength < bytes.length ? ELLIPSIS + formatHash(Arrays.hashCode(bytes)) : "");
    } else if (value instanceof Enum<?> constant) {
      return constant.name();
    }
    boolean hasText =
        value == null
            || value instanceof ActorRef
            || (value.getClass().getModule().isNamed() && !value.getClass().isHidden());
    return hasText
        ? String.valueOf(value)
        : "<"
            + Objects.requireNonNull(value)
                .getClass()
                .getSimpleName()
                .replaceFirst("\\$\\$Lambda.*", " lambda")
            + ">";
  }
}
