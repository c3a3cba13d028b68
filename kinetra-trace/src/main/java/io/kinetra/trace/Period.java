package io.kinetra.trace;

import io.kinetra.config.BadInputException;
import io.kinetra.core.config.Units;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * The options {@code --from} and {@code --to}. Each is absent, a duration from the start, or an ISO
 * 8601 time with its offset. Every method throws {@link BadInputException} for an invalid one.
 */
public record Period(@Nullable String from, @Nullable String to) {
  /** No limit on either side. */
  public static final Period WHOLE = new Period(null, null);

  /** Keeps all arithmetic on nanoseconds far from overflow. */
  private static final Duration MAX_DISTANCE = Duration.ofDays(100 * 365);

  public boolean isWhole() {
    return from == null && to == null;
  }

  /**
   * Returns the first run time, or {@code Long.MIN_VALUE}; a simulated run has no {@code clock}.
   */
  public long resolveFrom(@Nullable WallClock clock) {
    long fromNanos = from == null ? Long.MIN_VALUE : parseTime("--from", from, clock);
    if (fromNanos > resolveTo(clock)) {
      throw new BadInputException("--from=" + from + " must not be after --to=" + to);
    }
    return fromNanos;
  }

  /** Returns the last run time, or {@code Long.MAX_VALUE}. */
  public long resolveTo(@Nullable WallClock clock) {
    return to == null ? Long.MAX_VALUE : parseTime("--to", to, clock);
  }

  /** Returns whether {@code text} begins with a date, and so is no duration. */
  public static boolean isClockTime(String text) {
    return text.strip().matches("\\d{4}-\\d.*");
  }

  /** Returns the run time that {@code text}, the value of the option {@code name}, stands for. */
  public static long parseTime(String name, String text, @Nullable WallClock clock) {
    String prefix = name + "=" + text;
    try {
      if (!isClockTime(text)) {
        long nanos = Units.parseDurationNanos(text.strip());
        if (nanos < 0 || nanos > MAX_DISTANCE.toNanos()) {
          throw new BadInputException(prefix + " must be between 0s and 100 years");
        }
        return nanos;
      } else if (clock == null) {
        throw new BadInputException(
            prefix
                + " is a clock time, which a simulated run does not have; give a duration such as 90s");
      }
      Duration distance =
          Duration.between(
              clock.origin(),
              OffsetDateTime.parse(text.strip().replaceFirst(" ", "T")).toInstant());
      if (distance.abs().compareTo(MAX_DISTANCE) > 0) {
        throw new BadInputException(prefix + " must be within 100 years of " + clock.format(0));
      }
      return distance.toNanos();
    } catch (DateTimeParseException | IllegalArgumentException e) {
      throw new BadInputException(
          prefix
              + " must be a duration such as 90s, or an ISO 8601 time with its offset such as 2027-01-08T14:02:00Z",
          e);
    }
  }
}
