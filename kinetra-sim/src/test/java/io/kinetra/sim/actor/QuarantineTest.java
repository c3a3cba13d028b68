package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.core.DataLoop;
import io.kinetra.core.actor.Activation;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private static final int NODE_COUNT = 4;
  private static final Duration DURATION = Duration.ofMinutes(5);

  private final Ledger ledger = new Ledger();
  private final SimulatedCluster cluster = ledger.createBuilder(1, NODE_COUNT).start();
  private final ActorRef<Ledger.Command, Long> harmful = ledger.onDemandKind.getRef("harmful");

  @AfterEach
  void checkInvariants() {
    cluster.close();
  }

  /** Starts the actor and reports it as a real node's heap monitor would. */
  private void reportLeak() {
    List<Activation<?, ?>> activations = new ArrayList<>();
    getValue(
        cluster.ask(
            0,
            harmful,
            ledger.createScript(context -> activations.add((Activation<?, ?>) context))));
    int host = cluster.findNode(activations.get(0).getNodeAddress());
    DataLoop loop = cluster.getProcess(host).getDataLoop();
    cluster.execute(
        host,
        system ->
            loop.handleLeak(
                system.getNanoTime(),
                activations.get(0),
                new IllegalStateException("expected by the test")));
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void assertQuarantined() {
    for (int node = 0; node < NODE_COUNT; node++) {
      assertThat(cluster.ask(node, harmful, new Ledger.Append(1)))
          .isEqualTo(new Outcome.Refused<>(Refusal.QUARANTINED));
      assertThat(cluster.create(node, harmful, Placement.LOCAL))
          .isEqualTo(new Outcome.Refused<>(Refusal.QUARANTINED));
    }
  }

  @Test
  void outlastsARestartOfEveryNodeInTurn() {
    reportLeak();
    assertThat(ledger.getLatestActor(harmful).callbacks).endsWith("stop FAILED");

    for (int node = 0; node < NODE_COUNT; node++) {
      cluster
          .crash(node)
          .runFor(Duration.ofSeconds(15))
          .restart(node)
          .runFor(Duration.ofSeconds(15));
      assertQuarantined();
    }
  }

  @Test
  void endsAfterItsDurationAndDoublesOnARepetition() {
    reportLeak();
    cluster.runFor(DURATION);

    reportLeak();
    cluster.runFor(DURATION);
    assertQuarantined();
    cluster.runFor(DURATION);

    assertThat(getValue(cluster.ask(1, harmful, new Ledger.Append(1)))).isEqualTo(1);
  }
}
