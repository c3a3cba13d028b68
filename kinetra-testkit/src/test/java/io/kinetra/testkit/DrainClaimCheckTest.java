package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableContext;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A drain defers the timers of a busy actor, but not the retries of a check of its claim. */
class DrainClaimCheckTest {
  private static final int HOST = 2;
  private static final int JOINING_NODE = 3;

  private final ScriptedCluster actors = new ScriptedCluster();
  private long delayedReplyMessage;

  private void askRepeatedly(DurableContext<long[], Long, Long> context) {
    context
        .ask(actors.kind.getRef("bank"), delayedReplyMessage)
        .onComplete(outcome -> askRepeatedly(context));
  }

  /** Under the available policy, the return of a member makes each actor check its claim. */
  @Test
  void answersAgainWhenTheStoreRecoversFromAnOverdueCheck() {
    delayedReplyMessage =
        actors.createMessage(
            context -> {
              var reply = actors.takeReply();
              context.schedule(Duration.ofMillis(20), () -> reply.send(0L));
            });
    try (SimulatedCluster cluster =
        actors.start(SimulatedCluster.builder(1, 4).setConfig("ownership.policy", "available"))) {
      actors.runSeconds(3);
      actors.createOn(0, "bank");
      actors.createOn(HOST, "match");
      actors.ask("match", ScriptedCluster.CREDIT.andThen(this::askRepeatedly)::accept);
      cluster.crash(JOINING_NODE).runFor(Duration.ofSeconds(5));
      cluster.leave(HOST).runFor(Duration.ofSeconds(8));

      actors.store.failingTransferName = "match";
      cluster.restart(JOINING_NODE).runFor(Duration.ofSeconds(2));
      actors.tell("match", context -> {}); // A draining host checks only before a message.
      cluster.runFor(Duration.ofMillis(2_400));
      assertThat(actors.tryAsk("match", context -> {}))
          .isEqualTo(new Outcome.Refused<>(Refusal.UNAVAILABLE));
      actors.store.failingTransferName = null;
      actors.runSeconds(2);

      assertThat(actors.findHost("match")).isEqualTo(HOST);
    }
  }
}
