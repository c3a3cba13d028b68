package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.RetryPolicy;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.testkit.GeneratedHandlers.Action;
import io.kinetra.testkit.GeneratedHandlers.Attempt;
import io.kinetra.testkit.GeneratedHandlers.Program;
import io.kinetra.testkit.GeneratedHandlers.Trigger;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Runs {@link GeneratedHandlers} beside failing saves, and either drains or crashes. The seed's
 * remainder by 4 selects between those, and whether the kind is replicated.
 */
class GeneratedHandlerTest {
  private static final int NODE_COUNT = 4;
  private static final int REQUEST_COUNT = 300;
  private static final int FAILING_SENDER_COUNT = 3;
  private static final int STOP_ROUND_COUNT = 4;

  private final FailingStore store = new FailingStore();
  private final BitSet savedIds = new BitSet();
  private GeneratedHandlers handlers;
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private boolean hasCrashes;

  @SimulationTest(seedCount = 24)
  void takesEachEffectOnceAndNoneOfACallbackThatThrows(SimulationRun run) {
    boolean isReplicated = run.getSeed() % 2 == 0;
    hasCrashes = run.getSeed() % 4 >= 2;
    startCluster(run);

    // Replication covers one crash in a minute.
    int faultInterval = isReplicated && hasCrashes ? REQUEST_COUNT : REQUEST_COUNT / 3;
    for (int index = 0; index < REQUEST_COUNT; index++) {
      sendRequest();
      if (index % faultInterval == faultInterval / 2) {
        injectFault();
      }
    }
    checkEffects(REQUEST_COUNT);
  }

  private void startCluster(SimulationRun run) {
    random = run.getRandom();
    handlers = new GeneratedHandlers(random, run.getSeed() % 2 == 0, hasCrashes);
    run.allowApplicationFailures();
    cluster = run.startCluster(NODE_COUNT, store, handlers).runFor(Duration.ofSeconds(5));
    cluster.create(0, handlers.observer.getRef("o"), Placement.LOCAL);
  }

  private void checkEffects(int minSavedCount) {
    store.failingSaveName = null;
    cluster.runFor(Duration.ofSeconds(15));
    handlers.isQuiet = true;
    cluster.runFor(Duration.ofSeconds(45));

    assertThat(handlers.expectedMoves).doesNotContainValue(true);
    readSavedIds();
    assertThat(handlers.violations).isEmpty();
    assertThat(savedIds.cardinality()).isGreaterThan(minSavedCount);
    handlers.programs.forEach(this::checkProgram);
  }

  /** Each sender fails ten times a second, from the moment of its durable messages. */
  @SimulationTest(seedCount = 8)
  void deliversDurableMessagesDuringFrequentExceptions(SimulationRun run) {
    startCluster(run);

    for (int index = 0; index < FAILING_SENDER_COUNT; index++) {
      ActorRef<Long, long[]> target =
          handlers.kind.getRef("g" + (GeneratedHandlers.ACTOR_COUNT + index));
      Program sender = handlers.generateProgram(Trigger.REQUEST, 0);
      handlers.addStep(sender, Action.DEFER, handlers.generateProgram(Trigger.DURABLE_MESSAGE, 1));
      handlers.addStep(sender, Action.DEFER, handlers.generateProgram(Trigger.REFUSED_MESSAGE, 1));
      cluster.execute(0, system -> system.tell(target, (long) sender.id));
      for (int count = 0; count < 150; count++) {
        Program failing = handlers.generateProgram(Trigger.REQUEST, 0);
        failing.throwCount = 1;
        cluster.execute(0, system -> system.tell(target, (long) failing.id));
        cluster.runFor(Duration.ofMillis(100));
      }

      for (Program message : listDurableMessages(sender)) {
        assertThat(hasCompleteAttempt(message))
            .as("whether %s has run, which %s sends", message, sender)
            .isEqualTo(hasCompleteAttempt(sender));
      }
    }
  }

  /** Generated programs meet the moments of a stop that random timing rarely hits. */
  @SimulationTest(seedCount = 8)
  void takesEachEffectOnceAroundAStop(SimulationRun run) {
    startCluster(run);

    for (int count = 0; count < STOP_ROUND_COUNT; count++) {
      refuseDuringTheWriteOfAStop(selectName());
      startAStoppedActorForItsReminder(selectName());
      moveAStoppedActorAfterARead(random.nextInt(GeneratedHandlers.ACTOR_COUNT));
    }

    checkEffects(3 * STOP_ROUND_COUNT);
  }

  private Program generateProgram(Trigger trigger, int throwCount) {
    Program program = handlers.generateProgram(trigger, GeneratedHandlers.MAX_DEPTH);
    program.throwCount = throwCount;
    return program;
  }

  private void tellProgram(String name, Program program) {
    cluster.execute(0, system -> system.tell(handlers.kind.getRef(name), (long) program.id));
  }

  private void refuseDuringTheWriteOfAStop(String name) {
    Program refused = generateProgram(Trigger.REFUSED_MESSAGE, 1);
    Program sender = generateProgram(Trigger.REQUEST, 0);
    handlers.addStep(sender, Action.DEFER, refused);
    Program stopper = generateProgram(Trigger.REQUEST, 0);
    handlers.addStep(stopper, Action.STOP, null);
    // A generated onStart can throw or stop, so that the request is not handled.
    boolean[] hasFailed = {false};
    cluster.execute(
        0,
        system ->
            system.ask(
                handlers.kind.getRef(name),
                (long) sender.id,
                outcome -> hasFailed[0] = !(outcome instanceof Outcome.Ok)));
    cluster.runUntil(
        "the refusal",
        Duration.ofSeconds(90),
        () -> handlers.lastRefusedMessage == refused || hasFailed[0]);
    store.failingSaveName = name;
    tellProgram(name, stopper);
    cluster.runFor(Duration.ofMillis(random.nextInt(200)));
    store.failingSaveName = null;
    cluster.runFor(Duration.ofSeconds(5));
  }

  /**
   * A receiver that throws keeps the stopped actor running, and its start replaces the reminder.
   */
  private void startAStoppedActorForItsReminder(String name) {
    Program stopper = generateProgram(Trigger.REQUEST, 0);
    handlers.addStep(stopper, Action.DEFER, generateProgram(Trigger.DURABLE_MESSAGE, 8));
    handlers.addStep(stopper, Action.DEFER, generateProgram(Trigger.REMINDER, 0), 998);
    handlers.addStep(stopper, Action.STOP, null);
    Program start = generateProgram(Trigger.START, 0);
    handlers.addStep(start, Action.DEFER, generateProgram(Trigger.REMINDER, 0), 500);
    tellProgram(name, stopper);
    cluster.runFor(Duration.ofMillis(200));
    handlers.nextStartPrograms.put(name, start);
    cluster.runFor(Duration.ofSeconds(20));
  }

  private void moveAStoppedActorAfterARead(int actorIndex) {
    Program stopper = generateProgram(Trigger.DURABLE_MESSAGE, 0);
    handlers.addStep(stopper, Action.STOP, null);
    Program sender = generateProgram(Trigger.REQUEST, 0);
    handlers.addStep(sender, Action.DEFER, stopper, actorIndex);
    tellProgram(selectName(), sender);
    cluster.runFor(Duration.ofMillis(300));
    if (cluster.ask(0, handlers.kind.getRef("g" + actorIndex), GeneratedHandlers.READ)
            instanceof Outcome.Ok<long[]> read
        && cluster.findNode(read.host()) != 0) {
      int node = cluster.findNode(read.host());
      cluster.leave(node);
      restartAfterExit(node);
    }
  }

  private static boolean hasCompleteAttempt(Program program) {
    return program.attempts.stream().anyMatch(attempt -> attempt.isComplete);
  }

  private static List<Program> listDurableMessages(Program program) {
    return program.steps.stream()
        .map(GeneratedHandlers.Step::child)
        .filter(
            child ->
                child != null
                    && (child.trigger == Trigger.DURABLE_MESSAGE
                        || child.trigger == Trigger.REFUSED_MESSAGE))
        .toList();
  }

  private String selectName() {
    return "g" + random.nextInt(GeneratedHandlers.ACTOR_COUNT);
  }

  private void sendRequest() {
    boolean isKeyed = random.nextBoolean();
    sendRequest(handlers.generateProgram(isKeyed ? Trigger.KEYED_CALL : Trigger.REQUEST, 0));
  }

  /**
   * Sends a request that runs a program of {@code childTrigger}, which ends with {@code action}.
   */
  private void sendRequest(Trigger trigger, Trigger childTrigger, Action action) {
    Program program = handlers.generateProgram(trigger, 0);
    Program child = handlers.generateProgram(childTrigger, 1);
    handlers.addStep(child, action, null);
    handlers.addStep(program, Action.DEFER, child);
    sendRequest(program);
  }

  private void sendRequest(Program program) {
    boolean isKeyed = program.trigger == Trigger.KEYED_CALL;
    long id = program.id;
    ActorRef<Long, long[]> target = handlers.kind.getRef(selectName());
    cluster.execute(
        0,
        system -> {
          if (isKeyed) {
            system.retry(RetryPolicy.IDEMPOTENT, () -> system.askOnce(target, "k" + id, id));
          } else {
            system.ask(target, id);
          }
        });
    if (random.nextInt(8) == 0) {
      store.failingSaveName = random.nextBoolean() ? selectName() : null;
    }
    cluster.runFor(
        Duration.ofNanos(random.nextInt(random.nextBoolean() ? 200_000_000 : 3_000_000)));
  }

  /**
   * A crash follows the deferred output of a keyed call. A drain meets stopped receivers while
   * their streams close.
   */
  private void injectFault() {
    int node = 1 + random.nextInt(NODE_COUNT - 1);
    if (hasCrashes) {
      handlers.lastDeferredOutput = null;
      while (handlers.lastDeferredOutput == null
          || cluster.findNode(handlers.lastDeferredOutput.host) == 0) {
        handlers.lastDeferredOutput = null;
        sendRequest(Trigger.KEYED_CALL, Trigger.TIMER, Action.OUTPUT);
      }
      node = cluster.findNode(handlers.lastDeferredOutput.host);
      cluster.crash(node);
    } else {
      for (int count = 0; count < GeneratedHandlers.ACTOR_COUNT; count++) {
        sendRequest(Trigger.REQUEST, Trigger.DURABLE_MESSAGE, Action.STOP);
      }
      cluster.runFor(Duration.ofMillis(random.nextInt(2_000))).leave(node);
      for (int count = 0; count < 20 && cluster.isRunning(node); count++) {
        sendRequest();
      }
    }
    store.failingSaveName = null;
    restartAfterExit(node);
  }

  private void restartAfterExit(int node) {
    cluster.runUntil("the exit", Duration.ofSeconds(40), () -> !cluster.isRunning(node));
    cluster.runFor(Duration.ofSeconds(hasCrashes ? 8 : 1)).restart(node);
    cluster.runUntilConverged(Duration.ofSeconds(60));
  }

  private void readSavedIds() {
    addSavedIds(cluster.ask(0, handlers.archive.getRef("a"), new long[0]));
    for (int index = 0; index < GeneratedHandlers.ACTOR_COUNT; index++) {
      addSavedIds(cluster.ask(0, handlers.kind.getRef("g" + index), GeneratedHandlers.READ));
    }
  }

  private void addSavedIds(Outcome<long[]> outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    savedIds.or(BitSet.valueOf(((Outcome.Ok<long[]>) outcome).value()));
  }

  private List<Attempt> listSavedAttempts(Program program) {
    return program.attempts.stream().filter(attempt -> savedIds.get(attempt.id)).toList();
  }

  private void checkProgram(Program program) {
    List<Attempt> saved = listSavedAttempts(program);
    assertThat(saved).as("the saved attempts of %s", program).hasSizeLessThan(2);
    // The outputs of a reminder that persists nothing may be repeated.
    if (program.trigger != Trigger.REMINDER || program.hasAction(Action.PERSIST)) {
      assertThat(program.attempts.stream().filter(attempt -> attempt.hasOutputLeft))
          .as("the attempts of %s whose output has left", program)
          .hasSizeLessThan(2);
    }
    program.attempts.forEach(this::checkAttempt);
    for (Program message : listDurableMessages(program)) {
      assertThat(listSavedAttempts(message))
          .as("the saved attempts of %s, which %s sends", message, program)
          .hasSameSizeAs(saved);
    }
  }

  private void checkAttempt(Attempt attempt) {
    Program program = attempt.program;
    boolean isSaved = savedIds.get(attempt.id);
    boolean isRepeatedBySender =
        program.trigger == Trigger.KEYED_CALL || program.trigger == Trigger.DURABLE_MESSAGE;
    if (!attempt.isComplete) {
      assertThat(isSaved || attempt.hasOutputLeft)
          .as("an effect of the failed %s", program)
          .isFalse();
    } else if (!hasCrashes && !isRepeatedBySender) {
      assertThat(isSaved).as("whether %s is saved without a crash", program).isTrue();
    } else if (attempt.hasOutputLeft && (isRepeatedBySender || program.hasAction(Action.PERSIST))) {
      assertThat(isSaved).as("whether %s is saved before its output", program).isTrue();
    }
  }
}
