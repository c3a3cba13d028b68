package io.kinetra.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressReporterTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long REQUEST_TIMEOUT_NANOS = 800 * MILLISECOND;

  @Test
  void reportsEverySecondWhileIdleOrBusyWithShortTurns() {
    assertThat(countReports(1_000, 1_000)).isEqualTo(10);
    assertThat(countReports(0, 50)).isEqualTo(10);
  }

  @Test
  void reportsDespiteAnOccasionalLongTurn() {
    assertThat(countReports(0, 400, 150, 150, 150, 150)).isEqualTo(10);
  }

  @Test
  void reportsNothingDespiteAnOccasionalShortTurn() {
    assertThat(countReports(0, 400, 30, 400, 10)).isZero();
  }

  @ParameterizedTest(name = "timeoutMillis={0} turnMillis={1}")
  @CsvSource({"2000, 999, true", "2000, 1000, false", "6000, 2900, true", "100, 399, true"})
  void toleratesTurnsOfHalfTheRequestTimeout(int timeoutMillis, int turnMillis, boolean expected) {
    ProgressReporter reporter = new ProgressReporter(0, timeoutMillis * MILLISECOND);
    reporter.recordPoll(0, 0, false);
    boolean hasReported = false;
    for (int index = 1; index <= 4; index++) {
      hasReported |= reporter.recordPoll(index * turnMillis * MILLISECOND, 0, false);
    }

    assertThat(hasReported).isEqualTo(expected);
  }

  @Test
  void reportsNothingWhileInputIsTooOldToBeAnswered() {
    assertThat(
            new ProgressReporter(0, REQUEST_TIMEOUT_NANOS)
                .recordPoll(0, 1_000 * MILLISECOND, false))
        .isTrue();
    assertThat(
            new ProgressReporter(0, REQUEST_TIMEOUT_NANOS)
                .recordPoll(0, 2_000 * MILLISECOND, false))
        .isFalse();
  }

  @ParameterizedTest(name = "datagramCount={0} isClosed={1} delayMillis={2} excusedMillis={3}")
  @CsvSource({
    "100, true, 600, 0, false",
    "100, false, 600, 0, true",
    "5000, true, 600, 0, true",
    "100, true, 100, 0, true",
    "100, true, 600, 500, true"
  })
  void reportsNothingWhileItStaysBehindOnFewDatagramsAndAdmitsNoRequests(
      int datagramCount, boolean isClosed, int delayMillis, int excusedMillis, boolean expected) {
    ProgressReporter reporter = new ProgressReporter(0, REQUEST_TIMEOUT_NANOS);
    reporter.recordInput(datagramCount, isClosed);
    reporter.recordExcusedTime(excusedMillis * MILLISECOND);

    assertThat(reporter.recordPoll(0, delayMillis * MILLISECOND, false)).isEqualTo(expected);
  }

  @Test
  void toleratesLongerTurnsOfAMemberThatServesNothingYet() {
    ProgressReporter reporter = new ProgressReporter(0, REQUEST_TIMEOUT_NANOS);
    assertThat(reporter.recordPoll(0, 0, true)).isTrue();
    assertThat(reporter.recordPoll(600 * MILLISECOND, 0, true)).as("too early").isFalse();

    assertThat(reporter.recordPoll(1_200 * MILLISECOND, 0, true)).isTrue();
    assertThat(reporter.recordPoll(3_000 * MILLISECOND, 0, true)).isFalse();
    assertThat(reporter.getTurnNanos()).isEqualTo(600 * MILLISECOND);
  }

  /** Polls for 10 s at the repeating {@code gapMillis}, of which the loop may sleep a part. */
  private static int countReports(int sleepMillis, int... gapMillis) {
    ProgressReporter reporter = new ProgressReporter(0, REQUEST_TIMEOUT_NANOS);
    assertThat(reporter.recordPoll(0, 0, false)).isTrue();
    int reportCount = 0;
    long nowNanos = 0;
    for (int i = 0; nowNanos < 10_000 * MILLISECOND; i++) {
      reporter.recordSleep(nowNanos + sleepMillis * MILLISECOND);
      nowNanos += gapMillis[i % gapMillis.length] * MILLISECOND;
      reportCount += reporter.recordPoll(nowNanos, 0, false) ? 1 : 0;
    }
    return reportCount;
  }
}
