package io.kinetra.scenario;

import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.config.Units;
import java.math.BigDecimal;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parsers for the scalar values of a scenario; their errors name the accepted values. */
final class ValueParsers {
  /** The longest time in a scenario, which keeps every sum of times far from overflow. */
  static final String MAX_TIME = "1000h";

  static final Function<String, Long> TIME = createDurationParser("0s", MAX_TIME);
  static final Function<String, Long> POSITIVE_TIME = createDurationParser("1us", MAX_TIME);
  static final Function<String, Long> NETWORK_DELAY = createDurationParser("0s", "1h");
  static final Function<String, Double> FRACTION = createNumberParser(0, 1);

  private static final long MIN_BITS_PER_SECOND = 1_000;
  private static final long MAX_BITS_PER_SECOND = 10_000_000_000_000L;
  private static final Pattern NUMBER =
      Pattern.compile(
          "([+-]?(?:\\d{1,30}\\.?\\d{0,30}|\\.\\d{1,30})(?:[eE][+-]?\\d{1,3})?)\\s*(%?)");

  private ValueParsers() {}

  static Function<String, Long> createDurationParser(String min, String max) {
    return ConfigKey.ofDuration("", min, min, max, "").parser();
  }

  static Function<String, Long> createSizeParser(String min, String max) {
    return ConfigKey.ofSize("", min, min, max, "").parser();
  }

  static Function<String, Integer> createIntegerParser(int min, int max) {
    return text -> (int) parseInteger(text, min, max);
  }

  static <E extends Enum<E>> Function<String, E> createEnumParser(E anyConstant) {
    return ConfigKey.ofEnum("", anyConstant, "").parser();
  }

  static boolean parseBoolean(String text) {
    return ConfigKey.ofBoolean("", false, "").parser().apply(text);
  }

  /** Accepts a decimal number, and also a percentage if {@code max} is 1. */
  static Function<String, Double> createNumberParser(long min, long max) {
    return text -> {
      BigDecimal value = parseDecimal(text, max == 1);
      if (value == null || !isBetween(value, min, max)) {
        throw new IllegalArgumentException(
            "value '"
                + text
                + "' must be a number between "
                + min
                + " and "
                + max
                + (max == 1 ? ", or a percentage such as 5%" : ""));
      }
      return value.doubleValue();
    };
  }

  static long parseInteger(String text, long min, long max) {
    BigDecimal value = parseDecimal(text, false);
    // "1.000" is refused: it means one thousand in many locales.
    if (value == null
        || value.scale() > 1
        || value.stripTrailingZeros().scale() > 0
        || !isBetween(value, min, max)) {
      throw new IllegalArgumentException(
          "value '" + text + "' must be an integer between " + min + " and " + max);
    }
    return value.longValueExact();
  }

  static long parseBandwidth(String text) {
    long bitsPerSecond = Units.parseBitsPerSecond(text);
    if (bitsPerSecond < MIN_BITS_PER_SECOND || bitsPerSecond > MAX_BITS_PER_SECOND) {
      throw new IllegalArgumentException(
          "value '" + text + "' must be between 1kbit and 10000Gbit");
    }
    return bitsPerSecond;
  }

  private static @Nullable BigDecimal parseDecimal(String text, boolean isPercentageAccepted) {
    Matcher matcher = NUMBER.matcher(text.strip().replace("_", ""));
    if (!matcher.matches() || (!matcher.group(2).isEmpty() && !isPercentageAccepted)) {
      return null;
    }
    BigDecimal value = new BigDecimal(matcher.group(1));
    return matcher.group(2).isEmpty() ? value : value.movePointLeft(2);
  }

  private static boolean isBetween(BigDecimal value, long min, long max) {
    return value.compareTo(BigDecimal.valueOf(min)) >= 0
        && value.compareTo(BigDecimal.valueOf(max)) <= 0;
  }
}
