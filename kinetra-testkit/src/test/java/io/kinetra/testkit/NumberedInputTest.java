package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.AsyncResult;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.Watcher;
import io.kinetra.core.actor.NodeScope;
import io.kinetra.core.actor.ReplicaEffects.LossDecision;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.data.stream.InputSender;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Numbered inputs to a log of words. Nodes 0 and 1 are the gateways, and node 2 is the first host.
 */
class NumberedInputTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int HOST = 2;
  private static final ActorKind<String, String> SLOW_ECHO =
      ActorKind.<String, String>of(
              "slow-echo",
              Codecs.STRING,
              Codecs.STRING,
              () ->
                  (context, word, reply) ->
                      context.schedule(Duration.ofMillis(600), () -> reply.send(word)))
          .withActivationOnDemand();

  private enum Mode {
    PLAIN,
    DURABLE,
    REPLICATED
  }

  private final FailingStore store = new FailingStore();
  private final List<String> handledWords = new ArrayList<>();
  private final List<String> updates = new ArrayList<>();
  private SimulatedCluster cluster;
  private ActorRef<String, String> ref;
  private AsyncResult<String> sharedResult;

  /** Returns the new log, and answers unless the word says otherwise. */
  private String handleWord(
      ActorContext<String, String> context, String log, String word, Reply<String> reply) {
    if (word.equals("?")) {
      reply.send(log);
      return log;
    }
    handledWords.add(word);
    switch (word) {
      case "throw" -> throw new IllegalStateException("planned");
      case "refuse" -> {
        reply.refuse(Refusal.NOT_FOUND, "no such item");
        return log;
      }
      case "later" -> context.schedule(300_000_000, () -> reply.send("late reply"));
      case "silent" -> {}
      case "stop" -> context.stop();
      case "publish" -> context.publish(word);
      default -> reply.send(word + "!");
    }
    return log + word + " ";
  }

  /** Logs a first step, and later refuses or logs a second, as in {@code ~ask-refuse}. */
  private void deferWord(
      ActorContext<String, String> context,
      String word,
      Reply<String> reply,
      Consumer<String> log) {
    handledWords.add(word);
    Runnable lastStep =
        word.endsWith("refuse")
            ? () -> reply.refuse(Refusal.NOT_FOUND, "")
            : () -> log.accept("end ");
    log.accept("begin ");
    switch (word.split("-", -1)[0]) {
      case "~timer" -> context.schedule(Duration.ofMillis(600), lastStep);
      case "~ask" -> context.ask(SLOW_ECHO.getRef("e"), "", unused -> lastStep.run());
      case "~chain" ->
          context
              .lookup(ref)
              .thenCompose(unused -> context.ask(SLOW_ECHO.getRef("e"), ""))
              .onComplete(unused -> context.schedule(1, lastStep));
      case "~shared" -> {
        context.runAsStart(() -> sharedResult = context.ask(SLOW_ECHO.getRef("e"), ""));
        sharedResult.onComplete(unused -> lastStep.run());
      }
      case "~guarded" -> {
        Cancellable guard = context.schedule(Duration.ofSeconds(30), () -> {});
        context.schedule(Duration.ofMillis(10), guard::cancel);
      }
      case "~long" -> context.schedule(Duration.ofSeconds(30), lastStep);
      case "~restartable" ->
          context.runAsStart(() -> context.schedule(Duration.ofSeconds(30), () -> {}));
      case "~replied" -> {
        context.schedule(Duration.ofSeconds(30), () -> {});
        reply.send("");
      }
      default -> throw new IllegalArgumentException("word=" + word);
    }
  }

  private final class PlainLog implements Actor<String, String> {
    private String log = "";

    @Override
    public void onMessage(ActorContext<String, String> context, String word, Reply<String> reply) {
      if (word.startsWith("~")) {
        deferWord(context, word, reply, step -> log += step);
      } else {
        log = handleWord(context, log, word, reply);
      }
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.STRING, log);
    }

    @Override
    public void restoreState(byte[] state) {
      log = Codecs.fromBytes(Codecs.STRING, state);
    }
  }

  private void handleDurably(
      DurableContext<String, String, String> context, String word, Reply<String> reply) {
    if (word.equals("delete")) {
      context.deleteState();
    } else if (word.startsWith("=")) {
      context.persist(word);
      reply.send(word);
    } else if (word.startsWith("defer")) {
      context.schedule(
          Duration.ofMillis(Long.parseLong(word.substring(5))), () -> reply.send(word));
    } else if (word.startsWith("~")) {
      deferWord(context, word, reply, step -> context.setState(context.getState() + step));
    } else if (word.equals("ignore")) {
      handledWords.add(word);
    } else if (word.equals("huge")) {
      context.setState("x".repeat(5 << 20));
    } else {
      String log = handleWord(context, context.getState(), word, reply);
      if (!word.equals("?")) {
        context.setState(log);
      }
    }
  }

  /** One connection of a client, and what it is told. */
  private final class Connection implements InputSender.Listener {
    final List<String> events = new ArrayList<>();
    final int node;
    long sessionId;
    InputSender<String> sender;

    Connection(int node, long streamId, long sessionId, long firstUnconfirmed, long firstUnsent) {
      this.node = node;
      this.sessionId = sessionId;
      InputSender.Position position =
          new InputSender.Position(streamId, 7, sessionId, firstUnconfirmed, firstUnsent);
      cluster.execute(node, system -> sender = new InputSender<>(system, ref, position, this));
      cluster.runUntil("the session", TIMEOUT, () -> sender != null && this.sessionId != 0);
    }

    /**
     * A word that ends in an exclamation mark asks for its reply, and one that ends in a slash
     * expires after a second.
     */
    Connection send(String... words) {
      cluster.execute(
          node,
          system -> {
            for (String word : words) {
              long expiryNanos =
                  word.endsWith("/") ? system.getNanoTime() + 1_000_000_000 : InputSender.NO_EXPIRY;
              sender.addInput(
                  word.replaceAll("[!/]", ""),
                  new InputSender.Options(1, word.endsWith("!"), expiryNanos));
            }
          });
      return this;
    }

    void expectEvents(String... expected) {
      cluster.runUntil("the outcomes", TIMEOUT, () -> events.size() >= expected.length);
      assertThat(events).containsExactly(expected);
      events.clear();
    }

    @Override
    public void onOpened(long openedId) {
      sessionId = openedId;
    }

    @Override
    public void onOutcome(
        long sequence, boolean isReplyExpected, InputOutcome outcome, long fencingToken) {
      events.add(
          sequence
              + " "
              + switch (outcome.type()) {
                case REPLIED -> Codecs.fromBytes(Codecs.STRING, outcome.body());
                case REFUSED -> outcome.reason();
                case APPLIED, UNKNOWN -> outcome.type();
              });
    }

    @Override
    public void onEnded(long firstUnapplied, Outcome.Refused<?> refusal) {
      events.add(
          "ended before " + firstUnapplied + (refusal == null ? "" : " " + refusal.reason()));
    }
  }

  private Connection start(Mode mode) {
    DurableKind<String, String, String> durable =
        DurableKind.of(
            "log",
            Codecs.STRING,
            () -> "",
            Codecs.STRING,
            Codecs.STRING,
            () -> this::handleDurably);
    ActorKind<String, String> kind =
        switch (mode) {
          case PLAIN ->
              ActorKind.of("log", Codecs.STRING, Codecs.STRING, PlainLog::new)
                  .withActivationOnDemand();
          case DURABLE -> durable.toKind();
          case REPLICATED -> durable.withReplication().toKind();
        };
    cluster =
        SimulatedCluster.builder(1, 5)
            .addApplication(store)
            .addApplication(builder -> builder.addKind(kind).addKind(SLOW_ECHO))
            .start()
            .runFor(Duration.ofSeconds(5));
    ref = kind.getRef("a");
    assertThat(cluster.create(HOST, ref, Placement.LOCAL)).isInstanceOf(Outcome.Ok.class);
    return new Connection(0, 1, 0, 1, 1);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private String readLog() {
    return ((Outcome.Ok<String>) cluster.ask(1, ref, "?")).value();
  }

  private void waitForHandlers(int count) {
    cluster.runUntil("the handlers", TIMEOUT, () -> handledWords.size() >= count);
  }

  @ParameterizedTest
  @EnumSource
  void repeatsTheOutcomesOnAnotherGatewayWithoutRunningAHandlerAgain(Mode mode) {
    Connection first = start(mode);
    String[] words = {"a", "later!", "refuse", "silent!", "b!"};
    String[] outcomes = {"1 APPLIED", "2 late reply", "3 NOT_FOUND", "4 APPLIED", "5 b!"};
    first.send(words).expectEvents(outcomes);

    new Connection(1, 1, first.sessionId, 1, 6).send(words).expectEvents(outcomes);

    assertThat(handledWords).containsExactly("a", "later", "refuse", "silent", "b");
  }

  @ParameterizedTest
  @EnumSource(names = {"DURABLE", "REPLICATED"})
  void doesNotConfirmAnInputThatHasNeitherAChangeNorAReply(Mode mode) {
    Connection first = start(mode);
    first
        .send("defer5000!", "defer100!", "defer5000!")
        .expectEvents("1 UNKNOWN", "2 defer100", "3 UNKNOWN");

    first.send("defer1500!", "a!");
    waitForHandlers(1);
    cluster.runFor(Duration.ofMillis(200)).crash(HOST);

    first.expectEvents("4 UNKNOWN", "5 a!");
  }

  @ParameterizedTest
  @EnumSource
  void decidesAnInputWhenTheCallsAndTimersOfItsHandlerHaveEnded(Mode mode) {
    Connection connection = start(mode);
    int sequence = 0;
    for (String form : List.of("~timer", "~ask", "~chain", "~shared")) {
      connection.send(form).expectEvents(++sequence + " APPLIED");
      assertThat(readLog()).endsWith("begin end ");
      connection.send(form + "-refuse").expectEvents(++sequence + " NOT_FOUND");
    }
  }

  @ParameterizedTest
  @EnumSource
  void waitsForNoTimerBeyondTheRequestTimeout(Mode mode) {
    Connection connection = start(mode).send("~long", "~guarded", "~restartable", "~replied");
    cluster.runFor(Duration.ofMillis(500));

    assertThat(connection.events)
        .containsExactly("1 UNKNOWN", "2 APPLIED", "3 APPLIED", "4 APPLIED");
  }

  @Test
  @ExpectedToFail(
      value = "S12: an input whose timer outlasts actor.request_timeout is unknown without a fault",
      withExceptions = AssertionError.class)
  void decidesAnInputByATimerBeyondTheRequestTimeout() {
    Connection connection = start(Mode.DURABLE).send("~long");
    cluster.runFor(Duration.ofSeconds(31));

    assertThat(connection.events).containsExactly("1 APPLIED");
  }

  @ParameterizedTest
  @CsvSource({"DURABLE, ~timer", "DURABLE, ~ask!", "REPLICATED, ~chain", "REPLICATED, ~shared"})
  void doesNotConfirmAnInputWhoseLaterCallbackACrashHasLost(Mode mode, String word) {
    Connection connection = start(mode).send(word, "a!");
    waitForHandlers(2);
    cluster.runFor(Duration.ofMillis(400)).crash(HOST);

    connection.expectEvents("1 UNKNOWN", "2 a!");
    assertThat(readLog()).isEqualTo("begin a ");
  }

  @ParameterizedTest
  @EnumSource(names = {"DURABLE", "REPLICATED"})
  void doesNotConfirmAnInputThatItsHandlerMayOnlyHaveQueued(Mode mode) {
    start(mode).send("ignore", "a").expectEvents("1 UNKNOWN", "2 APPLIED");
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheSessionThroughADrain(Mode mode) {
    Connection first = start(mode).send("a", "b!");
    waitForHandlers(2);

    cluster.leave(HOST).runUntil("the drain", TIMEOUT, () -> !cluster.isRunning(HOST));

    first.expectEvents("1 APPLIED", "2 b!");
    new Connection(1, 1, first.sessionId, 1, 3)
        .send("a", "b!", "c/")
        .expectEvents("1 APPLIED", "2 b!", "3 APPLIED");
    assertThat(readLog()).isEqualTo("a b c ");
  }

  @ParameterizedTest
  @EnumSource(names = {"DURABLE", "REPLICATED"})
  void appliesEachInputOnceThroughACrashAndRefusesAnExpiredOne(Mode mode) {
    Connection first = start(mode);
    first.send("a").expectEvents("1 APPLIED");
    first.send("b", "c/");
    waitForHandlers(3);

    cluster.crash(HOST);

    first.send("d").expectEvents("2 APPLIED", "3 EXPIRED", "4 APPLIED");
    assertThat(readLog()).isEqualTo("a b d ");
    new Connection(1, 1, first.sessionId, 1, 5)
        .send("a", "b", "c/")
        .expectEvents("1 APPLIED", "2 APPLIED", "3 EXPIRED");
  }

  @Test
  void repeatsNoInputAfterAnOperatorHasAcceptedALoss() {
    Connection first = start(Mode.REPLICATED);
    first.send("=a").expectEvents("1 APPLIED");
    first.send("b").expectEvents("2 APPLIED");
    cluster.crash(0, 1, 2, 3, 4).restart(0, 1, 2, 3, 4).runFor(Duration.ofSeconds(30));

    ReplicatedCluster.decideLoss(cluster, new LossDecision("log", "a", true));

    new Connection(1, 1, first.sessionId, 2, 3).send("b").expectEvents("ended before 3");
    assertThat(handledWords).containsExactly("b");
    assertThat(readLog()).isEqualTo("=a");
  }

  @Test
  void confirmsNothingAndReleasesNoOutputWhileTheStoreIsDown() {
    Connection connection = start(Mode.DURABLE);
    cluster.execute(
        1,
        system ->
            system.watch(
                ref,
                new Watcher<>() {
                  @Override
                  public void onUpdate(long token, long sequence, String update) {
                    updates.add(update);
                  }

                  @Override
                  public void onTerminated() {}
                }));
    store.isDown = true;

    connection.send("a", "publish");
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(connection.events).isEmpty();
    assertThat(updates).isEmpty();
    store.isDown = false;
    connection.expectEvents("1 APPLIED", "2 APPLIED");
    assertThat(handledWords).containsExactly("a", "publish");
    assertThat(updates).containsExactly("publish");
  }

  @ParameterizedTest
  @EnumSource(names = {"DURABLE", "REPLICATED"})
  void endsOnlyTheInputThatFailsItsActorAsUnknown(Mode mode) {
    Connection connection = start(mode);

    connection.send("a", "throw", "b").expectEvents("1 APPLIED", "2 UNKNOWN", "3 APPLIED");
    connection.send("huge", "c").expectEvents("4 UNKNOWN", "5 APPLIED");

    assertThat(handledWords).containsOnlyOnce("throw");
    assertThat(readLog()).isEqualTo("a b c ");
  }

  @Test
  void repeatsNothingAtThePlainActorThatFollowsACrash() {
    Connection first = start(Mode.PLAIN).send("later!", "a");
    waitForHandlers(2);

    cluster.crash(HOST);

    first.send("b").expectEvents("ended before 4");
    Connection second = new Connection(1, 1, 0, 4, 4);
    second.send("c").expectEvents("4 APPLIED");
    new Connection(0, 1, first.sessionId, 5, 5).send("stale").expectEvents("ended before 5");
    assertThat(handledWords).containsExactly("later", "a", "c");
  }

  @ParameterizedTest
  @CsvSource({"PLAIN, stop", "DURABLE, delete"})
  void returnsTheInputsThatAnEndedSessionHasNotApplied(Mode mode, String word) {
    start(mode).send("a", word, "b").expectEvents("1 APPLIED", "2 APPLIED", "ended before 3");

    assertThat(handledWords).doesNotContain("b");
  }

  @Test
  void endsTheOldestOfACallersSessions() {
    Connection oldest = start(Mode.PLAIN);
    Connection second = new Connection(0, 2, 0, 1, 1);
    for (int streamId = 3; streamId <= 17; streamId++) {
      new Connection(0, streamId, 0, 1, 1);
    }

    oldest.send("a").expectEvents("ended before 1");
    second.send("b").expectEvents("1 APPLIED");
  }

  /** The actor stops before the crashes, so that no copy of the node's watermark is left. */
  @ParameterizedTest
  @EnumSource(names = {"DURABLE", "REPLICATED"})
  void refusesAStaleMessageAfterEveryNodeHasLostTheWatermark(Mode mode) {
    start(mode);
    cluster.<Outcome<String>>call(
        1,
        (system, callback) ->
            ((NodeScope) system).sendRequest(ref, "=new", new StreamStamp(9, 1, 300), callback));
    cluster.execute(1, system -> system.tell(ref, "stop"));
    cluster
        .runFor(Duration.ofSeconds(3))
        .crash(0, 1, 2, 3, 4)
        .restart(0, 1, 2, 3, 4)
        .runUntilConverged(Duration.ofSeconds(60))
        .runFor(Duration.ofSeconds(20));

    Outcome<String> outcome =
        cluster.call(
            0,
            (system, callback) ->
                ((NodeScope) system).sendRequest(ref, "=old", new StreamStamp(9, 0, 0), callback));

    assertThat(outcome)
        .isEqualTo(new Outcome.Refused<>(Refusal.UNAVAILABLE, StreamStamp.SUPERSEDED_DETAIL));
    assertThat(readLog()).startsWith("=new");
  }
}
