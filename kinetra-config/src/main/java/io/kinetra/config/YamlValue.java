package io.kinetra.config;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable YAML scalar, list or mapping that knows its origin and dotted key. Keys are in lower
 * case. Scalars stay text until a parser reads them, so YAML's implicit types never alter a value.
 * Every accessor throws {@link BadInputException} if the value has another form.
 */
public final class YamlValue {
  private final String origin;
  private final String key;
  private final @Nullable String text;
  private final @Nullable List<YamlValue> items;
  private final @Nullable Map<String, YamlValue> entries;

  private YamlValue(
      String origin,
      String key,
      @Nullable String text,
      @Nullable List<YamlValue> items,
      @Nullable Map<String, YamlValue> entries) {
    this.origin = origin;
    this.key = key;
    this.text = text;
    this.items = items;
    this.entries = entries;
  }

  static YamlValue ofText(String origin, String key, String text) {
    return new YamlValue(origin, key, text, null, null);
  }

  static YamlValue ofList(String origin, String key, List<YamlValue> items) {
    return new YamlValue(origin, key, null, List.copyOf(items), null);
  }

  static YamlValue ofMapping(String origin, String key, Map<String, YamlValue> entries) {
    return new YamlValue(origin, key, null, null, Collections.unmodifiableMap(entries));
  }

  static String joinKeys(String parent, String child) {
    return parent.isEmpty() ? child : parent + "." + child;
  }

  public boolean isList() {
    return items != null;
  }

  public boolean isMapping() {
    return entries != null;
  }

  /** Returns an exception whose message starts with this value's file, line and key. */
  public BadInputException createError(String message) {
    return new BadInputException(origin + ": " + (key.isEmpty() ? "" : key + ": ") + message);
  }

  public String getText() {
    if (text == null) {
      throw createError("must be a single value, not a " + (isList() ? "list" : "mapping"));
    }
    return text;
  }

  /** Converts a scalar; {@code parser} throws {@link IllegalArgumentException} on a bad value. */
  public <T> T parse(Function<String, T> parser) {
    try {
      return parser.apply(getText());
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the elements of a list; a key without a value is an empty list. */
  public List<YamlValue> getItems() {
    if (items == null && !isBlank()) {
      throw createError("must be a list, such as [a, b]");
    }
    return items == null ? List.of() : items;
  }

  /** Returns a mapping's entries in file order; a key without a value is an empty mapping. */
  public Map<String, YamlValue> getEntries() {
    if (entries == null && !isBlank()) {
      throw createError("must be a mapping, such as {key: value}");
    }
    return entries == null ? new LinkedHashMap<>() : entries;
  }

  /** Returns a mapping's entries with nested mappings replaced by dotted keys. */
  public Map<String, YamlValue> getFlattenedEntries() {
    Map<String, YamlValue> flattened = new LinkedHashMap<>();
    flattenInto(flattened, "");
    return flattened;
  }

  /** Returns this mapping after checking that it has no key outside {@code acceptedKeys}. */
  public YamlValue checkKeys(List<String> acceptedKeys) {
    getEntries()
        .forEach(
            (name, value) -> {
              if (!acceptedKeys.contains(name)) {
                throw value.createError(
                    "unknown key; accepted keys: " + String.join(", ", acceptedKeys));
              }
            });
    return this;
  }

  public @Nullable YamlValue find(String name) {
    return getEntries().get(name);
  }

  public YamlValue getRequired(String name) {
    YamlValue value = find(name);
    if (value == null) {
      throw getOrBlank(name).createError("required key is missing");
    }
    return value;
  }

  /** Returns the entry {@code name}, or a blank value that reads as an empty list or mapping. */
  public YamlValue getOrBlank(String name) {
    YamlValue value = find(name);
    return value != null ? value : ofText(origin, joinKeys(key, name), "");
  }

  /** Converts the scalar entry {@code name}, or returns {@code defaultValue} if it is absent. */
  public <T> T parseOrDefault(String name, Function<String, T> parser, T defaultValue) {
    YamlValue value = find(name);
    return value == null ? defaultValue : value.parse(parser);
  }

  /** Applies this mapping, with dotted or nested keys, on top of {@code base}. */
  public Config readConfig(Config base, List<ConfigKey<?>> knownKeys) {
    Config config = base;
    for (Map.Entry<String, YamlValue> entry : getFlattenedEntries().entrySet()) {
      Config previous = config;
      config = entry.getValue().parse(value -> previous.with(knownKeys, entry.getKey(), value));
    }
    return config;
  }

  /** Returns a copy in which the entry at {@code path} is {@code value}; lists take an index. */
  YamlValue replace(List<String> path, YamlValue value) {
    if (path.isEmpty()) {
      return value;
    }
    String name = path.get(0);
    List<String> rest = path.subList(1, path.size());
    if (items != null) {
      int index = name.matches("\\d{1,9}") ? Integer.parseInt(name) : Integer.MAX_VALUE;
      if (index > items.size()) {
        throw value.createError("index '" + name + "' must be between 0 and " + items.size());
      }
      List<YamlValue> copy = new ArrayList<>(items);
      if (index == items.size()) {
        copy.add(ofText(value.origin, joinKeys(key, name), ""));
      }
      copy.set(index, copy.get(index).replace(rest, value));
      return ofList(origin, key, copy);
    }
    if (entries == null && !isBlank()) {
      throw value.createError(key + " is a single value and has no key '" + name + "'");
    }
    Map<String, YamlValue> copy = new LinkedHashMap<>(getEntries());
    String dottedName = String.join(".", path);
    if (copy.containsKey(dottedName)) {
      copy.put(dottedName, value);
    } else {
      YamlValue blank = ofText(value.origin, joinKeys(key, name), "");
      copy.put(name, copy.getOrDefault(name, blank).replace(rest, value));
    }
    return ofMapping(origin, key, copy);
  }

  private void flattenInto(Map<String, YamlValue> flattened, String prefix) {
    getEntries()
        .forEach(
            (name, value) -> {
              if (value.isMapping()) {
                value.flattenInto(flattened, joinKeys(prefix, name));
              } else if (flattened.put(joinKeys(prefix, name), value) != null) {
                throw value.createError("duplicate key");
              }
            });
  }

  private boolean isBlank() {
    return text != null && text.isEmpty();
  }
}
