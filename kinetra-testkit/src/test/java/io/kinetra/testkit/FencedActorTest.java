package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.Outcome;
import io.kinetra.api.StopReason;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An actor whose checkpoint another activation has claimed learns that, and pays nothing out. */
class FencedActorTest {
  private static final Effect<Long, Long> PAY = new Effect<>("pay", Codecs.LONG, Codecs.LONG);

  private final ScriptedCluster actors = new ScriptedCluster();
  private final List<Long> payouts = new ArrayList<>();
  private final ActorKind<Long, Long> payee =
      ActorKind.<Long, Long>of(
              "payee",
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, coins, reply) -> payouts.add(coins))
          .withActivationOnDemand();

  /** Starts "a" with a balance of 1, which it pays out in three ways when it stops. */
  private void startActor(SimulationRun run, String policy) {
    actors.overrides =
        builder -> builder.addKind(payee).addEffect(PAY, coins -> payouts.add(coins) ? coins : 0);
    actors.stopScript =
        context -> {
          context.runEffect(PAY, context.getState()[0], outcome -> {});
          context.tell(payee.getRef("bank"), context.getState()[0]);
          context.ask(payee.getRef("bank"), context.getState()[0], outcome -> {});
        };
    actors.start(run.buildCluster(3).setConfig("ownership.policy", policy));
    actors.ask("a", CREDIT);
  }

  private void saveAsRival() {
    long token = actors.store.rows.load(new Writer("scripted", "a", 0)).fencingToken();
    byte[] state = Codecs.toBytes(Codecs.forType(long[].class), new long[] {9});
    actors.store.rows.save(new Write(new Writer("scripted", "a", token + 1), 1, state));
  }

  private void assertLostWithoutOutput() {
    assertThat(actors.stopReasons).containsExactly(StopReason.LOST);
    assertThat(payouts).isEmpty();
    assertThat(actors.readBalance("a")).isEqualTo(9);
  }

  @SimulationTest(seedCount = 2)
  void paysOutWhenItFinishes(SimulationRun run) {
    startActor(run, "exclusive");

    actors.ask("a", context -> context.stop());
    actors.runSeconds(2);

    assertThat(actors.stopReasons).containsExactly(StopReason.FINISHED);
    assertThat(payouts).containsExactly(1L, 1L, 1L);
  }

  @SimulationTest(seedCount = 2)
  void stopsAsLostWhenItsWriteIsRejected(SimulationRun run) {
    startActor(run, "exclusive");
    saveAsRival();

    assertThat(actors.tryAsk("a", CREDIT)).isInstanceOf(Outcome.Unknown.class);
    actors.runSeconds(2);

    assertLostWithoutOutput();
  }

  @SimulationTest(seedCount = 2)
  void startsNoQueuedEffectAfterItsWriteIsRejected(SimulationRun run) {
    Effect<Long, Long> slow = PAY.withMaxConcurrency(1).withTimeout(Duration.ofSeconds(1));
    actors.overrides =
        builder ->
            builder.addEffect(
                slow,
                EffectHandler.ofAsync(
                    coins -> {
                      payouts.add(coins);
                      return new CompletableFuture<Long>();
                    }));
    actors.start(run.buildCluster(3));
    actors.ask("a", CREDIT);
    actors.ask("a", context -> context.runEffect(slow, 1L, outcome -> {}));
    actors.cluster.runFor(Duration.ofMillis(300));
    actors.ask("a", context -> context.runEffect(slow, 2L, outcome -> {}));
    saveAsRival();

    actors.tryAsk("a", CREDIT);
    actors.runSeconds(2);

    assertThat(actors.stopReasons).containsExactly(StopReason.LOST);
    assertThat(payouts).containsExactly(1L);
  }

  @SimulationTest(seedCount = 2)
  void stopsAsLostWhenItsLastWriteIsRejected(SimulationRun run) {
    startActor(run, "exclusive");
    saveAsRival();

    actors.tell("a", CREDIT.andThen(context -> context.stop())::accept);
    actors.runSeconds(2);

    assertLostWithoutOutput();
  }

  @SimulationTest(seedCount = 2)
  void stopsAsLostWhenACheckFindsItsClaimGone(SimulationRun run) {
    startActor(run, "available");
    saveAsRival();

    actors.runSeconds(45);

    assertLostWithoutOutput();
  }
}
