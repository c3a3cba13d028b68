package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableContext;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A drain defers the timers of a busy actor, but not the copies of its state. */
class DrainCopyTest {
  private static final int HOST = 2;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(20);

  private final ScriptedCluster actors = new ScriptedCluster();
  private long delayedReplyMessage;
  private long latestBalance;

  private void runStep(DurableContext<long[], Long, Long> context) {
    latestBalance = context.getState()[0] + 1;
    context.setState(new long[] {latestBalance});
    context
        .ask(actors.kind.getRef("bank"), delayedReplyMessage)
        .onComplete(outcome -> runStep(context));
  }

  @Test
  void copiesTheChangesOfABusyActorThroughoutADrain() {
    actors.definition = actors.definition.withReplication();
    delayedReplyMessage =
        actors.createMessage(
            context -> {
              var reply = actors.takeReply();
              context.schedule(STEP_INTERVAL, () -> reply.send(0L));
            });
    try (SimulatedCluster cluster = actors.start(SimulatedCluster.builder(1, 4))) {
      actors.runSeconds(3);
      actors.createOn(0, "bank");
      actors.createOn(HOST, "match");
      actors.ask("match", this::runStep);

      cluster.leave(HOST).runFor(Duration.ofSeconds(12));
      assertThat(cluster.isRunning(HOST)).isTrue();
      cluster.crash(HOST);
      actors.runSeconds(10);

      long maxLostCount = Duration.ofMillis(500).dividedBy(STEP_INTERVAL);
      assertThat(latestBalance).isGreaterThan(400);
      assertThat(actors.readBalance("match")).isGreaterThanOrEqualTo(latestBalance - maxLostCount);
    }
  }
}
