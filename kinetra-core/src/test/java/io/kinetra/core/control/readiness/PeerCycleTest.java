package io.kinetra.core.control.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerCycleTest {
  /** In each case, eight trials and the other user's draws are exactly one pass. */
  @ParameterizedTest(name = "memberCount={0} censusDrawCount={1} sampleCount={2}")
  @CsvSource({"15,6,0", "40,0,1"})
  void givesEveryPeerATrialWhateverElseIsDrawn(
      int memberCount, int censusDrawCount, int sampleCount) {
    PeerCycle peers = createCycle(memberCount);
    List<NodeAddress> testedPeers = new ArrayList<>();

    for (int trialCount = 1; trialCount < memberCount; trialCount++) {
      testedPeers.add(peers.takePeer());
      if (trialCount % 8 == 0) {
        IntStream.range(0, censusDrawCount).forEach(index -> peers.takeCensusPeer());
        IntStream.range(0, sampleCount).forEach(index -> peers.drawSample());
      }
    }

    assertThat(testedPeers).doesNotHaveDuplicates();
  }

  private static PeerCycle createCycle(int memberCount) {
    List<Member> members =
        IntStream.range(0, memberCount)
            .mapToObj(slot -> new Member(slot, NodeAddress.ofIpv4(0, slot + 1), 1, 0, false))
            .toList();
    NodeIdentity identity = new NodeIdentity(members.get(0).address(), 0, List.of(), false, 1);
    PeerCycle peers =
        new PeerCycle(
            new ControlContext(
                identity,
                ControlConfig.from(Config.DEFAULT),
                null,
                null,
                new SeededRandom(1),
                EventSink.NONE));
    peers.setView(new View(1, 0, memberCount, members));
    return peers;
  }
}
