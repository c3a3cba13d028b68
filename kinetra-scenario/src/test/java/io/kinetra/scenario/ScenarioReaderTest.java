package io.kinetra.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.config.BadInputException;
import io.kinetra.core.CoreConfigKeys;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReaderTest {
  private static final Path SCENARIOS = Path.of("..", "scenarios");
  private static final String HEADER = "duration: 1m\ncluster: {nodes: 10, machines: 2}\n";

  @Test
  void refusesAFanOutBesideReplicatedMatches() {
    String text =
        "{duration: 5s, cluster: {nodes: 3}, workload: {actors: 6, fan_out: 1, match: {size: 2, tick_rate: 1, replicated: true}}}";

    assertThatThrownBy(() -> ScenarioReader.readText(text))
        .hasMessageContaining("must be 0 when match.replicated is true");
  }

  @Test
  void readsBackEveryKeyAndFaultType() {
    assertRoundTrip(
        ScenarioReader.readText(
            HEADER
                + """
        name: 'a "b": #c'
        seed: -5
        network: {latency: 500us, jitter: 1.5ms, loss: 1e-5, bandwidth: 2.5Gbit, queue: 1MB, mtu: 1280}
        workload: {actors: 9, lifetime: 1m, rate: max, lookup_rate: 0.1, zipf: 0.99, payload: 1KiB, fan_out: 2, local_share: 25%}
        faults:
          - {at: 1s, for: 2s, type: loss, rate: 0.3, burst: 2.5, min_size: 600B, from: [1, "3-5"], to: {random: 2}}
          - {at: 1s, type: delay, jitter: 1ns, to: {machines: [1]}}
          - {at: 1s, type: duplicate, rate: 1, external: true}
          - {at: 1s, type: corrupt, rate: 0}
          - {at: 1s, type: bandwidth, rate: 50Mbit}
          - {at: 1s, type: partition, groups: [[0], {machines: [1]}, {random: 1}]}
          - {at: 1s, for: 9s, every: 3s, type: pause, nodes: all, length: 2s}
          - {at: 1s, type: slow, nodes: [2], factor: 20}
          - {at: 1s, type: crash, nodes: [2], restart_after: 0s, disk: stale}
          - {at: 1s, type: leave, nodes: [3], restart_after: 1s}
          - {at: 1s, type: clock, nodes: [3], wall_step: -1h}
          - {at: 1s, type: clock, nodes: [3], drift_ppm: -200}
        """));
  }

  @Test
  void readsTheValuesOfAShippedScenario() {
    Scenario scenario =
        ScenarioReader.readFile(
            SCENARIOS.resolve("heal-storm.yaml"), List.of(), CoreConfigKeys.ALL);
    assertThat(scenario.durationNanos()).isEqualTo(150_000_000_000L);
    assertThat(scenario.cluster()).isEqualTo(new ClusterSpec(1000, 40));
    assertThat(scenario.network())
        .isEqualTo(
            new NetworkSpec(
                500_000, 200_000, 0, 100_000_000, 262_144, 1500, 0, List.of("bandwidth", "queue")));
    assertThat(scenario.workload())
        .isEqualTo(
            WorkloadSpec.NONE.toBuilder()
                .setActorCount(3_000_000)
                .setLifetimeNanos(1_800_000_000_000L)
                .setRequestRate(50)
                .setLookupRate(2)
                .setZipfExponent(0.8)
                .build());
    assertThat(scenario.faults().get(1))
        .isEqualTo(
            new Fault(
                40_000_000_000L,
                Fault.UNBOUNDED,
                0,
                new FaultEffect.Crash(
                    Selection.ofNodes(123, 876), Fault.UNBOUNDED, DiskState.INTACT)));
  }

  @Test
  void ignoresLetterCaseAndUnitSpelling() {
    Scenario clean =
        ScenarioReader.readText(
            HEADER + "faults: [{at: 90s, type: loss, rate: 0.05, from: [\"1-2\"]}]");
    Scenario typed =
        ScenarioReader.readText(
            "Duration: 60 Seconds\r\n\r\nCLUSTER: {Nodes: 1_0, machines: \"2\"}\r\n"
                + "Faults: [{At: 1.5 min, Type: LOSS, rate: 5 %, from: 1 - 2}]\r\n");
    assertThat(typed).usingRecursiveComparison().isEqualTo(clean);
  }

  @Test
  void appliesAssignmentsInOrder() {
    Scenario scenario =
        ScenarioReader.readFile(
            SCENARIOS.resolve("cascade.yaml"),
            List.of(
                "cluster.nodes=50",
                "cluster.nodes=80",
                "faults.0.rate=0.05",
                "network.mtu=1280",
                "faults.2={type: crash, nodes: [79]}"),
            CoreConfigKeys.ALL);
    assertThat(scenario.cluster().nodeCount()).isEqualTo(80);
    assertThat(scenario.network().mtuBytes()).isEqualTo(1280);
    assertThat(scenario.faults()).hasSize(3);
    assertThat(((FaultEffect.Loss) scenario.faults().get(0).effect()).rate()).isEqualTo(0.05);
  }

  @Test
  void namesTheAssignmentThatIsWrong() {
    assertThatThrownBy(
            () ->
                ScenarioReader.readFile(
                    SCENARIOS.resolve("cascade.yaml"),
                    List.of("workload.rat=1"),
                    CoreConfigKeys.ALL))
        .hasMessageStartingWith(
            "--set workload.rat=1: workload.rat: unknown key; accepted keys: actors,");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      sead: 1                                              | sead: unknown key; accepted keys: version, name, seed
      version: 2                                           | version: value '2' must be 1
      network: {latency: 5}                                | network.latency: value '5' must be a number with one of the units ns, us
      network: {loss: 5}                                   | network.loss: value '5' must be a number between 0 and 1
      network: {bandwidth: 1GB}                            | network.bandwidth: value '1GB' must be a number with one of the units bit
      workload: {actors: 1.000}                            | workload.actors: value '1.000' must be an integer between
      workload: {rate: 5}                                  | workload.actors: must be between 1 and
      workload: {actors: 1, rate: fast}                    | workload.rate: value 'fast' must be a number between 0 and 10000000, or max
      config: {no.such: 1}                                 | config.no.such: unknown configuration key
      faults: {type: loss}                                 | faults: must be a list
      faults: [{type: flood}]                              | faults.0.type: value 'flood' must be one of loss, delay
      faults: [{type: loss}]                               | faults.0.rate: required key is missing
      faults: [{type: loss, rate: 1, nodes: [1]}]          | faults.0.nodes: unknown key
      faults: [{type: loss, rate: 1, every: 1s}]           | faults.0.every: is accepted only with
      faults: [{type: crash, nodes: [1], for: 1s}]         | faults.0.for: bounds the repetition
      faults: [{type: crash, nodes: [10]}]                 | faults.0.nodes.0: value '10' must be an index or an ascending range within "0-9"
      faults: [{type: crash, nodes: [5-4]}]                | faults.0.nodes.0: value '5-4' must be
      faults: [{type: crash, nodes: {machines: [2]}}]      | faults.0.nodes.machines.0: value '2' must be
      faults: [{type: crash, nodes: all, every: 1us}]      | faults.0: brings the count of actions
      faults: [{type: clock, nodes: [1]}]                  | faults.0: a clock fault needs exactly one of
      faults: [{type: partition, groups: [[0-5], [5-9]]}]  | faults.0.groups.1: node 5 is also in an earlier group
      """)
  void namesLineKeyAndAcceptedValues(String line, String expectedMessage) {
    assertThatThrownBy(() -> ScenarioReader.readText(HEADER + line))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("scenario:3: " + expectedMessage);
  }

  private static void assertRoundTrip(Scenario scenario) {
    assertThat(ScenarioReader.readText(ScenarioWriter.write(scenario)))
        .usingRecursiveComparison()
        .isEqualTo(scenario);
  }
}
