package io.kinetra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthWatchTest {
  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 1, true", "2, 2, false", "2, 4, true", "900, 4, true"})
  void toleratesAFewExceptionsOnlyIfAMemberHadSomeBefore(
      int earlierCount, int count, boolean isUnhealthy) {
    HealthWatch watch =
        new HealthWatch(
            null, List.of(createStatus(0), createStatus(0), createStatus(earlierCount)));

    assertThat(watch.findProblem(createStatus(count)).isPresent()).isEqualTo(isUnhealthy);
  }

  @ParameterizedTest
  @CsvSource({"onReminder, 3, false", "onReminder, 4, true", "onMessage, 1, true"})
  void toleratesAFewActorsThatRepeatAnExceptionOfThePreviousRelease(
      String origin, int subjectCount, boolean isUnhealthy) {
    HealthWatch watch =
        new HealthWatch(
            null, List.of(createStatus(0), createStatus(0), createStatus(2, "onReminder", 1)));

    assertThat(watch.findProblem(createStatus(50, origin, subjectCount)).isPresent())
        .isEqualTo(isUnhealthy);
  }

  private static JsonNode createStatus(int exceptionCount, String origin, int subjectCount) {
    JsonNode status = createStatus(exceptionCount);
    status
        .withObjectProperty("failures")
        .put("exception_subject_count", subjectCount)
        .putArray("exception_origins")
        .add(origin);
    return status;
  }

  private static JsonNode createStatus(int exceptionCount) {
    ObjectNode status = JsonNodeFactory.instance.objectNode();
    status.putObject("failures").put("exception_count", exceptionCount);
    status.putObject("data").put("handled_count", 1_000);
    return status;
  }
}
