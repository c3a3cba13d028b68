package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the schedules of {@code journal/open-failures} as expected failures. */
class OpenFailureTest {
  private static final Path DIRECTORY = Path.of("..", "journal", "open-failures");
  private static final int THREAD_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());

  /** These have 1,000 nodes and take minutes each. */
  private static final List<String> SLOW_SCHEDULE_NAMES =
      List.of("seed-51318800013", "seed-51318900007", "seed-51318900009", "seed-51319300011");

  private static final Map<String, List<Report>> REPORTS_BY_SCHEDULE = new TreeMap<>();

  /** A row of {@code expected.txt}. */
  record ExpectedFailure(
      String bugId,
      String invariant,
      String messagePart,
      int seedCount,
      List<String> scheduleNames) {
    static ExpectedFailure parseRow(String line) {
      String[] cells = line.strip().split("\\s*\\|\\s*");
      return new ExpectedFailure(
          cells[0], cells[1], cells[2], Integer.parseInt(cells[3]), List.of(cells[4].split(" +")));
    }

    Optional<String> findViolation(List<Report> reports) {
      return reports.stream().flatMap(this::describeViolations).findFirst();
    }

    private Stream<String> describeViolations(Report report) {
      return report.violations().stream()
          .filter(violation -> violation.invariant().equals(invariant))
          .filter(violation -> violation.message().contains(messagePart))
          .map(violation -> "seed=" + report.seed() + ": " + violation.message());
    }

    @Override
    public String toString() {
      return bugId + " " + invariant + " " + scheduleNames;
    }
  }

  @BeforeAll
  static void runSchedulesWithTheirOwnSeeds() throws IOException, InterruptedException {
    List<String> names =
        listExpectedFailures().stream().flatMap(row -> row.scheduleNames().stream()).toList();
    Iterator<Report> reports =
        runScenarios(names.stream().map(OpenFailureTest::readSchedule)).iterator();
    for (String name : names) {
      int variantCount = DrainVariants.listVariants(readSchedule(name)).size();
      REPORTS_BY_SCHEDULE.put(name, Stream.generate(reports::next).limit(variantCount).toList());
    }
  }

  static List<ExpectedFailure> listExpectedFailures() throws IOException {
    return Files.readAllLines(DIRECTORY.resolve("expected.txt")).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(ExpectedFailure::parseRow)
        .toList();
  }

  /** Acts like {@link ExpectedToFail}, but only the row's own violation counts as the failure. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("listExpectedFailures")
  void keepsItsPromise(ExpectedFailure expected) throws InterruptedException {
    Optional<String> violation =
        expected.findViolation(
            expected.scheduleNames().stream()
                .map(REPORTS_BY_SCHEDULE::get)
                .flatMap(List::stream)
                .toList());
    Scenario scenario = readSchedule(expected.scheduleNames().get(0));
    long endSeed = scenario.seed() + 1 + expected.seedCount();
    for (long seed = scenario.seed() + 1;
        violation.isEmpty() && seed < endSeed;
        seed += THREAD_COUNT) {
      LongStream seeds = LongStream.range(seed, Math.min(endSeed, seed + THREAD_COUNT));
      violation = expected.findViolation(runScenarios(seeds.mapToObj(scenario::withSeed)));
    }

    assertThat(violation)
        .withFailMessage(
            "%s no longer fails; if it is fixed, remove its row from expected.txt and move its schedules to scenarios/regressions",
            expected)
        .isPresent();
    abort(expected + " fails as expected with " + violation.orElseThrow());
  }

  /** The checkers count its slowest nodes as impaired, so the schedule has no row. */
  @Test
  @ExpectedToFail(
      value = "F83: a deploy on busy machines ends requests as unknown (S6)",
      withExceptions = AssertionError.class)
  void endsNoRequestAsUnknownInADeployOnBusyMachines() throws InterruptedException {
    Scenario scenario = readSchedule("deploy-on-busy-machines");
    LongStream seeds = LongStream.range(scenario.seed(), scenario.seed() + 8);

    assertThat(runScenarios(seeds.mapToObj(scenario::withSeed)))
        .filteredOn(report -> report.membership().evictionCount() == 0)
        .extracting(report -> report.requests().unknown())
        .allMatch(unknownCount -> unknownCount == 0);
  }

  @Test
  void coversEverySchedule() throws IOException {
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      assertThat(
              files
                  .map(file -> file.getFileName().toString())
                  .filter(name -> name.endsWith(".yaml"))
                  .map(name -> name.replace(".yaml", ""))
                  .filter(
                      name ->
                          !REPORTS_BY_SCHEDULE.containsKey(name)
                              && !SLOW_SCHEDULE_NAMES.contains(name)))
          .as("the schedules without a row in expected.txt")
          .containsExactly("deploy-on-busy-machines");
    }
  }

  private static Scenario readSchedule(String name) {
    return ScenarioReader.readFile(
        DIRECTORY.resolve(name + ".yaml"), List.of(), CoreConfigKeys.ALL);
  }

  private static Report runScenario(Scenario scenario) {
    return ScenarioRunner.run(scenario, SimulationOptions.DEFAULT.withThreadCount(1));
  }

  private static List<Report> runScenarios(Stream<Scenario> scenarios) throws InterruptedException {
    try (WorkerPool pool = new WorkerPool(THREAD_COUNT)) {
      return pool.runAll(
          scenarios
              .flatMap(scenario -> DrainVariants.listVariants(scenario).stream())
              .<Supplier<Report>>map(scenario -> () -> runScenario(scenario))
              .toList());
    }
  }
}
