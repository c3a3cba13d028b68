package io.kinetra.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlarmCheckerTest {
  @ParameterizedTest
  @CsvSource({"true, 1, 0", "true, 2, 1", "false, 1, 1"})
  void acceptsALateRepetitionOnlyByASupersededDuplicate(
      boolean allowsDuplicates, long fencingToken, int expectedViolationCount) {
    AlarmChecker checker = new AlarmChecker(allowsDuplicates);
    List<String> violations = new ArrayList<>();
    Instant dueTime = Instant.ofEpochSecond(1);
    checker.checkReminderTime("r0", dueTime, dueTime, 2, violations::add);
    for (int second = 1; second <= 31; second++) {
      checker.noteAnswer(Instant.ofEpochSecond(second), actorName -> violations::add);
    }

    checker.checkReminderTime(
        "r0", dueTime, Instant.ofEpochSecond(31), fencingToken, violations::add);

    assertThat(violations).hasSize(expectedViolationCount);
  }
}
