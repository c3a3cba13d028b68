package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The transitions of an actor that has called {@code stop}, and runs for its streams. */
class StoppedActorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Script FINISH =
      context -> {
        context.deleteState();
        context.stop();
      };
  private static final Script THROW =
      context -> {
        throw new IllegalStateException("planted");
      };

  private final ScriptedCluster actors = new ScriptedCluster();
  private final List<String> startedNames = new ArrayList<>();

  private void start(boolean isReplicated) {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    actors.startScript = context -> startedNames.add(context.getSelf().getName());
    actors.start(SimulatedCluster.builder(1, 5)).runFor(Duration.ofSeconds(3));
  }

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  /** Returns the node that runs {@code name}, or -1, without a message to it. */
  private int lookUpHost(String name) {
    int caller = actors.cluster.getProcesses().get(0).getNode().getIndex();
    return actors.cluster.lookup(caller, actors.kind.getRef(name)) instanceof Outcome.Ok<?> ok
        ? actors.cluster.findNode(ok.host())
        : -1;
  }

  private int waitForHost(String name) {
    for (int attempt = 0; attempt < 1_000 && lookUpHost(name) < 0; attempt++) {
      actors.cluster.runFor(Duration.ofMillis(10));
    }
    return lookUpHost(name);
  }

  private void assertFinished(String name) {
    assertThat(startedNames).containsOnlyOnce(name);
    assertThat(lookUpHost(name)).isNegative();
    assertThat(actors.store.rows.load(new CheckpointStore.Writer("scripted", name, Long.MAX_VALUE)))
        .extracting(CheckpointStore.Loaded::state)
        .isNull();
  }

  private void stopWithUndeliveredMessage(String name, Script script) {
    long poison = actors.createMessage(THROW);
    actors.ask(
        name,
        context -> {
          script.accept(context);
          context.tellDurably(actors.kind.getRef("receiver"), poison);
          context.stop();
        });
  }

  @ParameterizedTest
  @CsvSource({"false,drain", "true,drain", "true,crash"})
  void staysFinishedIfItChangesItsHostAfterTheCloseOfItsLastStream(
      boolean isReplicated, String fault) {
    start(isReplicated);
    long finish = actors.createMessage(FINISH);
    actors.ask("lobby", context -> context.tellDurably(actors.kind.getRef("match"), finish));
    actors.cluster.runFor(Duration.ofMillis(500));
    assertThat(lookUpHost("match")).isNegative();
    int host = waitForHost("match");
    actors.cluster.runFor(Duration.ofMillis(100));

    if (fault.equals("drain")) {
      actors.cluster.leave(host);
    } else {
      actors.cluster.crash(host);
    }
    actors.runSeconds(30);

    assertFinished("match");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void staysFinishedIfItsSenderRepeatsTheCloseAfterACrash(boolean isReplicated, boolean hasKey) {
    start(isReplicated);
    actors.createOn(2, "lobby");
    actors.createOn(3, "match");
    if (hasKey) {
      long read = actors.createMessage(context -> {});
      actors.cluster.execute(0, system -> system.askOnce(actors.kind.getRef("match"), "k", read));
    }
    long finish = actors.createMessage(FINISH);
    actors.ask("lobby", context -> context.tellDurably(actors.kind.getRef("match"), finish));
    actors.cluster.runFor(Duration.ofMillis(500));
    actors.store.failingSaveName = "match";
    int senderHost = lookUpHost("lobby");
    assertThat(waitForHost("match")).isNotEqualTo(senderHost);

    actors.cluster.runFor(Duration.ofMillis(100)).crash(senderHost);
    actors.store.failingSaveName = null;
    actors.runSeconds(30);

    assertThat(startedNames).containsOnlyOnce("match");
    assertThat(lookUpHost("match")).isNegative();
    assertThat(actors.ask("match", ScriptedCluster.CREDIT).value()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysFinishedIfAForcedMoveOvertakesItsStop(boolean isReplicated) {
    start(isReplicated);
    actors.createOn(2, "match");
    actors.store.failingSaveName = "match";
    actors.tell("match", FINISH);

    actors.cluster.runFor(Duration.ofMillis(100)).forceLeave(2);
    actors.cluster.runUntil("the move", TIMEOUT, () -> !actors.stopReasons.isEmpty());
    actors.store.failingSaveName = null;
    actors.runSeconds(30);

    assertFinished("match");
  }

  @ParameterizedTest
  @CsvSource({"false,drain", "true,drain", "true,crash"})
  void startsOnItsNextHostAfterAReadHasStartedItAgain(boolean isReplicated, String fault) {
    actors.definition = actors.definition.withoutIdleTimeout();
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    actors.startScript = context -> startedNames.add(context.getSelf().getName());
    actors.start(SimulatedCluster.builder(1, 5)).runFor(Duration.ofSeconds(3));
    stopWithUndeliveredMessage("match", context -> {});
    actors.runSeconds(5);
    int host = actors.findHost("match");
    startedNames.clear();

    if (fault.equals("drain")) {
      actors.cluster.leave(host);
    } else {
      actors.cluster.crash(host);
    }
    actors.runSeconds(15);

    assertThat(startedNames).containsOnlyOnce("match");
  }

  @Test
  void keepsTheReminderWithWhichItsStartReplacesADueOne() {
    start(false);
    List<String> firedNames = new ArrayList<>();
    actors.reminderScript = context -> firedNames.add(context.getSelf().getName());
    stopWithUndeliveredMessage(
        "auction", context -> context.setReminder("close", context.getWallTime().plusSeconds(8)));
    actors.startScript =
        context -> context.setReminder("close", context.getWallTime().plusSeconds(3_600));

    actors.runSeconds(12);

    assertThat(firedNames).isEmpty();
    actors.ask("auction", context -> assertThat(context.getReminders()).containsOnlyKeys("close"));
  }
}
