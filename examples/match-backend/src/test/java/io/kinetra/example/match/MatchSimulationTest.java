package io.kinetra.example.match;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.Outcome;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.sim.EventLog.MemberChange;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.testkit.SimulationRun;
import io.kinetra.testkit.SimulationTest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

class MatchSimulationTest {
  private static final ActorRef<Command, Frame> MATCH = Match.KIND.getRef("final");
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);

  private final Application backend = new MatchApplication(new InMemoryCheckpointStore());

  /** Every digest that any player has seen, by rewind count and tick. */
  private final Map<List<Integer>, TreeSet<Integer>> seenDigests = new HashMap<>();

  private int highestSeenTick;
  private int highestRewindCount;
  private int checkedRewindCount;
  private int maxRewoundTickCount;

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
                  Arena arena = ok.value().arena();
                  seenDigests
                      .computeIfAbsent(
                          List.of(arena.rewindCount(), arena.tick()), key -> new TreeSet<>())
                      .add(arena.digest());
                  if (arena.rewindCount() > highestRewindCount) {
                    highestRewindCount = arena.rewindCount();
                    maxRewoundTickCount =
                        Math.max(maxRewoundTickCount, highestSeenTick - ok.value().startTick());
                  }
                  highestSeenTick = Math.max(highestSeenTick, arena.tick());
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
  void playersAgreeOnEveryTickUnderRandomFaultsUnlessSeveralNodesFail(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(3));
    cluster.addInvariant(
        "a rewind follows failures of two nodes", () -> isRewindExplained(cluster));

    run.runWithRandomFaults(cluster, Duration.ofSeconds(40));
    int seenTick = highestSeenTick;
    cluster.runUntilConverged(CONVERGENCE_TIMEOUT).runFor(Duration.ofSeconds(10));

    assertOneHistory();
    assertThat(maxRewoundTickCount).isLessThan(6 * Arena.TICKS_PER_SECOND);
    int tick = showMatch(cluster, 0).value().arena().tick();
    assertThat(tick).isGreaterThan(seenTick);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(showMatch(cluster, 0).value().arena().tick()).isGreaterThan(tick);
  }

  /** Judges each rewind when a player first sees it: a single failure never causes one (S11). */
  private boolean isRewindExplained(SimulatedCluster cluster) {
    boolean isNew = highestRewindCount > checkedRewindCount;
    checkedRewindCount = highestRewindCount;
    return !isNew
        || IntStream.range(0, cluster.getNodeCount())
                .filter(node -> hasFailed(cluster, node))
                .count()
            >= 2;
  }

  /** Returns whether a generation of {@code node} was evicted or replaced without having left. */
  private static boolean hasFailed(SimulatedCluster cluster, int node) {
    List<MemberChange> changes =
        cluster.getEvents().getMemberChanges().stream()
            .filter(change -> change.member() == node)
            .toList();
    int newestGeneration = changes.stream().mapToInt(MemberChange::generation).max().orElse(0);
    Set<Integer> leftGenerations =
        changes.stream()
            .filter(change -> change.status() == MemberStatus.LEFT)
            .map(MemberChange::generation)
            .collect(Collectors.toSet());
    return changes.stream()
        .filter(change -> change.generation() > 0 && !leftGenerations.contains(change.generation()))
        .anyMatch(
            change ->
                change.generation() < newestGeneration
                    || (change.status() == MemberStatus.DEAD
                        && change.cause() == MemberCause.VIEW));
  }

  private void assertOneHistory() {
    assertThat(seenDigests.values()).allSatisfy(digests -> assertThat(digests).hasSize(1));
  }

  @SimulationTest(seedCount = 3)
  void continuesFromTheSameTickAfterACrash(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(30));
    Outcome.Ok<Frame> before = showMatch(cluster, 0);
    int host = cluster.findNode(before.host());

    cluster.crash(host).runFor(Duration.ofMillis(100));
    int seenTick = highestSeenTick;
    cluster.runFor(Duration.ofSeconds(12));

    Outcome.Ok<Frame> after = showMatch(cluster, (host + 1) % 5);
    assertThat(after.fencingToken()).isGreaterThan(before.fencingToken());
    assertThat(after.value().arena().rewindCount()).isZero();
    assertThat(after.value().startTick()).isBetween(seenTick, seenTick + 1);
    assertOneHistory();
    assertThat(after.value().arena().players()).hasSize(5);
  }

  @SimulationTest(seedCount = 1)
  void announcesARewindAfterAPowerCut(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(30));

    cluster.crash(0, 1, 2, 3, 4).restart(0, 1, 2, 3, 4).runFor(Duration.ofMillis(100));
    int seenTick = highestSeenTick;
    Frame frame = showMatch(cluster.runFor(Duration.ofSeconds(15)), 0).value();

    assertThat(frame.arena().rewindCount()).isOne();
    assertThat(frame.startTick()).isGreaterThan(seenTick - 6 * Arena.TICKS_PER_SECOND);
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
  void showsTheResultAndKeepsEverySeatAfterAStoreOutageAtTheEndOfAGame(SimulationRun run) {
    InterruptibleStore store = new InterruptibleStore();
    SimulatedCluster cluster =
        run.startCluster(
            3, new MatchApplication(store), builder -> builder.addStartTask(this::play));
    cluster.runUntil(
        "the last second",
        Duration.ofSeconds(200),
        () -> highestSeenTick > Arena.GAME_TICK_COUNT - Arena.TICKS_PER_SECOND);

    store.isDown = true;
    cluster.runFor(Duration.ofSeconds(30));
    store.isDown = false;
    cluster.runUntil(
        "the next frame", Duration.ofSeconds(10), () -> highestSeenTick >= Arena.GAME_TICK_COUNT);

    Arena arena = showMatch(cluster, 0).value().arena();
    assertThat(arena.tick()).isLessThan(Arena.GAME_TICK_COUNT + 2 * Arena.TICKS_PER_SECOND);
    assertThat(arena.result()).hasSize(3);
    assertThat(arena.players()).hasSize(3);
    assertThat(showMatch(cluster.runFor(Duration.ofSeconds(12)), 0).value().arena().tick())
        .isGreaterThan(Arena.ROUND_TICK_COUNT);
  }

  @SimulationTest(seedCount = 1)
  void keepsTheResultThroughACrashAndBeginsAnotherGame(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(185));
    Outcome.Ok<Frame> result = showMatch(cluster, 0);
    int host = cluster.findNode(result.host());
    assertThat(result.value().arena().tick())
        .isBetween(Arena.GAME_TICK_COUNT, Arena.ROUND_TICK_COUNT);

    int tick = result.value().arena().tick();
    cluster
        .crash(host)
        .runUntil("the takeover", Duration.ofSeconds(9), () -> highestSeenTick > tick + 2);

    Arena restored = showMatch(cluster, (host + 1) % 5).value().arena();
    assertThat(restored.players().stream().map(Player::score).toList())
        .isEqualTo(result.value().arena().players().stream().map(Player::score).toList());
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(showMatch(cluster, (host + 1) % 5).value().arena().tick())
        .isGreaterThan(Arena.ROUND_TICK_COUNT);
  }
}
