package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.StopReason;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.EventLog;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Actors that start on the node of their anchor, or of the restarted actor that calls them. */
class AnchorTest {
  private final Ledger ledger = new Ledger();

  /** The name {@code a/b} has the anchor {@code a}, and a name without a slash is a match. */
  private final ActorKind<Command, Long> playerKind =
      createKind("player").withAnchor(this::findAnchor);

  private ActorKind<Command, Long> createKind(String name) {
    ActorKind<Command, Long> kind = ledger.onDemandKind;
    return ActorKind.of(name, kind.messageCodec(), kind.replyCodec(), kind.factory())
        .withActivationOnDemand();
  }

  private ActorRef<?, ?> findAnchor(String name) {
    if (name.startsWith("cycle")) {
      return playerKind.getRef(name.equals("cycle-a") ? "cycle-b" : "cycle-a");
    }
    String parent = name.substring(0, name.lastIndexOf('/'));
    return (parent.contains("/") ? playerKind : ledger.onDemandKind).getRef(parent);
  }

  private ClusterBuilder createBuilder(int nodeCount) {
    return ledger
        .createBuilder(1, nodeCount)
        .addApplication(builder -> builder.addKind(playerKind));
  }

  private static List<ActorRef<Command, Long>> listRefs(
      ActorKind<Command, Long> kind, String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> kind.getRef(prefix + index)).toList();
  }

  private static int findHost(SimulatedCluster cluster, ActorRef<?, ?> ref) {
    return cluster.findNode(getValue(cluster.lookup(0, ref)).host());
  }

  private static void assertHost(
      SimulatedCluster cluster, List<ActorRef<Command, Long>> refs, int expectedHost) {
    assertThat(refs.stream().map(ref -> findHost(cluster, ref))).containsOnly(expectedHost);
  }

  private static void assertNoMove(SimulatedCluster cluster) {
    assertThat(cluster.getEvents().getActorChanges())
        .extracting(EventLog.ActorChange::stopReason)
        .doesNotContain(StopReason.MIGRATED);
  }

  @Test
  void startsBesideAnAnchorThatIsNotOnItsPrimary() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      for (int host = 0; host < 6; host++) {
        ActorRef<Command, Long> match = ledger.onDemandKind.getRef("match" + host);
        getValue(cluster.create(host, match, Placement.LOCAL));
        List<ActorRef<Command, Long>> players = listRefs(playerKind, "match" + host + "/", 3);

        getValue(cluster.create(0, players.get(0), Placement.PRIMARY));
        getValue(cluster.ask(1, players.get(1), new Append(1)));
        cluster.execute(2, system -> system.tell(players.get(2), new Append(1)));

        assertHost(cluster.runFor(Duration.ofMillis(50)), players, host);
      }
      assertNoMove(cluster.runFor(Duration.ofSeconds(3)));
    }
  }

  @Test
  void startsWhereTheRootOfItsAnchorsWillStart() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      ActorRef<Command, Long> match = ledger.onDemandKind.getRef("match");
      List<ActorRef<Command, Long>> pets = listRefs(playerKind, "match/player/pet", 8);

      pets.forEach(pet -> getValue(cluster.ask(0, pet, new Append(1))));
      assertThat(ledger.findActors(match)).isEmpty();
      getValue(cluster.ask(0, match, new Append(1)));

      assertHost(cluster, pets, findHost(cluster, match));
      assertNoMove(cluster.runFor(Duration.ofSeconds(3)));
    }
  }

  @Test
  void keepsTheOrderOfABurstThatStartsTheActor() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      getValue(cluster.create(5, ledger.onDemandKind.getRef("match"), Placement.LOCAL));
      List<ActorRef<Command, Long>> players = listRefs(playerKind, "match/", 12);

      for (long value = 0; value < 5; value++) {
        Append append = new Append(value);
        cluster.execute(0, system -> players.forEach(player -> system.tell(player, append)));
      }

      assertHost(cluster.runFor(Duration.ofSeconds(1)), players, 5);
      players.forEach(
          player ->
              assertThat(ledger.getAppendedValues(player)).containsExactly(0L, 1L, 2L, 3L, 4L));
      assertNoMove(cluster);
    }
  }

  @Test
  void answersARequestWhoseStartLosesToACreation() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      getValue(cluster.create(5, ledger.onDemandKind.getRef("match"), Placement.LOCAL));
      List<ActorRef<Command, Long>> players = listRefs(playerKind, "match/", 12);
      List<Outcome<Long>> outcomes = new ArrayList<>();

      cluster.execute(
          0, system -> players.forEach(player -> system.ask(player, new Append(1), outcomes::add)));
      cluster.runFor(Duration.ofMillis(1));
      cluster.execute(
          1,
          system ->
              players.forEach(player -> system.create(player, Placement.LOCAL, unused -> {})));
      cluster.runFor(Duration.ofSeconds(2));

      assertThat(outcomes).hasSize(12).hasOnlyElementsOfType(Outcome.Ok.class);
      assertHost(cluster, players, 5);
    }
  }

  @Test
  void restartsTogetherAfterACrashAndMovesTogetherInADrain() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      ActorRef<Command, Long> match = ledger.onDemandKind.getRef("match");
      getValue(cluster.create(5, match, Placement.LOCAL));
      List<ActorRef<Command, Long>> players = listRefs(playerKind, "match/", 8);
      players.forEach(player -> getValue(cluster.ask(0, player, new Append(1))));

      cluster.crash(5).runFor(Duration.ofSeconds(6));
      players.forEach(player -> getValue(cluster.ask(0, player, new Append(2))));
      getValue(cluster.ask(0, match, new Append(2)));

      int host = findHost(cluster, match);
      assertHost(cluster, players, host);
      assertNoMove(cluster);
      cluster
          .leave(host)
          .runUntil("the drain", Duration.ofSeconds(20), () -> !cluster.isRunning(host));
      int caller = host == 0 ? 1 : 0;
      String nextHost = getValue(cluster.lookup(caller, match)).host();
      assertThat(players.stream().map(player -> getValue(cluster.lookup(caller, player)).host()))
          .containsOnly(nextHost);
      players.forEach(player -> assertThat(ledger.findActors(player)).hasSize(3));
    }
  }

  @Test
  void staysTogetherInADrainWhileTheAnchorDoesNotRun() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      List<ActorRef<Command, Long>> players = listRefs(playerKind, "match/", 8);
      players.forEach(player -> getValue(cluster.ask(0, player, new Append(1))));
      int host = findHost(cluster, players.get(0));

      cluster
          .leave(host)
          .runUntil("the drain", Duration.ofSeconds(20), () -> !cluster.isRunning(host));

      int caller = host == 0 ? 1 : 0;
      assertThat(
              players.stream().map(ref -> getValue(cluster.lookup(caller, ref)).host()).distinct())
          .hasSize(1);
    }
  }

  @Test
  void findsTheAnchorIfThePrimariesRunNeitherKind() {
    ClusterBuilder builder =
        SimulatedCluster.builder(1, 6)
            .addNodeApplication(
                node ->
                    application -> {
                      if (node < 3) {
                        application.addKind(ledger.explicitKind);
                      } else {
                        application.addKind(ledger.onDemandKind).addKind(playerKind);
                      }
                    });
    try (SimulatedCluster cluster = builder.start()) {
      for (ActorRef<Command, Long> match : listRefs(ledger.onDemandKind, "match", 8)) {
        getValue(cluster.ask(0, match, new Append(1)));
        List<ActorRef<Command, Long>> players = listRefs(playerKind, match.getName() + "/", 8);

        players.forEach(player -> getValue(cluster.ask(0, player, new Append(1))));

        assertHost(cluster, players, findHost(cluster, match));
      }
      assertNoMove(cluster);
    }
  }

  @Test
  void startsWithoutAnAnchorIfTheFunctionThrowsOrHasACycle() {
    try (SimulatedCluster cluster = createBuilder(3).start()) {
      getValue(cluster.ask(0, playerKind.getRef("no-slash"), new Append(1)));
      getValue(cluster.ask(0, playerKind.getRef("cycle-a"), new Append(1)));

      assertThat(cluster.getEvents().getApplicationFailures())
          .extracting(Object::toString)
          .satisfiesExactly(
              failure -> assertThat(failure).contains("the anchor of player/no-slash"),
              failure -> assertThat(failure).contains("is a cycle or has more than 8 anchors"));
    }
  }

  @Test
  void restartsTheReceiversOfARestartedActorOnItsNodeUpToALimit() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      ActorRef<Command, Long> room = ledger.onDemandKind.getRef("room");
      List<ActorRef<Command, Long>> members = listRefs(ledger.onDemandKind, "member", 300);
      ledger.startScripts.put(
          "room", context -> members.forEach(member -> context.tell(member, new Append(1))));

      cluster.crash(5).runFor(Duration.ofSeconds(6));
      getValue(cluster.ask(0, room, new Append(1)));
      cluster.runFor(Duration.ofMillis(200));

      assertHost(cluster, members.subList(0, 256), findHost(cluster, room));
      assertThat(members.stream().skip(256).map(member -> findHost(cluster, member)).distinct())
          .hasSize(5);
    }
  }

  /** The first two players run elsewhere already, so their claims are denied. */
  @Test
  void claimsTheNamesOfARestartedAnchorWithoutAskingTheirPrimaries() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      ActorRef<Command, Long> match = ledger.onDemandKind.getRef("match");
      List<ActorRef<Command, Long>> players = listRefs(playerKind, "match/", 12);
      ledger.startScripts.put(
          "match", context -> players.forEach(player -> context.tell(player, new Append(1))));
      cluster.crash(5).runFor(Duration.ofSeconds(6));
      players.subList(0, 2).forEach(ref -> getValue(cluster.create(1, ref, Placement.LOCAL)));

      getValue(cluster.create(0, match, Placement.LOCAL));
      cluster.runFor(Duration.ofMillis(50));

      players.forEach(player -> assertThat(ledger.getAppendedValues(player)).containsExactly(1L));
      // One by this node for each claim, and two more for each denied one.
      assertThat(cluster.getProcess(0).getDataLoop().getStatus().routing().bounceCount())
          .isLessThanOrEqualTo(players.size() + 4);
      assertHost(cluster, players.subList(2, 12), 0);
    }
  }

  @Test
  void holdsTheMessagesOfTheAnchorsNodeUntilItHasClaimedTheName() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      getValue(cluster.create(5, ledger.onDemandKind.getRef("match"), Placement.LOCAL));
      List<ActorRef<Command, Long>> players = listRefs(playerKind, "match/", 12);

      cluster.execute(5, system -> players.forEach(player -> system.tell(player, new Append(1))));
      cluster.runFor(Duration.ofMillis(20));

      players.forEach(player -> assertThat(ledger.getAppendedValues(player)).containsExactly(1L));
      // By the name's primary, the anchor's primary and this node.
      assertThat(cluster.getProcess(5).getDataLoop().getStatus().routing().bounceCount())
          .isLessThanOrEqualTo(3 * players.size());
    }
  }

  @Test
  void startsTheReceiversOfANewActorOnTheirPrimariesLongAfterAFailover() {
    try (SimulatedCluster cluster = createBuilder(6).start()) {
      List<ActorRef<Command, Long>> members = listRefs(ledger.onDemandKind, "member", 50);
      ledger.startScripts.put(
          "room", context -> members.forEach(member -> context.tell(member, new Append(1))));

      cluster.crash(5).runFor(Duration.ofSeconds(20));
      getValue(cluster.ask(0, ledger.onDemandKind.getRef("room"), new Append(1)));
      cluster.runFor(Duration.ofMillis(200));

      assertThat(members.stream().map(member -> findHost(cluster, member)).distinct()).hasSize(5);
    }
  }
}
