package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Each message runs a script inside one durable actor, which then replies with its state. */
class DurableActorTest {
  private static final Effect<Long, Boolean> AUDIT =
      new Effect<>("audit", Codecs.LONG, Codecs.BOOLEAN);

  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();
  private final List<String> events = new ArrayList<>();
  private Consumer<DurableContext<Long, Boolean, Long>> script;
  private int reminderFailureCount;
  private boolean isStartAssertionFalse;
  private ActorKind<Boolean, Long> kind;
  private FakeEffect<CheckpointStore.Write, Boolean> saves;
  private FakeEffect<CheckpointStore.Writer, CheckpointStore.Loaded> loads;
  private SimulatedCluster cluster;

  private final class ScriptedActor implements DurableActor<Long, Boolean, Long> {
    @Override
    public void onStart(DurableContext<Long, Boolean, Long> context, StartReason reason) {
      assertThat(isStartAssertionFalse).isFalse();
      events.add(reason + " " + context.getState());
    }

    @Override
    public void onMessage(
        DurableContext<Long, Boolean, Long> context, Boolean message, Reply<Long> reply) {
      script.accept(context);
      reply.send(context.getState());
    }

    @Override
    public void onReminder(
        DurableContext<Long, Boolean, Long> context, String name, Instant dueTime) {
      if (reminderFailureCount-- > 0) {
        throw new IllegalStateException("planted");
      }
      events.add("reminder " + name);
    }

    @Override
    public void onStop(DurableContext<Long, Boolean, Long> context, StopReason reason) {
      events.add(reason.toString());
    }
  }

  private void startCluster(
      SimulationRun run, UnaryOperator<DurableKind<Long, Boolean, Long>> customizer) {
    kind =
        customizer
            .apply(
                DurableKind.of(
                    "scripted",
                    Codecs.LONG,
                    () -> 0L,
                    Codecs.BOOLEAN,
                    Codecs.LONG,
                    ScriptedActor::new))
            .toKind();
    saves = new FakeEffect<>(run, CheckpointStore.SAVE, store::save);
    loads = new FakeEffect<>(run, CheckpointStore.LOAD, store::load);
    cluster =
        run.startCluster(
            3,
            store,
            saves,
            loads,
            builder ->
                builder.addKind(kind).addEffect(AUDIT, value -> events.add("audit " + value)));
  }

  private Outcome<Long> runScript(Consumer<DurableContext<Long, Boolean, Long>> step) {
    script = step;
    int node = cluster.getProcesses().get(0).getNode().getIndex();
    return cluster.ask(node, kind.getRef("a"), true);
  }

  private Outcome.Ok<Long> read() {
    return (Outcome.Ok<Long>) runScript(context -> {});
  }

  private int findHost() {
    return cluster.findNode(read().host());
  }

  private void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  @SimulationTest
  void holdsOutputsWhileTheStoreFailsAndTellsCallersWhy(SimulationRun run) {
    startCluster(run, UnaryOperator.identity());
    saves.setRequestLossRate(1);

    Outcome<Long> held =
        runScript(
            context -> {
              context.runEffect(AUDIT, 1L, outcome -> {});
              context.persist(1L);
            });
    Outcome<Long> later = runScript(context -> context.persist(2L));

    assertThat(((Outcome.Unknown<Long>) held).cause()).contains("injected loss");
    assertThat(((Outcome.Refused<Long>) later).detail()).contains("injected loss");
    assertThat(events).containsExactly("ON_DEMAND 0");
    saves.setRequestLossRate(0);
    runSeconds(3);
    assertThat(events).containsExactly("ON_DEMAND 0", "audit 1");
    assertThat(read().value()).isEqualTo(1);
  }

  @SimulationTest
  void refusesMessagesWhileItCannotRestore(SimulationRun run) {
    startCluster(run, UnaryOperator.identity());
    loads.setRequestLossRate(1);

    Outcome.Refused<Long> refused =
        (Outcome.Refused<Long>) runScript(context -> context.persist(1L));

    assertThat(refused.reason()).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(refused.detail()).contains("injected loss");
    loads.setRequestLossRate(0);
    runSeconds(3);
    assertThat(read().value()).isZero();
  }

  @SimulationTest
  void refusesNoRequestAsOverloadedWhileItWaitsForTheStore(SimulationRun run) {
    startCluster(run, UnaryOperator.identity());
    loads.setRequestLossRate(1);
    List<Outcome<Long>> outcomes = new ArrayList<>();

    for (int count = 0; count < 15; count++) {
      cluster.execute(0, system -> system.ask(kind.getRef("a"), true, outcomes::add));
      cluster.runFor(Duration.ofMillis(100));
    }
    runSeconds(2);

    assertThat(outcomes)
        .hasSize(15)
        .map(outcome -> ((Outcome.Refused<Long>) outcome).reason())
        .containsOnly(Refusal.UNAVAILABLE);
  }

  @SimulationTest
  void writesAndSendsNothingOfACallbackThatThrows(SimulationRun run) {
    run.allowApplicationFailures();
    startCluster(run, UnaryOperator.identity());
    runScript(context -> context.persist(1L));

    runScript(
        context -> {
          context.runEffect(AUDIT, 2L, outcome -> {});
          context.persist(2L);
          throw new IllegalStateException("planted");
        });
    runSeconds(1);

    assertThat(read().value()).isEqualTo(1);
    assertThat(events).containsExactly("ON_DEMAND 0", "FAILED", "ON_DEMAND 1");
  }

  @SimulationTest
  void keepsUnsavedStateThroughAMoveAndAPassivation(SimulationRun run) {
    startCluster(run, builder -> builder.withIdleTimeout(Duration.ofSeconds(20)));
    runScript(context -> context.setState(1L));
    assertThat(saves.getHandledInputs()).isEmpty();

    cluster.leave(findHost());
    runSeconds(10);
    runScript(context -> context.setState(context.getState() + 1));
    runSeconds(19);
    assertThat(events).containsExactly("ON_DEMAND 0", "MIGRATED", "MIGRATED 1");
    runSeconds(2);

    assertThat(events).last().isEqualTo("FINISHED");
    assertThat(read().value()).isEqualTo(2);
  }

  @SimulationTest
  void savesInTheBackgroundWithoutHoldingReplies(SimulationRun run) {
    startCluster(run, UnaryOperator.identity());
    List<Optional<String>> results = new ArrayList<>();
    Consumer<DurableContext<Long, Boolean, Long>> step =
        context -> {
          context.setState(5L);
          context.saveInBackground(results::add);
        };

    saves.setRequestLossRate(1);
    assertThat(runScript(step)).isInstanceOf(Outcome.Ok.class);
    runSeconds(1);
    saves.setRequestLossRate(0);
    runScript(step);
    runSeconds(1);
    cluster.crash(findHost());
    runSeconds(15);

    assertThat(results).extracting(Optional::isPresent).containsExactly(true, false);
    assertThat(read().value()).isEqualTo(5);
  }

  @SimulationTest
  void endsABackgroundSaveThatWaitsBehindARetryBeforeAMove(SimulationRun run) {
    startCluster(run, UnaryOperator.identity());
    runScript(context -> context.persist(0L));
    int host = findHost();
    List<Optional<String>> results = new ArrayList<>();
    saves.setRequestLossRate(1);
    // The delay before a retry doubles with each failure.
    for (int saveCount = 0; saveCount < 8; saveCount++) {
      int expectedCount = saveCount;
      cluster.runUntil("a failure", Duration.ofSeconds(10), () -> results.size() == expectedCount);
      runScript(context -> saveAndCount(context, results));
    }

    cluster.leave(host).runFor(Duration.ofSeconds(1));
    saves.setRequestLossRate(0);
    runSeconds(10);

    assertThat(results).hasSize(8).allMatch(Optional::isPresent);
    assertThat(read().value()).isEqualTo(8);
  }

  private static void saveAndCount(
      DurableContext<Long, Boolean, Long> context, List<Optional<String>> results) {
    context.saveInBackground(
        failure -> {
          results.add(failure);
          context.setState(context.getState() + 1);
        });
  }

  @SimulationTest
  void reportsAFailureOnceAndBeforeAnEarlierWriteIsDurable(SimulationRun run) {
    run.allowApplicationFailures();
    startCluster(run, UnaryOperator.identity());
    runScript(context -> context.persist(1L));
    saves.setRequestLossRate(1);

    runScript(
        context -> {
          context.persist(2L);
          context.schedule(
              Duration.ZERO,
              () -> {
                throw new IllegalStateException("planted");
              });
        });

    assertThat(cluster.getEvents().getApplicationFailures()).hasSize(1);
    saves.setRequestLossRate(0);
    runSeconds(5);
    assertThat(events).contains("FAILED");
    assertThat(cluster.getEvents().getApplicationFailures()).hasSize(1);
    assertThat(read().value()).isEqualTo(2);
  }

  @SimulationTest(seedCount = 2)
  void failsOnAnAssertionInOnStartAlthoughFailuresAreAllowed(SimulationRun run) {
    run.allowApplicationFailures();
    startCluster(run, UnaryOperator.identity());
    isStartAssertionFalse = true;

    assertThatThrownBy(this::read).hasMessageContaining("failed an assertion");
  }

  /** The first seed runs twice, with a decorated kind. */
  @SimulationTest(seedCount = 2)
  void givesAnActorAReferenceThatEqualsItsCallers(SimulationRun run) {
    startCluster(run, UnaryOperator.identity());

    runScript(
        context -> {
          ActorRef<Boolean, Long> ref = kind.getRef(context.getSelf().getName());
          assertThat(context.getSelf()).isEqualTo(ref).hasSameHashCodeAs(ref);
          assertThat(context.getSelf()).isNotEqualTo(ref.pinTo(1));
        });
  }

  @SimulationTest
  void firesRemindersInOrderAfterAStopAndAfterAFailure(SimulationRun run) {
    run.allowApplicationFailures();
    startCluster(run, UnaryOperator.identity());
    reminderFailureCount = 1;

    runScript(
        context -> {
          context.setReminder("a", context.getWallTime().plusSeconds(11));
          context.setReminder("b", context.getWallTime().plusSeconds(10));
          context.setReminder("cancelled", context.getWallTime().plusSeconds(1));
          context.setReminder("never", Instant.MAX);
          context.cancelReminder("cancelled");
          context.stop();
        });
    runSeconds(20);

    assertThat(events)
        .containsExactly(
            "ON_DEMAND 0",
            "FINISHED",
            "CREATED 0",
            "FAILED",
            "CREATED 0",
            "reminder b",
            "reminder a");
    runScript(context -> assertThat(context.getReminders()).containsOnlyKeys("never"));
  }

  @SimulationTest
  void deletesTheStateWithItsReminders(SimulationRun run) {
    startCluster(run, UnaryOperator.identity());
    runScript(
        context -> {
          context.persist(1L);
          context.setReminder("a", context.getWallTime().plusSeconds(8));
        });

    runScript(
        context -> {
          context.deleteState();
          context.stop();
        });
    runSeconds(15);

    assertThat(events).containsExactly("ON_DEMAND 0", "FINISHED");
    assertThat(store.load(new CheckpointStore.Writer("scripted", "a", Long.MAX_VALUE)).state())
        .isNull();
  }

  @SimulationTest
  void restartsAfterItsHostIsLostUntilItStops(SimulationRun run) {
    startCluster(run, DurableKind::withRestartAfterHostLoss);
    runScript(context -> context.persist(1L));

    int host = findHost();
    cluster.crash(host);
    runSeconds(15);
    assertThat(events).containsExactly("ON_DEMAND 0", "CREATED 1");

    cluster.restart(host).runUntilConverged(Duration.ofSeconds(30));
    host = findHost();
    events.clear();
    cluster.crash(host).restart(host);
    runSeconds(15);
    assertThat(events).as("after a fast restart").contains("CREATED 1");

    host = findHost();
    runScript(DurableContext::stop);
    runSeconds(1);
    events.clear();
    cluster.crash(host);
    runSeconds(20);
    assertThat(events).isEmpty();
  }
}
