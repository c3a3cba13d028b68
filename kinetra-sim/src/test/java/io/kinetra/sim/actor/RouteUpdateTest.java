package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a caller learns an actor's host. */
class RouteUpdateTest {
  private static final int CALLER = 0;
  private static final int SOURCE = 1;
  private static final int TARGET = 2;
  private static final long LATENCY_NANOS = 5_000_000;

  private final Ledger ledger = new Ledger();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void reachesAMovedActorThatHasAnsweredWhileItsFormerHostIsPaused(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 5).start()) {
      ActorRef<Command, Long> match = ledger.createOn(cluster, TARGET, "immovable-", 1).get(0);
      ActorRef<Command, Long> session = ledger.createOn(cluster, SOURCE, "session-", 1).get(0);
      getValue(cluster.ask(CALLER, session, ledger.createScript(self -> self.placeNear(match))));
      long count = 0;
      Outcome.Ok<Long> answer;
      do {
        answer = (Outcome.Ok<Long>) cluster.ask(CALLER, session, new Append(count++));
      } while (cluster.findNode(answer.host()) == SOURCE && count < 20_000);
      assertThat(cluster.findNode(answer.host())).isEqualTo(TARGET);

      cluster.runFor(Duration.ofMillis(100)).pause(SOURCE);

      getValue(cluster.ask(CALLER, session, new Append(count++)));
      assertThat(ledger.getAppendedValues(session))
          .isEqualTo(LongStream.range(0, count).boxed().toList());
    }
  }

  /** Only the first calls are sent before the caller can know of the pause. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void reachesAnActorThatHasMovedUnnoticedWhileItsFormerHostIsPaused(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 6).start()) {
      ActorRef<Command, Long> match = ledger.createOn(cluster, TARGET, "immovable-", 1).get(0);
      List<ActorRef<Command, Long>> sessions = ledger.createOn(cluster, SOURCE, "session-", 12);
      Command follow = ledger.createScript(self -> self.placeNear(match));
      sessions.forEach(session -> getValue(cluster.ask(CALLER, session, follow)));
      cluster.runFor(Duration.ofSeconds(5)).pause(SOURCE);
      for (int round = 0; round < 2; round++) {
        cluster.execute(
            CALLER, system -> sessions.forEach(ref -> system.ask(ref, new Append(0), any -> {})));
        cluster.runFor(Duration.ofMillis(round == 0 ? 500 : 1_200));
      }

      List<Outcome<Long>> outcomes = new ArrayList<>();
      cluster.execute(
          CALLER, system -> sessions.forEach(ref -> system.ask(ref, new Append(1), outcomes::add)));
      cluster.runFor(Duration.ofMillis(200));

      assertThat(outcomes).hasSameSizeAs(sessions).allMatch(Outcome.Ok.class::isInstance);
      cluster.resume(SOURCE).runFor(Duration.ofSeconds(2));
      sessions.forEach(ref -> assertThat(ledger.getAppendedValues(ref)).endsWith(1L));
    }
  }

  @Test
  void redirectsARequestAsFastBesideManyLocalMessages() {
    NetworkSpec network =
        new NetworkSpec(LATENCY_NANOS, 0, 0, 1_000_000_000, 512 << 10, 1_500, 0, List.of());
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).setNetwork(network).start()) {
      List<ActorRef<Command, Long>> locals = ledger.createOn(cluster, CALLER, "immovable-", 2_000);
      List<ActorRef<Command, Long>> remotes = ledger.createOn(cluster, TARGET, "remote-", 20);
      cluster.execute(CALLER, system -> locals.forEach(ref -> system.tell(ref, new Append(0))));
      cluster.runFor(Duration.ofSeconds(1));

      for (ActorRef<Command, Long> remote : remotes) {
        long startNanos = cluster.getNowNanos();
        Outcome<Long> outcome =
            cluster.call(
                CALLER,
                (system, callback) -> {
                  system.ask(remote, new Append(1), callback);
                  locals.forEach(ref -> system.tell(ref, new Append(1)));
                });

        getValue(outcome);
        assertThat(cluster.getNowNanos() - startNanos)
            .as("the time of two round trips, without that of a flush")
            .isLessThan(5 * LATENCY_NANOS);
      }
    }
  }
}
