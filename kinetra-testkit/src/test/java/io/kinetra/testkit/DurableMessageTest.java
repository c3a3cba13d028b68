package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.RetryPolicy;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.DeliveryFailure;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Actors that log words. A message is a list of commands, such as {@code b<x delete stop}, in which
 * {@code b<x} sends the word x to b.
 */
class DurableMessageTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int SENDER_NODE = 2;
  private static final int RECEIVER_NODE = 3;

  private enum Mode {
    DURABLE,
    RESTARTED,
    REPLICATED
  }

  private final FailingStore store = new FailingStore();
  private final List<String> events = new ArrayList<>();
  private final ActorKind<String, String> plainKind =
      ActorKind.<String, String>of(
              "plain",
              Codecs.STRING,
              Codecs.STRING,
              () ->
                  (context, message, reply) -> {
                    events.add("plain " + message);
                    reply.send(message);
                  })
          .withActivationOnDemand();

  private SimulatedCluster cluster;
  private ActorKind<String, String> kind;
  private boolean isPoisonFixed;
  private boolean throwsOnRefusal;
  private boolean acceptsLoss = true;
  private boolean isHoldingAtStart;

  private final class WordLog implements DurableActor<String, String, String> {
    @Override
    public Optional<String> onStateLoss(ActorRef<String, String> self, String newestState) {
      return acceptsLoss ? Optional.of(newestState) : Optional.empty();
    }

    @Override
    public void onStart(DurableContext<String, String, String> context, StartReason reason) {
      events.add("start " + context.getSelf().getName());
      if (isHoldingAtStart) {
        Cancellable hold = context.holdMessages();
        context.schedule(
            Duration.ofMillis(100),
            () -> {
              events.add("release");
              hold.cancel();
            });
      }
    }

    @Override
    public void onMessage(
        DurableContext<String, String, String> context, String message, Reply<String> reply) {
      for (String command : message.split(" ", -1)) {
        String[] parts = command.split("<", 2);
        if (parts.length == 2) {
          context.tellDurably(
              parts[0].equals("plain") ? plainKind.getRef("p") : kind.getRef(parts[0]),
              parts[1].replace('+', ' '));
        } else {
          runCommand(context, command, reply);
        }
      }
      if (!message.endsWith("later") && !message.equals("ignore") && !message.equals("slow")) {
        reply.send(context.getState());
      }
    }

    private void runCommand(
        DurableContext<String, String, String> context, String command, Reply<String> reply) {
      switch (command) {
        case "?" -> {}
        case "count" -> reply.send(Integer.toString(context.getUndeliveredCount(kind.getRef("b"))));
        case "delete" -> context.deleteState();
        case "stop" -> context.stop();
        case "ignore" -> {}
        case "busy" -> reply.refuse(Refusal.OVERLOADED, "");
        case "slow" -> context.schedule(Duration.ofSeconds(3), () -> reply.send("done"));
        case "later" ->
            context.schedule(
                Duration.ofMillis(10), () -> reply.refuse(Refusal.NOT_FOUND, "too late"));
        case "restartable-later" -> context.runAsStart(() -> runCommand(context, "later", reply));
        case "ask" -> context.ask(plainKind.getRef("p"), "asked").onComplete(unused -> {});
        case "tick" -> context.scheduleAtFixedRate(1_000_000, (skippedCount, latenessNanos) -> {});
        case "save" -> context.saveInBackground(unused -> {});
        case "throw" -> throw new IllegalStateException("planned");
        case "refuse" -> reply.refuse(Refusal.NOT_FOUND, "no such item");
        default -> {
          if (command.equals("poison") && !isPoisonFixed) {
            throw new IllegalStateException("planned");
          }
          events.add(context.getSelf().getName() + " " + command);
          context.setState(context.getState() + command + " ");
        }
      }
    }

    @Override
    public void onDeliveryFailure(
        DurableContext<String, String, String> context, DeliveryFailure failure) {
      if (throwsOnRefusal) {
        throw new IllegalStateException("planned");
      }
      context.setState(context.getState() + failure.decodeMessage(kind) + " " + failure + " ");
    }
  }

  private void start(Mode mode) {
    var durable =
        DurableKind.of("log", Codecs.STRING, () -> "", Codecs.STRING, Codecs.STRING, WordLog::new);
    kind =
        switch (mode) {
          case DURABLE -> durable.toKind();
          case RESTARTED -> durable.withRestartAfterHostLoss().toKind();
          case REPLICATED -> durable.withReplication().toKind();
        };
    cluster =
        SimulatedCluster.builder(1, 5)
            .addApplication(store)
            .addApplication(builder -> builder.addKind(kind).addKind(plainKind))
            .start()
            .runFor(Duration.ofSeconds(5));
    cluster.create(SENDER_NODE, kind.getRef("a"), Placement.LOCAL);
    cluster.create(RECEIVER_NODE, kind.getRef("b"), Placement.LOCAL);
    cluster.runFor(Duration.ofMillis(100));
    events.clear();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private String ask(String name, String message) {
    return getValue(cluster.ask(0, kind.getRef(name), message));
  }

  private Outcome<String> askOnce(String key, String message) {
    return cluster.call(
        1, (system, callback) -> system.askOnce(kind.getRef("b"), key, message, callback));
  }

  private static String getValue(Outcome<String> outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<String>) outcome).value();
  }

  private void waitForEvent(String event) {
    cluster.runUntil(event, TIMEOUT, () -> events.contains(event));
  }

  private void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  private byte[] readRow(String name) {
    return store.rows.load(new CheckpointStore.Writer("log", name, Long.MAX_VALUE)).state();
  }

  @ParameterizedTest
  @EnumSource
  void deliversInOrderAndLeavesNothingBehindInDeletedActors(Mode mode) {
    start(mode);

    ask("a", "b<1 c<2 b<3 b<delete+stop delete stop");
    runSeconds(10);

    assertThat(events)
        .containsExactlyInAnyOrder("b 1", "b 3", "start c", "c 2")
        .containsSubsequence("b 1", "b 3");
    assertThat(cluster.lookup(0, kind.getRef("b")))
        .isEqualTo(new Outcome.Refused<>(Refusal.NOT_FOUND));
    assertThat(readRow("a")).isNull();
    assertThat(readRow("b")).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void continuesAfterTheCrashOfADeletedSenderWithoutStartingItsCode(Mode mode) {
    start(mode);

    ask("a", "b<1 b<2 delete stop");
    cluster.crash(SENDER_NODE);
    assertThat(events).isEmpty();
    runSeconds(30);

    assertThat(events).containsExactly("b 1", "b 2");
    assertThat(cluster.lookup(0, kind.getRef("a")))
        .isEqualTo(new Outcome.Refused<>(Refusal.NOT_FOUND));
    assertThat(readRow("a")).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void appliesOnceAfterEveryNodeHasCrashedBeforeTheSenderRecordedTheConfirmation(Mode mode) {
    start(mode);
    ask("a", "b<1 b<2+delete b<3");
    waitForEvent("b 3");
    ask("b", "?");
    cluster.runFor(Duration.ofMillis(100)).crash(0, 1, 2, 3, 4).restart(0, 1, 2, 3, 4);
    runSeconds(60);

    assertThat(events).containsOnlyOnce("b 1", "b 2", "b 3", "start a");
    assertThat(ask("b", "?")).isEqualTo("3 ");
    assertThat(ask("a", "count")).isEqualTo("0");
  }

  @ParameterizedTest
  @EnumSource
  void keepsOrderWhileBothActorsMove(Mode mode) {
    start(mode);
    cluster.leave(SENDER_NODE, RECEIVER_NODE);
    StringBuilder expected = new StringBuilder();
    for (int index = 0; index < 300; index++) {
      ask("a", "b<" + index);
      expected.append(index).append(' ');
    }
    runSeconds(10);

    assertThat(cluster.isRunning(SENDER_NODE) || cluster.isRunning(RECEIVER_NODE)).isFalse();
    assertThat(ask("b", "?")).isEqualTo(expected.toString());
  }

  @Test
  void sendsNothingFromAReplicatedActorUntilTheStoreHasIt() {
    start(Mode.REPLICATED);
    ask("a", "b<1");
    waitForEvent("b 1");
    store.isDown = true;

    assertThat(cluster.ask(0, kind.getRef("a"), "b<2")).isInstanceOf(Outcome.Unknown.class);
    cluster.crash(SENDER_NODE);
    runSeconds(15);
    assertThat(events).doesNotContain("b 2");

    store.isDown = false;
    runSeconds(15);
    assertThat(ask("b", "?")).isEqualTo("1 2 ");
  }

  @Test
  void keepsTheOutboxAndTheKeysOfALostActorThatAnOperatorEnds() {
    start(Mode.REPLICATED);
    acceptsLoss = false;
    askOnce("k", "1 c<poison");
    cluster.crash(0, 1, 2, 3, 4).restart(0, 1, 2, 3, 4);
    runSeconds(40);
    isPoisonFixed = true;
    events.clear();

    Outcome<ReplicaEffects.DecisionResult> result =
        cluster.call(
            0,
            (system, callback) ->
                system.runEffect(
                    ReplicaEffects.DECIDE_LOSS,
                    new ReplicaEffects.LossDecision("log", "b", false),
                    callback));
    acceptsLoss = true;
    waitForEvent("c poison");

    assertThat(result.toString()).contains("APPLIED");
    assertThat(events).doesNotContain("start b");
    assertThat(getValue(askOnce("k", "1 c<poison"))).isEqualTo("1 ");
    assertThat(ask("b", "?")).isEmpty();
  }

  @Test
  void sendsNothingFromACallbackThatThrows() {
    start(Mode.DURABLE);

    cluster.ask(0, kind.getRef("a"), "b<1 throw");
    ask("a", "b<2");
    runSeconds(10);

    assertThat(ask("b", "?")).isEqualTo("2 ");
  }

  @Test
  void reportsAndKeepsAFailingMessageWhileOtherReceiversContinue() {
    start(Mode.DURABLE);
    ask("a", "b<1 b<poison b<2 plain<3");
    runSeconds(10);
    ask("a", "c<4");
    waitForEvent("c 4");

    assertThat(ask("a", "count")).isEqualTo("2");
    assertThat(cluster.getEvents().getApplicationFailures().toString())
        .contains("target=log/b has failed a durable message 3 times", "must be a durable actor");

    isPoisonFixed = true;
    waitForEvent("b 2");
    assertThat(ask("b", "?")).isEqualTo("1 poison 2 ");
    assertThat(events).doesNotContain("plain 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"later", "ignore", "1+later", "1+ask", "1+tick", "1+save"})
  void keepsAMessageThatItsHandlerLeavesToALaterCallback(String command) {
    start(Mode.DURABLE);

    ask("a", "b<" + command + " ?");
    runSeconds(10);

    assertThat(ask("a", "count")).isEqualTo("1");
    assertThat(cluster.getEvents().getApplicationFailures().toString())
        .contains("takes effect in onMessage itself");
    assertThat(ask("b", "?")).isEmpty();
    assertThat(events).doesNotContain("plain asked");
  }

  @Test
  void reportsTheRefusalOfAMessageThatHasTakenEffect() {
    start(Mode.DURABLE);

    ask("a", "b<1+restartable-later ?");
    runSeconds(10);

    assertThat(ask("b", "?")).isEqualTo("1 ");
    assertThat(ask("a", "?")).isEmpty();
    assertThat(cluster.getEvents().getApplicationFailures())
        .singleElement()
        .asString()
        .contains("does not get the later", "too late");
  }

  @Test
  void tellsTheSenderOnceOfEachRefusal() {
    start(Mode.DURABLE);
    ask("a", "b<1 b<refuse b<refuse b<2");
    waitForEvent("b 1");
    cluster.crash(SENDER_NODE);
    runSeconds(30);

    assertThat(ask("a", "?"))
        .isEqualTo("refuse log/b: Refused[reason=NOT_FOUND, detail=no such item] ".repeat(2));
    assertThat(ask("b", "?")).isEqualTo("1 2 ");
  }

  @Test
  void throwsPastTheLimitOfOneReceiverOnly() {
    start(Mode.DURABLE);
    ask("a", "b<poison" + " b<x".repeat(1_023));

    assertThat(cluster.ask(0, kind.getRef("a"), "b<y").toString())
        .contains("1024 undelivered messages");
    ask("a", "c<1");
    waitForEvent("c 1");
  }

  @Test
  void runsOnStartBeforeTheFirstMessageOfAStoppedSender() {
    start(Mode.DURABLE);
    ask("a", "b<poison stop");
    runSeconds(5);
    assertThat(events).doesNotContain("start a");
    isHoldingAtStart = true;

    ask("a", "1");

    assertThat(events).containsSubsequence("start a", "release", "a 1");
  }

  @ParameterizedTest
  @EnumSource
  void repeatsTheOutcomeOfAKeyAfterADeletionAndACrash(Mode mode) {
    start(mode);
    assertThat(getValue(askOnce("k1", "1"))).isEqualTo("1 ");
    askOnce("k2", "refuse");
    askOnce("k3", "delete");
    cluster.crash(RECEIVER_NODE);
    runSeconds(15);

    events.clear();
    assertThat(getValue(askOnce("k1", "1"))).isEqualTo("1 ");
    assertThat(askOnce("k1", "2")).asString().startsWith("Unknown").contains("other bytes");
    assertThat(events).doesNotContain("b 1", "b 2");
    assertThat(askOnce("k2", "refuse")).isEqualTo(new Outcome.Refused<>(Refusal.NOT_FOUND));
    assertThat(ask("b", "?")).isEmpty();

    // These two have one polynomial hash.
    getValue(askOnce("k4", "Aa"));
    assertThat(askOnce("k4", "BB")).asString().startsWith("Unknown").contains("other bytes");
  }

  @Test
  void freesAKeyAfterATransientRefusalAndKeepsASlowReply() {
    start(Mode.DURABLE);

    assertThat(askOnce("k", "busy")).isEqualTo(new Outcome.Refused<>(Refusal.OVERLOADED));

    assertThat(
            getValue(
                cluster.call(
                    1,
                    (system, callback) ->
                        system
                            .retry(
                                RetryPolicy.IDEMPOTENT,
                                () -> system.askOnce(kind.getRef("b"), "k", "slow"))
                            .onComplete(callback))))
        .isEqualTo("done");
  }

  @Test
  void repeatsAKeyedCallWhoseActorHasFailedOnAnotherMessage() {
    start(Mode.DURABLE);
    ActorRef<String, String> ref = kind.getRef("b");

    Outcome<String> outcome =
        cluster.call(
            1,
            (system, callback) -> {
              system
                  .retry(RetryPolicy.IDEMPOTENT, () -> system.askOnce(ref, "k", "1"))
                  .onComplete(callback);
              system.tell(ref, "throw");
            });

    assertThat(getValue(outcome)).isEqualTo("1 ");
    assertThat(ask("b", "?")).isEqualTo("1 ");
  }

  @Test
  void backsOffIfTheCallbackOfARefusalThrows() {
    start(Mode.DURABLE);
    throwsOnRefusal = true;
    ask("a", "b<refuse");

    for (int index = 0; index < 100; index++) {
      cluster.runFor(Duration.ofMillis(20)).ask(0, kind.getRef("a"), "?");
    }

    assertThat(events).filteredOn("start a"::equals).hasSizeBetween(1, 6);
  }

  @Test
  void handlesAKeyAgainAfterItsHandlerHasThrown() {
    start(Mode.DURABLE);

    assertThat(askOnce("k", "1 throw").toString()).contains("Unknown", "planned");

    assertThat(getValue(askOnce("k", "2"))).isEqualTo("2 ");
  }
}
