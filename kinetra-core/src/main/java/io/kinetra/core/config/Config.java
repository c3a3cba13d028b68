package io.kinetra.core.config;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** An immutable set of validated settings. Components read their keys once, at construction. */
public final class Config {
  /** The configuration in which every key has its default value. */
  public static final Config DEFAULT = new Config(new TreeMap<>());

  /**
   * Keys of earlier releases that have no effect, so that stored files which set them still open.
   */
  public static final List<String> REMOVED_KEY_NAMES = List.of("routing.forwarding");

  private final SortedMap<String, String> overrides;

  private Config(SortedMap<String, String> overrides) {
    this.overrides = overrides;
  }

  /** Returns a copy with {@code key} set; the exception's message names the accepted values. */
  public Config with(ConfigKey<?> key, String text) {
    Object unused = key.parser().apply(text);
    SortedMap<String, String> copy = new TreeMap<>(overrides);
    copy.put(key.name(), text);
    return new Config(copy);
  }

  /** Returns a copy with the key of {@code knownKeys} that is called {@code name} set. */
  public Config with(List<ConfigKey<?>> knownKeys, String name, String text) {
    for (ConfigKey<?> key : knownKeys) {
      if (key.name().equalsIgnoreCase(name)) {
        return with(key, text);
      }
    }
    if (REMOVED_KEY_NAMES.stream().anyMatch(name::equalsIgnoreCase)) {
      return this;
    }
    throw new IllegalArgumentException(
        "unknown configuration key '"
            + name
            + "'; accepted keys: "
            + knownKeys.stream().map(ConfigKey::name).sorted().collect(Collectors.joining(", ")));
  }

  public <T> T get(ConfigKey<T> key) {
    return key.parser().apply(overrides.getOrDefault(key.name(), key.defaultText()));
  }

  /** Returns the value of {@code key} if it was set, and otherwise {@code derivedValue}. */
  public <T> T getOrElse(ConfigKey<T> key, T derivedValue) {
    return overrides.containsKey(key.name()) ? get(key) : derivedValue;
  }

  /** Returns the keys that were set, with their text. */
  public SortedMap<String, String> getOverrides() {
    return Collections.unmodifiableSortedMap(overrides);
  }
}
