package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SearchTest {
  private static final Path SCENARIOS = Path.of("..", "scenarios");
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long LAST_SEED = Long.getLong("search.lastSeed", 5L * THREAD_COUNT);

  private static SearchSpace createSpace(int maxNodeCount) {
    return new SearchSpace(
        readScenario(SCENARIOS.resolve("search/small.yaml")),
        new SearchSpace.NodeCountRange(3, maxNodeCount),
        true);
  }

  private static Scenario readScenario(Path file) {
    return ScenarioReader.readFile(file, List.of(), CoreConfigKeys.ALL);
  }

  static List<Path> listRegressions() throws IOException {
    try (Stream<Path> files = Files.list(SCENARIOS.resolve("regressions"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listRegressions")
  void passesEachScenarioThatOnceFailed(Path file) {
    for (Scenario variant : DrainVariants.listVariants(readScenario(file))) {
      assertThat(Trial.run(variant, List.of()).violation())
          .as("%s with faults=%s", file, variant.faults())
          .isNull();
    }
  }

  @Test
  void findsNoViolationInAFixedRangeOfSeeds() throws InterruptedException {
    SearchSummary summary =
        new Search(createSpace(50), List::of, THREAD_COUNT, 10)
            .exploreSeeds(1, LAST_SEED, (trial, progress) -> {});
    assertThat(summary.getFailures()).isEmpty();
    assertThat(summary.getSeedCount()).isEqualTo(LAST_SEED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"replicated", "inputs", "replicated-inputs", "replicated-events"})
  void findsNoViolationWithOtherWorkloads(String name) throws InterruptedException {
    SearchSpace space =
        new SearchSpace(
            readScenario(SCENARIOS.resolve("search/" + name + ".yaml")),
            new SearchSpace.NodeCountRange(3, 20),
            true);
    SearchSummary summary =
        new Search(space, List::of, THREAD_COUNT, 10).exploreSeeds(1, 12, (trial, progress) -> {});
    assertThat(summary.getFailures()).isEmpty();
    assertThat(summary.getSeedCount()).isEqualTo(12);
  }

  @Test
  void findsNoViolationWithAccounts() throws InterruptedException {
    SearchSummary summary =
        new Search(createAccountSpace(), List::of, THREAD_COUNT, 10)
            .exploreSeeds(1, 12, (trial, progress) -> {});
    assertThat(summary.getFailures()).isEmpty();
    assertThat(summary.getSeedCount()).isEqualTo(12);
  }

  @Test
  void generatesRollbacksAndAcceptancesForAccounts() {
    SearchSpace space = createAccountSpace();
    List<Scenario> schedules =
        LongStream.range(0, 100)
            .mapToObj(seed -> SeedExplorer.generateSchedule(space, seed, new Draws(seed)))
            .toList();
    for (Scenario schedule : schedules) {
      Scenario reread = ScenarioReader.readText(ScenarioWriter.write(schedule));
      assertThat(reread.faults()).isEqualTo(schedule.faults());
      assertThat(reread.workload()).isEqualTo(schedule.workload());
    }
    assertThat(schedules.stream().flatMap(schedule -> schedule.faults().stream()))
        .extracting(fault -> fault.effect().getType())
        .contains("store_rollback", "accept_lost");
    assertThat(schedules).anyMatch(schedule -> schedule.workload().accounts().isParallel());
  }

  private static SearchSpace createAccountSpace() {
    return new SearchSpace(
        readScenario(SCENARIOS.resolve("search/accounts.yaml")),
        new SearchSpace.NodeCountRange(2, 5),
        true);
  }

  @Test
  void generatesValidSchedulesOfEveryTypeSizeAndPolicy() {
    SearchSpace space = createSpace(50);
    List<Scenario> schedules =
        LongStream.range(0, 500)
            .mapToObj(seed -> SeedExplorer.generateSchedule(space, seed, new Draws(seed)))
            .toList();
    for (Scenario schedule : schedules) {
      assertThat(ScenarioReader.readText(ScenarioWriter.write(schedule)).faults())
          .isEqualTo(schedule.faults());
    }
    List<Fault> faults =
        schedules.stream().flatMap(schedule -> schedule.faults().stream()).toList();
    assertThat(faults.stream().map(fault -> fault.effect().getType()))
        .contains(
            "loss",
            "delay",
            "duplicate",
            "corrupt",
            "bandwidth",
            "partition",
            "pause",
            "slow",
            "crash",
            "wire",
            "blocked_port",
            "read_only_disk",
            "slow_handler",
            "store_failure",
            "leave",
            "clock");
    assertThat(faults.stream().map(Fault::effect).filter(FaultEffect.Leave.class::isInstance))
        .extracting(effect -> ((FaultEffect.Leave) effect).isForced())
        .contains(true, false);
    assertThat(faults)
        .anyMatch(fault -> fault.effect().isCondition() && fault.forNanos() == Fault.UNBOUNDED);
    assertThat(schedules.stream().map(schedule -> schedule.cluster().nodeCount()))
        .contains(3, 4, 50);
    assertThat(schedules.stream().map(schedule -> schedule.config().get(ControlConfig.POLICY)))
        .contains(OwnershipPolicy.values());
  }

  @Test
  void generatesStopsUpgradesAndCopyLimitsForReplicatedActors() {
    SearchSpace space =
        new SearchSpace(
            readScenario(SCENARIOS.resolve("search/replicated.yaml")),
            new SearchSpace.NodeCountRange(3, 20),
            true);
    List<Scenario> schedules =
        LongStream.range(0, 200)
            .mapToObj(seed -> SeedExplorer.generateSchedule(space, seed, new Draws(seed)))
            .toList();
    for (Scenario schedule : schedules) {
      Scenario reread = ScenarioReader.readText(ScenarioWriter.write(schedule));
      assertThat(reread.faults()).isEqualTo(schedule.faults());
      assertThat(reread.workload()).isEqualTo(schedule.workload());
    }
    List<FaultEffect> effects =
        schedules.stream()
            .flatMap(schedule -> schedule.faults().stream())
            .map(Fault::effect)
            .toList();
    assertThat(effects)
        .anyMatch(
            effect ->
                effect instanceof FaultEffect.Leave leave
                    && leave.timeoutNanos() != Fault.UNBOUNDED);
    assertThat(effects.stream().filter(FaultEffect.StoreFailure.class::isInstance))
        .extracting(effect -> ((FaultEffect.StoreFailure) effect).mode())
        .contains(FaultEffect.StoreFailure.Mode.values());
    assertThat(schedules)
        .extracting(schedule -> schedule.createInitialConfig().get(ControlConfig.MAX_WIRE_VERSION))
        .contains(6, 7);
    assertThat(schedules)
        .anyMatch(schedule -> schedule.workload().match().growthBytes() > 0)
        .anyMatch(
            schedule -> schedule.config().getOverrides().containsKey("replication.max_copy_size"));
  }

  /** Node 11 resumes with its actors after the others have restarted, and only then drains. */
  @Test
  void judgesTheRecoveryAfterADrainThatOutlastsTheFaults() {
    Scenario scenario =
        ScenarioReader.readText(
            """
            duration: 73s
            cluster: {nodes: 12}
            workload: {actors: 552, rate: 7}
            expect: [outage, overload]
            faults:
              - {at: 12s, type: pause, nodes: [11], length: 26s}
              - {at: 13s, type: leave, nodes: [11], restart_after: 1s}
              - {at: 13s, type: crash, nodes: ["0-10"], restart_after: 25s}
            """);

    for (Scenario variant : DrainVariants.listVariants(scenario)) {
      Trial repair = Trial.run(ScheduleGenerator.addRepair(variant, 0), List.of());

      assertThat(repair.getVerdict()).isEqualTo(Verdict.PASS);
    }
  }

  @Test
  void writesEachRunAsAFileThatReproducesItsTrace() {
    List<Trial> trials =
        LongStream.range(1, 6)
            .mapToObj(seed -> SeedExplorer.exploreSeed(createSpace(5), seed, List::of))
            .flatMap(List::stream)
            .toList();
    assertThat(trials).as("runs, which include those with aimed faults").hasSizeGreaterThan(5);
    for (Trial trial : trials) {
      Trial rerun = Trial.run(ScenarioReader.readText(trial.toScenarioFile()), List.of());
      assertThat(rerun.report().traceDigest()).isEqualTo(trial.report().traceDigest());
    }
  }

  /**
   * With an eviction timeout below the 2 s that a healthy node may pause, one pause violates S2.
   */
  @Test
  void shrinksToTheOneFaultThatMattersWithAnyThreadCount() throws InterruptedException {
    Trial failure =
        Trial.run(
            ScenarioReader.readText(
                """
        duration: 30s
        cluster: {nodes: 8}
        config: {view.eviction_timeout: 500ms}
        workload: {actors: 20, rate: 1}
        faults:
          - {at: 1s, for: 20s, type: duplicate, rate: 0.1}
          - {at: 2s, type: clock, nodes: [1], wall_step: 1h}
          - {at: 14321ms, type: pause, nodes: [5, 6], length: 2s}
          - {at: 20s, type: leave, nodes: [3]}
        """),
            List.of());
    assertThat(failure.violation().invariant()).isEqualTo("S2");

    Trial smallest = new Shrinker(List::of, 1, trial -> {}).shrink(failure);

    assertThat(smallest.violation().invariant()).isEqualTo("S2");
    assertThat(smallest.scenario().faults())
        .singleElement()
        .extracting(fault -> fault.effect().getType())
        .isEqualTo("pause");
    assertThat(smallest.scenario().cluster().nodeCount()).isLessThanOrEqualTo(3);
    assertThat(smallest.scenario().workload().actorCount()).isLessThanOrEqualTo(1);
    assertThat(new Shrinker(List::of, 3, trial -> {}).shrink(failure).toScenarioFile())
        .isEqualTo(smallest.toScenarioFile());
  }
}
