package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drains of replicated states over links whose round trip or rate is the bottleneck. */
class DistantReplicaDrainTest {
  private static final int SOURCE = 1;
  private static final int MAX_ATTEMPT_COUNT = 500;
  private static final int PLAIN_COUNT = 100;

  private final ScriptedCluster actors = new ScriptedCluster();
  private final ActorKind<Long, Long> plainKind =
      ActorKind.of("plain", Codecs.LONG, Codecs.LONG, Counter::new).withActivationOnDemand();

  private static final class Counter implements Actor<Long, Long> {
    private long count;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long increment, Reply<Long> reply) {
      count += increment;
      reply.send(count);
    }

    @Override
    public byte[] saveState() {
      return new byte[] {(byte) count};
    }

    @Override
    public void restoreState(byte[] state) {
      count = state[0];
    }
  }

  @ParameterizedTest(name = "nameCount={0} stateBytes={1} roundTripMillis={2}")
  @CsvSource({"700, 64000, 100, 14", "120, 400000, 50, 10"})
  void movesTheStatesAtTheRateOfTheLinks(
      int nameCount, int stateBytes, int roundTripMillis, int maxSeconds) {
    try (SimulatedCluster cluster = startCluster(roundTripMillis, 1_000_000_000)) {
      createReplicas(nameCount, stateBytes, 500_000 / stateBytes);

      int[] movedCount = {0};
      actors.startScript = context -> movedCount[0]++;

      cluster.forceLeave(SOURCE);

      cluster.runUntil(
          "all moves", Duration.ofSeconds(maxSeconds), () -> movedCount[0] == nameCount);
      assertThat(actors.drainLosses).isEmpty();
    }
  }

  /** The copies outlast the source, so only the plain states depend on the drain. */
  @Test
  void movesThePlainActorsAlthoughReplicatedOnesExceedTheTimeout() {
    try (SimulatedCluster cluster = startCluster(20, 20_000_000)) {
      createReplicas(4_500, 32_000, 2);
      for (int index = 0; index < PLAIN_COUNT; index++) {
        cluster.create(SOURCE, plainKind.getRef("plain" + index), Placement.LOCAL);
        cluster.ask(SOURCE, plainKind.getRef("plain" + index), 1L);
      }

      cluster.forceLeave(SOURCE);
      actors.runSeconds(30);
      cluster.kill(SOURCE); // A node does this itself at node.drain_timeout.

      actors.runSeconds(10);
      assertThat(IntStream.range(0, PLAIN_COUNT).mapToObj(this::readCount))
          .filteredOn(count -> count == 1)
          .size()
          .isEqualTo(PLAIN_COUNT);
    }
  }

  /** Repeats a refused call, because the repairs of copies fill the links. */
  private long readCount(int index) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      if (actors.cluster.ask(0, plainKind.getRef("plain" + index), 0L)
          instanceof Outcome.Ok<Long> ok) {
        return ok.value();
      }
      actors.cluster.runFor(Duration.ofMillis(20));
    }
    throw new AssertionError("the plain actor with index=" + index + " does not answer");
  }

  private SimulatedCluster startCluster(int roundTripMillis, long bitsPerSecond) {
    actors.definition = actors.definition.withReplication().withoutIdleTimeout();
    actors.overrides = builder -> builder.addKind(plainKind);
    NetworkSpec network =
        new NetworkSpec(
            roundTripMillis * 500_000L, 200_000, 0, bitsPerSecond, 4 << 20, 1_500, 0, List.of());
    SimulatedCluster cluster =
        actors.start(
            SimulatedCluster.builder(1, 3)
                .setNetwork(network)
                .setConfig("placement.enabled", "false"));
    return cluster.runFor(Duration.ofSeconds(3));
  }

  private void createReplicas(int nameCount, int stateBytes, int batchSize) {
    Random random = new Random(1);
    long fill =
        actors.createMessage(
            context -> context.replicate(random.longs(stateBytes / Long.BYTES).toArray()));
    List<Outcome<?>> outcomes = new ArrayList<>();
    for (int index = 1; index <= nameCount; index++) {
      ActorRef<Long, Long> target = actors.kind.getRef("replicated" + index);
      actors.cluster.execute(
          SOURCE,
          system ->
              system.create(
                  target, Placement.LOCAL, owner -> system.ask(target, fill, outcomes::add)));
      int count = index;
      if (index % batchSize == 0 || index == nameCount) {
        actors.cluster.runUntil("a batch", Duration.ofSeconds(5), () -> outcomes.size() == count);
      }
    }
    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Ok.class);
    actors.runSeconds(5);
  }
}
