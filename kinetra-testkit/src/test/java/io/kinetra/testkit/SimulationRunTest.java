package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Application;
import io.kinetra.api.Outcome;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.List;

/** Uses the test kit as an application's tests would. */
class SimulationRunTest {
  private static final ActorRef<Long, Long> SCORE = Counters.KIND.getRef("score");
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  private long storedTotal;
  private long confirmedCount;

  /** Makes every node send ten increments a second. */
  private final Application clients =
      builder ->
          builder.addStartTask(
              system ->
                  system.scheduleAtFixedRate(
                      100_000_000,
                      (skippedCount, latenessNanos) ->
                          system.ask(
                              SCORE,
                              1L,
                              outcome -> confirmedCount += outcome instanceof Outcome.Ok ? 1 : 0)));

  private FakeEffect<Long, Long> createStore(SimulationRun run) {
    return new FakeEffect<>(run, Counters.ADD, amount -> storedTotal += amount);
  }

  @SimulationTest(seedCount = 2)
  void playsTheOperatorAfterTheLossOfDisks(SimulationRun run) {
    for (String nodes : List.of("[0, 1]", "all")) {
      SimulatedCluster cluster = run.startCluster(3, new Counters(), createStore(run), clients);
      run.allowOutage(cluster);
      run.runWithFaults(
          cluster,
          Duration.ofSeconds(5),
          "- {at: 1s, type: crash, nodes: " + nodes + ", restart_after: 1s, disk: empty}");
      long countAfterFaults = confirmedCount;
      cluster.runUntilConverged(Duration.ofSeconds(10));
      cluster.runUntil(
          "further confirmations", RECOVERY_TIMEOUT, () -> confirmedCount > countAfterFaults + 50);
    }
  }

  @SimulationTest(seedCount = 5)
  void confirmedIncrementsSurviveRandomFaults(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(5, new Counters(), createStore(run), clients);
    cluster.addInvariant(
        "every confirmed increment is stored", () -> confirmedCount <= storedTotal);

    assertThat(run.runWithRandomFaults(cluster, Duration.ofSeconds(20))).isNotEmpty();
    cluster.runUntilConverged(RECOVERY_TIMEOUT);

    long countAfterFaults = confirmedCount;
    cluster.runUntil(
        "further confirmations", RECOVERY_TIMEOUT, () -> confirmedCount > countAfterFaults + 50);
  }

  @SimulationTest(seedCount = 1)
  void listedFaultsApplyAndEnd(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(5, new Counters(), createStore(run));

    run.runWithFaults(
        cluster,
        Duration.ofSeconds(20),
        """
        - {at: 1s, type: crash, nodes: [3]}
        - {at: 2s, type: partition, groups: [[4], ["0-3"]]}
        """);

    assertThat(cluster.getEvents().getMemberChanges())
        .filteredOn(change -> change.node() == 0 && change.status() == MemberStatus.DEAD)
        .extracting(change -> change.member())
        .containsOnly(3, 4);
    assertThat(cluster.runUntilConverged(RECOVERY_TIMEOUT).getProcesses()).hasSize(5);
  }

  @SimulationTest(seedCount = 1)
  void fakeEffectLosesRequestsBeforeAndResultsAfterItsHandler(SimulationRun run) {
    FakeEffect<Long, Long> store = createStore(run);
    SimulatedCluster cluster = run.startCluster(3, new Counters(), store);

    store.setRequestLossRate(1);
    assertThat(cluster.ask(0, SCORE, 1L)).isInstanceOf(Outcome.Unknown.class);
    store.setRequestLossRate(0).setResultLossRate(1);
    assertThat(cluster.ask(0, SCORE, 2L)).isInstanceOf(Outcome.Unknown.class);
    store.setResultLossRate(0);

    assertThat(cluster.ask(0, SCORE, 4L)).extracting("value").isEqualTo(6L);
    assertThat(store.getHandledInputs()).containsExactly(2L, 4L);
  }

  @SimulationTest(seedCount = 1)
  void expectedActorExceptionCanBeAllowed(SimulationRun run) {
    run.allowApplicationFailures();
    SimulatedCluster cluster = run.startCluster(3, new Counters());

    cluster.ask(0, SCORE, -1L);

    assertThat(cluster.getEvents().getApplicationFailures()).hasSize(1);
  }

  @SimulationTest
  void foundsANewClusterAlthoughDatagramsOfTheLostOneAreStillArriving(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(3);
    run.allowOutage(cluster);

    run.runWithFaults(
        cluster,
        Duration.ofSeconds(3),
        """
        - {at: 1s, for: 2s, type: delay, to: [0], latency: 9s}
        - {at: 2500ms, type: crash, nodes: ["0-2"], restart_after: 100ms, disk: empty}
        """);

    cluster.runUntilConverged(Duration.ofSeconds(15));
  }
}
