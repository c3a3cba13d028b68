package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.RejectReason;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests that each part of the fabric has its stated effect on the real loops. */
class SimulatedClusterTest {
  private static final long SEED = 7;
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final ActorKind<byte[], Long> LENGTH =
      ActorKind.of(
          "length",
          Codecs.BYTES,
          Codecs.LONG,
          () -> (context, message, reply) -> reply.send((long) message.length));
  private static final ActorRef<byte[], Long> TARGET = LENGTH.getRef("target");
  private static final Effect<Long, Long> WRITE = new Effect<>("write", Codecs.LONG, Codecs.LONG);

  private final List<Long> writes = new ArrayList<>();

  /** Starts five nodes on five machines, with the target actor on node 1. */
  private SimulatedCluster startCluster() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(SEED, 5)
            .addApplication(
                builder ->
                    builder
                        .addKind(LENGTH)
                        .addEffect(
                            WRITE,
                            value -> {
                              writes.add(value);
                              return value + 1;
                            }))
            .start();
    assertThat(cluster.create(1, TARGET, Placement.LOCAL)).isInstanceOf(Outcome.Ok.class);
    measureRoundTripNanos(cluster, 0, 1);
    return cluster;
  }

  private static long measureRoundTripNanos(SimulatedCluster cluster, int node, int messageLength) {
    return cluster.<Long>call(
        node,
        (system, callback) -> {
          long startNanos = cluster.getNowNanos();
          system.ask(
              TARGET,
              new byte[messageLength],
              outcome -> {
                assertThat(outcome).isInstanceOf(Outcome.Ok.class);
                callback.accept(cluster.getNowNanos() - startNanos);
              });
        });
  }

  @Test
  void roundTripTakesTwoLatenciesWithJitterAndCpuTime() {
    try (SimulatedCluster cluster = startCluster()) {
      assertThat(measureRoundTripNanos(cluster, 0, 10)).isBetween(1_000_000L, 1_500_000L);
    }
  }

  @Test
  void configuredLatencyAppliesBetweenMachines() {
    NetworkSpec network =
        new NetworkSpec(5_000_000, 0, 0, 1_000_000_000, 512 << 10, 1_500, 0, List.of());
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(SEED, 6)
            .setMachineCount(3)
            .setNetwork(network)
            .addApplication(builder -> builder.addKind(LENGTH))
            .start()) {
      assertThat(cluster.create(1, TARGET, Placement.LOCAL)).isInstanceOf(Outcome.Ok.class);
      measureRoundTripNanos(cluster, 2, 1);

      assertThat(measureRoundTripNanos(cluster, 2, 10)).isBetween(10_000_000L, 10_500_000L);
    }
  }

  @Test
  void eventLogHoldsViewsAndActivations() {
    try (SimulatedCluster cluster = startCluster()) {
      assertThat(cluster.getEvents().getViewChanges())
          .filteredOn(change -> change.memberCount() == 5)
          .extracting(EventLog.ViewChange::node)
          .containsOnly(0, 1, 2, 3, 4);
      assertThat(cluster.getEvents().getActorChanges())
          .extracting(
              EventLog.ActorChange::node, EventLog.ActorChange::name, EventLog.ActorChange::event)
          .containsExactly(tuple(1, "target", ActorEvent.STARTED));
    }
  }

  @Test
  void delayAppliesInOneDirectionUntilItIsCancelled() {
    try (SimulatedCluster cluster = startCluster()) {
      var delay =
          cluster.inject(
              new FaultEffect.Delay(50_000_000, 0, Selection.ofNodes(1), Selection.ofNodes(0)));
      assertThat(measureRoundTripNanos(cluster, 0, 10)).isBetween(51_000_000L, 52_000_000L);

      delay.cancel();

      assertThat(measureRoundTripNanos(cluster, 0, 10)).isLessThan(1_500_000L);
    }
  }

  @Test
  void bandwidthBoundsTheTransferTime() {
    try (SimulatedCluster cluster = startCluster()) {
      long fastNanos = measureRoundTripNanos(cluster, 0, 50_000);

      cluster.inject(new FaultEffect.Bandwidth(2_000_000));

      assertThat(fastNanos).isLessThan(20_000_000L);
      assertThat(measureRoundTripNanos(cluster, 0, 50_000)).isGreaterThan(200_000_000L);
    }
  }

  @Test
  void slowNodeSpendsMoreCpuTimeOnARequest() {
    try (SimulatedCluster cluster = startCluster()) {
      cluster.setCpuFactor(1, 1_000);

      assertThat(measureRoundTripNanos(cluster, 0, 10)).isGreaterThan(5_000_000L);
    }
  }

  @Test
  void passThatBeganOnASlowCpuEndsWhenTheCpuRecovers() {
    try (SimulatedCluster cluster = startCluster()) {
      cluster.setCpuFactor(1, 1e8).execute(1, system -> {}).runFor(Duration.ofMillis(1));

      cluster.setCpuFactor(1, 1);

      assertThat(measureRoundTripNanos(cluster, 0, 10)).isLessThan(1_500_000L);
    }
  }

  @Test
  void pausedNodeAnswersFromItsReceiveBufferAfterTheResume() {
    try (SimulatedCluster cluster = startCluster()) {
      List<Outcome<Long>> outcomes = new ArrayList<>();
      cluster.pause(1).execute(0, system -> system.ask(TARGET, new byte[3], outcomes::add));
      cluster.runFor(SECOND);
      assertThat(outcomes).isEmpty();

      cluster.resume(1).runFor(Duration.ofMillis(2));

      assertThat(outcomes).singleElement().isInstanceOf(Outcome.Ok.class);
    }
  }

  @Test
  void corruptedDatagramsAreRejectedBeforeTheLoops() {
    try (SimulatedCluster cluster = startCluster()) {
      cluster.inject(new FaultEffect.Corrupt(0.5, Selection.ofNodes(0), Selection.ofNodes(1)));

      cluster.runFor(Duration.ofSeconds(10)).heal();

      assertThat(cluster.getEvents().getRejections())
          .filteredOn(rejection -> rejection.reason() == RejectReason.UNAUTHENTICATED)
          .isNotEmpty()
          .allMatch(rejection -> rejection.node() == 1 && rejection.source() == 0);
    }
  }

  @Test
  void clocksHaveTheirOwnOriginsAndFollowTheirDrift() {
    try (SimulatedCluster cluster = startCluster()) {
      cluster.setClockDrift(0, 500);
      long[] readings = new long[3];
      cluster.execute(0, system -> readings[0] = system.getNanoTime());
      cluster.execute(1, system -> readings[1] = system.getNanoTime());
      cluster.runFor(Duration.ofSeconds(10));
      cluster.execute(0, system -> readings[2] = system.getNanoTime()).runFor(SECOND);

      assertThat(Math.abs(readings[0] - readings[1])).isGreaterThan(SECOND.toNanos());
      assertThat(readings[2] - readings[0]).isBetween(10_004_900_000L, 10_005_100_000L);
    }
  }

  @Test
  void crashedNodesRejoinWithAHigherGenerationFromEveryDiskState() {
    try (SimulatedCluster cluster = startCluster()) {
      for (DiskState disk : DiskState.values()) {
        int generation = cluster.getProcess(2).getClusterState().generation();

        cluster.crash(2).restart(disk, 2).runUntilConverged(RECOVERY_TIMEOUT);

        assertThat(cluster.getProcess(2).getClusterState().generation()).isGreaterThan(generation);
      }
    }
  }

  @Test
  void leavingProcessStopsAndRestartsAfterwards() {
    try (SimulatedCluster cluster = startCluster()) {
      cluster.leave(3).restart(3);
      assertThat(cluster.getProcess(3).getNode().getStartCount()).isEqualTo(1);

      cluster.runUntil(
          "a new process",
          RECOVERY_TIMEOUT,
          () -> cluster.getProcess(3).getNode().getStartCount() == 2);

      cluster.runUntilConverged(RECOVERY_TIMEOUT);
      assertThat(cluster.getProcess(0).getClusterState().view().getMemberCount()).isEqualTo(5);
    }
  }

  @Test
  void isolatedNodeLosesItsLeaseAndRejoinsAfterTheHeal() {
    try (SimulatedCluster cluster = startCluster()) {
      cluster.isolate(4);
      cluster.runFor(Duration.ofSeconds(15));
      assertThat(cluster.getProcess(4).isLeased()).isFalse();
      assertThat(cluster.getProcess(0).getClusterState().view().getMemberCount()).isEqualTo(4);

      cluster.heal().runUntilConverged(RECOVERY_TIMEOUT);

      assertThat(cluster.getProcess(4).isLeased()).isTrue();
    }
  }

  @Test
  void pauseHoldsBackAnEffectThatHasStarted() {
    try (SimulatedCluster cluster = startCluster()) {
      List<Outcome<Long>> outcomes = new ArrayList<>();
      cluster.execute(0, system -> system.runEffect(WRITE, 41L, outcomes::add));
      cluster.runFor(Duration.ofNanos(100_000)).pause(0).runFor(SECOND);
      assertThat(writes).isEmpty();

      cluster.resume(0).runFor(SECOND);

      assertThat(writes).containsExactly(41L);
      assertThat(outcomes).singleElement().extracting("value").isEqualTo(42L);
    }
  }

  @Test
  void failuresNameTheSeed() {
    try (SimulatedCluster cluster = startCluster()) {
      assertThatThrownBy(() -> cluster.runUntil("the impossible", SECOND, () -> false))
          .hasMessageContainingAll("the impossible", "seed=7");

      cluster.execute(2, system -> assertThat(system.isReady()).as("readiness").isFalse());

      assertThatThrownBy(() -> cluster.runFor(SECOND))
          .hasMessageContainingAll("readiness", "node=2", "seed=7");
    }
  }
}
