package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bugs that the faults of {@link LocalFaultGenerator} have shown. */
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
  void answersCallsBetweenOtherNodes() {
    for (int seed = 1; seed <= 8; seed++) {
      assertThat(runScenario(BUSY_HANDLER_SCENARIO + "seed: " + seed).verdict())
          .isEqualTo(Verdict.PASS);
    }
  }

  @ParameterizedTest(name = "handlerMillis={0}, routerThreshold={1}")
  @CsvSource({"79,0", "79,1000000", "400,0", "950,0", "950,1000000"})
  void answersOtherActorsBesideASaturatedHandler(int handlerMillis, int routerThreshold) {
    String scenario =
        """
        duration: 20s
        cluster: {nodes: 9, machines: 3}
        network: {latency: 300us, jitter: 2ms, loss: 0.005}
        config: {link.router_threshold: THRESHOLD}
        workload: {actors: 300, lifetime: 20s, rate: 200, local_share: 0.5}
        faults: [{at: 1s, type: slow_handler, length: LENGTHms, busy_share: 1}]
        seed: 3
        """
            .replace("THRESHOLD", Integer.toString(routerThreshold))
            .replace("LENGTH", Integer.toString(handlerMillis));

    Report report = runScenario(scenario);

    assertThat(report.violations()).isEmpty();
    assertThat(report.requests().refused() + report.requests().unknown())
        .isLessThan(report.requests().ok() / 500);
  }

  private static Report runScenario(String text) {
    return Trial.run(ScenarioReader.readText(text), List.of()).report();
  }
}
