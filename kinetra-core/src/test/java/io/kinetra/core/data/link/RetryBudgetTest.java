package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.NODES_PER_MACHINE;
import static io.kinetra.core.data.link.LinkNetwork.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.link.LinkNetwork.Node;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * 1,170 nodes send to the 30 nodes of one machine, which receives 40,000 datagrams a second at
 * most.
 */
class RetryBudgetTest {
  private static final int NODE_COUNT = 1_200;
  private static final int MESSAGES_PER_MILLISECOND = 25;
  private static final long DATAGRAM_NANOS = SECOND / 40_000;

  private final LinkNetwork network = new LinkNetwork(1, NODE_COUNT);
  private boolean isMachineDown;
  private long machineIdleNanos;
  private int offeredCount;
  private int admittedCount;
  private int deliveredCount;

  @Test
  void boundsTheProbesToASilentMachineAndRecoversAfterwards() {
    network.dropRule = (from, to, length) -> to < NODES_PER_MACHINE && !tryReceive();
    network.nodes.forEach(node -> node.handler = (slot, message) -> deliveredCount++);
    List<Integer> offeredCounts = new ArrayList<>();

    for (int second = 0; second < 10; second++) {
      isMachineDown = second < 4;
      offeredCount = 0;
      runLoadForOneSecond();
      offeredCounts.add(offeredCount);
    }
    network.runFor(10 * MILLISECOND);

    System.out.println("datagrams offered to the machine in each second: " + offeredCounts);
    assertThat(offeredCounts.get(3)).isLessThan(10_000);
    assertThat(offeredCounts.get(9)).isBetween(24_000, 30_000);
    assertThat(deliveredCount).isEqualTo(admittedCount);
  }

  private boolean tryReceive() {
    offeredCount++;
    if (isMachineDown || machineIdleNanos - network.nowNanos > 10 * MILLISECOND) {
      return false;
    }
    machineIdleNanos = Math.max(machineIdleNanos, network.nowNanos) + DATAGRAM_NANOS;
    return true;
  }

  private void runLoadForOneSecond() {
    for (int i = 0; i < 1_000 * MESSAGES_PER_MILLISECOND; i++) {
      Node sender =
          network.getNode(
              NODES_PER_MACHINE + network.random.nextInt(NODE_COUNT - NODES_PER_MACHINE));
      int slot = network.random.nextInt(NODES_PER_MACHINE);
      if (sender.links.tryAdmitRequest(slot, 100, i)) {
        admittedCount++;
        sender.sendMessage(slot, new byte[100]);
      }
      network.runFor(MILLISECOND / MESSAGES_PER_MILLISECOND);
    }
  }
}
