package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Plain actors whose anchor is replicated, and so continues on an heir and not on its primary. */
class ReplicatedAnchorTest {
  private final ReplicatedCluster counters = new ReplicatedCluster();

  @SimulationTest(seedCount = 4)
  void restartsPlainActorsOnTheHeirOfTheirAnchor(SimulationRun run) {
    // These actors have no state, so they cannot reach their anchor by a move.
    ActorKind<Integer, String> playerKind =
        ActorKind.<Integer, String>of(
                "player",
                Codecs.forType(Integer.class),
                Codecs.STRING,
                () -> (context, message, reply) -> reply.send(context.getNodeAddress()))
            .withActivationOnDemand()
            .withAnchor(name -> counters.kind.getRef("c0"));
    SimulatedCluster cluster =
        counters.start(run.buildCluster(6).addApplication(builder -> builder.addKind(playerKind)));
    counters.startCounters(1);
    int host = counters.hostsByName.get("c0");
    List<Integer> playerHosts = new ArrayList<>();
    cluster.execute(
        (host + 1) % 6,
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(10),
                (skippedCount, latenessNanos) ->
                    IntStream.range(0, 8)
                        .forEach(
                            index ->
                                system.ask(
                                    playerKind.getRef("p" + index),
                                    0,
                                    outcome -> {
                                      if (outcome instanceof Outcome.Ok<String> ok) {
                                        playerHosts.add(cluster.findNode(ok.value()));
                                      }
                                    }))));
    counters.runSeconds(1);
    assertThat(playerHosts).containsOnly(host);

    cluster.crash(host).runFor(Duration.ofMillis(100));
    playerHosts.clear();
    counters.runSeconds(7);

    assertThat(playerHosts).containsOnly(counters.hostsByName.get("c0")).doesNotContain(host);
  }
}
