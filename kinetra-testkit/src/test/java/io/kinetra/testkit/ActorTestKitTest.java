package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import io.kinetra.api.AsyncResult;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.RetryPolicy;
import io.kinetra.api.Watcher;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ActorTestKitTest {
  private static final ActorKind<String, String> OTHER =
      ActorKind.of("other", Codecs.STRING, Codecs.STRING, () -> (context, message, reply) -> {});
  private static final Effect<String, Long> LENGTH =
      new Effect<>("length", Codecs.STRING, Codecs.LONG);

  private static final class DailyReward implements DurableActor<Long, String, Long> {
    @Override
    public void onMessage(
        DurableContext<Long, String, Long> context, String message, Reply<Long> reply) {
      switch (message) {
        case "subscribe" ->
            context.setReminder("reward", context.getWallTime().plus(Duration.ofDays(1)));
        case "unsaved" -> context.setState(-1L);
        case "later" -> context.schedule(Duration.ofSeconds(1), () -> context.persist(1L));
        case "throw" -> throw new IllegalStateException("planned");
        default -> reply.send(context.getState());
      }
    }

    @Override
    public void onReminder(
        DurableContext<Long, String, Long> context, String name, Instant dueTime) {
      context.persist(context.getState() + 1);
      context.tellDurably(OTHER.getRef("inbox"), "reward at " + context.getWallTime());
      context.setReminder(name, dueTime.plus(Duration.ofDays(1)));
    }
  }

  private static ActorTestKit<String, Long> createRewardKit(boolean isReplicated) {
    var kind =
        DurableKind.of(
            "reward", Codecs.LONG, () -> 0L, Codecs.STRING, Codecs.LONG, DailyReward::new);
    return new ActorTestKit<>(
        (isReplicated ? kind.withReplication() : kind).toKind().getRef("ada"));
  }

  private static ActorTestKit<String, String> createKit(Actor<String, String> actor) {
    return new ActorTestKit<>(
            ActorKind.of("plain", Codecs.STRING, Codecs.STRING, () -> actor).getRef("a"))
        .create();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesRemindersThroughPassivationAndCrashes(boolean isReplicated) {
    var kit = createRewardKit(isReplicated);
    kit.tell("subscribe");
    kit.tell("unsaved");
    kit.crash();

    kit.advance(Duration.ofHours(49));

    assertThat(kit.isRunning()).isFalse();
    assertThat(kit.askForValue("?")).isEqualTo(2);
    assertThat(kit.takeMessages(OTHER.getRef("inbox")))
        .containsExactly("reward at 2030-01-02T00:00:00Z", "reward at 2030-01-03T00:00:00Z");
  }

  @Test
  void checksTheRuleForTheReceiverOfADurableMessage() {
    var kit = createRewardKit(false);
    kit.tellDurably("unsaved");
    kit.crash();

    assertThat(kit.askForValue("?")).isEqualTo(-1);
    assertThatThrownBy(() -> kit.tellDurably("later"))
        .hasMessageContaining("takes effect in onMessage itself");
  }

  @Test
  void failsOnAnExceptionUnlessItIsAllowed() {
    var kit = createRewardKit(false);

    assertThatThrownBy(() -> kit.tell("throw"))
        .isInstanceOf(AssertionError.class)
        .hasRootCauseMessage("planned");
    assertThat(kit.allowFailures().ask("throw")).isInstanceOf(Outcome.Unknown.class);
    assertThat(kit.askForValue("?")).isZero();
  }

  @Test
  void runsEveryTickOfADayAndTimesOutARequest() {
    long[] tickCount = {0};
    var kit =
        createKit(
            (context, message, reply) ->
                context.scheduleAtFixedRate(
                    Duration.ofSeconds(1),
                    (skipped, lateness) -> context.publish("tick " + ++tickCount[0])));

    assertThat(kit.ask("start")).isInstanceOf(Outcome.Unknown.class);
    kit.advance(Duration.ofDays(1).minusSeconds(2));

    assertThat(kit.takeUpdates()).hasSize(86_400).endsWith("tick 86400");
    kit.crash();
    assertThat(kit.ask("start")).isEqualTo(new Outcome.Refused<>(Refusal.NOT_FOUND));
  }

  @Test
  void losesTheMailboxInACrash() {
    List<String> handled = new ArrayList<>();
    Actor<String, String> actor =
        (context, message, reply) -> {
          handled.add(message);
          if (message.equals("hold")) {
            context.holdMessages();
          }
        };
    var kit =
        new ActorTestKit<>(
            ActorKind.of("plain", Codecs.STRING, Codecs.STRING, () -> actor)
                .withActivationOnDemand()
                .getRef("a"));
    kit.tell("hold");
    kit.tell("waiting");

    kit.crash();
    kit.advance(Duration.ofSeconds(1));

    assertThat(handled).containsExactly("hold");
    assertThat(kit.isRunning()).isFalse();
  }

  @Test
  void passesUpdatesToTheActorsWatches() {
    var kit =
        createKit(
            (context, message, reply) ->
                context.watch(
                    OTHER.getRef(message),
                    new Watcher<String>() {
                      @Override
                      public void onUpdate(long fencingToken, long sequence, String update) {
                        context.tell(OTHER.getRef("log"), update);
                      }

                      @Override
                      public void onTerminated() {}
                    }));
    kit.tell("match");

    kit.publishFrom(OTHER.getRef("match"), "goal");

    assertThat(kit.takeMessages(OTHER.getRef("log"))).containsExactly("goal");
  }

  @Test
  void composesCallsToStubsAndEffects() {
    var kit =
        createKit(
                (context, message, reply) ->
                    context
                        .create(OTHER.getRef("x"), Placement.PRIMARY)
                        .thenCompose(
                            owner ->
                                AsyncResult.all(
                                    List.of(
                                        context.ask(OTHER.getRef("x"), message),
                                        context.askOnce(OTHER.getRef("y"), "key", message))))
                        .thenCompose(
                            words ->
                                context
                                    .runEffect(LENGTH, words.toString())
                                    .map(length -> words + " " + length))
                        .replyTo(reply))
            .setStub(OTHER, (name, message, reply) -> reply.send(name + message))
            .setEffect(LENGTH, text -> (long) text.length());

    assertThat(kit.askForValue("!")).isEqualTo("[x!, y!] 8");
    assertThat(kit.ask("!").toString()).contains("Unknown", "ALREADY_EXISTS");
  }

  @ParameterizedTest
  @CsvSource({
    "false, UNAVAILABLE OVERLOADED ok, 3, Ok", "false, NOT_FOUND ok, 1, Refused",
        "false, silent ok, 1, Unknown",
    "true, silent ok, 2, Ok", "true, fail ok, 1, Unknown", "true, silent NOT_FOUND, 2, Unknown"
  })
  void retriesOnlyWhatIsSafeAndTransient(
      boolean isIdempotent, String answers, int expectedCount, String expectedOutcome) {
    Iterator<String> script = List.of(answers.split(" ", -1)).iterator();
    var kit =
        createRetryingKit(isIdempotent ? RetryPolicy.IDEMPOTENT : RetryPolicy.REFUSALS)
            .setStub(
                OTHER,
                (name, message, reply) -> {
                  String answer = script.next();
                  switch (answer) {
                    case "ok" -> reply.send(answer);
                    case "fail" -> reply.fail(answer);
                    case "silent" -> {}
                    default -> reply.refuse(Refusal.valueOf(answer), "");
                  }
                });

    kit.tell("");
    kit.advance(Duration.ofMinutes(1));

    assertThat(kit.takeMessages(OTHER.getRef("x"))).hasSize(expectedCount);
    assertThat(kit.takeUpdates()).singleElement().asString().startsWith(expectedOutcome);
  }

  @Test
  void backsOffAndEndsWithinTheTimeout() {
    var kit =
        createRetryingKit(RetryPolicy.REFUSALS)
            .setStub(OTHER, (name, message, reply) -> reply.refuse(Refusal.OVERLOADED, ""));

    kit.tell("");
    kit.advance(Duration.ofSeconds(15));

    assertThat(kit.takeMessages(OTHER.getRef("x"))).hasSizeBetween(19, 36);
    assertThat(kit.takeUpdates()).containsExactly("Refused[reason=OVERLOADED]");
  }

  private static ActorTestKit<String, String> createRetryingKit(RetryPolicy policy) {
    return createKit(
        (context, message, reply) ->
            context
                .retry(policy, () -> context.ask(OTHER.getRef("x"), message))
                .onComplete(outcome -> context.publish(outcome.toString())));
  }
}
