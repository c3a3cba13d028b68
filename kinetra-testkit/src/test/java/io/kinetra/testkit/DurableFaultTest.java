package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StopReason;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Durable actors through outages of the store, wrong clocks, failing reminders and lost hosts. */
class DurableFaultTest {
  private static final int ACTOR_COUNT = 30;
  private static final long READ = 0;
  private static final long SET_REMINDER = -1;
  private static final long SET_FAILING_REMINDER = -2;
  private static final long THROW = -3;
  private static final long PERSIST_AND_TELL = -4;
  private static final long CANCEL_AND_STOP = -5;

  /** Minus the index of the actor to move to. */
  private static final long FOLLOW = -100;

  private final FailingStore store = new FailingStore();
  private final List<DeadLetter> deadLetters = new ArrayList<>();
  private final List<Long> handledAmounts = new ArrayList<>();
  private final List<Duration> reminderDelays = new ArrayList<>();
  private final DurableKind<Long, Long, Long> definition =
      DurableKind.of("counter", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, Counter::new);
  private int failedAttemptCount;
  private ActorKind<Long, Long> kind;
  private SimulatedCluster cluster;

  /** Adds each positive message. */
  private final class Counter implements DurableActor<Long, Long, Long> {
    @Override
    public void onMessage(
        DurableContext<Long, Long, Long> context, Long message, Reply<Long> reply) {
      if (message > 0) {
        handledAmounts.add(message);
        context.persist(context.getState() + message);
      } else if (message == SET_REMINDER) {
        context.setReminder("working", context.getWallTime().plusSeconds(20));
      } else if (message == SET_FAILING_REMINDER) {
        context.setReminder("failing", context.getWallTime());
      } else if (message == PERSIST_AND_TELL) {
        context.persist(1L);
        context.tell(getRef(1), 7L);
      } else if (message <= FOLLOW) {
        context.placeNear(getRef((int) (FOLLOW - message)));
      } else if (message == CANCEL_AND_STOP) {
        context.cancelReminder("failing");
        context.stop();
      } else if (message == THROW) {
        throw new IllegalStateException("planted");
      }
      reply.send(context.getState());
    }

    @Override
    public void onReminder(DurableContext<Long, Long, Long> context, String name, Instant dueTime) {
      if (name.equals("failing")) {
        failedAttemptCount++;
        context.deleteState();
        context.tell(context.getSelf(), 1_000_000L);
        throw new IllegalStateException("planted");
      }
      reminderDelays.add(Duration.between(dueTime, context.getWallTime()));
    }

    @Override
    public void onStop(DurableContext<Long, Long, Long> context, StopReason reason) {
      store.isDown |= reason == StopReason.MIGRATED; // So the wake-up keeps naming the source.
    }
  }

  private void startCluster(SimulationRun run, DurableKind<Long, Long, Long> lifetime) {
    kind = lifetime.toKind();
    cluster =
        run.startCluster(
            3,
            store,
            builder ->
                builder
                    .addKind(kind)
                    .addDeadLetterHandler((system, letter) -> deadLetters.add(letter)));
    runSeconds(2);
  }

  private ActorRef<Long, Long> getRef(int index) {
    return kind.getRef("c" + index);
  }

  private Outcome.Ok<Long> ask(int index, long message) {
    Outcome<Long> outcome = cluster.ask(0, getRef(index), message);
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return (Outcome.Ok<Long>) outcome;
  }

  private void askAll(long message) {
    IntStream.range(0, ACTOR_COUNT).forEach(index -> ask(index, message));
  }

  private void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  private int findActorOn(int node) {
    return IntStream.range(0, ACTOR_COUNT)
        .filter(index -> cluster.findNode(ask(index, READ).host()) == node)
        .findFirst()
        .orElseThrow();
  }

  private long countRunningActors() {
    return IntStream.range(0, ACTOR_COUNT)
        .filter(index -> cluster.lookup(0, getRef(index)) instanceof Outcome.Ok)
        .count();
  }

  /** Tells actor 0 the numbers up to 100 during an outage of 20 s. */
  private void assertMessagesOutlastAnOutage() {
    store.isDown = true;
    for (long amount : LongStream.rangeClosed(1, 100).toArray()) {
      cluster.execute(0, system -> system.tell(getRef(0), amount)).runFor(Duration.ofMillis(200));
    }
    assertThat(cluster.ask(1, getRef(0), READ).toString())
        .contains("UNAVAILABLE", "the store is down");
    store.isDown = false;
    runSeconds(3);

    assertThat(handledAmounts).isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
    assertThat(ask(0, READ).value()).isEqualTo(5_050);
    assertThat(deadLetters).isEmpty();
  }

  @SimulationTest(seedCount = 3)
  void keepsOneWayMessagesUntilItHasRestored(SimulationRun run) {
    startCluster(run, definition);

    assertMessagesOutlastAnOutage();
  }

  @SimulationTest(seedCount = 3)
  void keepsOneWayMessagesWhileAWriteIsOverdue(SimulationRun run) {
    startCluster(run, definition);
    ask(0, READ);

    assertMessagesOutlastAnOutage();
  }

  @SimulationTest(seedCount = 3)
  void stopsAndCountsItsMessagesIfItCannotRestore(SimulationRun run) {
    startCluster(run, definition);
    store.isDown = true;

    cluster.execute(
        0,
        system -> IntStream.range(0, ACTOR_COUNT).forEach(index -> system.tell(getRef(index), 1L)));
    runSeconds(32);

    assertThat(countRunningActors()).isZero();
    assertThat(deadLetters)
        .hasSize(ACTOR_COUNT)
        .allMatch(letter -> letter.detail().contains("the store is down"));
    store.isDown = false;
    assertThat(ask(0, 1).value()).isOne();
  }

  @SimulationTest(seedCount = 3)
  void countsAHeldMessageWhoseWriteIsRejected(SimulationRun run) {
    startCluster(run, definition);
    store.rows.load(new Writer("counter", "c0", ask(0, READ).fencingToken() + 1));

    assertThat(cluster.ask(0, getRef(0), PERSIST_AND_TELL)).isInstanceOf(Outcome.Unknown.class);

    assertThat(ask(1, READ).value()).isZero();
    assertThat(deadLetters).map(letter -> letter.decodeMessage(kind)).containsExactly(7L);
  }

  @SimulationTest(seedCount = 3)
  void servesAndFiresOtherRemindersWhileOneKeepsFailing(SimulationRun run) {
    run.allowApplicationFailures();
    startCluster(run, definition);
    ask(0, SET_REMINDER);
    ask(0, SET_FAILING_REMINDER);

    for (int count = 1; count <= 600; count++) {
      assertThat(ask(0, 1).value()).isEqualTo(count);
      cluster.runFor(Duration.ofMillis(70));
    }

    assertThat(reminderDelays).singleElement().matches(delay -> delay.toMillis() < 100);
    assertThat(failedAttemptCount).as("attempts at 0, 0.5, 1.5, ... 31.5 s").isEqualTo(7);
    assertThat(cluster.getEvents().getApplicationFailures()).hasSize(7);
    assertThat(deadLetters).hasSize(7);
  }

  @SimulationTest
  void takesBackTheDeletionOfAFailedReminder(SimulationRun run) {
    run.allowApplicationFailures();
    startCluster(run, definition);
    ask(0, 5);
    ask(0, SET_FAILING_REMINDER);
    runSeconds(1);

    ask(0, CANCEL_AND_STOP);

    assertThat(ask(0, READ).value()).isEqualTo(5);
  }

  @SimulationTest(seedCount = 3)
  void firesRemindersOnTimeAfterTheStoresClockWasAnHourAhead(SimulationRun run) {
    startCluster(run, definition.withIdleTimeout(Duration.ofSeconds(8)));
    ask(0, SET_REMINDER);

    store.clockErrorMillis = Duration.ofHours(1).toMillis();
    runSeconds(3);
    store.clockErrorMillis = 0;
    runSeconds(18);

    assertThat(reminderDelays).singleElement().matches(delay -> delay.toMillis() < 100);
  }

  @SimulationTest(seedCount = 3)
  void restartsAfterTwoOfThreeNodesHaveRestarted(SimulationRun run) {
    startCluster(run, definition.withRestartAfterHostLoss());
    askAll(1);
    runSeconds(5);

    cluster.crash(1, 2).restart(1, 2).runUntilConverged(Duration.ofSeconds(30));
    runSeconds(10);

    assertThat(countRunningActors()).isEqualTo(ACTOR_COUNT);
  }

  @SimulationTest(seedCount = 3)
  void restartsAfterAMovesTargetHasCrashed(SimulationRun run) {
    startCluster(run, definition.withRestartAfterHostLoss());
    askAll(1);
    runSeconds(5);

    ask(findActorOn(0), FOLLOW - findActorOn(1));
    cluster
        .runUntil("the move", Duration.ofSeconds(20), () -> store.isDown)
        .runFor(Duration.ofMillis(100))
        .crash(1);
    store.isDown = false;
    runSeconds(12);

    assertThat(countRunningActors()).isEqualTo(ACTOR_COUNT);
  }

  @SimulationTest(seedCount = 3)
  void restartsAfterAnException(SimulationRun run) {
    run.allowApplicationFailures();
    startCluster(run, definition.withRestartAfterHostLoss());
    askAll(1);
    runSeconds(5);

    cluster.ask(0, getRef(0), THROW);
    runSeconds(2);

    assertThat(countRunningActors()).isEqualTo(ACTOR_COUNT);
  }

  @SimulationTest
  void movesBetweenFrequentWrites(SimulationRun run) {
    startCluster(run, definition);
    int follower = findActorOn(0);
    int anchor = findActorOn(1);
    ask(follower, 1);

    ask(follower, FOLLOW - anchor);
    for (int count = 0; count < 20 && !store.isDown; count++) {
      ask(follower, 1);
      cluster.runFor(Duration.ofMillis(250));
    }

    assertThat(cluster.getEvents().getActorChanges().toString()).contains("MIGRATED");
  }

  @SimulationTest(seedCount = 2)
  void firesAReminderThatALaterSaveRestoresAfterARollbackOfTheStore(SimulationRun run) {
    ScriptedCluster scripted = new ScriptedCluster();
    AtomicInteger firedCount = new AtomicInteger();
    scripted.reminderScript = context -> firedCount.incrementAndGet();
    scripted.start(run.buildCluster(3));
    scripted.ask("a", context -> context.setReminder("r", context.getWallTime().plusSeconds(20)));

    scripted.store.rows = new InMemoryCheckpointStore();
    scripted.ask("a", ScriptedCluster.CREDIT);
    scripted.ask("a", context -> context.stop());
    scripted.runSeconds(25);

    assertThat(firedCount).hasValue(1);
  }
}
