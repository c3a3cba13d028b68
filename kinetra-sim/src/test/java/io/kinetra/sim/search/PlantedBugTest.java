package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the search finds each protocol bug in {@code planted-bugs}. That takes minutes, so it
 * runs only with {@code -DplantedBugs=all}, or with a part of a patch's name in place of "all".
 */
class PlantedBugTest {
  private static final String PROPERTY = "plantedBugs";
  private static final Path PATCHES = Path.of("src", "test", "resources", "planted-bugs");
  private static final Path SCENARIOS = Path.of("..", "scenarios");
  private static final long LAST_SEED = Long.getLong("plantedBugs.lastSeed", 5_000);
  private static final int THREAD_COUNT =
      Integer.getInteger("plantedBugs.threads", Runtime.getRuntime().availableProcessors());

  /** Slight loss must not make the checkers excuse a bug. */
  private static final String LOSS = "faults: [{at: 0s, type: loss, rate: 0.01}]\n";

  @TempDir Path directory;

  static List<String> listPatchNames() throws IOException {
    String filter = System.getProperty(PROPERTY, "all");
    try (Stream<Path> files = Files.list(PATCHES)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> filter.equals("all") || name.contains(filter))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPatchNames")
  void appliesAndCompiles(String patchName) throws IOException {
    new PatchedBuild(PATCHES.resolve(patchName), directory).close();
    assertThat(directory).isDirectoryRecursivelyContaining("glob:**.class");
  }

  @ParameterizedTest
  @MethodSource("listPatchNames")
  @EnabledIfSystemProperty(named = PROPERTY, matches = ".+")
  void searchFindsTheBug(String patchName) throws Exception {
    String base = Files.readString(SCENARIOS.resolve("search/small.yaml")) + LOSS;
    try (PatchedBuild build = new PatchedBuild(PATCHES.resolve(patchName), directory)) {
      long firstSeed = 1;
      String failure;
      Scenario scenario;
      do {
        failure = (String) build.call("findFailure", base, firstSeed, LAST_SEED, THREAD_COUNT);
        assertThat(failure)
            .as("a failure of %s within seeds 1..%d", patchName, LAST_SEED)
            .isNotNull();
        scenario = ScenarioReader.readText(failure);
        firstSeed = scenario.seed() + 1;
        // A schedule that also fails without the patch says nothing about the planted bug.
      } while (Trial.run(scenario, List.of()).violation() != null);
      System.out.println(
          patchName
              + ": seed "
              + scenario.seed()
              + " "
              + failure.lines().findFirst().orElseThrow());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "mailbox-lost-at-stop, S10, 'relay: {pairs: 3, rate: 300, stop_share: 0.2, parallel: true}'",
    "mailbox-lost-at-stop, S10, 'traced_share: 0, relay: {pairs: 3, rate: 300, stop_share: 0.2, parallel: true}'",
    "move-ends-timers, S6, 'relay: {pairs: 20, rate: 100}'"
  })
  void findsASilentLossWithoutAnyFault(String patchName, String invariant, String workload)
      throws Exception {
    String scenario = "{duration: 14s, cluster: {nodes: 3}, workload: {" + workload + "}}";
    try (PatchedBuild build = new PatchedBuild(PATCHES.resolve(patchName + ".patch"), directory)) {
      assertThat(build.call("listViolatedInvariants", scenario, 1))
          .asInstanceOf(InstanceOfAssertFactories.LIST)
          .containsOnly(invariant);
    }
    assertThat(Trial.run(ScenarioReader.readText(scenario), List.of()).getVerdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void slightLossDoesNotHideNamesThatNeverAnswer() throws Exception {
    String scenario =
        """
        duration: 45s
        cluster: {nodes: 5}
        workload: {actors: 500, rate: 20, lookup_rate: 2, local_share: 1}
        faults: [{at: 1s, type: crash, nodes: [2]}, {at: 0s, type: loss, rate: 0.001}]
        """;
    try (PatchedBuild build =
        new PatchedBuild(PATCHES.resolve("entry-never-expires.patch"), directory)) {
      assertThat(build.call("listViolatedInvariants", scenario, 1))
          .asInstanceOf(InstanceOfAssertFactories.LIST)
          .contains("P5", "S7");
    }
    assertThat(Trial.run(ScenarioReader.readText(scenario), List.of()).getVerdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  @EnabledIfSystemProperty(named = PROPERTY, matches = "all|no-generation-check")
  void fastRestartExposesTheMissingGenerationCheck() throws Exception {
    String scenario = Files.readString(SCENARIOS.resolve("fast-restart.yaml"));
    try (PatchedBuild build =
        new PatchedBuild(PATCHES.resolve("no-generation-check.patch"), directory)) {
      assertThat(build.call("listViolatedInvariants", scenario, THREAD_COUNT))
          .asInstanceOf(InstanceOfAssertFactories.LIST)
          .contains("P3");
    }
  }
}
