package io.kinetra.cli;

import io.kinetra.config.BadInputException;
import io.kinetra.core.config.Units;
import java.time.Duration;

/** Parses the durations on a command line. */
public final class Durations {
  private Durations() {}

  /** Returns the positive duration in {@code text}, or throws {@link BadInputException}. */
  public static Duration parseOption(String optionName, String text) {
    long nanos;
    try {
      nanos = Units.parseDurationNanos(text);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(optionName + ": " + e.getMessage(), e);
    }
    if (nanos <= 0) {
      throw new BadInputException(optionName + ": value '" + text + "' must be positive");
    }
    return Duration.ofNanos(nanos);
  }
}
