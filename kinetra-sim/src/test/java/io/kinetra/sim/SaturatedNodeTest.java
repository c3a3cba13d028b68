package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.WireVersions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private static SimulatedCluster startCluster(int actorsPerNode, int wireVersion) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, NODE_COUNT)
            .setConfig("wire.max_version", Integer.toString(wireVersion))
            .addApplication(builder -> builder.addKind(KIND))
            .start();
    for (int index = 0; index < actorsPerNode * NODE_COUNT; index++) {
      String name = "ticker-" + index;
      cluster.execute(
          index % NODE_COUNT,
          system -> system.create(KIND.getRef(name), Placement.LOCAL, outcome -> {}));
    }
    return cluster.runFor(Duration.ofSeconds(20));
  }

  /** Each actor takes 50 µs a second, so the slow node has time for 800 of its 1,100. */
  @ParameterizedTest
  @ValueSource(ints = {WireVersions.V6, WireVersions.V7})
  void movesActorsAwayUntilItKeepsUpAndTakesNoneBack(int wireVersion) {
    try (SimulatedCluster cluster = startCluster(1_100, wireVersion)) {
      cluster.setCpuFactor(SLOW_NODE, 25).runFor(Duration.ofSeconds(20));
      int relievedCount = countActors(cluster);
      assertThat(relievedCount).isBetween(200, 800);

      cluster.addInvariant("no actor returns", () -> countActors(cluster) <= relievedCount);
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(cluster.getViolations()).isEmpty();
    }
  }

  @Test
  void movesNothingIfNoPeerHasSpareTime() {
    try (SimulatedCluster cluster = startCluster(200, WireVersions.V7)) {
      for (int node = 0; node < NODE_COUNT; node++) {
        cluster.setCpuFactor(node, 150);
      }

      cluster.addInvariant("no actor moves", () -> countActors(cluster) == 200);
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(cluster.getViolations()).isEmpty();
    }
  }

  @Test
  void asksForNoFurtherActors() {
    try (SimulatedCluster cluster = startCluster(1_000, WireVersions.V7)) {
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
