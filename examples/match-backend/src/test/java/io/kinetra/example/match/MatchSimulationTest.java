package io.kinetra.example.match;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.testkit.SimulationRun;
import io.kinetra.testkit.SimulationTest;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

class MatchSimulationTest {
  private static final ActorRef<Command, Frame> MATCH = Match.KIND.getRef("final");
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);

  private final Application backend = new MatchApplication(new InMemoryCheckpointStore());

  /** Every digest that any player was told is saved, by tick. */
  private final Map<Integer, TreeSet<Integer>> savedDigests = new TreeMap<>();

  /** Runs one player on each node, which steers at random ten times a second. */
  private void play(ActorSystem system) {
    system.scheduleAtFixedRate(
        100_000_000,
        (skippedCount, latenessNanos) -> {
          int direction = system.getRandom().nextInt(9);
          Command steer =
              new Command.Steer(system.getNodeAddress(), direction % 3 - 1, direction / 3 - 1, 0);
          system.ask(
              MATCH,
              steer,
              outcome -> {
                if (outcome instanceof Outcome.Ok<Frame> ok) {
                  savedDigests
                      .computeIfAbsent(ok.value().savedTick(), tick -> new TreeSet<>())
                      .add(ok.value().savedDigest());
                }
              });
        });
  }

  private SimulatedCluster startCluster(SimulationRun run) {
    return run.startCluster(5, backend, builder -> builder.addStartTask(this::play));
  }

  private static Outcome.Ok<Frame> showMatch(SimulatedCluster cluster, int node) {
    Outcome<Frame> outcome = cluster.ask(node, MATCH, new Command.Show());
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return (Outcome.Ok<Frame>) outcome;
  }

  @SimulationTest(seedCount = 20)
  void playersAgreeOnEverySavedTickUnderRandomFaults(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(3));

    run.runWithRandomFaults(cluster, Duration.ofSeconds(40));
    int highestSavedTick = new TreeSet<>(savedDigests.keySet()).last();
    cluster.runUntilConverged(CONVERGENCE_TIMEOUT).runFor(Duration.ofSeconds(10));

    assertThat(savedDigests.values()).allSatisfy(digests -> assertThat(digests).hasSize(1));
    assertThat(showMatch(cluster, 0).value().savedTick()).isGreaterThan(highestSavedTick);
  }

  @SimulationTest(seedCount = 3)
  void continuesFromItsCheckpointAfterACrash(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(30));
    Outcome.Ok<Frame> before = showMatch(cluster, 0);
    int host = cluster.findNode(before.host());

    cluster.crash(host).runFor(Duration.ofSeconds(12));

    Outcome.Ok<Frame> after = showMatch(cluster, (host + 1) % 5);
    assertThat(after.fencingToken()).isGreaterThan(before.fencingToken());
    assertThat(after.value().arena().tick()).isGreaterThan(before.value().savedTick());
    assertThat(after.value().arena().players()).hasSize(5);
  }

  @SimulationTest(seedCount = 3)
  void losesNoTickWhenItsHostDrains(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofMillis(5_900));
    Outcome.Ok<Frame> before = showMatch(cluster, 0);
    int host = cluster.findNode(before.host());

    cluster.leave(host).runFor(Duration.ofSeconds(1));

    Outcome.Ok<Frame> after = showMatch(cluster, (host + 1) % 5);
    assertThat(after.host()).isNotEqualTo(before.host());
    assertThat(after.value().arena().tick() - before.value().arena().tick()).isBetween(28, 31);
  }

  @SimulationTest(seedCount = 1)
  void keepsASeatFor16SecondsAfterTheConnectionEnds(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(3, backend);
    cluster.ask(0, MATCH, new Command.Arrive("ada"));
    cluster.runFor(Duration.ofSeconds(4)).ask(0, MATCH, new Command.Leave("ada"));

    cluster.runFor(Duration.ofMillis(15_500));
    assertThat(showMatch(cluster, 0).value().arena().findPlayer("ada")).isPresent();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(showMatch(cluster, 0).value().arena().findPlayer("ada")).isEmpty();
  }

  @SimulationTest(seedCount = 1)
  void savesTheResultAndBeginsAnotherGame(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(185));
    Outcome.Ok<Frame> result = showMatch(cluster, 0);
    int host = cluster.findNode(result.host());
    assertThat(result.value().savedTick()).isBetween(Arena.GAME_TICK_COUNT, Arena.ROUND_TICK_COUNT);

    cluster.crash(host).runFor(Duration.ofSeconds(9));

    Arena restored = showMatch(cluster, (host + 1) % 5).value().arena();
    assertThat(restored.players().stream().map(Player::score).toList())
        .isEqualTo(result.value().arena().players().stream().map(Player::score).toList());
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(showMatch(cluster, (host + 1) % 5).value().savedTick())
        .isGreaterThan(Arena.ROUND_TICK_COUNT);
  }
}
