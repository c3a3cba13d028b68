package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The search can find a bug only if its schedules reach the trigger. */
class SearchCoverageTest {
  private static final Path PATCH = Path.of("src", "test", "resources", "search-coverage.patch");
  private static final long LAST_SEED = 24;

  @BeforeAll
  static void searchInstrumentedBuild(@TempDir Path directory) throws Exception {
    String base = Files.readString(Path.of("..", "scenarios", "search", "small.yaml"));
    try (PatchedBuild build = new PatchedBuild(PATCH, directory)) {
      build.call("findFailure", base, 1L, LAST_SEED, Runtime.getRuntime().availableProcessors());
    }
  }

  @Test
  void reachesActorsThatFinishOrMove() {
    assertReached("FINISHED");
    assertReached("MIGRATED");
  }

  @Test
  @ExpectedToFail(
      value = "F99: no handler of the workload throws",
      withExceptions = AssertionError.class)
  void reachesAnActorThatFails() {
    assertReached("FAILED");
  }

  @Test
  @ExpectedToFail(
      value = "F99: the workload sets no reminder",
      withExceptions = AssertionError.class)
  void reachesAReminder() {
    assertReached("reminder");
  }

  @Test
  @ExpectedToFail(
      value = "F99: the workload has no slow handler",
      withExceptions = AssertionError.class)
  void reachesAHandlerOfAQuarterSecond() {
    assertReached("slowHandler");
  }

  @Test
  @ExpectedToFail(
      value = "F99: no fault blocks one of a node's two ports",
      withExceptions = AssertionError.class)
  void hasAFaultKindForAPort() {
    assertThat(FaultKind.values()).anyMatch(kind -> kind.name().contains("PORT"));
  }

  @Test
  @ExpectedToFail(
      value = "F99: no fault makes a disk read-only",
      withExceptions = AssertionError.class)
  void hasAFaultKindForADisk() {
    assertThat(FaultKind.values()).anyMatch(kind -> kind.name().contains("DISK"));
  }

  private static void assertReached(String probeName) {
    assertThat(Boolean.getBoolean("searchCoverage." + probeName))
        .as("seeds 1..%d reach probe=%s", LAST_SEED, probeName)
        .isTrue();
  }
}
