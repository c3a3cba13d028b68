package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The bugs that the search has found with accounts. */
class AccountFailureTest {
  private static final Path DIRECTORY = Path.of("src", "test", "resources", "open-failures");

  /** A change of timing may move a failure from a schedule's own seed to a later one. */
  private static final int SEED_COUNT = 64;

  /** For a failure that about 1% of the seeds show. */
  private static final int RARE_SEED_COUNT = 1500;

  @Test
  void repeatsNoDurableMessageToAFinalStateAfterAnAcceptance() throws IOException {
    assertThat(findViolation("final-state-lacks-acceptance", "(CREDIT) twice")).isEmpty();
  }

  @Test
  void continuesFromNoDiscardedStateAfterACrash() throws IOException {
    assertThat(findViolation("crash-after-discard", "which the restored backup lacks")).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void reportsNoLossIfOneOfTwoHostsCrashesInItsStopAndAgain() throws IOException {
    assertThat(findViolation("second-crash-after-stop", "has lost its state", RARE_SEED_COUNT))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void raisesTheGenerationOfASingleNodeWithAStaleDiskAndAStore() throws IOException {
    assertThat(findViolation("stale-disk-of-single-node", "its earlier generation")).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void evictsNoSlowNodeForASlowParallelHandler() throws IOException {
    assertThat(findViolation("slow-handler-on-slow-node", "it was only overloaded")).isEmpty();
  }

  private static Optional<Violation> findViolation(String scheduleName, String messagePart)
      throws IOException {
    return findViolation(scheduleName, messagePart, SEED_COUNT);
  }

  private static Optional<Violation> findViolation(
      String scheduleName, String messagePart, int seedCount) throws IOException {
    Scenario scenario =
        ScenarioReader.readText(Files.readString(DIRECTORY.resolve(scheduleName + ".yaml")));
    return LongStream.range(scenario.seed(), scenario.seed() + seedCount)
        .mapToObj(seed -> Trial.run(scenario.withSeed(seed), List.of()).violation())
        .filter(Objects::nonNull)
        .filter(violation -> violation.message().contains(messagePart))
        .findFirst();
  }
}
