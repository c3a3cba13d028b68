package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.scenario.DiskState;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the names of a host that is killed and restarted at once become free. */
class RestartTest {
  private static final int HOST = 4;

  private final Ledger ledger = new Ledger();

  /** Asks for every name at once, and returns the number of successors after {@code duration}. */
  private static int createAllWithin(
      SimulatedCluster cluster, List<ActorRef<Command, Long>> refs, Duration duration) {
    int[] createdCount = new int[1];
    cluster.execute(
        0,
        system ->
            refs.forEach(
                ref ->
                    system.create(
                        ref,
                        Placement.PRIMARY,
                        outcome -> createdCount[0] += outcome instanceof Outcome.Ok ? 1 : 0)));
    cluster.runFor(duration);
    return createdCount[0];
  }

  @Test
  void freesThemWithinASecondIfTheNewProcessHoldsTheOldLock() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, HOST, "match-", 40);
      cluster.crash(HOST).restart(DiskState.INTACT, HOST).runFor(Duration.ofMillis(500));
      assertThat(createAllWithin(cluster, refs, Duration.ofMillis(500))).isEqualTo(refs.size());
    }
  }

  @Test
  void waitsForTheLeaseIfTheDirectoryIsAnotherOne() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, HOST, "match-", 40);
      cluster.crash(HOST).restart(DiskState.STALE, HOST).runFor(Duration.ofSeconds(1));
      assertThat(createAllWithin(cluster, refs, Duration.ofSeconds(1))).isZero();
    }
  }

  @Test
  void waitsForAMemberThatWouldStillAcceptTheOldProcessesOutput() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, HOST, "match-", 40);
      cluster.pause(3).crash(HOST).restart(DiskState.INTACT, HOST).runFor(Duration.ofMillis(700));

      createAllWithin(cluster, refs, Duration.ofMillis(800));

      assertThat(refs).allMatch(ref -> ledger.findActors(ref).size() == 1);
      cluster.resume(3).runFor(Duration.ofSeconds(1));
      createAllWithin(cluster, refs, Duration.ofMillis(500));
      assertThat(refs).allMatch(ref -> ledger.findActors(ref).size() == 2);
    }
  }
}
