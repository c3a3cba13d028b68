package io.kinetra.core.config;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Parses quantities such as {@code 1.5s}, {@code 512 KiB} and {@code 1Gbit}, in any letter case.
 */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("([+-]?\\d{1,19}(?:\\.\\d{1,9})?)\\s*(\\S*)");

  private record Unit(long factor, List<String> spellings) {
    Unit(long factor, String... spellings) {
      this(factor, List.of(spellings));
    }
  }

  private static final List<Unit> DURATIONS =
      List.of(
          new Unit(1, "ns"),
          new Unit(1_000, "us", "\u00b5s", "\u03bcs"),
          new Unit(1_000_000, "ms", "msec", "millis", "milliseconds"),
          new Unit(1_000_000_000, "s", "sec", "secs", "second", "seconds"),
          new Unit(60_000_000_000L, "m", "min", "mins", "minute", "minutes"),
          new Unit(3_600_000_000_000L, "h", "hr", "hour", "hours"));
  private static final List<Unit> SIZES =
      List.of(
          new Unit(1, "B", "byte", "bytes", ""),
          new Unit(1_000, "kB"),
          new Unit(1 << 10, "KiB"),
          new Unit(1_000_000, "MB"),
          new Unit(1 << 20, "MiB"),
          new Unit(1_000_000_000, "GB"),
          new Unit(1 << 30, "GiB"));
  private static final List<Unit> BIT_RATES =
      List.of(
          new Unit(1, "bit", "bit/s", "bps"),
          new Unit(1_000, "kbit", "kbit/s", "kbps"),
          new Unit(1_000_000, "Mbit", "Mbit/s", "Mbps"),
          new Unit(1_000_000_000, "Gbit", "Gbit/s", "Gbps"));

  private Units() {}

  public static long parseDurationNanos(String text) {
    return text.strip().equals("0") ? 0 : parseQuantity(text, DURATIONS);
  }

  public static long parseSizeBytes(String text) {
    return parseQuantity(text, SIZES);
  }

  public static long parseBitsPerSecond(String text) {
    return parseQuantity(text, BIT_RATES);
  }

  public static int parseInteger(String text) {
    try {
      return Integer.parseInt(text.strip().replace("_", ""));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("value '" + text + "' must be a 32-bit integer", e);
    }
  }

  private static long parseQuantity(String text, List<Unit> units) {
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (matcher.matches()) {
      for (Unit unit : units) {
        if (unit.spellings().stream().anyMatch(matcher.group(2)::equalsIgnoreCase)) {
          BigDecimal value =
              new BigDecimal(matcher.group(1))
                  .multiply(BigDecimal.valueOf(unit.factor()))
                  .setScale(0, RoundingMode.HALF_UP);
          if (value.toBigInteger().bitLength() > 60) {
            throw new IllegalArgumentException("value '" + text + "' is too large");
          }
          return value.longValueExact();
        }
      }
    }
    throw new IllegalArgumentException(
        "value '"
            + text
            + "' must be a number with one of the units "
            + units.stream()
                .map(unit -> unit.spellings().get(0))
                .collect(Collectors.joining(", ")));
  }
}
