package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Machines whose nodes' ticks exceed their one core answer most requests, and go on ticking. */
class CrowdedMachineTest {
  private static final Path DIRECTORY = Path.of("..", "scenarios", "regressions");

  /** The requests alone nearly fill the cores of {@code crowded-machines}. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({"crowded-machines, 0.6, 0.09", "starved-machines, 0.85, 0.6"})
  void answersRequestsAndHandlesTicks(String name, double minAnsweredShare, double minTickShare) {
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readFile(
                DIRECTORY.resolve(name + ".yaml"), List.of(), CoreConfigKeys.ALL),
            SimulationOptions.DEFAULT.withThreadCount(1));

    Report.Requests requests = report.requests();
    long requestCount =
        requests.ok() + requests.refused() + requests.unknown() + requests.skipped();
    assertThat(report.violations()).isEmpty();
    assertThat(report.membership().evictionCount()).isZero();
    assertThat(report.oneWayMessages().pending()).isZero();
    assertThat((double) requests.ok() / requestCount).isGreaterThan(minAnsweredShare);
    assertThat(report.placement().matchHandledShare()).isGreaterThan(minTickShare);
  }

  @Test
  @ExpectedToFail(
      value = "requests take the time in which release 0.4.0 ran 43% of the ticks",
      withExceptions = AssertionError.class)
  void handlesAsManyTicksAsTheLastRelease() {
    answersRequestsAndHandlesTicks("crowded-machines", 0.6, 0.43);
  }
}
