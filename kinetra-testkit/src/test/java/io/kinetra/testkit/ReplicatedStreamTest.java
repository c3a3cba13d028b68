package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.sim.SimulatedCluster;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write for which only a stream of durable messages waits delays no copy and no output. */
class ReplicatedStreamTest {
  private static final int SENDER_NODE = 2;
  private static final int RECEIVER_NODE = 3;
  private static final Script REPLICATE =
      context -> context.replicate(new long[] {context.getState()[0] + 1});
  private static final Script SET_STATE =
      context -> context.setState(new long[] {context.getState()[0] + 1});

  private final ScriptedCluster actors = new ScriptedCluster();

  @BeforeEach
  void startCluster() {
    actors.definition = actors.definition.withReplication();
    actors.start(SimulatedCluster.builder(1, 5).setConfig("placement.enabled", "false"));
    actors.runSeconds(3);
    actors.createOn(SENDER_NODE, "sender");
    actors.createOn(RECEIVER_NODE, "receiver");
  }

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  private void deliverMessage() {
    long message = actors.createMessage(context -> {});
    actors.ask("sender", context -> context.tellDurably(actors.kind.getRef("receiver"), message));
    actors.cluster.runFor(Duration.ofMillis(500));
  }

  private void askTenTimesASecond(String name, Script script, int count) {
    for (int index = 0; index < count; index++) {
      actors.ask(name, script);
      actors.cluster.runFor(Duration.ofMillis(100));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sender", "receiver"})
  void confirmsChangesWhileTheCloseOfAStreamWaitsForTheStore(String name) {
    deliverMessage();
    actors.store.failingSaveName = name;

    askTenTimesASecond(name, REPLICATE, 60);

    assertThat(actors.readBalance(name)).isEqualTo(60);
  }

  @Test
  void copiesChangesAndFailsOverWhileTheCloseOfAStreamWaitsForTheStore() {
    deliverMessage();
    actors.store.isDown = true;
    askTenTimesASecond("sender", SET_STATE, 60);

    actors.cluster.runFor(Duration.ofMillis(400)).crash(SENDER_NODE);
    actors.runSeconds(10);

    assertThat(actors.ask("sender", REPLICATE).value()).isEqualTo(61);
  }

  @Test
  void copiesChangesBehindAPersistThatWaitsForTheStore() {
    actors.ask("sender", REPLICATE);
    actors.store.isDown = true;
    actors.tell(
        "sender",
        context -> {
          ScriptedCluster.CREDIT.accept(context);
          context.schedule(Duration.ofMillis(3_300), () -> SET_STATE.accept(context));
        });

    actors.cluster.runFor(Duration.ofMillis(3_800)).crash(SENDER_NODE);
    actors.store.isDown = false;
    actors.runSeconds(15);

    assertThat(actors.readBalance("sender")).isEqualTo(3);
  }
}
