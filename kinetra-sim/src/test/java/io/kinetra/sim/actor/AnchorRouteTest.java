package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first message to a name with an anchor goes to the anchor's host. */
class AnchorRouteTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int NODE_COUNT = 6;
  private static final int CALLER = 0;
  private static final int CREATOR = 1;

  private final Ledger ledger = new Ledger();

  /** The kind as declared by a release without the anchor function. */
  private final ActorKind<Command, Long> plainKind =
      ActorKind.of(
              "player",
              ledger.onDemandKind.messageCodec(),
              ledger.onDemandKind.replyCodec(),
              ledger.onDemandKind.factory())
          .withActivationOnDemand();

  /** The name {@code player@match} has the anchor {@code match}. */
  private final ActorKind<Command, Long> playerKind =
      plainKind.withAnchor(
          name -> ledger.onDemandKind.getRef(name.substring(name.indexOf('@') + 1)));

  private long roundCount;

  private ClusterBuilder createBuilder(long seed) {
    return ledger
        .createBuilder(seed, NODE_COUNT)
        .addApplication(builder -> builder.addKind(playerKind));
  }

  /** Nodes with an odd index neither predict nor suggest the anchor's host, as in release 0.4.0. */
  private ClusterBuilder createMixedBuilder(long seed) {
    return ledger
        .createBuilder(seed, NODE_COUNT)
        .addNodeApplication(
            node -> builder -> builder.addKind(node % 2 == 0 ? playerKind : plainKind));
  }

  private List<ActorRef<Command, Long>> listPlayers(String prefix, String match, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> playerKind.getRef(prefix + index + "@" + match))
        .toList();
  }

  private static int findHost(SimulatedCluster cluster, ActorRef<?, ?> ref) {
    return cluster.findNode(getValue(cluster.lookup(CREATOR, ref)).host());
  }

  private static long countBounces(SimulatedCluster cluster) {
    return cluster.getProcess(CALLER).getDataLoop().getStatus().routing().bounceCount();
  }

  /** Returns players beside their match, away from it, and not started; half the matches moved. */
  private List<ActorRef<Command, Long>> createMatches(SimulatedCluster cluster) {
    List<ActorRef<Command, Long>> refs = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      String match = "match" + index;
      Placement placement = index % 2 == 0 ? Placement.PRIMARY : Placement.LOCAL;
      getValue(cluster.create(index, ledger.onDemandKind.getRef(match), placement));
      List<ActorRef<Command, Long>> players = listPlayers("player", match, 3);
      getValue(cluster.create(CREATOR, players.get(0), Placement.PRIMARY));
      getValue(cluster.create(2, players.get(1), Placement.LOCAL));
      refs.addAll(players);
    }
    return refs;
  }

  /** Sends the next number each 2 ms, alternately through references with and without an anchor. */
  private Cancellable startSender(SimulatedCluster cluster, List<ActorRef<Command, Long>> refs) {
    return cluster.call(
        CALLER,
        (system, callback) ->
            callback.accept(
                system.scheduleAtFixedRate(
                    2_000_000,
                    (skippedCount, latenessNanos) -> {
                      for (ActorKind<Command, Long> kind : List.of(plainKind, playerKind)) {
                        Append append = new Append(roundCount++);
                        refs.forEach(ref -> system.tell(kind.getRef(ref.getName()), append));
                      }
                    })));
  }

  @Test
  void redirectsNoRequestIfTheAnchorRunsOnItsPrimary() {
    try (SimulatedCluster cluster = createBuilder(1).start()) {
      for (int index = 0; index < 10; index++) {
        getValue(cluster.ask(CREATOR, ledger.onDemandKind.getRef("match" + index), new Append(1)));
        for (ActorRef<Command, Long> player : listPlayers("player", "match" + index, 4)) {
          getValue(cluster.create(CREATOR, player, Placement.PRIMARY));

          getValue(cluster.ask(CALLER, player, new Append(1)));
        }
      }

      assertThat(countBounces(cluster)).isZero();
    }
  }

  @Test
  void refusesRequestsToLocalActorsOnceTheNodesLinkToItselfIsFull() {
    List<ActorRef<byte[], Long>> seats = new ArrayList<>();
    List<Outcome<Long>> outcomes = new ArrayList<>();
    ActorRef<Long, Long> match =
        ActorKind.<Long, Long>of(
                "table",
                Codecs.LONG,
                Codecs.LONG,
                () ->
                    (context, message, reply) -> {
                      // Its reply enters the link, and later local messages must follow it.
                      context.lookup(context.getSelf(), outcome -> {});
                      seats.forEach(seat -> context.ask(seat, new byte[50_000], outcomes::add));
                      reply.send(message);
                    })
            .getRef("match");
    ActorKind<byte[], Long> seatKind =
        ActorKind.<byte[], Long>of(
                "seat", Codecs.BYTES, Codecs.LONG, () -> (context, bytes, reply) -> reply.send(1L))
            .withAnchor(name -> match);
    try (SimulatedCluster cluster =
        createBuilder(1)
            .addApplication(builder -> builder.addKind(seatKind).addKind(match.kind()))
            .start()) {
      getValue(cluster.create(CALLER, match, Placement.PRIMARY));
      int otherNode = (findHost(cluster, match) + 1) % NODE_COUNT;
      IntStream.range(0, 200).forEach(index -> seats.add(seatKind.getRef("seat" + index)));
      seats.forEach(seat -> getValue(cluster.create(otherNode, seat, Placement.PRIMARY)));

      getValue(cluster.ask(CREATOR, match, 0L));
      cluster.runFor(Duration.ofSeconds(3));

      assertThat(outcomes).hasSize(seats.size()).anyMatch(Outcome.Ok.class::isInstance);
      assertThat(outcomes)
          .filteredOn(outcome -> !(outcome instanceof Outcome.Ok))
          .isNotEmpty()
          .allMatch(
              outcome ->
                  outcome instanceof Outcome.Refused<Long> refused
                      && refused.reason() == Refusal.OVERLOADED);
    }
  }

  @Test
  void redirectsOnceIfTheAnchorRunsElsewhere() {
    try (SimulatedCluster cluster = createBuilder(1).start()) {
      for (int host = 0; host < NODE_COUNT; host++) {
        ActorRef<Command, Long> match = ledger.onDemandKind.getRef("match" + host);
        getValue(cluster.create(host, match, Placement.LOCAL));
        List<ActorRef<Command, Long>> players = listPlayers("player", match.getName(), 8);
        players.forEach(player -> getValue(cluster.create(CREATOR, player, Placement.PRIMARY)));

        for (ActorRef<Command, Long> player : players.subList(0, 4)) {
          long bounceCount = countBounces(cluster);
          getValue(cluster.ask(CALLER, player, new Append(1)));
          assertThat(countBounces(cluster) - bounceCount).isLessThanOrEqualTo(1);
        }

        getValue(cluster.ask(CALLER, match, new Append(1)));
        long bounceCount = countBounces(cluster);
        players.forEach(player -> getValue(cluster.ask(CALLER, player, new Append(2))));
        assertThat(countBounces(cluster)).as("with a route to the anchor").isEqualTo(bounceCount);
      }
    }
  }

  @Test
  void reachesAnActorAwayFromItsAnchorWhileTheAnchorsHostIsPaused() {
    try (SimulatedCluster cluster = createBuilder(1).start()) {
      ActorRef<Command, Long> match =
          IntStream.range(0, 100)
              .mapToObj(index -> ledger.onDemandKind.getRef("match" + index))
              .filter(ref -> getValue(cluster.ask(CREATOR, ref, new Append(1))) == 1)
              .filter(ref -> findHost(cluster, ref) == 5)
              .findFirst()
              .orElseThrow();
      List<ActorRef<Command, Long>> players = listPlayers("immovable", match.getName(), 6);
      players.forEach(player -> getValue(cluster.create(2, player, Placement.LOCAL)));
      List<Outcome<Long>> outcomes = new ArrayList<>();

      cluster.pause(5);
      cluster.execute(
          CALLER,
          system -> players.forEach(player -> system.ask(player, new Append(1), unused -> {})));
      cluster.runFor(Duration.ofMillis(1_300));
      cluster.execute(
          CALLER,
          system -> players.forEach(player -> system.ask(player, new Append(2), outcomes::add)));
      cluster.runFor(Duration.ofMillis(200));

      assertThat(outcomes).hasSize(6).hasOnlyElementsOfType(Outcome.Ok.class);
      cluster.resume(5).runFor(Duration.ofSeconds(3));
      players.forEach(player -> assertThat(ledger.getAppendedValues(player)).containsExactly(2L));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void deliversEveryMessageInOrderThroughARollingRestart(long seed) {
    try (SimulatedCluster cluster =
        (seed <= 2 ? createBuilder(seed) : createMixedBuilder(seed)).start()) {
      List<ActorRef<Command, Long>> refs = createMatches(cluster);
      cluster.addLoss(seed % 2 == 0 ? 0.02 : 0);
      Cancellable sender = startSender(cluster, refs);

      for (int node : new int[] {2, 3}) {
        cluster
            .leave(node)
            .runUntil("node=" + node + " to stop", TIMEOUT, () -> !cluster.isRunning(node));
        cluster.restart(node).runFor(Duration.ofMillis(10)).runUntilConverged(TIMEOUT);
      }
      cluster.execute(CALLER, system -> sender.cancel()).runFor(Duration.ofSeconds(3));

      List<Long> expected = LongStream.range(0, roundCount).boxed().toList();
      assertThat(expected).hasSizeGreaterThan(20);
      refs.forEach(ref -> assertThat(ledger.getAppendedValues(ref)).isEqualTo(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void neverReordersThroughPausesCrashesAndCacheEvictions(long seed) {
    ClusterBuilder builder = seed % 2 == 0 ? createBuilder(seed) : createMixedBuilder(seed);
    try (SimulatedCluster cluster = builder.setConfig("routing.cache_size", "4").start()) {
      List<ActorRef<Command, Long>> refs = createMatches(cluster);
      cluster.addLoss(0.03);
      cluster.pause(4);
      Cancellable sender = startSender(cluster, refs);

      cluster.runFor(Duration.ofMillis(900)).resume(4).leave(2);
      cluster.runFor(Duration.ofMillis(5 * seed)).crash(3).runFor(Duration.ofSeconds(9));
      cluster.execute(CALLER, system -> sender.cancel()).runFor(Duration.ofSeconds(3));

      for (ActorRef<Command, Long> ref : refs) {
        assertThat(ledger.getLatestActor(ref).values)
            .endsWith(roundCount - 1)
            .isSorted()
            .doesNotHaveDuplicates();
      }
    }
  }
}
