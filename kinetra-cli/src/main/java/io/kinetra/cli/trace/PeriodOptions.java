package io.kinetra.cli.trace;

import io.kinetra.trace.Period;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a period of a trace or of recordings. */
public final class PeriodOptions {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      description =
          "The beginning: a duration from the start, such as 90s, or a time such as 2027-01-08T14:02:00Z.")
  @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "The end, in the same forms.")
  @Nullable String to;

  public Period getPeriod() {
    return new Period(from, to);
  }
}
