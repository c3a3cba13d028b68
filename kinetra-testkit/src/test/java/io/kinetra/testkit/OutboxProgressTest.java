package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableContext;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A confirmed durable message is delivered or reported, whatever else its sender does. */
class OutboxProgressTest {
  private static final int OUTBOX_LIMIT = 1_024;
  private static final Script THROW =
      context -> {
        throw new IllegalStateException("planted");
      };

  private final ScriptedCluster actors = new ScriptedCluster();
  private int callbackCount;

  private void start(boolean isReplicated) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    actors.start(SimulatedCluster.builder(1, 3)).runFor(Duration.ofSeconds(3));
  }

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  private Script createSender(String receiver, Script script, int count) {
    long message = actors.createMessage(script);
    return context -> {
      for (int index = 0; index < count; index++) {
        context.tellDurably(actors.kind.getRef(receiver), message);
      }
    };
  }

  private void tellRepeatedly(String name, Script script, int intervalMillis, int seconds) {
    for (int millis = 0; millis < 1_000 * seconds; millis += intervalMillis) {
      actors.tell(name, script);
      actors.cluster.runFor(Duration.ofMillis(intervalMillis));
    }
  }

  private Script createRefusal() {
    return context -> actors.takeReply().refuse(Refusal.NOT_FOUND, "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsAFullOutboxAlthoughEveryMessageThrows(boolean isReplicated) {
    start(isReplicated);
    actors.tell("shop", createSender("ledger", CREDIT, OUTBOX_LIMIT), THROW);

    tellRepeatedly("shop", THROW, 2, 2);

    assertThat(actors.readBalance("ledger")).isEqualTo(OUTBOX_LIMIT);
  }

  @ParameterizedTest(name = "isReplicated={0}, isTick={1}")
  @CsvSource({"false, false", "true, false", "true, true"})
  void drainsAFullOutboxAlthoughItsStartSendsMore(boolean isReplicated, boolean isTick) {
    start(isReplicated);
    boolean[] isReceiverFailing = {true};
    Script credit = context -> (isReceiverFailing[0] ? THROW : CREDIT).accept(context);
    actors.ask("shop", createSender("ledger", credit, OUTBOX_LIMIT));
    Script notice = createSender("ledger", context -> {}, 1);
    Script onStart = isTick ? context -> context.schedule(0, () -> notice.accept(context)) : notice;
    actors.startScript =
        context -> {
          if (context.getSelf().getName().equals("shop")) {
            onStart.accept(context);
          }
        };
    tellRepeatedly("shop", notice, 500, 2);

    isReceiverFailing[0] = false;
    actors.runSeconds(20);

    assertThat(actors.readBalance("ledger")).isEqualTo(OUTBOX_LIMIT);
    assertThat(actors.tryAsk("shop", notice)).isInstanceOf(Outcome.Ok.class);
  }

  /** Fills the outbox of a sender whose reminder falls due while it does not run. */
  private void fillOutboxBeforeReminder(Script credit, Script onStart) {
    actors.reminderScript = context -> callbackCount++;
    actors.ask(
        "shop", context -> context.setReminder("close", context.getWallTime().plusSeconds(3)));
    actors.ask("shop", createSender("ledger", credit, OUTBOX_LIMIT));
    actors.startScript =
        context -> {
          if (context.getSelf().getName().equals("shop")) {
            onStart.accept(context);
          }
        };
    actors.tell("shop", THROW);
    actors.runSeconds(15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesADueReminderOfADelayedStartThatStops(boolean isReplicated) {
    start(isReplicated);

    fillOutboxBeforeReminder(THROW, context -> context.stop());

    assertThat(callbackCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsAFullOutboxBeforeADueReminderRunsItsStart(boolean isReplicated) {
    start(isReplicated);
    boolean[] isReceiverFailing = {true};
    fillOutboxBeforeReminder(
        context -> (isReceiverFailing[0] ? THROW : CREDIT).accept(context),
        createSender("ledger", context -> {}, 1));

    isReceiverFailing[0] = false;
    actors.runSeconds(70);

    assertThat(actors.readBalance("ledger")).isEqualTo(OUTBOX_LIMIT);
    assertThat(callbackCount).isOne();
  }

  @Test
  void refundsAlthoughOtherMessagesThrowOften() {
    start(false);
    actors.deliveryFailureScript = context -> callbackCount++;
    actors.tell("shop", createSender("ann", createRefusal(), 1), THROW);

    tellRepeatedly("shop", THROW, 70, 5);

    assertThat(callbackCount).isOne();
  }

  /** Each activation is shorter than a round trip, or ends at the same phase of a second. */
  @ParameterizedTest(name = "isReplicated={0}, intervalMillis={1}")
  @CsvSource({"false, 1", "true, 1", "false, 100", "true, 100"})
  void refundsWithoutADelayIfOnlyOtherMessagesThrow(boolean isReplicated, int intervalMillis) {
    start(isReplicated);
    actors.deliveryFailureScript = context -> callbackCount++;
    actors.tell("shop", createSender("ann", createRefusal(), 5), THROW);

    tellRepeatedly("shop", THROW, intervalMillis, 2);

    assertThat(callbackCount).isEqualTo(5);
  }

  @Test
  void failsOnceASecondIfTheRefundsOfManyStreamsThrow() {
    start(false);
    actors.deliveryFailureScript =
        context -> {
          callbackCount++;
          THROW.accept(context);
        };
    long refusal = actors.createMessage(createRefusal());
    actors.tell(
        "shop",
        context -> {
          for (int index = 0; index < 50; index++) {
            context.tellDurably(actors.kind.getRef("r" + index), refusal);
          }
        });

    tellRepeatedly("shop", context -> {}, 10, 5);

    assertThat(callbackCount).isBetween(2, 8);
  }

  @Test
  void deliversToOtherReceiversWhileARefundThrows() {
    start(false);
    actors.deliveryFailureScript =
        context -> {
          callbackCount++;
          THROW.accept(context);
        };
    actors.tell("shop", createSender("ann", createRefusal(), 1));
    actors.runSeconds(1);

    tellRepeatedly("shop", createSender("ledger", CREDIT, 10), 100, 5);
    actors.runSeconds(1);

    assertThat(actors.readBalance("ledger")).isEqualTo(500);
    assertThat(callbackCount).isBetween(2, 10);
  }

  @Test
  void backsOffFurtherWhileARefundKeepsThrowing() {
    start(false);
    actors.deliveryFailureScript =
        context -> {
          callbackCount++;
          THROW.accept(context);
        };
    actors.tell("shop", createSender("ann", createRefusal(), 1));

    tellRepeatedly("shop", context -> {}, 100, 60);

    assertThat(callbackCount).isLessThan(15);
  }

  @Test
  void answersEachMessageOfTwoFullOutboxesSeveralTimes() {
    start(false);
    actors.readBalance("ann");
    actors.readBalance("bob");

    actors.tell("ann", createSender("bob", createSender("ann", CREDIT, 8), OUTBOX_LIMIT));
    actors.tell("bob", createSender("ann", createSender("bob", CREDIT, 8), OUTBOX_LIMIT));
    actors.runSeconds(20);

    assertThat(actors.readBalance("ann")).isEqualTo(8 * OUTBOX_LIMIT);
  }

  @ParameterizedTest(name = "isReplicated={0}, actorCount={1}")
  @CsvSource({"false, 1", "true, 2", "false, 3", "true, 3", "false, 5"})
  void resolvesACycleOfFullOutboxes(boolean isReplicated, int actorCount) {
    start(isReplicated);
    for (int index = 0; index < actorCount; index++) {
      actors.readBalance("a" + index);
    }

    for (int index = 0; index < actorCount; index++) {
      Script answer = createSender("a" + (index + 2) % actorCount, CREDIT, 8);
      actors.tell("a" + index, createSender("a" + (index + 1) % actorCount, answer, OUTBOX_LIMIT));
    }
    actors.runSeconds(60);

    for (int index = 0; index < actorCount; index++) {
      assertThat(actors.readBalance("a" + index)).isEqualTo(8 * OUTBOX_LIMIT);
    }
  }

  @Test
  void keepsTheLimitInAChainThatEndsAtAFailingReceiver() {
    start(false);
    Script forward = createSender("cy", createSender("ledger", THROW, 8), 8);

    actors.tell("ann", createSender("bob", forward, OUTBOX_LIMIT));
    actors.runSeconds(30);

    for (String[] link : new String[][] {{"bob", "cy"}, {"cy", "ledger"}}) {
      callbackCount = 0;
      tellRepeatedly(
          link[0],
          context -> callbackCount = context.getUndeliveredCount(actors.kind.getRef(link[1])),
          500,
          2);
      assertThat(callbackCount).isBetween(OUTBOX_LIMIT, 2 * OUTBOX_LIMIT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refundsOtherMessagesAndThenTheFailingOneAfterItsBackoff(boolean isReplicated) {
    start(isReplicated);
    actors.deliveryFailureScript = THROW;
    actors.tell("shop", createSender("ann", createRefusal(), 1));
    tellRepeatedly("shop", context -> {}, 100, 40);
    actors.deliveryFailureScript = CREDIT;

    actors.tell("shop", createSender("bob", createRefusal(), 1), THROW);
    tellRepeatedly("shop", context -> {}, 100, 3);
    assertThat(actors.readBalance("shop")).isOne();

    actors.runSeconds(60);
    assertThat(actors.readBalance("shop")).isEqualTo(2);
  }

  @Test
  void limitsTheRestartsThatAFailingMessageToItselfCauses() {
    start(false);
    actors.startScript = context -> callbackCount++;
    actors.tell("shop", createSender("shop", THROW, 10));

    tellRepeatedly("shop", context -> {}, 10, 5);

    assertThat(callbackCount).isLessThan(15);
  }

  @Test
  void answersTheMessagesOfTwoFullOutboxes() {
    start(false);
    actors.readBalance("ann");
    actors.readBalance("bob");

    actors.tell("ann", createSender("bob", createSender("ann", CREDIT, 1), OUTBOX_LIMIT));
    actors.tell("bob", createSender("ann", createSender("bob", CREDIT, 1), OUTBOX_LIMIT));
    actors.runSeconds(10);

    assertThat(actors.readBalance("ann")).isEqualTo(OUTBOX_LIMIT);
    assertThat(actors.readBalance("bob")).isEqualTo(OUTBOX_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backsOffAndReportsAReceiverThatStopsInItsStart(boolean isReplicated) {
    assertBackoffAfterStopInStart(isReplicated, context -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backsOffAReceiverThatDeletesItsStateAndStopsInItsStart(boolean isReplicated) {
    assertBackoffAfterStopInStart(isReplicated, DurableContext::deleteState);
  }

  @Test
  void backsOffAReceiverThatSavesTheSameStateAndStopsInItsStart() {
    assertBackoffAfterStopInStart(false, context -> context.persist(new long[1]));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backsOffAReceiverThatSavesAnotherStateAndStopsInEachStart(boolean isReplicated) {
    assertBackoffAfterStopInStart(
        isReplicated, context -> context.persist(new long[] {0, callbackCount}));
  }

  @Test
  void backsOffAReceiverThatAlsoSetsANearReminderInEachStart() {
    assertBackoffAfterStopInStart(
        false,
        context -> {
          context.persist(new long[] {0, callbackCount});
          context.setReminder("next", context.getWallTime().plusSeconds(1));
        },
        /* wakeUpCount= */ 30);
  }

  @Test
  void backsOffAStoppedReceiverWithASessionThatSavesAndStopsInEachStart() {
    start(false);
    Script finish =
        context -> {
          CREDIT.accept(context);
          context.stop();
          actors.startScript =
              successor -> {
                callbackCount++;
                successor.persist(new long[] {1, callbackCount});
                successor.stop();
              };
        };

    actors.ask("ann", createSender("match", finish, 2));
    actors.runSeconds(30);

    assertThat(callbackCount).isBetween(1, 9);
    assertThat(actors.cluster.getEvents().getApplicationFailures().toString())
        .contains("has failed a durable message", "has stopped in onStart");
  }

  @Test
  void deliversADurableMessageAfterAStartThatDeletesAnExpiredState() {
    start(false);
    actors.ask("match", CREDIT.andThen(CREDIT).andThen(DurableContext::stop)::accept);
    actors.runSeconds(1);
    actors.startScript =
        context -> {
          if (context.getState()[0] == 2) {
            context.deleteState();
            context.stop();
          }
        };

    actors.ask("ann", createSender("match", CREDIT, 1));
    actors.runSeconds(1);

    assertThat(actors.readBalance("match")).isOne();
    assertThat(actors.cluster.getEvents().getApplicationFailures()).isEmpty();
  }

  @Test
  void passesAMessageToTheSuccessorOfAStartThatDeletesAnExpiredState() {
    start(false);
    actors.ask("match", CREDIT.andThen(CREDIT).andThen(DurableContext::stop)::accept);
    actors.runSeconds(1);
    actors.startScript =
        context -> {
          if (context.getState()[0] == 2) {
            context.deleteState();
            context.stop();
          }
        };

    assertThat(actors.ask("match", CREDIT).value()).isOne();
  }

  private void assertBackoffAfterStopInStart(boolean isReplicated, Script change) {
    assertBackoffAfterStopInStart(isReplicated, change, /* wakeUpCount= */ 0);
  }

  /** {@code wakeUpCount} is the most starts that the receiver's own reminders cause in 30 s. */
  private void assertBackoffAfterStopInStart(boolean isReplicated, Script change, int wakeUpCount) {
    start(isReplicated);
    actors.startScript =
        context -> {
          if (context.getSelf().getName().equals("match")) {
            callbackCount++;
            change.accept(context);
            context.stop();
          }
        };

    actors.ask("ann", createSender("match", CREDIT, 1));
    actors.runSeconds(30);

    assertThat(callbackCount).isLessThan(10 + wakeUpCount);
    assertThat(actors.cluster.getEvents().getApplicationFailures().toString())
        .contains("has failed a durable message", "has stopped in onStart");
    actors.startScript = context -> {};
    actors.runSeconds(40);
    assertThat(actors.readBalance("match")).isOne();
  }

  @Test
  void repeatsTheOutcomeOfTheKeyThatHasFinishedAnActor() {
    start(false);
    long finish = actors.createMessage(CREDIT.andThen(DurableContext::stop)::accept);
    assertThat(askOnce("k", finish)).isInstanceOf(Outcome.Ok.class);
    actors.startScript = DurableContext::stop;

    assertThat(askOnce("k", finish)).isInstanceOf(Outcome.Ok.class);
    assertThat(askOnce("other", finish)).isEqualTo(new Outcome.Refused<>(Refusal.START_FAILED));
    assertThat(actors.tryAsk("match", CREDIT))
        .isEqualTo(new Outcome.Refused<>(Refusal.START_FAILED));
  }

  private Outcome<Long> askOnce(String key, long message) {
    return actors.cluster.call(
        0,
        (system, callback) -> system.askOnce(actors.kind.getRef("match"), key, message, callback));
  }
}
