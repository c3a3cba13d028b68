package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node whose own actors' ticks fill its loop refuses no request, and handles few messages. */
class SaturatedNodeTest {
  private static final int NODE_COUNT = 3;
  private static final int SLOW_NODE = 2;
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("ticker", Codecs.LONG, Codecs.LONG, Ticker::new);

  private static final class Ticker implements Actor<Long, Long> {
    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      context.scheduleAtFixedRate(
          Duration.ofMillis(8), (skippedCount, lateness) -> context.tell(context.getSelf(), 0L));
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {}

    @Override
    public byte[] saveState() {
      return new byte[0];
    }
  }

  @Test
  void asksForNoFurtherActors() {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, NODE_COUNT)
            .addApplication(builder -> builder.addKind(KIND))
            .start()) {
      for (int index = 0; index < 1_000 * NODE_COUNT; index++) {
        String name = "ticker-" + index;
        cluster.execute(
            index % NODE_COUNT,
            system -> system.create(KIND.getRef(name), Placement.LOCAL, outcome -> {}));
      }
      cluster.runFor(Duration.ofSeconds(20));
      int initialCount = countActors(cluster);

      for (int factor = 20; factor <= 30; factor += 2) {
        cluster.setCpuFactor(SLOW_NODE, factor).runFor(Duration.ofSeconds(3));
      }

      assertThat(countActors(cluster)).isBetween(1, initialCount);
    }
  }

  private static int countActors(SimulatedCluster cluster) {
    return cluster.getProcess(SLOW_NODE).getDataLoop().getStatus().actorCount();
  }
}
