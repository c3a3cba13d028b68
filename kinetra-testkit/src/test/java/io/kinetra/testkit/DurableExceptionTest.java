package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Refusal;
import io.kinetra.store.DurableContext;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** An exception takes back only the callback that throws it. */
class DurableExceptionTest {
  private static final Script CREDIT_AND_THROW =
      context -> {
        context.getState()[0] += 1_000;
        context.persist(context.getState());
        throw new IllegalStateException("planted");
      };

  private final ScriptedCluster actors = new ScriptedCluster();

  private void startCluster(SimulationRun run) {
    run.allowApplicationFailures();
    actors.start(run.buildCluster(3).setConfig("actor.max_message_size", "64KiB"));
    actors.readBalance("a");
  }

  private void assertBalanceAfterOneFailure(long expectedBalance) {
    actors.runSeconds(4);
    assertThat(actors.readBalance("a")).isEqualTo(expectedBalance);
    assertThat(actors.cluster.getEvents().getApplicationFailures()).hasSize(1);
    assertThat(actors.deadLetters).isEmpty();
  }

  @SimulationTest(seedCount = 2)
  void keepsTheChangesAndOutputsOfEarlierMessages(SimulationRun run) {
    startCluster(run);
    long credit = actors.createMessage(CREDIT);
    Script forward = context -> context.tell(actors.kind.getRef("b"), credit);

    actors.tell("a", CREDIT, CREDIT, CREDIT, forward, CREDIT_AND_THROW, CREDIT);

    assertBalanceAfterOneFailure(4);
    assertThat(actors.readBalance("b")).isOne();
  }

  @SimulationTest(seedCount = 2)
  void keepsEarlierChangesIfATimerThrowsDuringAnOutage(SimulationRun run) {
    startCluster(run);
    actors.store.isDown = true;

    actors.tell(
        "a",
        CREDIT,
        CREDIT,
        context -> context.schedule(0, () -> CREDIT_AND_THROW.accept(context)));
    actors.runSeconds(5);
    actors.tell("a", CREDIT);
    actors.store.isDown = false;

    assertBalanceAfterOneFailure(3);
  }

  @SimulationTest(seedCount = 2)
  void givesTheExceptionToItsCallerWhileEarlierChangesWait(SimulationRun run) {
    startCluster(run);
    actors.store.isDown = true;

    actors.tell("a", CREDIT);
    assertThat(actors.tryAsk("a", CREDIT_AND_THROW).toString()).contains("Unknown", "planted");
    actors.store.isDown = false;

    assertBalanceAfterOneFailure(1);
  }

  @SimulationTest(seedCount = 2)
  void keepsLaterChangesIfAHeldOutputThrows(SimulationRun run) {
    startCluster(run);
    Script invalidAsk = context -> context.ask(context.getSelf(), 0L, Duration.ZERO, outcome -> {});

    actors.tell("a", CREDIT, invalidAsk, CREDIT, CREDIT);

    assertBalanceAfterOneFailure(3);
  }

  @SimulationTest(seedCount = 2)
  void keepsEarlierChangesIfAStateIsTooLarge(SimulationRun run) {
    startCluster(run);

    actors.tell("a", CREDIT, CREDIT, context -> context.persist(new long[70_000]), CREDIT);

    assertBalanceAfterOneFailure(3);
  }

  @SimulationTest(seedCount = 2)
  void keepsEarlierChangesIfAnUnsavedStateIsTooLarge(SimulationRun run) {
    startCluster(run);

    actors.tell("a", CREDIT, CREDIT, context -> context.setState(new long[70_000]));

    assertBalanceAfterOneFailure(2);
  }

  @SimulationTest(seedCount = 2)
  void postponesAReminderWhoseStateCannotBeSaved(SimulationRun run) {
    startCluster(run);
    actors.reminderScript =
        context -> {
          boolean isPayout = context.getReminders().containsKey("oversized");
          context.persist(isPayout ? new long[] {1} : new long[70_000]);
        };

    actors.ask(
        "a",
        context -> {
          context.setReminder("oversized", context.getWallTime().plusSeconds(1));
          context.setReminder("payout", context.getWallTime().plusSeconds(3));
        });
    actors.runSeconds(4);

    assertThat(actors.readBalance("a")).isOne();
  }

  @SimulationTest(seedCount = 2)
  void repeatsADeliveryFailureThatThrowsWhileTheStopAwaitsItsWrite(SimulationRun run) {
    startCluster(run);
    AtomicInteger attemptCount = new AtomicInteger();
    actors.deliveryFailureScript =
        context ->
            (attemptCount.getAndIncrement() == 0 ? CREDIT_AND_THROW : CREDIT).accept(context);
    AtomicBoolean isRefusing = new AtomicBoolean();
    long refusal =
        actors.createMessage(
            context -> {
              isRefusing.set(true);
              actors.takeReply().refuse(Refusal.NOT_FOUND, "");
            });
    actors.ask("a", context -> context.tellDurably(actors.kind.getRef("b"), refusal));
    actors.cluster.runUntil("the refusal", Duration.ofSeconds(5), isRefusing::get);

    actors.store.failingSaveName = "a";
    actors.tell("a", context -> CREDIT.andThen(DurableContext::stop).accept(context));
    actors.cluster.runUntil("the exception", Duration.ofSeconds(5), () -> attemptCount.get() > 0);
    actors.store.failingSaveName = null;
    actors.runSeconds(10);

    assertThat(actors.readBalance("a")).isEqualTo(2);
    assertThat(actors.deadLetters).hasSize(1);
  }

  @SimulationTest(seedCount = 2)
  void keepsAnUnsavedStateThatTheFailingCallbackHasChangedInPlace(SimulationRun run) {
    startCluster(run);

    actors.tell("a", context -> context.setState(new long[] {7}), CREDIT_AND_THROW, CREDIT);

    assertBalanceAfterOneFailure(8);
  }

  @SimulationTest(seedCount = 2)
  void keepsTheUnsavedStateOfAReplicatedActorDuringAnOutage(SimulationRun run) {
    actors.definition = actors.definition.withReplication();
    startCluster(run);
    actors.ask("a", CREDIT);
    actors.runSeconds(5);
    actors.store.isDown = true;

    actors.tell("a", context -> context.setState(new long[] {7}), CREDIT_AND_THROW);

    assertBalanceAfterOneFailure(7);
  }

  @SimulationTest(seedCount = 2)
  void failsOneStartIfOnStartThrowsAnError(SimulationRun run) {
    startCluster(run);
    actors.startScript =
        context -> {
          throw new StackOverflowError("planted");
        };

    assertThat(actors.tryAsk("b", context -> {}).toString()).contains("START_FAILED");
    assertThat(actors.cluster.getEvents().getApplicationFailures()).hasSize(1);
  }
}
