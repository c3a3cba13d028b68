package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store works, but is offered more starts than it can finish. */
class BusyStoreTest {
  private final ScriptedCluster actors = new ScriptedCluster();
  private final Set<String> createdNames = new HashSet<>();
  private final Set<String> startedNames = new LinkedHashSet<>();
  private final List<Outcome<?>> failures = new ArrayList<>();
  private int nextIndex;

  private void startCluster(int rowsPerSecond) {
    startCluster(SimulatedCluster.builder(1, 3).setStoreRowRate(rowsPerSecond));
  }

  private void startCluster(ClusterBuilder builder) {
    actors.definition = actors.definition.withoutIdleTimeout();
    actors.start(builder);
    actors.runSeconds(3);
    actors.ask("wallet", CREDIT);
    actors.startScript =
        context -> {
          startedNames.add(context.getSelf().getName());
          context.replicate(new long[] {1});
        };
  }

  private void createActors(ActorSystem system, int count, Placement placement) {
    for (int index = 0; index < count; index++) {
      String name = "a" + nextIndex++;
      system.create(
          actors.kind.getRef(name),
          placement,
          outcome -> {
            if (outcome instanceof Outcome.Ok) {
              createdNames.add(name);
            } else {
              failures.add(outcome);
            }
          });
    }
  }

  /** The host of a restarted anchor guesses that its names are free, and claims them. */
  @Test
  void refusesNoCallToARunningActorOnTheGuessThatItWasLostWithItsAnchor() {
    ActorKind<Long, Long> matchKind =
        ActorKind.<Long, Long>of(
                "match", Codecs.LONG, Codecs.LONG, () -> (context, in, reply) -> reply.send(in))
            .withActivationOnDemand();
    ActorRef<Long, Long> match = matchKind.getRef("match");
    actors.overrides = builder -> builder.addKind(matchKind);
    actors.kindModifier = kind -> kind.withAnchor(name -> name.startsWith("seat") ? match : null);
    startCluster(SimulatedCluster.builder(1, 5).setStoreRowRate(200));
    SimulatedCluster cluster = actors.cluster;
    cluster.create(4, match, Placement.LOCAL);
    List<ActorRef<Long, Long>> seats =
        IntStream.range(0, 20).mapToObj(index -> actors.kind.getRef("seat" + index)).toList();
    long holdMigration = actors.createMessage(context -> context.holdMigration());
    for (ActorRef<Long, Long> seat : seats) {
      cluster.create(1, seat, Placement.LOCAL);
      cluster.ask(1, seat, holdMigration);
    }
    actors.runSeconds(1);
    cluster.kill(4).runFor(Duration.ofSeconds(1));
    int host = cluster.findNode(((Outcome.Ok<Long>) cluster.ask(0, match, 0L)).host());
    assertThat(host).isNotEqualTo(1);
    cluster.execute(
        host,
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(10),
                (skippedCount, lateness) -> createActors(system, 20, Placement.LOCAL)));
    cluster.runUntil("a refused start", Duration.ofSeconds(5), () -> !failures.isEmpty());

    long read = actors.createMessage(context -> {});
    assertThat(seats.stream().map(seat -> cluster.ask(host == 2 ? 3 : 2, seat, read)))
        .hasOnlyElementsOfType(Outcome.Ok.class);
  }

  @ParameterizedTest
  @CsvSource({"false, PRIMARY", "true, PRIMARY", "true, LOCAL"})
  void admitsStartsAtTheRateOfTheStoreAndSavesMeanwhile(boolean isReplicated, Placement placement) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    startCluster(1_000);
    actors.cluster.execute(
        0,
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(10),
                (skippedCount, lateness) ->
                    createActors(system, nextIndex < 60_000 ? 30 : 0, placement)));
    while (nextIndex < 60_000) {
      actors.ask("wallet", CREDIT);
      actors.cluster.runFor(Duration.ofMillis(100));
    }
    // The store has finished two rows for each start during 20 s.
    assertThat(startedNames).hasSizeGreaterThan(8_000);
    actors.runSeconds(2);
    assertThat(startedNames.size()).isEqualTo(createdNames.size());
    assertThat(failures.stream().map(Outcome::toString).distinct())
        .containsExactly(
            new Outcome.Refused<>(Refusal.OVERLOADED, "the checkpoint store is busy").toString());
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void startsEachAcknowledgedActorOfABurstThatTakesMinutes(boolean isReplicated) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    startCluster(200);
    actors.cluster.execute(0, system -> createActors(system, 12_000, Placement.LOCAL));
    actors.runSeconds(1);
    assertThat(createdNames).hasSize(12_000);
    actors.cluster.runUntil(
        "all starts", Duration.ofMinutes(4), () -> startedNames.size() == 12_000);
    assertThat(actors.stopReasons).doesNotContain(StopReason.FINISHED);
  }

  @ParameterizedTest
  @CsvSource({"false, 200", "false, 400", "true, 200", "true, 400"})
  void admitsAllStartsAgainAfterABurstOnADistantStore(boolean isReplicated, int latencyMillis) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    startCluster(SimulatedCluster.builder(1, 3).setStoreLatency(Duration.ofMillis(latencyMillis)));
    assertRecoveryAfterBurst();
  }

  /** A start then takes longer than three times the least latencies, however few are admitted. */
  @ParameterizedTest
  @CsvSource({"false, 100, 400", "true, 100, 400", "false, 60, 330"})
  void admitsAllStartsAgainAlthoughBatchesWaitForConnections(
      boolean isReplicated, int minMillis, int maxMillis) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    startCluster(
        SimulatedCluster.builder(1, 3)
            .setStoreLatency(Duration.ofMillis(minMillis), Duration.ofMillis(maxMillis)));
    assertRecoveryAfterBurst();
  }

  private void assertRecoveryAfterBurst() {
    createActorsForSeconds(2);
    actors.cluster.execute(0, system -> createActors(system, 12_000, Placement.LOCAL));
    createActorsForSeconds(15);
    assertThat(failures).as("the refusals during the burst").isNotEmpty();
    failures.clear();
    createActorsForSeconds(10);
    assertThat(failures.size()).isZero();
  }

  /** Offers 400 creations a second to node 0. */
  private void createActorsForSeconds(int seconds) {
    for (int round = 0; round < 20 * seconds; round++) {
      actors.cluster.execute(0, system -> createActors(system, 20, Placement.LOCAL));
      actors.cluster.runFor(Duration.ofMillis(50));
    }
  }

  /** A simulated node has one core and four processors. */
  @Test
  void refusesNoStartBelowTheThresholdOfTheNode() {
    startCluster(20);
    createActorsForSeconds(2);
    assertThat(failures.size()).isZero();
    createActorsForSeconds(2);
    assertThat(createdNames.size()).isBetween(1_024, 1_200);
  }

  @Test
  void dropsNoOneWayMessageThatStartsAnActor() {
    startCluster(200);
    long message = actors.createMessage(CREDIT);
    for (int round = 0; round < 6; round++) {
      actors.cluster.execute(
          0,
          system -> {
            for (int index = 0; index < 2_000; index++) {
              system.tell(actors.kind.getRef("a" + nextIndex++), message);
            }
          });
      actors.runSeconds(1);
    }
    actors.cluster.runUntil(
        "all starts", Duration.ofMinutes(4), () -> startedNames.size() == 12_000);
    assertThat(actors.deadLetters).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 27", "true, 27", "false, 29"})
  void dropsNoOneWayMessageAfterAnOutageOfADistantStore(boolean isReplicated, int outageSeconds) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    startCluster(
        SimulatedCluster.builder(1, 3)
            .setStoreLatency(Duration.ofMillis(100), Duration.ofMillis(400)));
    long message = actors.createMessage(CREDIT);
    for (int round = 0; round < 15; round++) {
      actors.cluster.execute(
          0,
          system -> {
            for (int index = 0; index < 2_000; index++) {
              system.tell(actors.kind.getRef("a" + nextIndex++), message);
            }
          });
      actors.cluster.runFor(Duration.ofMillis(100));
    }
    actors.store.isDown = true;
    actors.runSeconds(outageSeconds);
    actors.store.isDown = false;
    actors.cluster.runUntil(
        "all starts",
        Duration.ofMinutes(1),
        () -> startedNames.size() + actors.deadLetters.size() >= 30_000);
    assertThat(actors.deadLetters.size()).isZero();
    assertThat(startedNames.size()).isEqualTo(30_000);
  }

  /** The store finishes 500 starts a second, and one-way messages demand 1,000. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void startsActorsForRequestsAndRemindersDuringAFloodOfOneWayMessages(boolean isReplicated) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    startCluster(1_000);
    List<String> remindedNames = new ArrayList<>();
    actors.reminderScript = context -> remindedNames.add(context.getSelf().getName());
    actors.ask(
        "reminded",
        context -> {
          context.setReminder("due", context.getWallTime().plusSeconds(20));
          context.stop();
        });
    long message = actors.createMessage(CREDIT);
    List<Outcome<Long>> outcomes = new ArrayList<>();
    for (int round = 0; round < 300; round++) {
      String name = "asked" + round;
      List<Outcome<Long>> counted = round < 150 ? new ArrayList<>() : outcomes;
      actors.cluster.execute(
          0,
          system -> {
            for (int index = 0; index < 100; index++) {
              system.tell(actors.kind.getRef("a" + nextIndex++), message);
            }
            system.ask(actors.kind.getRef(name), message, counted::add);
          });
      actors.cluster.runFor(Duration.ofMillis(100));
    }
    assertThat(remindedNames).containsExactly("reminded");
    actors.runSeconds(3);
    assertThat(outcomes.stream().filter(Outcome.Ok.class::isInstance).count()).isEqualTo(150);
    actors.cluster.runUntil(
        "all starts", Duration.ofMinutes(2), () -> startedNames.size() == 30_301);
    assertThat(actors.deadLetters).isEmpty();
  }

  @Test
  void savesAnAwaitedChangeAheadOfTheRowsOfATakeover() {
    actors.definition = actors.definition.withReplication();
    startCluster(200);
    actors.cluster.execute(0, system -> createActors(system, 6_000, Placement.PRIMARY));
    actors.runSeconds(90);
    startedNames.clear();
    actors.cluster.kill(2);
    actors.cluster.runUntil(
        "the takeover", Duration.ofSeconds(15), () -> startedNames.size() > 1_500);
    actors.startScript = context -> {};
    actors.ask("wallet", CREDIT);
    // Its own write of the takeover is still waiting.
    actors.ask(List.copyOf(startedNames).get(1_400), CREDIT);
  }

  /** The store stays down for the others, so only the host's own reports can tell of the loss. */
  @Test
  void restartsTheActorsOfAHostThatWasEvictedDuringAnOutage() {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    startCluster(100_000);
    actors.cluster.execute(2, system -> createActors(system, 1_000, Placement.LOCAL));
    actors.runSeconds(3);
    long lostCount = createdNames.stream().filter(name -> actors.findHost(name) == 2).count();
    actors.store.isDown = true;
    actors.cluster.isolate(2);
    actors.runSeconds(15);
    // These starts fail, but the host can then no longer reclaim the names.
    createdNames.forEach(name -> actors.tell(name, context -> {}));
    actors.runSeconds(40);
    actors.cluster.heal().runUntilConverged(Duration.ofSeconds(30));
    actors.runSeconds(1);
    assertThat(actors.stopReasons).contains(StopReason.LOST);
    startedNames.clear();
    actors.store.pollListener =
        poll -> {
          if (actors.cluster.findNode(poll.host()) != 2) {
            throw new IllegalStateException("the poll of host=" + poll.host() + " fails");
          }
        };
    actors.store.isDown = false;
    actors.cluster.runUntil(
        "the restarts", Duration.ofSeconds(10), () -> startedNames.size() == lostCount);
    assertThat(lostCount).isGreaterThan(300);
  }

  @Test
  void declaresNoHostNewAfterAnOutage() {
    List<CheckpointStore.Poll> polls = new ArrayList<>();
    actors.definition = actors.definition.withRestartAfterHostLoss();
    actors.start(SimulatedCluster.builder(1, 3));
    actors.ask("a", CREDIT);
    actors.store.isDown = true;
    actors.runSeconds(6);
    actors.store.isDown = false;
    actors.store.pollListener = polls::add;
    actors.runSeconds(6);
    assertThat(polls).isNotEmpty().noneMatch(CheckpointStore.Poll::isHostNew);
  }
}
