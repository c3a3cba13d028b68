package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwedReplyTest {
  /** Defers its reply to a timer, which throws or stops the actor. */
  private static final ActorKind<Boolean, Long> KIND =
      ActorKind.<Boolean, Long>of(
              "deferring",
              Codecs.BOOLEAN,
              Codecs.LONG,
              () ->
                  (context, isFailing, reply) ->
                      context.schedule(
                          Duration.ofMillis(10),
                          () -> {
                            if (isFailing) {
                              throw new IllegalStateException("expected by the test");
                            }
                            context.stop();
                          }))
          .withActivationOnDemand();

  @ParameterizedTest
  @CsvSource({
    "true,java.lang.IllegalStateException: expected by the test",
    "false,the actor stopped as FINISHED without a reply"
  })
  void tellsTheCallerWhyTheActorHasEnded(boolean isFailing, String cause) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3).addApplication(builder -> builder.addKind(KIND)).start();

    for (int node = 0; node < 3; node++) {
      assertThat(cluster.ask(node, KIND.getRef("one"), isFailing))
          .isEqualTo(new Outcome.Unknown<>(cause, true));
    }
  }
}
