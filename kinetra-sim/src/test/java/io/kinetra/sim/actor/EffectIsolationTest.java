package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EffectIsolationTest {
  private static final Effect<Long, Long> SLOW =
      new Effect<>("slow", Codecs.LONG, Codecs.LONG).withMaxConcurrency(1);
  private static final Effect<Long, Long> ECHO = new Effect<>("echo", Codecs.LONG, Codecs.LONG);

  private final Ledger ledger = new Ledger();
  private final List<CompletableFuture<Long>> startedCalls = new ArrayList<>();
  private final List<Outcome<Long>> outcomes = new ArrayList<>();
  private final SimulatedCluster cluster =
      ledger
          .createBuilder(1, 3)
          .setConfig("actor.max_pending_effects", "64")
          .addApplication(
              builder ->
                  builder
                      .addEffect(ECHO, input -> input)
                      .addEffect(SLOW, EffectHandler.ofAsync(input -> startCall())))
          .start();

  private CompletableFuture<Long> startCall() {
    CompletableFuture<Long> call = new CompletableFuture<>();
    startedCalls.add(call);
    return call;
  }

  private void runSlowEffect(ActorSystem system, int callCount) {
    IntStream.range(0, callCount).forEach(index -> system.runEffect(SLOW, 0L, outcomes::add));
  }

  @Test
  void runsAnEffectWhileAnotherHasAllCallsThatTheNodeAllows() {
    cluster.execute(0, system -> runSlowEffect(system, 65));

    Outcome<Long> outcome =
        cluster.call(0, (system, callback) -> system.runEffect(ECHO, 7L, callback));

    assertThat(getValue(outcome)).isEqualTo(7);
    assertThat(outcomes).containsExactly(new Outcome.Refused<>(Refusal.OVERLOADED));
  }

  @ParameterizedTest(name = "isEvicted={0}")
  @ValueSource(booleans = {true, false})
  void startsAQueuedEffectOnlyUnderTheLeaseOfItsActor(boolean isEvicted) {
    var writer = ledger.createOn(cluster, 2, "writer", 1).get(0);
    getValue(cluster.ask(1, writer, ledger.createScript(context -> runSlowEffect(context, 2))));
    if (isEvicted) {
      cluster.isolate(2);
    } else {
      cluster.pause(0, 1);
    }
    cluster.runFor(Duration.ofSeconds(10));

    cluster.execute(2, system -> startedCalls.get(0).complete(0L)).runFor(Duration.ofSeconds(1));

    assertThat(startedCalls).hasSize(1);
    (isEvicted ? cluster.heal() : cluster.resume(0, 1)).runFor(Duration.ofSeconds(20));
    assertThat(startedCalls).hasSize(isEvicted ? 1 : 2);
    assertThat(outcomes.contains(new Outcome.Refused<Long>(Refusal.UNAVAILABLE)))
        .isEqualTo(isEvicted);
  }
}
