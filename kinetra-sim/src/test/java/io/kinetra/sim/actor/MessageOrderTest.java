package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Placement;
import io.kinetra.api.StopReason;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One-way messages through route changes and migrations. */
class MessageOrderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Ledger ledger = new Ledger();
  private long roundCount;

  /** Sends the next number to every name each two milliseconds. */
  private Cancellable startSender(
      SimulatedCluster cluster, int node, List<ActorRef<Command, Long>> refs) {
    return cluster.call(
        node,
        (system, callback) ->
            callback.accept(
                system.scheduleAtFixedRate(
                    2_000_000,
                    (skippedCount, latenessNanos) -> {
                      refs.forEach(ref -> system.tell(ref, new Append(roundCount)));
                      roundCount++;
                    })));
  }

  private void stopSender(SimulatedCluster cluster, int node, Cancellable sender) {
    cluster.execute(node, system -> sender.cancel()).runFor(Duration.ofSeconds(3));
  }

  private void assertEveryNumberArrivedInOrder(List<ActorRef<Command, Long>> refs) {
    List<Long> expected = LongStream.range(0, roundCount).boxed().toList();
    assertThat(expected).hasSizeGreaterThan(20);
    for (ActorRef<Command, Long> ref : refs) {
      List<Long> values = ledger.getLatestActor(ref).values;
      assertThat(expected.stream().filter(value -> !values.contains(value)).toList())
          .as("values missing at %s", ref)
          .isEmpty();
      assertThat(values).isEqualTo(expected);
    }
  }

  private static void restartGracefully(SimulatedCluster cluster, int node) {
    cluster
        .leave(node)
        .runUntil("node=" + node + " to stop", TIMEOUT, () -> !cluster.isRunning(node));
    cluster.restart(node).runFor(Duration.ofMillis(10)).runUntilConverged(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void losesNoActorStateOrMessageInARollingRestart(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 5).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "match-", 20);
      cluster.addLoss(seed % 2 == 0 ? 0.02 : 0);
      Cancellable sender = startSender(cluster, 0, refs);

      for (int node = 1; node < 5; node++) {
        restartGracefully(cluster, node);
      }
      stopSender(cluster, 0, sender);

      assertEveryNumberArrivedInOrder(refs);
      assertThat(ledger.getLatestActor(refs.get(0)).callbacks).containsExactly("start MIGRATED");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsTheOrderOfAMigratingSender(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 4).start()) {
      ActorRef<Command, Long> relay = ledger.createOn(cluster, 1, "relay-", 1).get(0);
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "match-", 10);
      cluster.addLoss(0.02);
      Cancellable sender =
          cluster.call(
              0,
              (system, callback) ->
                  callback.accept(
                      system.scheduleAtFixedRate(
                          1_000_000,
                          (skippedCount, latenessNanos) -> {
                            Append append = new Append(roundCount++);
                            system.tell(
                                relay,
                                ledger.createScript(
                                    context -> refs.forEach(ref -> context.tell(ref, append))));
                          })));

      restartGracefully(cluster, 1);
      restartGracefully(cluster, 2);
      stopSender(cluster, 0, sender);

      assertEveryNumberArrivedInOrder(refs);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void neverReordersThroughPausesCrashesAndCacheEvictions(long seed) {
    try (SimulatedCluster cluster =
        ledger.createBuilder(seed, 6).setConfig("routing.cache_size", "4").start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "match-", 8);
      cluster.addLoss(0.03);
      Cancellable sender = startSender(cluster, 0, refs);

      cluster
          .runFor(Duration.ofMillis(200))
          .pause(2)
          .runFor(Duration.ofMillis(900))
          .resume(2)
          .leave(1);
      cluster.runFor(Duration.ofMillis(5 * seed)).crash(3).runFor(Duration.ofSeconds(9));
      stopSender(cluster, 0, sender);

      for (ActorRef<Command, Long> ref : refs) {
        assertThat(ledger.getLatestActor(ref).values)
            .isNotEmpty()
            .isSorted()
            .doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void correctsTheRouteOfACallerThatSendsOnlyOneWayMessages() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "match-", 10);
      cluster.execute(0, system -> refs.forEach(ref -> system.tell(ref, new Append(-1))));
      for (ActorRef<Command, Long> ref : refs) {
        getValue(cluster.ask(3, ref, ledger.createScript(ActorContext::stop)));
        getValue(cluster.runFor(Duration.ofMillis(50)).create(2, ref, Placement.LOCAL));
      }

      Cancellable sender = startSender(cluster, 0, refs);
      cluster.runFor(Duration.ofMillis(100));
      long bounceCount = cluster.getProcess(0).getDataLoop().getStatus().routing().bounceCount();
      stopSender(cluster.runFor(Duration.ofMillis(100)), 0, sender);

      assertEveryNumberArrivedInOrder(refs);
      assertThat(cluster.getProcess(0).getDataLoop().getStatus().routing().bounceCount())
          .isEqualTo(bounceCount);
    }
  }

  @Test
  void stopsActorsThatCannotMove() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      List<ActorRef<Command, Long>> refs =
          new ArrayList<>(ledger.createOn(cluster, 0, "immovable-", 1));
      refs.addAll(ledger.createOn(cluster, 1, "movable-", 5));

      cluster
          .forceLeave(0, 1, 2)
          .runUntil("all nodes to stop", TIMEOUT, () -> cluster.getProcesses().isEmpty());

      assertThat(refs)
          .allSatisfy(
              ref ->
                  assertThat(ledger.getLatestActor(ref).callbacks)
                      .endsWith("stop " + StopReason.SHUTDOWN));
    }
  }
}
