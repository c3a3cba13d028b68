package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.link.LinkNetwork.Node;
import io.kinetra.core.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JumboDatagramTest {
  private final LinkNetwork network = new LinkNetwork(1, 2);
  private final List<byte[]> sentMessages = new ArrayList<>();
  private int pathLimit = Transport.JUMBO_DATAGRAM_LENGTH;
  private int jumboCount;

  JumboDatagramTest() {
    network.jitterNanos = 0;
    network.hasJumboInterfaces = true;
    network.dropRule =
        (from, to, length) -> {
          jumboCount += length > Transport.MAX_DATAGRAM_LENGTH ? 1 : 0;
          return length > pathLimit;
        };
  }

  @Test
  void sendsBurstsInJumboDatagramsOnceAProbeHasPassed() {
    long ordinaryCount = sendBursts(1);
    sendBursts(100);
    assertThat(sendBursts(1)).isLessThan(ordinaryCount / 4);
  }

  @Test
  void sendsNoneThroughAnOrdinaryInterface() {
    network.hasJumboInterfaces = false;
    sendBursts(100);
    assertThat(jumboCount).isZero();
  }

  @Test
  void returnsToOrdinaryDatagramsWhileThePathDropsLongOnes() {
    sendBursts(100);
    pathLimit = Transport.MAX_DATAGRAM_LENGTH;
    sendBursts(20);
    jumboCount = 0;
    sendBursts(200);
    assertThat(jumboCount).as("probes").isBetween(1, 4);
    assertThat(network.getNode(0).stallTimes).isEmpty();

    pathLimit = Transport.JUMBO_DATAGRAM_LENGTH;
    network.runFor(70 * SECOND);
    sendBursts(20);
    assertThat(jumboCount).isGreaterThan(20);
  }

  /** Checks that all messages arrive in order, and returns the datagrams that carried them. */
  private long sendBursts(int burstCount) {
    Node sender = network.getNode(0);
    long startCount = sender.links.getCounters().sentDatagramCount;
    for (int burst = 0; burst < burstCount; burst++) {
      for (int index = 0; index < 100; index++) {
        byte[] message = new byte[100 + index];
        network.random.nextBytes(message);
        sentMessages.add(message);
        sender.sendMessage(1, message);
      }
      network.runFor(20 * MILLISECOND);
    }
    network.runFor(SECOND);
    assertThat(network.getNode(1).messages.toArray()).isEqualTo(sentMessages.toArray());
    return sender.links.getCounters().sentDatagramCount - startCount;
  }
}
