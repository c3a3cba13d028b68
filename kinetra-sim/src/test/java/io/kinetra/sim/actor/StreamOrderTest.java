package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.NodeScope;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order of a client that sends through node 0 in epoch 0, and through node 1 in epoch 1. */
class StreamOrderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int RETENTION_SECONDS = 300;
  private static final StreamStamp OLD = new StreamStamp(-7, 0, 0);
  private static final StreamStamp NEW = new StreamStamp(-7, 1, RETENTION_SECONDS);

  private final Ledger ledger = new Ledger();
  private final List<ActorRef<Command, Long>> refs =
      IntStream.range(0, 40).mapToObj(index -> ledger.onDemandKind.getRef("a" + index)).toList();

  private static Outcome<Long> ask(
      SimulatedCluster cluster, StreamStamp stamp, ActorRef<Command, Long> ref) {
    return cluster.call(
        stamp.epoch(),
        (system, callback) ->
            ((NodeScope) system).sendRequest(ref, new Append(stamp.epoch()), stamp, callback));
  }

  private void sendNewMessages(SimulatedCluster cluster) {
    refs.forEach(ref -> getValue(ask(cluster, NEW, ref)));
  }

  private void stopActors(SimulatedCluster cluster) {
    refs.forEach(ref -> getValue(cluster.ask(1, ref, ledger.createScript(ActorContext::stop))));
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void assertOldMessagesAreRefused(SimulatedCluster cluster) {
    for (ActorRef<Command, Long> ref : refs) {
      // Node 0 learns the host, so that no primary sees the old message.
      getValue(cluster.ask(0, ref, new Append(1)));
      assertThat(ask(cluster, OLD, ref))
          .as("the outcome at %s", ref)
          .isEqualTo(
              new Outcome.Refused<>(
                  Refusal.UNAVAILABLE, "a later connection of the client has overtaken it"));
    }
  }

  private static void drain(SimulatedCluster cluster, int node) {
    cluster.leave(node).runUntil("the stop", TIMEOUT, () -> !cluster.isRunning(node));
    cluster.runUntilConverged(TIMEOUT);
  }

  @Test
  void dropsAndCountsOnlyTheOvertakenOneWayMessage() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      getValue(ask(cluster, NEW, refs.get(0)));

      cluster.execute(
          0,
          system -> {
            NodeScope scope = (NodeScope) system;
            scope.sendOneWay(refs.get(0), new Append(2), OLD);
            scope.sendOneWay(refs.get(0), new Append(3), new StreamStamp(8, 0, 0));
            scope.sendOneWay(refs.get(1), new Append(4), OLD);
          });
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(ledger.getLatestActor(refs.get(0)).values).containsExactly(1L, 3L);
      assertThat(ledger.getLatestActor(refs.get(1)).values).containsExactly(4L);
      assertThat(ledger.deadLetters).hasSize(1);
    }
  }

  @Test
  void keepsTheWatermarkThroughDrains() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 8).start()) {
      sendNewMessages(cluster);
      IntStream.range(2, 7).forEach(node -> drain(cluster, node));
      assertOldMessagesAreRefused(cluster);
    }
  }

  @Test
  void keepsTheWatermarkOfAStoppedActorWhoseShardMoves() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 8).start()) {
      sendNewMessages(cluster);
      stopActors(cluster);
      IntStream.range(2, 7).forEach(node -> drain(cluster, node));
      assertOldMessagesAreRefused(cluster);
    }
  }

  @Test
  void givesTheWatermarkToASuccessorThatStartsAwayFromItsPrimary() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 8).start()) {
      sendNewMessages(cluster);
      stopActors(cluster);
      refs.forEach(ref -> getValue(cluster.create(0, ref, Placement.LOCAL)));
      assertOldMessagesAreRefused(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void keepsTheWatermarkOfAHostThatReachedOnlyTheGatewayBeforeItsCrash(int host) {
    assertWatermarksSurviveACrash(host);
  }

  @Test
  @ExpectedToFail(
      value = "no reply waits for a copy of its watermark on another node",
      withExceptions = AssertionError.class)
  void keepsTheWatermarkOfAnIsolatedHostThatIsTheGateway() {
    assertWatermarksSurviveACrash(1);
  }

  private void assertWatermarksSurviveACrash(int host) {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 6).start()) {
      for (ActorRef<Command, Long> ref : refs) {
        getValue(cluster.create(host, ref, Placement.LOCAL));
        // Node 1 learns the host, so that no primary sees the new message.
        getValue(cluster.ask(1, ref, new Append(0)));
      }
      cluster.partition(
          new int[] {host},
          IntStream.range(0, 6).filter(node -> node != host && node != 1).toArray());
      sendNewMessages(cluster);
      cluster.crash(host).heal().runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(5));

      assertOldMessagesAreRefused(cluster);
    }
  }

  @Test
  void keepsTheWatermarkThroughOneCrashAfterAnother() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 8).start()) {
      sendNewMessages(cluster);
      for (int node = 2; node < 6; node++) {
        cluster.runFor(Duration.ofSeconds(1)).crash(node).runUntilConverged(TIMEOUT);
      }
      cluster.runFor(Duration.ofSeconds(5));
      assertOldMessagesAreRefused(cluster);
    }
  }

  @Test
  void movesAnActorWithALongName() {
    ActorRef<Command, Long> longRef = ledger.onDemandKind.getRef("語".repeat(255));
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      sendNewMessages(cluster);
      assertOldMessagesAreRefused(cluster);
      getValue(cluster.create(2, longRef, Placement.LOCAL));
      getValue(ask(cluster, OLD, longRef));
      drain(cluster, 2);
      assertThat(getValue(ask(cluster, NEW, longRef))).isEqualTo(2);
    }
  }

  @Test
  void forgetsTheWatermarkAfterItsRetention() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      sendNewMessages(cluster);
      cluster.runFor(Duration.ofSeconds(RETENTION_SECONDS - 5));
      assertOldMessagesAreRefused(cluster);
      cluster.runFor(Duration.ofSeconds(10));
      refs.forEach(ref -> getValue(ask(cluster, OLD, ref)));
    }
  }

  /** Adds one watermark less than a node keeps, for another actor. */
  private void addOtherWatermarks(SimulatedCluster cluster) {
    ActorRef<Command, Long> other = ledger.onDemandKind.getRef("other");
    getValue(ask(cluster, OLD, other));
    for (int batch = 0; batch < 99_999; batch += 271) {
      int start = batch;
      cluster.execute(
          1,
          system -> {
            for (int id = start; id < start + 271; id++) {
              StreamStamp stamp = new StreamStamp(id, 1, RETENTION_SECONDS);
              assertThat(((NodeScope) system).sendOneWay(other, new Append(0), stamp)).isNull();
            }
          });
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  @Test
  void movesTheWatermarkWithTheActorIfItsPrimaryHasNoCopy() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 8).start()) {
      refs.forEach(ref -> getValue(cluster.create(2, ref, Placement.LOCAL)));
      sendNewMessages(cluster);
      addOtherWatermarks(cluster);
      drain(cluster, 2);
      assertOldMessagesAreRefused(cluster);
    }
  }

  @Test
  void forgetsTheOldestWatermarkBeyondTheLimit() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 2).start()) {
      getValue(ask(cluster, NEW, refs.get(0)));
      getValue(ask(cluster, NEW, refs.get(1)));
      addOtherWatermarks(cluster);

      assertThat(ask(cluster, OLD, refs.get(0))).isInstanceOf(Outcome.Ok.class);
      assertThat(ask(cluster, OLD, refs.get(1))).isInstanceOf(Outcome.Refused.class);
    }
  }

  /**
   * The client changes between three gateways every 20 ms, and each gateway passes on a
   * connection's messages after a delay of its own, while actors stop and their hosts drain.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void neverReordersAStreamThroughStopsAndDrains(long seed) {
    Random random = new Random(seed);
    List<ActorRef<Command, Long>> targets = refs.subList(0, 12);
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 7).start()) {
      cluster.addLoss(seed % 2 == 0 ? 0.02 : 0);
      for (int epoch = 0; epoch < 400; epoch++) {
        StreamStamp stamp = new StreamStamp(1, epoch, epoch == 0 ? 0 : RETENTION_SECONDS);
        long delayNanos = 1_000_000L * random.nextInt(random.nextInt(5) == 0 ? 2_000 : 40);
        cluster.execute(
            random.nextInt(3),
            system ->
                system.schedule(delayNanos, () -> tellAll((NodeScope) system, targets, stamp)));
        ActorRef<Command, Long> stopped = targets.get(random.nextInt(targets.size() / 2));
        cluster.execute(0, system -> system.tell(stopped, ledger.createScript(ActorContext::stop)));
        if (epoch % 100 == 50) {
          cluster.leave(3 + epoch / 100);
        }
        cluster.runFor(Duration.ofMillis(20));
      }
      cluster.runFor(Duration.ofSeconds(5));

      for (ActorRef<Command, Long> ref : targets) {
        List<Long> values = ledger.getAppendedValues(ref);
        assertThat(values).as("the values at %s", ref).isSorted().hasSizeGreaterThan(100);
      }
      assertThat(ledger.deadLetters).isNotEmpty();
    }
  }

  /** A busy actor that is about to move gets other actors' messages ahead of its buffered ones. */
  @Test
  void keepsTheOrderOfTheMessagesThatWaitForAMove() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 2, "busy", 1).get(0);
      ActorRef<Command, Long> relay = ledger.createOn(cluster, 1, "relay", 1).get(0);
      Command noOperation = ledger.createScript(context -> {});
      Command forward = ledger.createScript(context -> context.tell(ref, noOperation));
      Command hold =
          ledger.createScript(
              context -> context.schedule(Duration.ofSeconds(2), context.holdMigration()::cancel));
      getValue(cluster.ask(0, ref, hold));

      cluster.leave(2);
      for (int epoch = 0; epoch < 600; epoch++) {
        StreamStamp stamp = new StreamStamp(1, epoch, RETENTION_SECONDS);
        cluster.execute(epoch % 2, system -> tellAll((NodeScope) system, List.of(ref), stamp));
        if (epoch % 4 == 3) {
          cluster.execute(1, system -> system.tell(relay, forward));
        }
        cluster.runFor(Duration.ofMillis(5));
      }

      assertThat(ledger.getAppendedValues(ref)).isSorted().hasSizeGreaterThan(1_000);
    }
  }

  private static void tellAll(
      NodeScope scope, List<ActorRef<Command, Long>> targets, StreamStamp stamp) {
    for (int index = 0; index < 2; index++) {
      Append append = new Append(2L * stamp.epoch() + index);
      targets.forEach(ref -> scope.sendOneWay(ref, append, stamp));
    }
  }
}
