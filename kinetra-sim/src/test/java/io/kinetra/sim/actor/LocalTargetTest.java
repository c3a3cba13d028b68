package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Placement;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One-way messages to the local targets that their sender has cached. */
class LocalTargetTest {
  private static final int HOST = 1;

  private final Ledger ledger = new Ledger();
  private ActorRef<Command, Long> sender;
  private long roundCount;

  private SimulatedCluster startCluster() {
    SimulatedCluster cluster =
        ledger
            .createBuilder(1, 4)
            .setConfig("routing.cache_size", "2")
            .setConfig("placement.enabled", "false")
            .start();
    sender = ledger.createOn(cluster, HOST, "sender-", 1).get(0);
    return cluster;
  }

  /** The request comes from another node, so that it leaves the routes of the host unchanged. */
  private void runInSender(SimulatedCluster cluster, Consumer<ActorContext<Command, Long>> script) {
    getValue(cluster.ask(0, sender, ledger.createScript(script)));
    cluster.runFor(Duration.ofMillis(100));
  }

  private void tellRounds(SimulatedCluster cluster, List<ActorRef<Command, Long>> refs, int count) {
    for (int round = 0; round < count; round++) {
      Append append = new Append(roundCount++);
      runInSender(cluster, context -> refs.forEach(ref -> context.tell(ref, append)));
    }
  }

  /** Replaces both halves of the host's route cache. */
  private void evictRoutes(SimulatedCluster cluster) {
    for (int half = 0; half < 3; half++) {
      cluster.runFor(Duration.ofSeconds(11));
      for (ActorRef<Command, Long> ref : ledger.createOn(cluster, 2, "other-" + half + "-", 8)) {
        getValue(cluster.ask(HOST, ref, new Append(0)));
      }
    }
  }

  private static long countBounces(SimulatedCluster cluster) {
    return cluster.getProcess(HOST).getDataLoop().getStatus().routing().bounceCount();
  }

  private void assertAllRoundsArrivedInOrder(List<ActorRef<Command, Long>> refs) {
    List<Long> expected = LongStream.range(0, roundCount).boxed().toList();
    refs.forEach(
        ref -> assertThat(ledger.getAppendedValues(ref)).as("%s", ref).isEqualTo(expected));
  }

  @Test
  void needsNoRouteForACachedTarget() {
    try (SimulatedCluster cluster = startCluster()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, HOST, "target-", 8);
      tellRounds(cluster, refs, 30);
      evictRoutes(cluster);
      long bounceCount = countBounces(cluster);

      tellRounds(cluster, refs, 1);

      assertThat(countBounces(cluster)).isEqualTo(bounceCount);
      assertAllRoundsArrivedInOrder(refs);
    }
  }

  @Test
  void doesNotOvertakeARequestThatHasTakenALink() {
    try (SimulatedCluster cluster = startCluster()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, HOST, "target-", 8);
      tellRounds(cluster, refs, 30);
      evictRoutes(cluster);
      long bounceCount = countBounces(cluster);
      Append request = new Append(roundCount++);
      Append message = new Append(roundCount++);

      runInSender(
          cluster,
          context -> {
            for (ActorRef<Command, Long> ref : refs) {
              context.ask(ref, request, outcome -> {});
              context.tell(ref, message);
            }
          });
      tellRounds(cluster, refs, 2);

      assertThat(countBounces(cluster)).isGreaterThan(bounceCount);
      assertAllRoundsArrivedInOrder(refs);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, HOST})
  void reachesTheSuccessorOfACachedTarget(int successorHost) {
    try (SimulatedCluster cluster = startCluster()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, HOST, "target-", 3);
      tellRounds(cluster, refs, 10);

      getValue(cluster.ask(0, refs.get(1), ledger.createScript(ActorContext::stop)));
      cluster.runFor(Duration.ofMillis(100));
      getValue(cluster.create(successorHost, refs.get(1), Placement.LOCAL));
      tellRounds(cluster, refs, 10);

      assertAllRoundsArrivedInOrder(refs);
      assertThat(ledger.getLatestActor(refs.get(1)).values).hasSize(10);
    }
  }

  @Test
  void refusesAReferenceThatIsPinnedToAnotherActivation() {
    try (SimulatedCluster cluster = startCluster()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, HOST, "target-", 1);
      tellRounds(cluster, refs, 10);

      runInSender(cluster, context -> context.tell(refs.get(0).pinTo(1), new Append(-1)));

      assertAllRoundsArrivedInOrder(refs);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 100})
  void deliversToTheNamedTargetInAnyOrderOfNewReferences(int targetCount) {
    try (SimulatedCluster cluster = startCluster()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, HOST, "target-", targetCount);
      for (int round = 0; round < 20; round++) {
        List<ActorRef<Command, Long>> newRefs = new ArrayList<>();
        refs.forEach(ref -> newRefs.add(ledger.explicitKind.getRef(ref.getName())));
        Collections.rotate(newRefs, round / 4);
        tellRounds(cluster, newRefs, 1);
      }

      assertAllRoundsArrivedInOrder(refs);
    }
  }
}
