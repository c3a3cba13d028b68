package io.kinetra.replay;

import static io.kinetra.replay.Recordings.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.kinetra.core.transport.Channel;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records faults on single links, and expects the rerun of the derived scenario to show the same.
 */
class DerivedScenarioTest {
  @TempDir Path directory;

  /**
   * Returns the share of the control datagrams of a link that a run dropped in some seconds of its
   * load.
   */
  private static double measureLoss(
      List<Map<String, Object>> datagrams,
      long startNanos,
      int from,
      int to,
      int firstSecond,
      int endSecond) {
    Map<Object, Long> counts =
        datagrams.stream()
            .filter(
                event ->
                    event.get("from").equals(from)
                        && event.get("to").equals(to)
                        && event.get("channel").equals("control"))
            .filter(event -> (long) event.get("time_ns") >= startNanos + firstSecond * SECOND)
            .filter(event -> (long) event.get("time_ns") < startNanos + endSecond * SECOND)
            .collect(Collectors.groupingBy(event -> event.get("event"), Collectors.counting()));
    return (double) counts.getOrDefault("dropped", 0L) / counts.get("sent");
  }

  @Test
  void tellsAKilledProcessFromASilentOne() throws IOException {
    Recordings.record(
        directory.resolve("nodes"),
        """
        duration: 40s
        cluster: {nodes: 5, machines: 5}
        workload: {actors: 30, rate: 17}
        faults:
          - {at: 12s, type: crash, nodes: [0], witnessed: true, restart_after: 1s}
          - {at: 20s, type: crash, nodes: [2]}
          - {at: 30s, type: crash, nodes: [3], witnessed: true}
        """);
    Replay replay = new Replay(List.of(directory.resolve("nodes")), message -> {});

    assertThat(ScenarioReader.readText(replay.formatScenario()).faults())
        .extracting(fault -> (FaultEffect.Crash) fault.effect())
        .extracting(FaultEffect.Crash::nodes, FaultEffect.Crash::isWitnessed)
        .containsExactly(
            tuple(Selection.ofNodes(0), true),
            tuple(Selection.ofNodes(2), false),
            tuple(Selection.ofNodes(3), true));
    replay.run(directory.resolve("output"), List.of());
    assertThat(Recordings.exportEvents(directory.resolve("output"), "datagram")).isNotEmpty();
  }

  private Replay recordAndAlign(String yaml) throws IOException {
    Recordings.record(directory.resolve("nodes"), yaml);
    return new Replay(List.of(directory.resolve("nodes")), message -> {});
  }

  @Test
  void keepsTheRolesAndAChangeOfMaxPause() throws IOException {
    Replay replay =
        recordAndAlign(
            """
            duration: 20s
            cluster: {nodes: 5, machines: 5, non_hosts: [3, 4]}
            workload: {actors: 30, rate: 17}
            faults: [{at: 5s, type: max_pause, nodes: [0], value: 500ms}]
            """);

    Scenario derived = ScenarioReader.readText(replay.formatScenario());

    assertThat(derived.cluster().nonHosts()).isEqualTo(Selection.ofNodes(3, 4));
    assertThat(derived.faults())
        .extracting(Fault::effect)
        .containsExactly(new FaultEffect.MaxPause(Selection.ALL, 500_000_000));
    assertThat(replay.getInferredScenario().caveats()).isEmpty();
    assertThat(replay.run(directory.resolve("output"), List.of()).toText())
        .contains("no other promise is checked")
        .doesNotContain("S7");
  }

  @Test
  void keepsTheCoresOfAProcessTogether() throws IOException {
    Replay replay =
        recordAndAlign(
            """
            duration: 20s
            cluster: {nodes: 6, machines: 3, node_cores: 2}
            workload: {actors: 30, rate: 17}
            faults: [{at: 5s, type: crash, nodes: [2], witnessed: true}]
            """);

    Scenario derived = ScenarioReader.readText(replay.formatScenario());

    assertThat(derived.cluster().layout().nodeCount()).isEqualTo(2);
    assertThat(derived.faults())
        .extracting(fault -> (FaultEffect.Crash) fault.effect())
        .extracting(FaultEffect.Crash::nodes, FaultEffect.Crash::isWitnessed)
        .containsExactly(tuple(Selection.ofNodes(2), true));
  }

  @Test
  void explainsAnEvictionByABlockedDataPort() throws IOException {
    Replay replay =
        recordAndAlign(
            """
            duration: 90s
            cluster: {nodes: 5, machines: 5}
            workload: {actors: 30, rate: 17}
            faults: [{at: 15s, for: 40s, type: blocked_port, port: data, to: [2]}]
            """);

    ReplayReport report = replay.run(directory.resolve("output"), List.of());

    assertThat(report.check().violations()).isEmpty();
    assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).contains("failed probes of the data port of node 2");
    assertThat(ScenarioReader.readText(replay.formatScenario()).faults())
        .extracting(Fault::effect)
        .containsOnly(
            new FaultEffect.BlockedPort(Channel.DATA, Selection.ALL, Selection.ofNodes(2)));
  }

  @Test
  void datesAKillBeforeItsEvictionIfItsLastDatagramsAreLate() throws IOException {
    Replay replay =
        recordAndAlign(
            """
            duration: 60s
            cluster: {nodes: 5, machines: 5}
            workload: {actors: 30, rate: 17}
            faults:
              - {at: 14s, for: 45s, type: delay, from: [0, 1], to: [4], latency: 250ms}
              - {at: 15s, for: 40s, every: 13107ms, type: crash, nodes: [0], witnessed: true, restart_after: 1s}
              - {at: 21s, for: 35s, every: 13107ms, type: crash, nodes: [1], witnessed: true, restart_after: 1s}
            """);

    assertThat(replay.run(directory.resolve("output"), List.of()).check().violations()).isEmpty();
  }

  @Test
  void datesALeaveByTheDrainThatSucceeded() throws IOException {
    Replay replay =
        recordAndAlign(
            """
            duration: 120s
            cluster: {nodes: 3, machines: 3, non_hosts: [2]}
            config: {node.drain_timeout: 5s}
            workload: {actors: 30, rate: 17}
            faults:
              - {at: 5s, type: leave, nodes: [1], restart_after: 40s}
              - {at: 20s, type: leave, nodes: [0], restart_after: 20s}
              - {at: 80s, type: leave, nodes: [0]}
            """);

    assertThat(ScenarioReader.readText(replay.formatScenario()).faults())
        .filteredOn(
            fault -> ((FaultEffect.Leave) fault.effect()).nodes().equals(Selection.ofNodes(0)))
        .singleElement()
        .satisfies(fault -> assertThat(fault.atNanos()).isBetween(78 * SECOND, 85 * SECOND));
  }

  @Test
  void reproducesEachLinksLossAndDelayAndTheRequestRate() throws IOException {
    Recordings.record(
        directory.resolve("nodes"),
        """
        duration: 60s
        cluster: {nodes: 5, machines: 5}
        workload: {actors: 30, rate: 17, zipf: 0}
        faults:
          - {at: 5s, for: 10s, type: loss, from: [1], to: [3], rate: 1}
          - {at: 25s, for: 20s, type: loss, from: [2], to: [0], rate: 0.4}
          - {at: 30s, for: 15s, type: delay, from: [4], to: [1], latency: 80ms}
        """);
    Replay replay = new Replay(List.of(directory.resolve("nodes")), message -> {});
    Scenario derived = ScenarioReader.readText(replay.formatScenario());
    Path output = directory.resolve("rerun");

    Report rerun =
        ScenarioRunner.run(derived, SimulationOptions.DEFAULT.withOutputDirectory(output));

    assertThat(rerun.violations()).isEmpty();
    assertThat(derived.workload().actorCount()).isEqualTo(30);
    assertThat(derived.workload().requestRate()).isCloseTo(17, within(1.7));
    assertThat(
            derived.faults().stream()
                .map(fault -> (FaultEffect.Directed) fault.effect())
                .map(effect -> List.of(effect.getType(), effect.from(), effect.to()))
                .distinct())
        .containsExactlyInAnyOrder(
            List.of("loss", Selection.ofNodes(1), Selection.ofNodes(3)),
            List.of("loss", Selection.ofNodes(2), Selection.ofNodes(0)),
            List.of("delay", Selection.ofNodes(4), Selection.ofNodes(1)));
    assertThat(derived.faults())
        .filteredOn(fault -> fault.effect() instanceof FaultEffect.Delay)
        .extracting(fault -> ((FaultEffect.Delay) fault.effect()).latencyNanos() / 1_000_000)
        .allSatisfy(millis -> assertThat(millis).isBetween(79L, 82L));
    List<Map<String, Object>> datagrams = Recordings.exportEvents(output, "datagram");
    long startNanos = (long) Recordings.exportEvents(output, "phase").get(0).get("time_ns");
    assertThat(measureLoss(datagrams, startNanos, 1, 3, 6, 14)).isEqualTo(1);
    assertThat(measureLoss(datagrams, startNanos, 1, 3, 17, 59)).isZero();
    assertThat(measureLoss(datagrams, startNanos, 2, 0, 25, 45)).isBetween(0.2, 0.6);
    assertThat(measureLoss(datagrams, startNanos, 0, 2, 0, 59)).isZero();
  }
}
