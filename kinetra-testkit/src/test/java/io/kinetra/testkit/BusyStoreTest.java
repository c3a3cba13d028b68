package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store works, but is offered more starts than it can finish. */
class BusyStoreTest {
  private final ScriptedCluster actors = new ScriptedCluster();
  private final Set<String> createdNames = new HashSet<>();
  private final Set<String> startedNames = new HashSet<>();
  private final List<Outcome<?>> failures = new ArrayList<>();
  private int nextIndex;

  private void startCluster(int rowsPerSecond) {
    actors.definition = actors.definition.withoutIdleTimeout();
    actors.start(SimulatedCluster.builder(1, 3).setStoreRowRate(rowsPerSecond));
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
