package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replicated actor with a timer from a handler, on a host whose links are delayed. */
class DelayedHostTest {
  private static final int HOST = 4;

  private final ScriptedCluster actors = new ScriptedCluster();
  private int expiryCount;

  @BeforeEach
  void startActorWithTimer() {
    actors.definition = actors.definition.withReplication();
    actors.start(SimulatedCluster.builder(1, 5));
    actors.runSeconds(5);
    actors.createOn(HOST, "match");
    actors.ask("match", context -> context.schedule(Duration.ofSeconds(40), () -> expiryCount++));
  }

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  private void replicateDuringDelay(int delayMillis, int seconds, Runnable lastStep) {
    Cancellable delay =
        actors.cluster.inject(
            new FaultEffect.Delay(
                delayMillis * 1_000_000L, 0, Selection.ofNodes(HOST), Selection.ALL));
    for (int step = 0; step < 4 * seconds; step++) {
      actors.tell("match", context -> context.replicate(new long[] {context.getState()[0] + 1}));
      actors.cluster.runFor(Duration.ofMillis(250));
    }
    lastStep.run();
    delay.cancel();
  }

  @ParameterizedTest
  @CsvSource({"600, 6", "600, 30", "1000, 6"})
  void keepsTheTimerWhileTheNameIsReachableInTime(int delayMillis, int seconds) {
    replicateDuringDelay(delayMillis, seconds, () -> {});
    actors.runSeconds(40);

    assertThat(expiryCount).isOne();
    assertThat(actors.drainLosses).isEmpty();
  }

  /** The delay ends within the 15 s of S7, so waiting would keep both S6 and S7. */
  @Test
  void keepsTheTimerThroughADelayOfTenSeconds() {
    replicateDuringDelay(1_000, 10, () -> {});
    actors.runSeconds(40);

    assertThat(expiryCount).isOne();
  }

  @Test
  void runsOrReportsTheTimerAfterADelayOfTenSeconds() {
    replicateDuringDelay(1_000, 10, () -> {});
    actors.runSeconds(40);

    assertTimerRanOrWasReported();
  }

  private void assertTimerRanOrWasReported() {
    assertThat(actors.drainLosses)
        .hasSize(1 - expiryCount)
        .allSatisfy(loss -> assertThat(loss).asString().contains("timers or watches ended"));
  }

  /** A plain round trip to the host takes 1 s, so only the wait for a backup needs the move. */
  @Test
  @ExpectedToFail(
      value = "K67: a lasting delay moves a replicated actor, which ends its timer (S6)",
      withExceptions = AssertionError.class)
  void answersAndKeepsTheTimerDuringALastingDelay() {
    replicateDuringDelay(
        1_000,
        14,
        () ->
            assertThat(actors.tryAsk("match", context -> context.replicate(context.getState())))
                .isInstanceOf(Outcome.Ok.class));
    actors.runSeconds(40);

    assertThat(expiryCount).isOne();
  }

  @Test
  void answersFromAnotherHostDuringALastingDelay() {
    replicateDuringDelay(
        1_000,
        14,
        () ->
            assertThat(actors.tryAsk("match", context -> context.replicate(context.getState())))
                .isInstanceOfSatisfying(
                    Outcome.Ok.class,
                    ok -> assertThat(actors.cluster.findNode(ok.host())).isNotEqualTo(HOST)));
    actors.runSeconds(40);

    assertTimerRanOrWasReported();
  }
}
