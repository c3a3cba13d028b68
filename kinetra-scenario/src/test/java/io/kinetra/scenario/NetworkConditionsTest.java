package io.kinetra.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.kinetra.core.transport.Channel;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkConditionsTest {
  private static final int SAMPLE_COUNT = 200_000;

  @ParameterizedTest
  @CsvSource({"loss, LOST", "duplicate, DUPLICATED", "corrupt, CORRUPTED"})
  void appliesTheRateInOneDirection(String type, DatagramFate fate) {
    String fault = "{type: " + type + ", rate: 0.05, from: [0], to: [1]}";
    assertThat(
            Collections.frequency(drawFates(createSender(0, fault), 1), fate)
                / (double) SAMPLE_COUNT)
        .isCloseTo(0.05, within(0.002));
    assertThat(drawFates(createSender(1, fault), 0)).doesNotContain(fate);
    assertThat(drawFates(createSender(0, fault), 2)).doesNotContain(fate);
  }

  @Test
  void keepsRateAndMeanLengthOfBursts() {
    List<DatagramFate> fates = drawFates(createSender(0, "{type: loss, rate: 0.1, burst: 5}"), 1);
    double lostCount = Collections.frequency(fates, DatagramFate.LOST);
    long burstCount =
        IntStream.range(1, SAMPLE_COUNT)
            .filter(i -> fates.get(i) == DatagramFate.LOST && fates.get(i - 1) != DatagramFate.LOST)
            .count();
    assertThat(lostCount / SAMPLE_COUNT).isCloseTo(0.1, within(0.006));
    assertThat(lostCount / burstCount).isCloseTo(5, within(0.2));
  }

  @Test
  void drawsTheSameAtSenderAndReceiverWhateverOtherLinksCarry() {
    String fault = "{type: loss, rate: 0.3}";
    NetworkConditions sender = createSender(3, "{type: delay, jitter: 1ms}", fault);
    drawFates(sender, 5);
    assertThat(drawFates(sender, 4))
        .isEqualTo(
            drawFates(
                NetworkConditions.forReceiver(FaultTimelineTest.resolve(fault), 4, Channel.DATA),
                3));
  }

  @Test
  void sparesSmallDatagramsAndTimesOutsideTheFault() {
    NetworkConditions conditions =
        createSender(0, "{at: 10ns, for: 1us, type: loss, rate: 1, min_size: 600B}");
    assertThat(conditions.decideFate(9, 1, 600)).isEqualTo(DatagramFate.DELIVERED);
    assertThat(conditions.decideFate(10, 1, 599)).isEqualTo(DatagramFate.DELIVERED);
    assertThat(conditions.decideFate(1_009, 1, 600)).isEqualTo(DatagramFate.LOST);
    assertThat(conditions.decideFate(1_010, 1, 600)).isEqualTo(DatagramFate.DELIVERED);
  }

  @Test
  void addsOverlappingDelaysAndTakesTheLowestBandwidth() {
    NetworkConditions conditions =
        createSender(
            0,
            "{type: delay, latency: 1ms}",
            "{type: delay, latency: 2ms, jitter: 1ms}",
            "{for: 1s, type: bandwidth, rate: 1Mbit}",
            "{type: bandwidth, rate: 5Mbit}");
    conditions.decideFate(0, 1, 100);
    assertThat(conditions.getDelayNanos()).isBetween(3_000_000L, 3_999_999L);
    assertThat(conditions.getBitsPerSecond(0)).isEqualTo(1_000_000);
    assertThat(conditions.getBitsPerSecond(1_000_000_000)).isEqualTo(5_000_000);
  }

  @Test
  void queuesUpToTheCapacity() {
    BandwidthQueue queue = new BandwidthQueue(2_000);
    assertThat(queue.enqueue(0, 1_000, 8_000_000)).isEqualTo(1_000_000);
    assertThat(queue.enqueue(0, 1_000, 8_000_000)).isEqualTo(2_000_000);
    assertThat(queue.enqueue(0, 1_000, 8_000_000)).isEqualTo(BandwidthQueue.DROPPED);
    assertThat(queue.enqueue(1_000_000, 1_000, 8_000_000)).isEqualTo(3_000_000);
  }

  @Test
  void drainsTheBacklogAtANewRate() {
    BandwidthQueue queue = new BandwidthQueue(2_000);
    assertThat(queue.enqueue(0, 1_000, 8_000)).isEqualTo(1_000_000_000);
    assertThat(queue.enqueue(0, 1_000, 8_000_000)).isEqualTo(2_000_000);
  }

  private static NetworkConditions createSender(int node, String... faults) {
    return NetworkConditions.forSender(FaultTimelineTest.resolve(faults), node, Channel.DATA);
  }

  private static List<DatagramFate> drawFates(NetworkConditions conditions, int peer) {
    return IntStream.range(0, SAMPLE_COUNT)
        .mapToObj(i -> conditions.decideFate(0, peer, 100))
        .toList();
  }
}
