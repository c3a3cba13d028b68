package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The messages from one actor's timer delay the timers of other actors by a bounded time. */
class TimerIsolationTest {
  private static final int HOST_NODE = 3;
  private static final long MICROSECOND = 1_000;
  private static final long MILLISECOND = 1_000_000;
  private static final long PERIOD_NANOS = 100 * MILLISECOND;

  private final ActorKind<Long, Long> matchKind =
      ActorKind.of("match", Codecs.LONG, Codecs.LONG, () -> this::startTicks);
  private final ActorKind<Long, Long> roomKind =
      ActorKind.of("room", Codecs.LONG, Codecs.LONG, () -> this::startFanOut);
  private SimulatedCluster cluster;
  private List<ActorRef<Long, Long>> receivers;

  /** The handler time that the next tick of a match requests from each receiver, or 0. */
  private long broadcastNanos;

  private long tickCount;
  private long maxLatenessNanos;
  private long sentCount;
  private long receivedCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest(name = "isParallel={0} receiverCount={1} handlerMicros={2}")
  @CsvSource({"true, 200, 100000", "false, 200, 20000", "false, 5000, 500"})
  void runsTheTimersOfAKindWhileTheReceiversOfOneTickHaveABacklog(
      boolean isParallel, int receiverCount, long handlerMicros) {
    startCluster(isParallel, receiverCount, 20);

    broadcastNanos = handlerMicros * MICROSECOND;
    cluster.runFor(Duration.ofSeconds(25));

    assertThat(receivedCount).isEqualTo(receiverCount);
    assertThat(maxLatenessNanos).isLessThan(300 * MILLISECOND);
    assertThat(tickCount).isGreaterThan(20 * 245);
  }

  @ParameterizedTest(name = "loopFactor={0}")
  @ValueSource(ints = {20, 50})
  void runsTheTimersOfAnotherKindBesideAnOverloadingFanOut(int loopFactor) {
    startCluster(false, 8_000, 500);
    ActorRef<Long, Long> room = createActors(roomKind, 1).get(0);
    cluster.execute(
        0,
        system ->
            system.scheduleAtFixedRate(
                MILLISECOND,
                (skippedCount, latenessNanos) -> system.ask(receivers.get(0), 0L, outcome -> {})));
    cluster.getProcess(HOST_NODE).slowDataLoop(loopFactor, 0);
    tickCount = 0;

    cluster.execute(HOST_NODE, system -> system.tell(room, 0L));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(receivedCount).isGreaterThan(10L * receivers.size());
    assertThat(maxLatenessNanos).isLessThan(500 * MILLISECOND);
    assertThat(tickCount).isGreaterThan(500 * 95);
  }

  @Test
  @ExpectedToFail(
      value = "a tick whose receivers need over 100 ms is not slowed to their rate",
      withExceptions = AssertionError.class)
  void limitsTheBacklogOfAFanOutToTwoTicks() {
    startCluster(false, 2_000, 0);
    ActorRef<Long, Long> room = createActors(roomKind, 1).get(0);

    cluster.execute(HOST_NODE, system -> system.tell(room, 200 * MICROSECOND));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(sentCount - receivedCount).isLessThanOrEqualTo(2L * receivers.size());
  }

  private void startCluster(boolean isParallel, int receiverCount, int matchCount) {
    ActorKind<Long, Long> serialKind =
        ActorKind.of("receiver", Codecs.LONG, Codecs.LONG, () -> this::spendHandlerTime);
    ActorKind<Long, Long> receiverKind =
        isParallel ? serialKind.withParallelExecution() : serialKind;
    cluster =
        SimulatedCluster.builder(1, 4)
            .setConfig("placement.enabled", "false")
            .addApplication(
                builder -> builder.addKind(matchKind).addKind(roomKind).addKind(receiverKind))
            .start();
    receivers = createActors(receiverKind, receiverCount);
    List<ActorRef<Long, Long>> matches = createActors(matchKind, matchCount);
    cluster.execute(HOST_NODE, system -> matches.forEach(match -> system.tell(match, 0L)));
    cluster.runFor(Duration.ofSeconds(1));
    tickCount = 0;
  }

  private List<ActorRef<Long, Long>> createActors(ActorKind<Long, Long> kind, int actorCount) {
    List<ActorRef<Long, Long>> refs =
        IntStream.range(0, actorCount).mapToObj(index -> kind.getRef("a" + index)).toList();
    for (ActorRef<Long, Long> ref : refs) {
      cluster.execute(HOST_NODE, system -> system.create(ref, Placement.LOCAL, outcome -> {}));
      cluster.runFor(Duration.ofNanos(100 * MICROSECOND));
    }
    cluster.runFor(Duration.ofSeconds(1));
    return refs;
  }

  private void startTicks(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
    context.scheduleAtFixedRate(
        PERIOD_NANOS,
        (skippedCount, latenessNanos) -> {
          tickCount++;
          maxLatenessNanos = Math.max(maxLatenessNanos, latenessNanos);
          if (broadcastNanos > 0) {
            receivers.forEach(receiver -> context.tell(receiver, broadcastNanos));
            broadcastNanos = 0;
          }
        });
  }

  private void startFanOut(ActorContext<Long, Long> context, Long handlerNanos, Reply<Long> reply) {
    context.scheduleAtFixedRate(
        PERIOD_NANOS / 2,
        (skippedCount, latenessNanos) -> {
          cluster.getProcess(HOST_NODE).spendCpu(400 * MICROSECOND);
          sentCount += receivers.size();
          receivers.forEach(receiver -> context.tell(receiver, handlerNanos));
        });
  }

  private void spendHandlerTime(
      ActorContext<Long, Long> context, Long handlerNanos, Reply<Long> reply) {
    receivedCount++;
    cluster.getProcess(HOST_NODE).spendCpu(handlerNanos);
  }
}
