package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.AsyncEffectHandler;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StopReason;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The effects that actors and start tasks run during a drain. */
class DrainEffectTest {
  private static final long STOP_AFTER_TIMEOUT = 1;
  private static final long AWAIT_GRACE_PERIOD = 2;
  private static final long WRITE_ONCE = 3;
  private static final long STOP = 4;
  private static final Effect<Long, Long> WRITE =
      new Effect<>("write", Codecs.LONG, Codecs.LONG).withMaxConcurrency(2);
  private static final Effect<Long, Long> POLL = new Effect<>("poll", Codecs.LONG, Codecs.LONG);
  private static final ActorKind<Long, Long> POLLER =
      ActorKind.of("poller", Codecs.LONG, Codecs.LONG, Poller::new).withActivationOnDemand();

  private final class Room implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
      if (message == AWAIT_GRACE_PERIOD) {
        context.setDrainGracePeriod(Duration.ofMinutes(1));
        reply.send(0L);
      } else if (message == WRITE_ONCE) {
        context.runEffect(
            WRITE, 0L, outcome -> seenRefusalCount += outcome instanceof Outcome.Refused ? 1 : 0);
      } else if (message == STOP) {
        context.stop();
      } else if (message == STOP_AFTER_TIMEOUT) {
        context.ask(
            roomKind.getRef("silent"),
            0L,
            Duration.ofMillis(10_500),
            timeout -> {
              context.runEffect(WRITE, 0L, outcome -> {});
              context.stop();
            });
      }
    }

    @Override
    public void onStop(ActorContext<Long, Long> context, StopReason reason, Owner winner) {
      context.runEffect(WRITE, 0L, outcome -> {});
    }
  }

  /** Awaits an outcome that never comes. */
  private static final class Poller implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
      context.runEffect(POLL, 0L, outcome -> {});
    }
  }

  private final ActorKind<Long, Long> roomKind =
      ActorKind.of("room", Codecs.LONG, Codecs.LONG, Room::new).withActivationOnDemand();
  private final MoveLog moves = new MoveLog();
  private long writeCount;
  private int seenRefusalCount;

  private SimulatedCluster startCluster(int nodeCount, int queueCapacity) {
    return SimulatedCluster.builder(1, nodeCount)
        .addApplication(
            builder -> builder.addKind(roomKind).addEffect(WRITE, input -> ++writeCount))
        .addEventSink(node -> moves)
        .setConfig(ExecutorConfig.EFFECT_QUEUE_CAPACITY.name(), Integer.toString(queueCapacity))
        .start();
  }

  private static void drainNode(SimulatedCluster cluster) {
    cluster
        .runFor(Duration.ofSeconds(1))
        .leave(0)
        .runUntil("node=0 to stop", Duration.ofSeconds(20), () -> !cluster.isRunning(0));
  }

  private void drainRooms(int queueCapacity) {
    try (SimulatedCluster cluster = startCluster(1, queueCapacity)) {
      cluster.execute(
          0,
          system ->
              IntStream.range(0, 2_000)
                  .forEach(i -> system.tell(roomKind.getRef("room-" + i), 0L)));
      drainNode(cluster);
    }
  }

  private static void writeInLoop(ActorSystem system) {
    system.runEffect(WRITE, 0L, outcome -> writeInLoop(system));
  }

  @Test
  void runsTheLastEffectsOfMoreActorsThanTheirQueueHolds() {
    drainRooms(500);

    assertThat(writeCount).isEqualTo(2_000);
    assertThat(moves.lostNames).isEmpty();
  }

  @Test
  void refusesNoLastEffectAlthoughOneBatchOfStopsExceedsTheQueue() {
    drainRooms(10);

    assertThat(writeCount).isEqualTo(2_000);
    assertThat(moves.lostNames).isEmpty();
  }

  /** The refusals wait in the mailbox behind the message that stops the actor. */
  @Test
  void reportsEachLastEffectThatIsRefused() {
    try (SimulatedCluster cluster = startCluster(2, 10)) {
      ActorRef<Long, Long> job = roomKind.getRef("job");
      cluster.runUntilConverged(Duration.ofSeconds(10));
      cluster.create(0, job, Placement.LOCAL);
      cluster.ask(0, job, AWAIT_GRACE_PERIOD);
      cluster.leave(0).runFor(Duration.ofSeconds(2));

      cluster.execute(
          1,
          system -> {
            IntStream.range(0, 2_000).forEach(i -> system.tell(job, WRITE_ONCE));
            system.tell(job, STOP);
          });
      cluster.runUntil("node=0 to stop", Duration.ofSeconds(20), () -> !cluster.isRunning(0));

      assertThat(moves.lostNames).isNotEmpty().hasSize(2_001 - (int) writeCount - seenRefusalCount);
    }
  }

  @Test
  void waitsForBusyActorsAndForLastEffectsAtTheSameTime() {
    assertThat(countActorsInDrain(500, Duration.ofSeconds(22))).isZero();
  }

  @Test
  void stopsAllIdleActorsAtOnceIfTheirLastEffectsFitTheQueue() {
    assertThat(countActorsInDrain(16_384, Duration.ofSeconds(2))).isLessThanOrEqualTo(40);
  }

  /** Drains one of two nodes with 760 rooms and 40 pollers, whose effects never end. */
  private int countActorsInDrain(int queueCapacity, Duration duration) {
    AsyncEffectHandler<Long, Long> hangingHandler = input -> new CompletableFuture<>();
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, 2)
            .addApplication(
                builder ->
                    builder
                        .addKind(roomKind)
                        .addKind(POLLER)
                        .addEffect(WRITE, hangingHandler)
                        .addEffect(POLL, hangingHandler))
            .setConfig(ExecutorConfig.EFFECT_QUEUE_CAPACITY.name(), Integer.toString(queueCapacity))
            .start();
    cluster.execute(
        0,
        system ->
            IntStream.range(0, 800)
                .forEach(
                    i -> system.tell((i % 20 == 0 ? POLLER : roomKind).getRef("actor-" + i), 0L)));

    cluster.runFor(Duration.ofSeconds(1)).forceLeave(1).runFor(duration);
    return cluster.getProcess(1).getDataLoop().getActorCount();
  }

  @Test
  void leavesAlthoughATaskRunsOneEffectAfterAnother() {
    try (SimulatedCluster cluster = startCluster(1, 500)) {
      drainNode(cluster.execute(0, DrainEffectTest::writeInLoop));

      assertThat(writeCount).isPositive();
    }
  }

  @Test
  void runsTheLastEffectsOfAnActorThatStopsWhileItsCallsAreRefused() {
    try (SimulatedCluster cluster = startCluster(2, 500)) {
      cluster.runUntilConverged(Duration.ofSeconds(10));
      cluster.create(0, roomKind.getRef("job"), Placement.LOCAL);
      cluster.create(1, roomKind.getRef("silent"), Placement.LOCAL);

      drainNode(
          cluster.execute(0, system -> system.tell(roomKind.getRef("job"), STOP_AFTER_TIMEOUT)));

      assertThat(writeCount).isEqualTo(2);
    }
  }
}
