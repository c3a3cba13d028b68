package io.kinetra.replay.infer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import io.kinetra.scenario.DatagramFate;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.NetworkConditions;
import io.kinetra.scenario.ScenarioReader;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Generates traffic under known faults, and expects the inference to find those and no others. */
class InferenceTest {
  private static final long SECOND = Observations.SECOND;
  private static final int NODE_COUNT = 30;
  private static final int DATAGRAMS_PER_SECOND = 12 * NODE_COUNT;

  private static List<Fault> parseFaults(String faults) {
    return ScenarioReader.readText(
            "{duration: 60s, cluster: {nodes: " + NODE_COUNT + "}, faults: [" + faults + "]}")
        .faults();
  }

  private static List<Fault> inferFaults(List<Fault> faults, long seed) {
    FaultTimeline timeline =
        FaultTimeline.resolve(
            ScenarioReader.readText("{duration: 60s, cluster: {nodes: " + NODE_COUNT + "}}")
                .withFaults(faults)
                .withSeed(seed));
    List<NetworkConditions> conditions =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(node -> NetworkConditions.forSender(timeline, node, Channel.CONTROL))
            .toList();
    SeededRandom random = new SeededRandom(seed);
    Observations observations = new Observations(NODE_COUNT);
    for (long nowNanos = 0; nowNanos < 60 * SECOND; nowNanos += SECOND / DATAGRAMS_PER_SECOND) {
      int source = random.nextInt(NODE_COUNT);
      int destination = (source + 1 + random.nextInt(NODE_COUNT - 1)) % NODE_COUNT;
      boolean isLost =
          conditions.get(source).decideFate(nowNanos, destination, 100) != DatagramFate.DELIVERED;
      observations.add(
          nowNanos, source, destination, isLost, 300_000 + conditions.get(source).getDelayNanos());
    }
    return NetworkFaults.infer(observations).periods().stream()
        .sorted(Comparator.comparingLong(Fault::atNanos))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{at: 10s, for: 20s, type: loss, rate: 0.05}",
        "{at: 10s, for: 20s, type: loss, rate: 0.05}, {at: 30s, for: 15s, type: loss, rate: 0.4}",
        "{at: 10s, for: 20s, type: loss, rate: 1, to: [3, 4]}",
        "{at: 10s, for: 20s, type: delay, latency: 150ms, jitter: 100ms, from: [5, 6, 7]}",
        "{at: 10s, for: 20s, type: delay, latency: 80ms}",
        "{at: 10s, type: partition, groups: [['0-28'], [29]]}",
        "{at: 5s, for: 50s, type: loss, rate: 0.1}, {at: 20s, for: 15s, type: partition, groups: [['0-9'], ['10-19'], ['20-29']]}"
      })
  void findsTheInjectedFaults(String text) {
    List<Fault> expected = parseFaults(text);
    for (long seed = 1; seed <= 5; seed++) {
      List<Fault> actual = inferFaults(expected, seed);

      assertThat(actual).as("seed=%d", seed).hasSameSizeAs(expected);
      for (int i = 0; i < expected.size(); i++) {
        assertThat(actual.get(i).atNanos())
            .as("seed=%d", seed)
            .isCloseTo(expected.get(i).atNanos(), within(SECOND));
        assertThat(actual.get(i).getEndNanos())
            .as("seed=%d", seed)
            .isCloseTo(expected.get(i).getEndNanos(), within(SECOND));
        assertThat(actual.get(i).effect())
            .as("seed=%d", seed)
            .usingRecursiveComparison()
            .withEqualsForFields(
                (Double left, Double right) -> Math.abs(left - right) < 0.02, "rate")
            .withEqualsForType((left, right) -> Math.abs(left - right) < 15_000_000, Long.class)
            .isEqualTo(expected.get(i).effect());
      }
    }
  }
}
