package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search can find a bug only if its schedules reach the trigger. */
class SearchCoverageTest {
  private static final Path PATCH = Path.of("src", "test", "resources", "search-coverage.patch");
  private static final long LAST_SEED = 24;

  @BeforeAll
  static void searchInstrumentedBuild(@TempDir Path directory) throws Exception {
    String base = Files.readString(Path.of("..", "scenarios", "search", "small.yaml"));
    try (PatchedBuild build = new PatchedBuild(PATCH, directory)) {
      build.call(
          "findFailure", base, 3, 50, 1L, LAST_SEED, Runtime.getRuntime().availableProcessors());
    }
  }

  @Test
  void reachesActorsThatFinishOrMove() {
    assertReached("FINISHED");
    assertReached("MIGRATED");
  }

  @Test
  void reachesAnActorThatFails() {
    assertReached("FAILED");
  }

  @Test
  void reachesAReminder() {
    assertReached("reminder");
  }

  @Test
  void reachesAHandlerOfAQuarterSecond() {
    assertReached("slowHandler");
  }

  @Test
  void reachesABlockedPort() {
    assertReached("blockedPort");
  }

  @Test
  void reachesAWriteToAReadOnlyDisk() {
    assertReached("readOnlyDisk");
  }

  private static void assertReached(String probeName) {
    assertThat(Boolean.getBoolean("searchCoverage." + probeName))
        .as("seeds 1..%d reach probe=%s", LAST_SEED, probeName)
        .isTrue();
  }
}
