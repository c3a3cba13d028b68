package io.kinetra.verify.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.verify.report.OwnerSample.Interval;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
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
                    CLOCK_ERROR_NANOS,
                    List.of(new Interval(nameId, 1, token, startNanos, 400, 0, false))),
                new OwnerSample(
                    CLOCK_ERROR_NANOS, List.of(new Interval(7, 0, 2, 100, 200, 0, false)))));

    assertThat(violations)
        .hasSize(expected.isEmpty() ? 0 : 1)
        .allMatch(violation -> violation.message().contains(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "190, 0, true, 1",
    "209, 2, false, 1",
    "200, 1, true, 1",
    "190, 2, true, 0",
    "210, 0, false, 0"
  })
  void needsAReleaseWithinTheClockError(
      long startNanos, long predecessorToken, boolean isReleased, int expectedCount) {
    List<OwnerSample> samples =
        List.of(
            new OwnerSample(
                CLOCK_ERROR_NANOS,
                List.of(new Interval(7, 1, 3, startNanos, 400, predecessorToken, false))),
            new OwnerSample(
                CLOCK_ERROR_NANOS, List.of(new Interval(7, 0, 2, 100, 200, 0, isReleased))));

    assertThat(OwnerSample.findUndecidedChecks(samples)).hasSize(expectedCount);
  }

  @Test
  void readsAnIntervalOfAnEarlierRelease() throws IOException {
    assertThat(Report.MAPPER.readValue("[7,0,2,100,200]", Interval.class))
        .isEqualTo(new Interval(7, 0, 2, 100, 200, 0, false));
  }
}
