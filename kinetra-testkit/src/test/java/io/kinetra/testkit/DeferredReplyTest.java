package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

class DeferredReplyTest {
  @SimulationTest
  void staysActiveUntilItHasAnsweredALongPoll(SimulationRun run) {
    ActorKind<Long, Long> kind =
        DurableKind.<Long, Long, Long>of(
                "poll",
                Codecs.LONG,
                () -> 0L,
                Codecs.LONG,
                Codecs.LONG,
                () ->
                    (context, message, reply) ->
                        context.schedule(Duration.ofSeconds(5), () -> reply.send(message)))
            .withIdleTimeout(Duration.ofSeconds(3))
            .toKind();
    SimulatedCluster cluster =
        run.startCluster(3, new InMemoryCheckpointStore(), builder -> builder.addKind(kind));
    List<Outcome<Long>> outcomes = new ArrayList<>();

    cluster
        .execute(
            0, system -> system.ask(kind.getRef("one"), 7L, Duration.ofSeconds(10), outcomes::add))
        .runFor(Duration.ofSeconds(11));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Ok.class);
  }
}
