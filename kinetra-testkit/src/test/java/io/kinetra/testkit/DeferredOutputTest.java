package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableContext;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An output of a later callback waits for the key or the session that has caused it. */
class DeferredOutputTest {
  private static final int HOST = 2;

  private final ScriptedCluster actors = new ScriptedCluster();
  private int paymentCount;
  private boolean isPaymentQueued;
  private final ActorKind<Long, Long> bank =
      ActorKind.<Long, Long>of(
              "bank", Codecs.LONG, Codecs.LONG, () -> (context, amount, reply) -> paymentCount++)
          .withActivationOnDemand();

  private final ActorKind<Long, Long> absentKind =
      ActorKind.of(
          "absent", Codecs.LONG, Codecs.LONG, () -> (context, amount, reply) -> paymentCount++);
  private int attemptCount;
  private Outcome<?> stepOutcome;

  private void start(boolean isReplicated) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    actors.overrides = builder -> builder.addKind(bank).addKind(absentKind);
    actors.startScript =
        context ->
            context.scheduleAtFixedRate(
                Duration.ofMillis(20), (skippedCount, latenessNanos) -> payIfQueued(context));
    actors.start(SimulatedCluster.builder(1, 5)).runFor(Duration.ofSeconds(3));
    actors.cluster.create(0, bank.getRef("bank"), Placement.LOCAL);
    actors.createOn(HOST, "order");
    actors.runSeconds(1);
  }

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  private void payIfQueued(DurableContext<long[], Long, Long> context) {
    if (isPaymentQueued && context.getSelf().getName().equals("order")) {
      isPaymentQueued = false;
      context.tell(bank.getRef("bank"), 1L);
    }
  }

  private Outcome<Long> askOnce(long message) {
    return actors.cluster.call(
        0,
        (system, callback) -> system.askOnce(actors.kind.getRef("order"), "k", message, callback));
  }

  @ParameterizedTest
  @CsvSource({"false,timer", "false,tick", "true,timer", "true,tick"})
  void paysOnceForAKeyThroughACrash(boolean isReplicated, String deferral) {
    start(isReplicated);
    long order =
        actors.createMessage(
            context -> {
              actors.takeReply();
              if (deferral.equals("tick")) {
                isPaymentQueued = true;
              } else {
                context.schedule(1_000_000, () -> context.tell(bank.getRef("bank"), 1L));
              }
            });
    actors.cluster.execute(
        0, system -> system.askOnce(actors.kind.getRef("order"), "k", order, unused -> {}));
    actors.cluster.runUntil("the payment", Duration.ofSeconds(2), () -> paymentCount == 1);

    actors.cluster.crash(HOST).runFor(Duration.ofSeconds(15));

    assertThat(askOnce(order)).isInstanceOf(Outcome.Unknown.class);
    assertThat(paymentCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsATickBehindAnAnsweredKeyOrADurableMessage(boolean isDurableMessage) {
    start(false);
    long order = actors.createMessage(context -> isPaymentQueued = true);
    actors.store.failingSaveName = "order";

    if (isDurableMessage) {
      actors.ask("shop", context -> context.tellDurably(actors.kind.getRef("order"), order));
    } else {
      askOnce(order);
    }
    actors.runSeconds(3);
    assertThat(paymentCount).isZero();

    actors.store.failingSaveName = null;
    actors.runSeconds(5);
    assertThat(paymentCount).isOne();
  }

  @Test
  void keepsAKeyWhoseContinuationThrowsAfterAPayment() {
    start(false);
    long order =
        actors.createMessage(
            context -> {
              actors.takeReply();
              context.ask(
                  bank.getRef("bank"),
                  1L,
                  Duration.ofMillis(100),
                  outcome -> {
                    throw new IllegalStateException("planted");
                  });
            });
    askOnce(order);

    assertThat(askOnce(order)).asString().startsWith("Unknown").contains("no reply is retained");
    assertThat(paymentCount).isOne();
  }

  @Test
  void freesAKeyWhoseContinuationThrowsAfterALookup() {
    assertKeyIsFreed(/* isLookup= */ true);
  }

  @Test
  void freesAKeyWhoseContinuationThrowsAfterARefusedAsk() {
    assertKeyIsFreed(/* isLookup= */ false);
  }

  private void assertKeyIsFreed(boolean isLookup) {
    start(false);
    long order =
        actors.createMessage(
            context -> {
              var reply = actors.takeReply();
              if (attemptCount++ > 0) {
                reply.send(1L);
              } else if (isLookup) {
                context.lookup(bank.getRef("bank"), this::failContinuation);
              } else {
                context.ask(
                    absentKind.getRef("none"), 1L, Duration.ofMillis(500), this::failContinuation);
              }
            });
    askOnce(order);
    actors.runSeconds(3);
    if (!(isLookup ? stepOutcome instanceof Outcome.Ok : stepOutcome instanceof Outcome.Refused)) {
      throw new IllegalStateException("unexpected stepOutcome=" + stepOutcome);
    }

    assertThat(askOnce(order)).isInstanceOf(Outcome.Ok.class);
  }

  /** Sends a keyed call that runs {@code handler}, and then a lookup whose callback throws. */
  private Outcome<Long> repeatAfterException(ScriptedCluster.Script handler) {
    long order =
        actors.createMessage(
            context -> {
              if (attemptCount++ == 0) {
                actors.takeReply();
                handler.accept(context);
                context.lookup(bank.getRef("bank"), this::failContinuation);
              }
            });
    askOnce(order);
    actors.runSeconds(3);
    return askOnce(order);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesBackAChangeInPlaceWithTheFreedKey(boolean isReplicated) {
    start(isReplicated);
    actors.ask("order", ScriptedCluster.CREDIT);

    assertThat(repeatAfterException(context -> context.getState()[0] += 100))
        .isInstanceOf(Outcome.Ok.class);
    assertThat(actors.readBalance("order")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"persist", "reminder", "tell", "pendingAsk", "timer"})
  void keepsAKeyAfterAPossibleEffect(String effect) {
    start(false);

    Outcome<Long> repeat =
        repeatAfterException(
            context -> {
              switch (effect) {
                case "persist" -> ScriptedCluster.CREDIT.accept(context);
                case "reminder" -> context.setReminder("r", context.getWallTime().plusSeconds(99));
                case "tell" -> context.tell(bank.getRef("bank"), 1L);
                case "pendingAsk" -> context.ask(bank.getRef("bank"), 1L, unused -> {});
                default -> context.schedule(0, () -> ScriptedCluster.CREDIT.accept(context));
              }
            });

    assertThat(repeat).isInstanceOf(Outcome.Unknown.class);
    assertThat(attemptCount).isOne();
  }

  @Test
  void keepsTheBackoffOfAReminderThatThrowsBesideAnUnansweredKey() {
    start(false);
    actors.reminderScript =
        context -> {
          attemptCount++;
          failContinuation(null);
        };
    actors.ask("order", context -> context.setReminder("r", context.getWallTime().plusSeconds(3)));
    askOnce(actors.createMessage(context -> actors.takeReply()));
    actors.cluster.runUntil("the reminder", Duration.ofSeconds(5), () -> attemptCount == 1);

    actors.tell("order", context -> {});
    actors.cluster.runFor(Duration.ofMillis(300));

    assertThat(attemptCount).isOne();
  }

  @Test
  void freesTheKeysOfConcurrentCalls() {
    start(false);
    long first = actors.createMessage(context -> deferFirstAttempts(context, Duration.ofHours(1)));
    long second = actors.createMessage(context -> deferFirstAttempts(context, Duration.ZERO));
    actors.cluster.execute(
        0,
        system -> {
          system.askOnce(actors.kind.getRef("order"), "k", first);
          system.askOnce(actors.kind.getRef("order"), "other", second);
        });
    actors.runSeconds(3);

    assertThat(askOnce(first)).isInstanceOf(Outcome.Ok.class);
    assertThat(attemptCount).isEqualTo(3);
  }

  private void deferFirstAttempts(DurableContext<long[], Long, Long> context, Duration delay) {
    if (attemptCount++ < 2) {
      actors.takeReply();
      context.lookup(
          bank.getRef("bank"), outcome -> context.schedule(delay, () -> failContinuation(outcome)));
    }
  }

  private void failContinuation(Outcome<?> outcome) {
    stepOutcome = outcome;
    throw new IllegalStateException("planted");
  }

  @Test
  void writesAKeyBeforeTheOutputOfTheStopCallback() {
    start(false);
    long order = actors.createMessage(context -> actors.takeReply());
    askOnce(order);
    actors.stopScript = context -> context.tell(bank.getRef("bank"), 1L);
    int saveCount = actors.store.saveCount;

    actors.cluster.leave(HOST);
    actors.cluster.runUntil("the payment", Duration.ofSeconds(10), () -> paymentCount == 1);

    assertThat(actors.store.saveCount).isGreaterThan(saveCount);
  }
}
