package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs that the faults of {@link LocalFaultGenerator} have shown. */
class LocalFaultTest {
  static final String BUSY_HANDLER_SCENARIO =
      """
      duration: 45s
      cluster: {nodes: 5}
      workload: {actors: 50, rate: 20}
      faults: [{for: 30s, type: slow_handler, length: 700ms, busy_share: 1}]
      """;

  @Test
  void servesAnEvictedNodeAgainBesideOneReadOnlyDisk() {
    String scenario =
        """
            duration: 40s
            cluster: {nodes: 3}
            config: {ownership.policy: available}
            workload: {actors: 10, rate: 20}
            faults:
              - {type: read_only_disk, nodes: [1]}
              - {at: 1s, type: pause, nodes: [0], length: 12s}
            """;

    // About half of the seeds fail.
    for (int seed = 1; seed <= 16; seed++) {
      assertThat(runScenario(scenario + "seed: " + seed).violations()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "a slow serial handler makes calls to other actors fail (S8)",
      withExceptions = AssertionError.class)
  void answersEveryCallToOtherActors() {
    Report report =
        runScenario(
            """
            duration: 29s
            cluster: {nodes: 4}
            workload: {actors: 20, lifetime: 7s, rate: 50, local_share: 1}
            faults: [{type: slow_handler, length: 700ms, busy_share: 0.5}]
            """);

    assertThat(report.requests().refused() + report.requests().unknown()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "beside a slow serial handler, requests end as unknown during a deploy (S6)",
      withExceptions = AssertionError.class)
  void endsNoRequestAsUnknownInADeploy() {
    Report report =
        runScenario(
            """
            duration: 40s
            cluster: {nodes: 5}
            workload: {actors: 50, rate: 20}
            faults:
              - {type: slow_handler, length: 900ms, busy_share: 0.9}
              - {at: 5s, for: 20s, every: 2s, type: leave, nodes: {random: 1}, restart_after: 600ms}
            """);

    assertThat(report.requests().unknown()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "a slow serial handler makes calls between other nodes fail (S9)",
      withExceptions = AssertionError.class)
  void answersCallsBetweenOtherNodes() {
    for (int seed = 1; seed <= 8; seed++) {
      assertThat(runScenario(BUSY_HANDLER_SCENARIO + "seed: " + seed).verdict())
          .isEqualTo(Verdict.PASS);
    }
  }

  private static Report runScenario(String text) {
    return Trial.run(ScenarioReader.readText(text), List.of()).report();
  }
}
