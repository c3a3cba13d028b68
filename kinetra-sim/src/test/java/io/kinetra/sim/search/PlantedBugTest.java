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
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shows that the search finds each protocol bug in {@code planted-bugs}. That takes minutes, so
 * most searches run only with {@code -DplantedBugs=all}, or with a part of a patch's name in place
 * of "all".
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
    // A lasting network fault would skip the accounts' final check, and excuse each rollback.
    boolean hasAccounts = patchName.startsWith("account-");
    String base =
        Files.readString(
                SCENARIOS.resolve(
                    switch (patchName.substring(0, patchName.indexOf('-'))) {
                      case "transfer" -> "search/transfers.yaml";
                      case "account" -> "search/accounts.yaml";
                      case "input" -> "search/inputs.yaml";
                      case "event" -> "search/events.yaml";
                      case "replica" -> "search/replicated.yaml";
                      default -> "search/small.yaml";
                    }))
            + (hasAccounts ? "" : LOSS);
    try (PatchedBuild build = new PatchedBuild(PATCHES.resolve(patchName), directory)) {
      long firstSeed = 1;
      String failure;
      Scenario scenario;
      do {
        failure =
            (String)
                build.call(
                    "findFailure",
                    base,
                    hasAccounts ? 2 : 3,
                    hasAccounts ? 4 : 50,
                    firstSeed,
                    LAST_SEED,
                    THREAD_COUNT);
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

  /** These fail so many seeds that a change of timing cannot make their search long. */
  @ParameterizedTest
  @ValueSource(strings = {"taken-name-granted.patch", "stop-skips-reminders.patch"})
  void searchFindsAFrequentBug(String patchName) throws Exception {
    searchFindsTheBug(patchName);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          k04-output-before-save | {at: 5s, for: 12s, type: store_stall}, {at: 8s, type: crash, nodes: [0], restart_after: 12s}
          k10-open-row-lacks-reminders | {at: 20s, type: crash, nodes: all, restart_after: 1s}
          k13-saves-never-in-doubt | {at: 10s, for: 8s, type: store_rollback, age: 8s}, {at: 13s, type: leave, nodes: [2]}
          k14-accept-bypasses-loss | {at: 20s, type: crash, nodes: all, restart_after: 1s}, {at: 21s, type: accept_lost, nodes: [0]}
          """)
  void accountsExposeTheBug(String patchName, String faults) throws Exception {
    String scenario =
        "{duration: 60s, cluster: {nodes: 3}, expect: outage, workload: {accounts: {names: 96, rate: 20}}, faults: ["
            + faults
            + "]}";
    assertThat(listViolationsOfPatch("account-" + patchName, scenario)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "failure-before-write, 'names: 3, failure_share: 0.2'",
    "failed-reminder-persists, 'names: 3, failure_share: 0.2'",
    "stop-skips-reminders, 'names: 100'"
  })
  void alarmsExposeTheBug(String patchName, String alarmKeys) throws Exception {
    String scenario =
        """
        duration: 45s
        cluster: {nodes: 3}
        workload: {alarm: {KEYS, rate: 50, idle_timeout: 100ms}}
        faults: [{at: 5s, for: 1s, type: store_stall}]
        """;
    assertThat(listViolationsOfPatch(patchName, scenario.replace("KEYS", alarmKeys)))
        .containsOnly("S5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"input-session-unchecked", "input-repeat-applied", "input-confirmed-early"})
  void inputsExposeTheBug(String patchName) throws Exception {
    String scenario =
        """
        duration: 35s
        cluster: {nodes: 3}
        workload: {inputs: {clients: 36, rate: 10}}
        faults:
          - {at: 5s, type: crash, nodes: [0], restart_after: 6s}
          - {at: 20s, type: crash, nodes: [1], restart_after: 6s}
        """;
    assertThat(listViolationsOfPatch(patchName, scenario)).containsOnly("S12");
  }

  /** Each pause delays an input's timer past its deadline, and no activation is lost. */
  @ParameterizedTest
  @ValueSource(strings = {"input-passivated-early", "input-overdue-timer-ignored"})
  void pausesExposeALostTimer(String patchName) throws Exception {
    String scenario =
        """
        duration: 20s
        cluster: {nodes: 3}
        workload: {inputs: {clients: 72, rate: 10}}
        faults:
          - {at: 4s, type: pause, length: 2s, nodes: [0]}
          - {at: 8s, type: pause, length: 2s, nodes: [1]}
          - {at: 12s, type: pause, length: 2s, nodes: [2]}
        """;
    assertThat(listViolationsOfPatch(patchName, scenario)).containsOnly("S12");
  }

  @Test
  void finalCheckExposesAWalletThatRefusesEverything() throws Exception {
    String scenario =
        "{duration: 5s, cluster: {nodes: 3}, workload: {transfers: {wallets: 12, rate: 10}}}";
    assertThat(listViolationsOfPatch("transfer-receiver-refuses", scenario)).containsOnly("S12");
  }

  @ParameterizedTest
  @CsvSource({"transfer-without-wake-up, 0", "transfer-session-not-stored, 0-2"})
  void transfersExposeTheBug(String patchName, String crashedNodes) throws Exception {
    String scenario =
        """
        duration: 35s
        cluster: {nodes: 3}
        workload: {transfers: {wallets: 12, rate: 10}}
        faults: [{at: 5s, type: crash, nodes: ["NODES"], restart_after: 6s}]
        """;
    assertThat(listViolationsOfPatch(patchName, scenario.replace("NODES", crashedNodes)))
        .containsOnly("S12");
  }

  @ParameterizedTest
  @CsvSource({
    "data-port-untested, S7, '{at: 1s, for: 30s, type: blocked_port, to: [2], port: data}'",
    "recovery-needs-every-disk, P5, '{type: read_only_disk, nodes: [4]}, {at: 1s, type: crash, nodes: [0, 1, 2], restart_after: 1s}'"
  })
  void localFaultExposesTheBug(String patchName, String invariant, String faults) throws Exception {
    String scenario =
        "{duration: 45s, cluster: {nodes: 5}, workload: {actors: 50, rate: 20}, faults: ["
            + faults
            + "]}";
    assertThat(listViolationsOfPatch(patchName, scenario)).contains(invariant);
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
    assertThat(listViolationsOfPatch(patchName, scenario)).containsOnly(invariant);
  }

  @Test
  void delayedCallerExposesAnEarlySuccessor() throws Exception {
    String scenario =
        """
        duration: 4s
        cluster: {nodes: 5}
        workload: {actors: 50, rate: 2000, local_share: 1}
        faults:
          - {at: 1s, for: 1s, type: delay, to: [4], latency: 200ms}
          - {at: 1500ms, type: crash, nodes: [3], witnessed: true}
        """;
    assertThat(listViolationsOfPatch("exit-needs-no-settling", scenario)).containsOnly("S1");
  }

  @Test
  void slowHandlerExposesTheEvictionOfItsHost() throws Exception {
    // Only a turn of half the request timeout counts as a stall.
    String scenario =
        LocalFaultTest.BUSY_HANDLER_SCENARIO.replaceFirst("length: \\w+", "length: 1s");
    assertThat(Trial.run(ScenarioReader.readText(scenario), List.of()).report().violations())
        .isEmpty();
    try (PatchedBuild build =
        new PatchedBuild(PATCHES.resolve("slow-handler-blames-node.patch"), directory)) {
      assertThat(build.call("listViolatedInvariants", scenario, 1))
          .asInstanceOf(InstanceOfAssertFactories.LIST)
          .contains("S2");
    }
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
    assertThat(listViolationsOfPatch("entry-never-expires", scenario)).contains("P5", "S7");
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

  /** Returns the invariants that {@code scenario} violates with the patch; it must pass without. */
  private List<String> listViolationsOfPatch(String patchName, String scenario) throws Exception {
    Trial unpatched = Trial.run(ScenarioReader.readText(scenario), List.of());
    assertThat(unpatched.getVerdict()).as("%s", unpatched.violation()).isEqualTo(Verdict.PASS);
    try (PatchedBuild build = new PatchedBuild(PATCHES.resolve(patchName + ".patch"), directory)) {
      List<?> invariants = (List<?>) build.call("listViolatedInvariants", scenario, 1);
      return invariants.stream().map(String.class::cast).toList();
    }
  }
}
