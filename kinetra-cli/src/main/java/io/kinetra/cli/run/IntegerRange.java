package io.kinetra.cli.run;

import io.kinetra.config.BadInputException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of an option of the form {@code A..B} or {@code A}; both bounds are included. */
record IntegerRange(long first, long last) {
  private static final Pattern FORM =
      Pattern.compile("(\\d{1,18})(?:\\s*(?:\\.\\.|-)\\s*(\\d{1,18}))?");

  static IntegerRange parse(String optionName, String text, long min, long max) {
    Matcher matcher = FORM.matcher(text.strip().replace("_", ""));
    if (matcher.matches()) {
      long first = Long.parseLong(matcher.group(1));
      long last = matcher.group(2) == null ? first : Long.parseLong(matcher.group(2));
      if (min <= first && first <= last && last <= max) {
        return new IntegerRange(first, last);
      }
    }
    throw new BadInputException(
        optionName
            + ": value '"
            + text
            + "' must be an ascending range A..B within "
            + min
            + ".."
            + max);
  }
}
