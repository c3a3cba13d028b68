package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import io.kinetra.verify.report.Violation;
import org.junit.jupiter.api.Test;

/** A run passes only if it has tested the promises. */
class VerdictTest {
  private static final String LOAD = "cluster: {nodes: 5}\nworkload: {actors: 50, rate: 20}\n";
  private static final String LONG_OUTAGE = "faults: [{at: 1s, for: 50s, type: loss, rate: 1}]\n";

  @Test
  void isInconclusiveIfTheClusterIsDeadThroughout() {
    Report report = run(LOAD + "duration: 40s\nfaults: [{at: 0s, type: loss, rate: 1}]");
    assertThat(report.toJson()).contains("\"verdict\":\"inconclusive\"");
    assertThat(report.toText()).contains("INCONCLUSIVE", "no quorum was well connected", "S7 0.0%");
  }

  @Test
  void isInconclusiveIfMostRequestsAreRefusedWithoutAFault() {
    Report report =
        run(
            """
            duration: 40s
            cluster: {nodes: 5}
            network: {latency: 50ms}
            config: {actor.max_pending_requests: 1}
            workload: {actors: 20, rate: 200}
            """);
    assertThat(report.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.inconclusiveReasons()).singleElement().asString().contains("overloaded");
  }

  @Test
  void judgesAnExpectedOutageOnItsRecovery() {
    assertThat(run(LOAD + LONG_OUTAGE + "duration: 85s").verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(run(LOAD + LONG_OUTAGE + "duration: 70s\nexpect: outage").verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
    Report recovered = run(LOAD + LONG_OUTAGE + "duration: 85s\nexpect: [Outage]");
    assertThat(recovered.verdict()).isEqualTo(Verdict.PASS);
    assertThat(recovered.coverage().settledCallCount()).isPositive();
  }

  @Test
  void failsIfAnExpectedOverloadOutlastsItsFault() {
    Report report =
        run(
            """
            duration: 40s
            expect: overload
            cluster: {nodes: 5}
            network: {latency: 50ms}
            config: {actor.max_pending_requests: 1}
            workload: {actors: 20, rate: 200}
            faults: [{at: 1s, for: 1s, type: bandwidth, rate: 1Mbit}]
            """);
    assertThat(report.violations())
        .extracting(Violation::message)
        .anyMatch(text -> text.contains("overload still failed"));
  }

  private static Report run(String scenario) {
    return ScenarioRunner.run(ScenarioReader.readText(scenario), SimulationOptions.DEFAULT);
  }
}
