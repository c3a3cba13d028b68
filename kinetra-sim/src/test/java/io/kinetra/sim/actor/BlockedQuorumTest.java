package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.Impairment;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member whose peers' handlers block their loops reaches no quorum on a healthy data port. */
class BlockedQuorumTest {
  private static final long HANDLER_NANOS = 9_000_000_000L;

  private final ActorKind<Long, Long> kind =
      ActorKind.of("worker", Codecs.LONG, Codecs.LONG, () -> this::handleMessage);
  private final List<Impairment> impairments = new ArrayList<>();
  private final EventSink impairmentSink =
      new EventSink() {
        @Override
        public void onImpairment(long nowNanos, Impairment impairment) {
          impairments.add(impairment);
        }
      };
  private SimulatedCluster cluster;

  private void handleMessage(ActorContext<Long, Long> context, Long nanos, Reply<Long> reply) {
    cluster.getProcess(cluster.findNode(context.getNodeAddress())).spendCpu(nanos);
  }

  @ParameterizedTest(name = "nodeCount={0} machineCount={1} blockedNodes={2}")
  @CsvSource({
    "2, 2, 0",
    "2, 2, 1",
    "3, 3, 0 1",
    "3, 3, 0 2",
    "3, 3, 1 2",
    "5, 5, 0 1 2",
    "5, 5, 1 2 3 4",
    "7, 3, 0 1 3 5",
    "7, 3, 0 2 3 4 5"
  })
  void evictsAndSuspendsNobody(int nodeCount, int machineCount, String blockedNodes) {
    cluster =
        SimulatedCluster.builder(1, nodeCount)
            .setMachineCount(machineCount)
            .setConfig("actor.handler_timeout", "20s")
            .setConfig("cluster.stuck_timeout", "20s")
            .addApplication(builder -> builder.addKind(kind))
            .addEventSink(node -> impairmentSink)
            .start();
    cluster.runFor(Duration.ofSeconds(15));
    for (String text : blockedNodes.split(" ")) {
      cluster.create(Integer.parseInt(text), kind.getRef(text), Placement.LOCAL);
    }
    cluster.addInvariant(
        "every node has a lease",
        () -> IntStream.range(0, nodeCount).allMatch(node -> cluster.getProcess(node).isLeased()));

    for (String text : blockedNodes.split(" ")) {
      ActorRef<Long, Long> target = kind.getRef(text);
      cluster.execute(Integer.parseInt(text), system -> system.tell(target, HANDLER_NANOS));
    }
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.finish().membership().evictionCount()).isZero();
    // With this verdict, a node is not ready.
    assertThat(impairments).doesNotContain(Impairment.DATA_PATHS);
    cluster.close();
  }
}
