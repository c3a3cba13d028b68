package io.kinetra.verify.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.verify.report.OwnerSample.Interval;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnerSampleTest {
  private static final long CLOCK_ERROR_NANOS = 5;

  @ParameterizedTest
  @CsvSource({
    "7, 3, 190, ''",
    "8, 3, 150, ''",
    "7, 3, 189, at the same time",
    "7, 1, 300, no higher token"
  })
  void comparesTheActivationsOfOneName(long nameId, long token, long startNanos, String expected) {
    List<Violation> violations =
        OwnerSample.findViolations(
            List.of(
                new OwnerSample(
                    CLOCK_ERROR_NANOS, List.of(new Interval(nameId, 1, token, startNanos, 400))),
                new OwnerSample(CLOCK_ERROR_NANOS, List.of(new Interval(7, 0, 2, 100, 200)))));

    assertThat(violations)
        .hasSize(expected.isEmpty() ? 0 : 1)
        .allMatch(violation -> violation.message().contains(expected));
  }
}
