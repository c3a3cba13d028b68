package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.NODES_PER_MACHINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Pins the bytes of wire version 4 below the messages. */
class LinkFormatTest {
  /** Version 4, cluster 77, generation 1, refutation 0, receiver's generation 1, a stream. */
  private static final String ENVELOPE = "04" + "4d00000000000000" + "01" + "00" + "01" + "00";

  @Test
  void pinsADirectMessage() {
    LinkNetwork network = new LinkNetwork(1, 2);

    String datagram = captureFirstDatagram(network, 0, 1);

    // A delayed ack, two full shares, ack 0, end 1, timestamp and echo; a segment of 4 bytes,
    // number 0; a record.
    assertThat(datagram)
        .isEqualTo(
            ENVELOPE
                + "01"
                + "0000"
                + "00000000"
                + "01000000"
                + "b2e60e00"
                + "b2e60e00"
                + "04"
                + "00000000"
                + "0800"
                + "abcd");
  }

  @Test
  void pinsTheFramesOfALocalHopAndOfATrunk() {
    LinkNetwork network =
        new LinkNetwork(
            1, 2 * NODES_PER_MACHINE, Config.DEFAULT.with(LinkConfig.ROUTER_THRESHOLD, "0"));
    network.isMemoryShared = true;
    String destination = "0000100000001001"; // Slot 34, generation 1.
    String body = "00" + "00" + "abcd"; // A message with ack 0 and sequence number 0.

    assertThat(captureFirstDatagram(network, 5, 34))
        .startsWith(ENVELOPE)
        .endsWith("5700" + "80" + "0000100000002800" + destination + body);
    network.runFor(MILLISECOND);
    assertThat(HexFormat.of().formatHex(network.getNode(1).lastDatagram))
        .endsWith(
            "2b00"
                + "8105"
                + "0000100000002800"
                + "2b00"
                + "8144"
                + destination
                + "1b00"
                + "0504"
                + body);
  }

  private static String captureFirstDatagram(LinkNetwork network, int from, int to) {
    network.getNode(from).sendMessage(to, HexFormat.of().parseHex("abcd"));
    network.runFor(0);
    return HexFormat.of().formatHex(network.getNode(from).lastDatagram);
  }
}
