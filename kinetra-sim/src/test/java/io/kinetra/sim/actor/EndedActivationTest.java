package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An activation that has ended leaves no timer, watch or callback behind. */
class EndedActivationTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final int MAX_WATCH_COUNT = 16;
  private static final Effect<Long, Long> HANG =
      new Effect<>("hang", Codecs.LONG, Codecs.LONG).withTimeout(HOUR);
  private static final ActorKind<Long, Long> SILENT =
      ActorKind.of("silent", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});
  private static final ActorRef<Long, Long> LOBBY = SILENT.getRef("lobby");

  private final Ledger ledger = new Ledger();
  private final SimulatedCluster cluster =
      ledger
          .createBuilder(1, 3)
          .setConfig("actor.max_pending_requests", Integer.toString(MAX_WATCH_COUNT))
          .addApplication(
              builder ->
                  builder
                      .addKind(SILENT)
                      .addEffect(HANG, EffectHandler.ofAsync(input -> new CompletableFuture<>())))
          .start();

  @BeforeEach
  void createLobby() {
    getValue(cluster.create(0, LOBBY, Placement.LOCAL));
  }

  @AfterEach
  void checkInvariants() {
    cluster.close();
  }

  /** Returns a reference to an object that only the callback of the new source holds. */
  private static WeakReference<Object> startSource(ActorSystem system, String source) {
    List<Object> state = new ArrayList<>();
    switch (source) {
      case "timer" -> system.schedule(HOUR, state::clear);
      case "tick" ->
          system.scheduleAtFixedRate(HOUR, (skippedCount, latenessNanos) -> state.clear());
      case "watch" -> system.watch(LOBBY, state::clear);
      case "ask" -> system.ask(LOBBY, 0L, HOUR, state::add);
      default -> system.runEffect(HANG, 0L, state::add);
    }
    return new WeakReference<>(state);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timer", "tick", "watch", "ask", "effect"})
  void releasesWhatItsCallbacksReference(String source) {
    List<WeakReference<Object>> references = new ArrayList<>();
    ActorRef<Ledger.Command, Long> session = ledger.createOn(cluster, 1, "session", 1).get(0);
    for (int index = 0; index < 3; index++) {
      getValue(
          cluster.ask(
              2,
              session,
              ledger.createScript(context -> references.add(startSource(context, source)))));
    }
    System.gc();
    assertThat(references).hasSize(3).noneMatch(reference -> reference.refersTo(null));

    getValue(cluster.ask(2, session, ledger.createScript(ActorContext::stop)));
    cluster.runFor(Duration.ofSeconds(1));

    System.gc();
    assertThat(references).allMatch(reference -> reference.refersTo(null));
  }

  @Test
  void letsAWatcherCreateItsNameLocallyWhenTheWatchTerminates() {
    List<Outcome<Owner>> outcomes = new ArrayList<>();
    var rooms = ledger.createOn(cluster, 1, "room", 12);
    for (var room : rooms) {
      cluster.execute(
          0,
          system -> system.watch(room, () -> system.create(room, Placement.LOCAL, outcomes::add)));
      cluster.runFor(Duration.ofMillis(50));
      getValue(cluster.ask(2, room, ledger.createScript(ActorContext::stop)));
    }
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(outcomes).hasSameSizeAs(rooms).allMatch(Outcome.Ok.class::isInstance);
    assertThat(cluster.create(2, rooms.get(0), Placement.LOCAL))
        .isEqualTo(new Outcome.Refused<>(Refusal.ALREADY_EXISTS));
  }

  @ParameterizedTest(name = "stopsBeforeAttachment={0}")
  @ValueSource(booleans = {false, true})
  void freesItsWatchesOnBothNodes(boolean stopsBeforeAttachment) {
    List<String> terminatedNames = new ArrayList<>();
    for (var session : ledger.createOn(cluster, 1, "session", 2 * MAX_WATCH_COUNT)) {
      getValue(
          cluster.ask(
              2,
              session,
              ledger.createScript(
                  context -> {
                    context.watch(LOBBY, () -> terminatedNames.add(session.getName()));
                    if (stopsBeforeAttachment) {
                      context.stop();
                    } else {
                      context.schedule(Duration.ofMillis(20), context::stop);
                    }
                  })));
      cluster.runFor(Duration.ofMillis(50));
    }

    cluster.execute(1, system -> system.watch(LOBBY, () -> terminatedNames.add("node")));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(terminatedNames).isEmpty();
  }
}
