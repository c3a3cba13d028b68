package io.kinetra.cli.support;

import io.kinetra.config.BadInputException;
import io.kinetra.core.config.Units;
import java.time.Duration;

/** Parses the durations on a command line. */
public final class Durations {
  private Durations() {}

  /** Returns the positive duration in {@code text}, or throws {@link BadInputException}. */
  public static Duration parseOption(String optionName, String text) {
    Duration duration = parseOffsetOption(optionName, text);
    if (duration.isZero()) {
      throw new BadInputException(optionName + ": value '" + text + "' must be positive");
    }
    return duration;
  }

  /** Like {@link #parseOption}, but accepts zero. */
  public static Duration parseOffsetOption(String optionName, String text) {
    long nanos;
    try {
      nanos = Units.parseDurationNanos(text);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(optionName + ": " + e.getMessage(), e);
    }
    if (nanos < 0) {
      throw new BadInputException(optionName + ": value '" + text + "' must not be negative");
    }
    return Duration.ofNanos(nanos);
  }
}
