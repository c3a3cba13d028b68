package io.kinetra.core.config;

import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One configuration setting.
 *
 * @param parser converts text, or throws {@link IllegalArgumentException} naming the accepted
 *     values
 */
public record ConfigKey<T>(
    String name, String defaultText, String description, Function<String, T> parser) {

  /** Defines a duration in nanoseconds between {@code min} and {@code max}. */
  public static ConfigKey<Long> ofDuration(
      String name, String defaultText, String min, String max, String description) {
    return ofRange(name, defaultText, min, max, description, Units::parseDurationNanos);
  }

  /** Defines a size in bytes between {@code min} and {@code max}. */
  public static ConfigKey<Long> ofSize(
      String name, String defaultText, String min, String max, String description) {
    return ofRange(name, defaultText, min, max, description, Units::parseSizeBytes);
  }

  /** Defines an integer between {@code min} and {@code max}. */
  public static ConfigKey<Integer> ofInt(
      String name, int defaultValue, int min, int max, String description) {
    return ofRange(
        name,
        Integer.toString(defaultValue),
        Integer.toString(min),
        Integer.toString(max),
        description,
        Units::parseInteger);
  }

  public static ConfigKey<Boolean> ofBoolean(
      String name, boolean defaultValue, String description) {
    return ofChoice(name, defaultValue, List.of(true, false), description);
  }

  /** Defines a choice among the constants of {@code defaultValue}'s type, in any letter case. */
  public static <E extends Enum<E>> ConfigKey<E> ofEnum(
      String name, E defaultValue, String description) {
    List<E> choices = Stream.of(defaultValue.getDeclaringClass().getEnumConstants()).toList();
    return ofChoice(name, defaultValue, choices, description);
  }

  /** Returns the keys that are public constants of {@code classes}, sorted by name. */
  public static List<ConfigKey<?>> listConstants(Class<?>... classes) {
    return Stream.of(classes)
        .flatMap(type -> Stream.of(type.getFields()))
        .filter(field -> field.getType() == ConfigKey.class)
        .<ConfigKey<?>>map(ConfigKey::readConstant)
        .sorted(Comparator.comparing(ConfigKey::name))
        .toList();
  }

  private static ConfigKey<?> readConstant(Field field) {
    try {
      return (ConfigKey<?>) field.get(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError("field=" + field + " is not accessible", e);
    }
  }

  /** Returns this key with {@code mapper} applied to each parsed value. */
  public <R> ConfigKey<R> mapValue(Function<T, R> mapper) {
    return new ConfigKey<>(name, defaultText, description, parser.andThen(mapper));
  }

  private static <T> ConfigKey<T> ofChoice(
      String name, T defaultValue, List<T> choices, String description) {
    Function<T, String> format = choice -> String.valueOf(choice).toLowerCase(Locale.ROOT);
    return new ConfigKey<>(
        name,
        format.apply(defaultValue),
        description,
        text ->
            choices.stream()
                .filter(choice -> format.apply(choice).equalsIgnoreCase(text.strip()))
                .findFirst()
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "value '"
                                + text
                                + "' must be one of "
                                + choices.stream().map(format).collect(Collectors.joining(", ")))));
  }

  private static <T extends Comparable<T>> ConfigKey<T> ofRange(
      String name,
      String defaultText,
      String min,
      String max,
      String description,
      Function<String, T> parser) {
    T minValue = parser.apply(min);
    T maxValue = parser.apply(max);
    return new ConfigKey<>(
        name,
        defaultText,
        description,
        text -> {
          T value = parser.apply(text);
          if (value.compareTo(minValue) < 0 || value.compareTo(maxValue) > 0) {
            throw new IllegalArgumentException(
                "value '" + text + "' must be between " + min + " and " + max);
          }
          return value;
        });
  }
}
