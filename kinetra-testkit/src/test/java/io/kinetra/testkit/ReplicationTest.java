package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.PERSIST;
import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.data.ledger.Replicas;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Replicated actors through the failures that they must survive, and those that they cannot. */
class ReplicationTest {
  private final ReplicatedCluster counters = new ReplicatedCluster();
  private SimulatedCluster cluster;

  private List<String> startCounters(SimulationRun run, int nodeCount, int zoneCount) {
    cluster = counters.start(run.buildCluster(nodeCount).setZoneCount(zoneCount));
    return counters.startCounters(10 * nodeCount);
  }

  private void assertStates(List<String> names, long expected) {
    names.forEach(name -> assertThat(counters.ask(name, READ)).as(name).isEqualTo(expected));
  }

  private boolean isLost(String name) {
    return counters.tryAsk(name, READ) instanceof Outcome.Refused<Long> refused
        && refused.reason() == Refusal.STATE_LOST;
  }

  @SimulationTest(seedCount = 5)
  void continuesWithoutAMessageWhileTheStoreIsDown(SimulationRun run) {
    List<String> names = startCounters(run, 6, 3);
    counters.store.isDown = true;
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    assertThat(counters.listHostedNames(5)).isNotEmpty();

    cluster.crash(5);
    cluster.runUntil(
        "the takeover", Duration.ofSeconds(6), () -> counters.listHostedNames(5).isEmpty());

    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(3));
    counters.store.isDown = false;
  }

  @SimulationTest(seedCount = 5)
  void survivesAZoneAndThenAMachine(SimulationRun run) {
    List<String> names = startCounters(run, 9, 3);

    cluster.crash(0, 1, 2);
    counters.runSeconds(8);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    counters.runSeconds(5);
    cluster.crash(4);
    counters.runSeconds(8);

    assertStates(names, 2);
  }

  @SimulationTest(seedCount = 5)
  void survivesAHostThatRestartsAtOnce(SimulationRun run) {
    List<String> names = startCounters(run, 4, 1);

    cluster.crash(2).restart(2);
    counters.runSeconds(8);

    assertStates(names, 1);
  }

  @SimulationTest(seedCount = 3)
  void keepsRemindersBackgroundChangesAndAnchors(SimulationRun run) {
    counters.startScript = context -> context.placeNear(counters.kind.getRef("c0"));
    cluster = counters.start(run.buildCluster(5));
    List<String> names = counters.startCounters(8);
    counters.runSeconds(20);
    int host = counters.hostsByName.get("c0");
    assertThat(counters.listHostedNames(host)).isEqualTo(names);
    counters.store.isDown = true;
    counters.ask("c1", context -> context.setReminder("end", context.getWallTime().plusSeconds(8)));
    counters.ask("c2", context -> context.setState(7L));
    cluster.runFor(Duration.ofMillis(500));

    cluster.crash(host);
    cluster.runUntil(
        "the takeover", Duration.ofSeconds(7), () -> counters.listHostedNames(host).isEmpty());

    assertThat(counters.listHostedNames(counters.hostsByName.get("c0"))).isEqualTo(names);
    assertThat(counters.ask("c2", READ)).isEqualTo(7);
    counters.runSeconds(8);
    assertThat(counters.firedReminders).containsExactly("end");
    counters.store.isDown = false;
  }

  @SimulationTest(seedCount = 3)
  void holdsOnlyPersistedChangesWhileTheStoreIsDown(SimulationRun run) {
    startCounters(run, 3, 1);
    counters.store.isDown = true;
    List<Optional<String>> failures = new ArrayList<>();

    counters.ask("c0", context -> context.saveInBackground(failures::add));
    assertThat(counters.ask("c0", REPLICATE)).isEqualTo(2);
    assertThat(counters.tryAsk("c1", PERSIST)).isInstanceOf(Outcome.Unknown.class);
    counters.store.isDown = false;
    counters.runSeconds(5);

    assertThat(counters.ask("c1", READ)).isEqualTo(2);
    assertThat(failures).hasSize(1);
  }

  @SimulationTest(seedCount = 5)
  void refusesWhatAGreaterLossLeavesInDoubt(SimulationRun run) {
    List<String> names = startCounters(run, 9, 1);
    names.forEach(name -> counters.ask(name, PERSIST));
    names.forEach(name -> counters.ask(name, REPLICATE));

    cluster.crash(5, 6, 7, 8);
    counters.runSeconds(12);

    List<String> lostNames = names.stream().filter(this::isLost).toList();
    assertStates(names.stream().filter(name -> !lostNames.contains(name)).toList(), 3);
    assertThat(lostNames).isNotEmpty();

    counters.acceptsLoss = true;
    counters.runSeconds(3);
    lostNames.forEach(name -> assertThat(counters.ask(name, READ)).isBetween(2L, 3L));
    assertThat(counters.acceptedStates).containsOnlyKeys(lostNames);
  }

  @SimulationTest(seedCount = 3)
  void appliesAnOperatorsDecisionOnlyToALostName(SimulationRun run) {
    startCounters(run, 3, 1);
    counters.ask("c0", PERSIST);
    counters.ask("c2", context -> context.stop());
    counters.runSeconds(1);
    cluster.crash(0, 1, 2).restart(0, 1, 2);
    counters.runSeconds(20);
    assertThat(isLost("c0")).isTrue();
    assertThat(cluster.lookup(0, counters.kind.getRef("c0")))
        .isEqualTo(new Outcome.Refused<>(Refusal.STATE_LOST));

    assertThat(counters.decideLoss("c0", true)).isEqualTo(DecisionResult.APPLIED);
    assertThat(counters.decideLoss("c1", false)).isEqualTo(DecisionResult.APPLIED);
    assertThat(counters.decideLoss("c2", false)).isEqualTo(DecisionResult.NOT_LOST);

    assertThat(counters.ask("c0", REPLICATE)).isEqualTo(3);
    assertThat(counters.ask("c1", READ)).isZero();
    assertThat(counters.ask("c2", READ)).isEqualTo(1);
    assertThat(counters.decideLoss("c0", false)).isEqualTo(DecisionResult.TAKEN);
    assertThat(counters.ask("c0", READ)).isEqualTo(3);
  }

  @SimulationTest(seedCount = 3)
  void runsTheLossCallbackForAnOperatorsAcceptance(SimulationRun run) {
    run.allowApplicationFailures();
    startCounters(run, 3, 1);
    counters.ask("c0", PERSIST);
    cluster.crash(0, 1, 2).restart(0, 1, 2);
    counters.runSeconds(20);
    counters.hostsByName.clear();
    counters.acceptsLoss = true;

    counters.lossRepair = state -> state / 0;
    assertThat(counters.decideLoss("c0", true)).isEqualTo(DecisionResult.TAKEN);
    counters.lossRepair = state -> state + 100;
    assertThat(counters.decideLoss("c0", true)).isEqualTo(DecisionResult.APPLIED);
    counters.acceptsLoss = false;

    assertThat(counters.hostsByName).as("starts without a message").isEmpty();
    assertThat(counters.ask("c0", READ)).isEqualTo(102);
  }

  @SimulationTest(seedCount = 5)
  void getsLostStatesBackFromHostsThatWereOnlyCutOff(SimulationRun run) {
    List<String> names = startCounters(run, 9, 1);
    names.forEach(name -> counters.ask(name, REPLICATE));

    cluster.isolate(5, 6, 7, 8);
    counters.runSeconds(12);
    assertThat(names.stream().filter(this::isLost)).isNotEmpty();
    cluster.heal();
    counters.runSeconds(20);

    assertStates(names, 2);
  }

  @SimulationTest(seedCount = 3)
  void ignoresTheStateOfAReturningHostWhoseHeirsHaveTakenOver(SimulationRun run) {
    List<String> names = startCounters(run, 5, 1);
    counters.store.isDown = true;

    cluster.pause(4);
    counters.runSeconds(8);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    counters.store.isDown = false;
    cluster.resume(4);
    counters.runSeconds(20);

    assertStates(names, 2);
  }

  @SimulationTest(seedCount = 3)
  void refusesNoNameWhileAFormerHostReturnsWithItsStates(SimulationRun run) {
    List<String> names = startCounters(run, 3, 1);
    cluster.pause(2);
    counters.runSeconds(8);
    List<Outcome<Long>> outcomes = new ArrayList<>();
    int message = counters.createMessage(READ);

    cluster.resume(2);
    for (int step = 0; step < 500; step++) {
      for (int node = 0; node < 3; node++) {
        if (cluster.getProcess(node).getClusterState().view().getMemberCount() == 3
            && cluster.getProcess(node).isLeased()) {
          cluster.execute(
              node,
              system ->
                  names.forEach(
                      name -> system.ask(counters.kind.getRef(name), message, outcomes::add)));
        }
      }
      cluster.runFor(Duration.ofMillis(3));
    }

    assertThat(outcomes)
        .isNotEmpty()
        .filteredOn(outcome -> !(outcome instanceof Outcome.Ok))
        .isEmpty();
  }

  @SimulationTest(seedCount = 3)
  void reportsALossAfterEveryNodeHasCrashed(SimulationRun run) {
    List<String> names = startCounters(run, 3, 1);
    counters.ask("c0", context -> context.stop());
    counters.runSeconds(1);

    cluster.crash(0, 1, 2).restart(0, 1, 2);
    counters.runSeconds(20);

    assertThat(counters.ask("c0", READ)).isEqualTo(1);
    assertThat(names.subList(1, names.size())).allMatch(this::isLost);
  }

  @SimulationTest(seedCount = 3)
  void reportsALossAfterARecovery(SimulationRun run) {
    List<String> names = startCounters(run, 5, 1);

    cluster.crash(2, 3, 4);
    counters.runSeconds(10);
    cluster.recover();
    counters.runSeconds(20);

    assertThat(names).allMatch(this::isLost);
  }

  @SimulationTest(seedCount = 3)
  void keepsStatesThroughAGracefulStopOfTheCluster(SimulationRun run) {
    List<String> names = startCounters(run, 4, 1);
    names.forEach(name -> counters.ask(name, context -> context.setState(5L)));

    cluster.forceLeave(0, 1, 2, 3);
    cluster.runUntil("the stop", Duration.ofSeconds(20), () -> cluster.getProcesses().isEmpty());
    cluster.restart(0, 1, 2, 3);
    counters.runSeconds(20);

    assertStates(names, 5);
  }

  @SimulationTest(seedCount = 5)
  void drainsANodeWhileTheStoreIsDown(SimulationRun run) {
    List<String> names = startCounters(run, 5, 1);
    names.forEach(name -> counters.ask(name, context -> context.setState(5L)));
    counters.store.isDown = true;

    cluster.leave(4);
    cluster.runUntil(
        "the moves", Duration.ofSeconds(5), () -> counters.listHostedNames(4).isEmpty());
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(6));

    counters.store.isDown = false;
    cluster.runUntil("the drain", Duration.ofSeconds(20), () -> !cluster.isRunning(4));
  }

  @SimulationTest(seedCount = 3)
  void copiesAStoppedActorAgainUntilTheStoreAnswers(SimulationRun run) {
    List<String> names = startCounters(run, 3, 1);
    counters.runSeconds(1);
    counters.store.isDown = true;
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    names.forEach(name -> counters.ask(name, context -> context.stop()));

    for (int node : new int[] {0, 1, 2, 0}) {
      cluster.crash(node).restart(node);
      counters.runSeconds(15);
    }
    counters.store.isDown = false;
    counters.runSeconds(10);

    assertStates(names, 2);
  }

  @Test
  void restartsAFailedActorWhileTheStoreIsDown() {
    try (SimulatedCluster unused = counters.start(SimulatedCluster.builder(1, 3))) {
      List<String> names = counters.startCounters(1);
      counters.runSeconds(1);
      counters.store.isDown = true;

      counters.tryAsk(
          names.get(0),
          context -> {
            throw new IllegalStateException("planted");
          });
      counters.runSeconds(3);

      assertStates(names, 1);
    }
  }

  @SimulationTest(seedCount = 3)
  void confirmsOnADrainingBackupUntilTheStoreAnswers(SimulationRun run) {
    List<String> names = startCounters(run, 2, 1);
    counters.runSeconds(1);
    counters.store.isDown = true;

    cluster.leave(1);
    counters.runSeconds(3);

    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    counters.store.isDown = false;
    cluster.runUntil("the drain", Duration.ofSeconds(20), () -> !cluster.isRunning(1));
    cluster.crash(0).restart(0, 1);
    counters.runSeconds(15);
    assertStates(names, 2);
  }

  @SimulationTest(seedCount = 20)
  void survivesTheCrashOfEitherEndOfAMove(SimulationRun run) {
    List<String> names = startCounters(run, 5, 1);

    cluster.forceLeave(4);
    cluster.runUntil("the first stop", Duration.ofSeconds(5), () -> counters.stopCount > 0);
    cluster.runFor(Duration.ofNanos(run.getRandom().nextInt(6_000_000)));
    cluster.crash(run.getRandom().nextBoolean() ? 4 : run.getRandom().nextInt(4));
    counters.runSeconds(35);

    assertStates(names, 1);
  }

  @SimulationTest(seedCount = 3)
  void keepsStatesThroughADeployThatTurnsReplicationOffAndOn(SimulationRun run) {
    List<String> names = startCounters(run, 4, 1);
    long expected = 1;
    for (boolean isReplicated : new boolean[] {false, true}) {
      counters.isReplicated = isReplicated;
      for (int node : new int[] {3, 2, 1, 0}) {
        cluster.leave(node);
        cluster.runUntil("the drain", Duration.ofSeconds(29), () -> !cluster.isRunning(node));
        counters.runSeconds(1);
        assertThat(counters.listHostedNames(node)).as("stopped without a successor").isEmpty();
        cluster.restart(node).runUntilConverged(Duration.ofSeconds(20));
        counters.runSeconds(2);
        assertStates(names, expected++);
        names.forEach(name -> counters.ask(name, REPLICATE));
      }
    }
  }

  /** Nodes 0 and 1 are one zone, which a deploy has given one more kind. */
  @SimulationTest(seedCount = 3)
  void survivesTheLossOfTheOnlyZoneWithANewKind(SimulationRun run) {
    ActorKind<Long, Long> newKind =
        DurableKind.<Long, Long, Long>of(
                "new",
                Codecs.LONG,
                () -> 0L,
                Codecs.LONG,
                Codecs.LONG,
                () ->
                    (context, amount, reply) -> {
                      context.replicate(context.getState() + amount);
                      reply.send(context.getState());
                    })
            .withReplication()
            .toKind();
    cluster =
        counters.start(
            run.buildCluster(6)
                .setZoneCount(3)
                .addNodeApplication(
                    node -> node < 2 ? builder -> builder.addKind(newKind) : builder -> {}));
    assertThat(cluster.ask(0, newKind.getRef("a"), 5L)).isInstanceOf(Outcome.Ok.class);

    List<String> names = counters.startCounters(30);

    cluster.crash(0, 1);
    counters.runSeconds(8);
    assertStates(names, 1);
    cluster.restart(0, 1);
    counters.runSeconds(10);

    assertThat(cluster.ask(0, newKind.getRef("a"), 0L))
        .isInstanceOfSatisfying(Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo(5L));
  }

  @SimulationTest(seedCount = 3)
  void fallsBackToTheStoreAsTheClusterShrinksAndReturns(SimulationRun run) {
    List<String> names = startCounters(run, 3, 1);
    for (int node : new int[] {2, 1}) {
      cluster.leave(node);
      cluster.runUntil("the drain", Duration.ofSeconds(29), () -> !cluster.isRunning(node));
      names.forEach(name -> counters.ask(name, REPLICATE));
    }
    counters.store.isDown = true;
    assertThat(counters.tryAsk("alone", REPLICATE)).isNotInstanceOf(Outcome.Ok.class);
    counters.store.isDown = false;

    cluster.restart(1, 2);
    counters.runSeconds(60);
    counters.store.isDown = true;
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(4));
    cluster.crash(0);
    counters.runSeconds(8);

    assertStates(names, 4);
    counters.store.isDown = false;
  }

  @SimulationTest(seedCount = 3)
  void restoresTheConfirmedStateAfterAnExceptionAndAPassivation(SimulationRun run) {
    counters.definition = counters.definition.withIdleTimeout(Duration.ofSeconds(5));
    List<String> names = startCounters(run, 3, 1);
    run.allowApplicationFailures();

    Outcome<Long> failure =
        counters.tryAsk(
            "c0",
            context -> {
              context.replicate(99L);
              throw new IllegalStateException("planted");
            });
    assertThat(failure).isInstanceOf(Outcome.Unknown.class);
    assertStates(names, 1);
    counters.runSeconds(10);
    counters.hostsByName.clear();
    cluster.crash(2);
    counters.runSeconds(8);

    assertThat(counters.hostsByName).isEmpty();
    assertStates(names, 1);
  }

  @Test
  void refusesTheAvailablePolicy() {
    ApplicationCatalog catalog =
        ApplicationCatalog.of(
            List.<Application>of(
                builder -> builder.addKind(counters.definition.withReplication().toKind())));
    Config config = Config.DEFAULT.with(ControlConfig.POLICY, "available");

    assertThatThrownBy(() -> Replicas.checkPolicy(catalog, config))
        .hasMessageContaining("kind 'counter' has withReplication()");
  }
}
