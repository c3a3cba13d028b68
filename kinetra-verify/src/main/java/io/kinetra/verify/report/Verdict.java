package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/** The result of a checked run. */
public enum Verdict {
  PASS,
  /** A promise is violated. */
  FAIL,
  /** No promise is violated, but the run could not test them. */
  INCONCLUSIVE;

  public static Verdict of(long violationCount, List<String> inconclusiveReasons) {
    if (violationCount > 0) {
      return FAIL;
    }
    return inconclusiveReasons.isEmpty() ? PASS : INCONCLUSIVE;
  }

  @JsonValue
  public String format() {
    return name().toLowerCase(Locale.ROOT);
  }
}
