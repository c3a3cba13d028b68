package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.link.LinkNetwork.Node;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Datagram counts, latency and goodput in virtual time, which it also prints. */
class LinkEfficiencyTest {
  @ParameterizedTest(name = "rate={0}, lossRate={1}")
  @CsvSource({
    "0.5, 0, 3, 2",
    "17, 0, 2.05, 2",
    "33, 0, 2.01, 2",
    "0.5, 0.03, 3.3, 30",
    "17, 0.03, 2.3, 30",
    "33, 0.03, 2.3, 30",
    "33, 0.05, 2.4, 30",
    "5000, 0.03, 2.3, 30"
  })
  void boundsDatagramsAndLatencyPerRequest(
      double rate, double lossRate, double maxDatagramCount, double maxP99Millis) {
    LinkNetwork network = new LinkNetwork(1, 4);
    network.lossRate = lossRate;

    RequestWorkload workload = RequestWorkload.run(network, rate, (long) (4_000 / rate * SECOND));

    System.out.printf(
        Locale.ROOT,
        "rate=%.1f loss=%.2f datagrams=%.3f p99=%.1fms p99.9=%.1fms%n",
        rate,
        lossRate,
        workload.getDatagramsPerRequest(),
        workload.getLatencyMillis(0.99),
        workload.getLatencyMillis(0.999));
    assertThat(workload.getUnansweredCount()).isZero();
    assertThat(workload.getDatagramsPerRequest()).isLessThan(maxDatagramCount);
    assertThat(workload.getLatencyMillis(0.99)).isLessThan(maxP99Millis);
  }

  @ParameterizedTest(name = "lossRate={0}, nanosPerByte={1}")
  @CsvSource({"0, 8, 0.8", "0.03, 8, 0.6", "0.05, 8, 0.5", "0, 160, 0.8", "0.05, 160, 0.6"})
  void fillsABottleneckDespiteRandomLoss(
      double lossRate, long nanosPerByte, double minUtilization) {
    LinkNetwork network = new LinkNetwork(1, 2);
    network.lossRate = lossRate;
    network.nanosPerByte = nanosPerByte;
    long[] receivedBytes = streamToAllPeers(network, 2 * SECOND);

    double utilization = receivedBytes[1] * nanosPerByte / (2.0 * SECOND);
    double overflowRate =
        (double) network.queueDropCount / network.getNode(0).links.getCounters().sentDatagramCount;
    System.out.printf(
        Locale.ROOT,
        "loss=%.2f Mbit/s=%d utilization=%.2f overflow=%.3f%n",
        lossRate,
        8_000 / nanosPerByte,
        utilization,
        overflowRate);
    assertThat(utilization).isGreaterThan(minUtilization);
    assertThat(overflowRate).isLessThan(0.05);
  }

  @Test
  void sharesABottleneckAmongPeers() {
    LinkNetwork network = new LinkNetwork(1, 9);
    network.nanosPerByte = 8;

    long[] receivedBytes = streamToAllPeers(network, SECOND);

    for (int slot = 1; slot < receivedBytes.length; slot++) {
      assertThat(receivedBytes[slot])
          .as("bytes of slot=%d", slot)
          .isGreaterThan(SECOND / 8 / 8 / 2);
    }
  }

  @Test
  void coalescesABurstOfSmallMessages() {
    LinkNetwork network = new LinkNetwork(1, 2);
    for (int i = 0; i < 1_000; i++) {
      network.getNode(0).sendMessage(1, new byte[128]);
    }

    network.runFor(SECOND);

    assertThat(network.getNode(1).messages).hasSize(1_000);
    assertThat(network.getNode(0).links.getCounters().sentDatagramCount).isEqualTo(100);
  }

  /** Keeps all queues of node 0 full and returns the bytes that each slot received. */
  private static long[] streamToAllPeers(LinkNetwork network, long durationNanos) {
    long[] receivedBytes = new long[network.nodes.size()];
    network.nodes.forEach(
        node -> node.handler = (slot, message) -> receivedBytes[node.slot] += message.length);
    Node sender = network.getNode(0);
    byte[] message = new byte[32 << 10];
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += MILLISECOND) {
      for (int slot = 1; slot < receivedBytes.length; slot++) {
        while (sender.links.hasCapacity(slot, message.length)) {
          sender.sendMessage(slot, message);
        }
      }
      network.runFor(MILLISECOND);
    }
    return receivedBytes;
  }
}
