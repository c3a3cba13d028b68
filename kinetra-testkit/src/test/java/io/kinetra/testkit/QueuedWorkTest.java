package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableContext;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A durable message leaves its credit to a tick, and the receiver's host crashes before that. */
class QueuedWorkTest {
  private static final int HOST = 2;
  private static final Duration TICK_PERIOD = Duration.ofSeconds(20);

  private final ScriptedCluster actors = new ScriptedCluster();
  private int handledCount;

  @BeforeEach
  void startCluster() {
    actors.startScript =
        context ->
            context.scheduleAtFixedRate(
                TICK_PERIOD, (skippedCount, latenessNanos) -> creditQueuedAmount(context));
    actors.start(SimulatedCluster.builder(1, 3)).runFor(Duration.ofSeconds(3));
    actors.createOn(0, "payer");
    actors.createOn(HOST, "wallet");
  }

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  private static void creditQueuedAmount(DurableContext<long[], Long, Long> context) {
    long[] state = context.getState();
    if (state.length > 1) {
      context.persist(new long[] {state[0] + state[1]});
    }
  }

  private void sendAndCrash(Script handler) {
    long message =
        actors.createMessage(
            context -> {
              handledCount++;
              actors.takeReply();
              handler.accept(context);
            });
    actors.ask("payer", context -> context.tellDurably(actors.kind.getRef("wallet"), message));
    actors.cluster.runFor(Duration.ofMillis(300)).crash(HOST).runFor(Duration.ofSeconds(15));
  }

  private int countUndelivered() {
    int[] count = {-1};
    actors.ask(
        "payer", context -> count[0] = context.getUndeliveredCount(actors.kind.getRef("wallet")));
    return count[0];
  }

  @Test
  void keepsAMessageThatIsOnlyQueuedInMemory() {
    sendAndCrash(context -> {});

    assertThat(handledCount).isGreaterThan(1);
    assertThat(countUndelivered()).isOne();
  }

  @Test
  void creditsAMessageThatIsQueuedInTheStateOnce() {
    sendAndCrash(context -> context.setState(new long[] {context.getState()[0], 100}));
    assertThat(actors.readBalance("wallet")).isZero();

    actors.cluster.runFor(TICK_PERIOD.multipliedBy(2));

    assertThat(actors.readBalance("wallet")).isEqualTo(100);
    assertThat(countUndelivered()).isZero();
  }
}
