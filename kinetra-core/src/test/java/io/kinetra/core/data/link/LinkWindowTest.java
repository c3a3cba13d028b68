package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.link.LinkNetwork.Node;
import io.kinetra.core.model.ViewDelta;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkWindowTest {
  @ParameterizedTest
  @CsvSource({WireVersions.V6 + ", 512", WireVersions.V7 + ", 768"})
  void fillsTheWindowThatEveryMemberAccepts(int wireVersion, int expectedSegmentCount) {
    LinkNetwork network = new LinkNetwork(1, 2);
    network.latencyNanos = 5 * MILLISECOND;
    network.jitterNanos = 1;
    IntList none = IntList.of();
    ViewDelta delta =
        new ViewDelta(2, none, none, none, List.of(), List.of(), wireVersion, none, none, 0, 0);
    for (Node node : network.nodes) {
      node.view = delta.applyTo(node.view);
      node.publishState();
    }
    Node sender = network.getNode(0);
    for (int count = 0; count < 2_000; count++) {
      sender.sendMessage(1, new byte[16_000]);
    }
    network.runFor(200 * MILLISECOND);
    long startCount = sender.links.getCounters().sentDatagramCount;

    network.runFor(100 * MILLISECOND);

    long countPerRoundTrip = (sender.links.getCounters().sentDatagramCount - startCount) / 10;
    assertThat(countPerRoundTrip)
        .isBetween(expectedSegmentCount * 9L / 10, (long) expectedSegmentCount);
  }
}
