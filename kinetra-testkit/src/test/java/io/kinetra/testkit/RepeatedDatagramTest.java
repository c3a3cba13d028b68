package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import io.kinetra.core.event.RejectReason;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A restarted node has no replay window, so the protocol must reject its predecessor's datagrams.
 */
class RepeatedDatagramTest {
  private static final long JITTER_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int MESSAGE_COUNT = 200;

  private final List<Long> handledNumbers = new ArrayList<>();
  private final ActorKind<Long, Long> kind =
      ActorKind.<Long, Long>of(
              "sink",
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, number, reply) -> handledNumbers.add(number))
          .withActivationOnDemand();

  @Test
  void handlesNoCopyOfADatagramAfterARestart() {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3).addApplication(builder -> builder.addKind(kind)).start()) {
      cluster
          .runUntilConverged(Duration.ofSeconds(10))
          .create(1, kind.getRef("a"), Placement.LOCAL);
      cluster.execute(0, system -> system.tell(kind.getRef("a"), 0L)).runFor(Duration.ofSeconds(1));
      Selection sender = Selection.ofNodes(0);
      Selection receiver = Selection.ofNodes(1);
      cluster.inject(new FaultEffect.Duplicate(1, sender, receiver));
      cluster.inject(new FaultEffect.Delay(0, JITTER_NANOS, sender, receiver));
      for (long number = 1; number <= MESSAGE_COUNT; number++) {
        long message = number;
        cluster.execute(0, system -> system.tell(kind.getRef("a"), message));
        cluster.runFor(Duration.ofMillis(1));
      }
      // Retransmissions deliver every message, while the delayed copies stay in flight.
      cluster.heal().runFor(Duration.ofSeconds(2));
      List<Long> handledBeforeRestart = List.copyOf(handledNumbers);
      assertThat(handledBeforeRestart).hasSize(MESSAGE_COUNT + 1);

      cluster.crash(1).restart(1).runUntilConverged(Duration.ofSeconds(10));
      cluster.create(1, kind.getRef("a"), Placement.LOCAL);
      cluster.runFor(Duration.ofNanos(JITTER_NANOS));

      assertThat(cluster.getEvents().getRejections())
          .anyMatch(
              rejection ->
                  rejection.node() == 1 && rejection.reason() == RejectReason.WRONG_GENERATION);
      assertThat(handledNumbers).isEqualTo(handledBeforeRestart);
    }
  }
}
