package io.kinetra.cli.cluster;

import static io.kinetra.cli.cluster.ClusterCommandTest.runCommand;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Rolls real nodes to wire version 7, back, and forward again, while a client counts on each name.
 */
@Timeout(180)
class UpgradeCommandTest {
  private static final int NAME_COUNT = 50;
  private static final ActorKind<String, String> COUNTER =
      ActorKind.of("counter", Codecs.STRING, Codecs.STRING, Counter::new).withActivationOnDemand();

  private static final class Counter implements Actor<String, String> {
    private int count;

    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      reply.send(Integer.toString(++count));
    }

    @Override
    public byte[] saveState() {
      return ByteBuffer.allocate(Integer.BYTES).putInt(count).array();
    }

    @Override
    public void restoreState(byte[] state) {
      count = ByteBuffer.wrap(state).getInt();
    }
  }

  private static NodeBuilder useBuild(NodeBuilder builder, int maxWireVersion) {
    return builder.config(
        Config.DEFAULT.with(ControlConfig.MAX_WIRE_VERSION, Integer.toString(maxWireVersion)));
  }

  private static void roll(
      EmbeddedCluster cluster, List<KinetraNode> nodes, int maxWireVersion, int... indexes)
      throws Exception {
    for (int index : indexes) {
      nodes.get(index).drain().join();
      nodes.set(index, cluster.startNode(index, builder -> useBuild(builder, maxWireVersion)));
      waitUntil(nodes.get(index)::isReady);
    }
  }

  /**
   * Asks every name in rounds; returns their number. A lost state or request breaks the sequence.
   */
  private static int countUntilStopped(KinetraNode client, AtomicBoolean isStopped) {
    int roundCount = 0;
    while (!isStopped.get()) {
      List<CompletableFuture<Outcome<String>>> outcomes = new ArrayList<>();
      for (int name = 0; name < NAME_COUNT; name++) {
        outcomes.add(client.ask(COUNTER.getRef("name-" + name), ""));
      }
      String expected = Integer.toString(++roundCount);
      assertThat(outcomes)
          .map(CompletableFuture::join)
          .map(
              outcome -> outcome instanceof Outcome.Ok<String> ok ? ok.value() : outcome.toString())
          .containsOnly(expected);
    }
    return roundCount;
  }

  @Test
  void losesNoStateAndNoRequestInARollbackAndAnUpgrade() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(COUNTER))) {
      List<KinetraNode> nodes = new ArrayList<>(cluster.startAll(builder -> useBuild(builder, 6)));
      String target = "--seeds=" + cluster.getAddress(0);
      roll(cluster, nodes, 7, 0);
      KinetraNode client = nodes.get(0);
      AtomicBoolean isStopped = new AtomicBoolean();
      CompletableFuture<Integer> load =
          CompletableFuture.supplyAsync(() -> countUntilStopped(client, isStopped));
      try {
        roll(cluster, nodes, 7, 1, 2);
        roll(cluster, nodes, 6, 2, 1);
        assertThat(runCommand(ExitStatus.FAILURE, "cluster", "upgrade", target))
            .contains(cluster.getAddress(1), cluster.getAddress(2), "wire version 7");
        roll(cluster, nodes, 7, 1, 2);
        assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "status", target))
            .contains("6-7", "Active wire version: 6");
        assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "upgrade", target))
            .contains("Wire version 7 is active");
        roll(cluster, nodes, 7, 1);
      } finally {
        isStopped.set(true);
      }
      assertThat(load.join()).isGreaterThan(10);

      nodes.get(2).drain().join();
      KinetraNode oldBuild = cluster.startNode(2, builder -> useBuild(builder, 6));
      waitUntil(() -> oldBuild.getStatus().blocker().contains("wire version"));
    }
  }
}
