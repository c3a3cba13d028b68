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

  @ParameterizedTest
  @CsvSource({"onReminder, 3, false", "onReminder, 4, true", "onMessage, 1, true"})
  void toleratesAnExceptionThatOnlyAnEarlierProcessHasSeen(
      String origin, int subjectCount, boolean isUnhealthy) {
    JsonNode before = createStatus(0);
    before.withObjectProperty("failures").putArray("earlier_failures").add("onReminder");
    HealthWatch watch = new HealthWatch(null, List.of(createStatus(0), createStatus(0), before));

    assertThat(watch.findNewProblem(createStatus(50, origin, subjectCount)).isPresent())
        .isEqualTo(isUnhealthy);
  }

  @ParameterizedTest
  @CsvSource({"a, false", "a b c, false", "a b c d, true", "a e, true"})
  void toleratesAFewActorsWhoseStartsHaveFailedBefore(String names, boolean isUnhealthy) {
    JsonNode before = createStartStatus("a", "b", "c", "d");
    HealthWatch watch =
        new HealthWatch(null, List.of(createStartStatus(), createStartStatus(), before));

    assertThat(watch.findNewProblem(createStartStatus(names.split(" "))).isPresent())
        .isEqualTo(isUnhealthy);
    assertThat(watch.findProblem(before)).as("the node that a rollback restarts first").isPresent();
  }

  @ParameterizedTest
  @CsvSource({"v1, v2", "'', ''"})
  void toleratesNoFailureOfAReleaseThatMayHaveBeenRefused(String version, String refusedVersion) {
    List<JsonNode> statuses =
        List.of(createStartStatus(), createStartStatus(), createStartStatus("a"));
    statuses.forEach(
        status -> status.withObjectProperty("profile").put("application_version", version));
    statuses.get(2).withObjectProperty("profile").put("application_version", refusedVersion);

    assertThat(new HealthWatch(null, statuses).findNewProblem(createStartStatus("a"))).isPresent();
  }

  private static JsonNode createStartStatus(String... failedNames) {
    JsonNode status = createStatus(0);
    ObjectNode failures = status.withObjectProperty("failures");
    failures.put("start_count", 100).put("failed_start_count", 5 * failedNames.length);
    List.of(failedNames).forEach(failures.putArray("failed_start_names")::add);
    return status;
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
    status.putObject("profile").put("application_version", "v1");
    status.putObject("data").put("handled_count", 1_000);
    return status;
  }
}
