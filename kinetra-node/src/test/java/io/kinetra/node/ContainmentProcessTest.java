package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three hosts with 128 MB heaps and default settings, and a node in this process that only calls.
 */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ContainmentProcessTest {
  private static final int HOST_COUNT = 3;
  private static final Outcome<String> QUARANTINED = new Outcome.Refused<>(Refusal.QUARANTINED);

  private final JvmLauncher launcher = new JvmLauncher();
  private final List<Process> hosts = new ArrayList<>();
  private KinetraNode client;
  private Path directory;

  static List<ActorKind<String, String>> listKinds() {
    return List.of(HarmfulNode.PARALLEL, HarmfulNode.SERIAL);
  }

  @BeforeAll
  void startCluster(@TempDir Path logDirectory) throws Exception {
    directory = logDirectory;
    List<String> addresses =
        FreePorts.findNodePorts(HOST_COUNT + 1).stream().map(port -> "127.0.0.1:" + port).toList();
    for (int index = 0; index < HOST_COUNT; index++) {
      hosts.add(
          launcher.start(
              HarmfulNode.class,
              List.of("-Xmx128m", "-XX:ActiveProcessorCount=4"),
              List.of(addresses.get(index), String.join(",", addresses)),
              directory.resolve(index + ".log")));
    }
    client = KinetraNode.builder().bind(addresses.get(HOST_COUNT)).seeds(addresses).start();
    client.initialize();
    waitUntil(() -> client.isReady() && client.getStatus().members().size() == HOST_COUNT + 1);
    assertOtherNamesAnswer();
  }

  @AfterAll
  void stopCluster() {
    launcher.close();
    client.close();
  }

  private void assertOtherNamesAnswer() throws Exception {
    for (ActorKind<String, String> kind : listKinds()) {
      for (int index = 0; index < 20; index++) {
        ActorRef<String, String> bystander = kind.getRef("bystander-" + index);
        waitUntil(() -> client.ask(bystander, "ping").join() instanceof Outcome.Ok);
      }
    }
  }

  private void assertNoHostIsHarmed() throws Exception {
    assertThat(hosts).as(readLogs()).allMatch(Process::isAlive);
    assertOtherNamesAnswer();
    assertThat(hosts).as(readLogs()).allMatch(Process::isAlive);
    assertThat(client.getStatus().members()).hasSize(HOST_COUNT + 1);
  }

  private String readLogs() throws IOException {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < HOST_COUNT; index++) {
      text.append(Files.readString(directory.resolve(index + ".log")));
    }
    return text.toString();
  }

  private void repeatUntilQuarantined(ActorRef<String, String> target, String message)
      throws Exception {
    waitUntil(
        () -> {
          assertThat(hosts)
              .filteredOn(Process::isAlive)
              .as("live hosts")
              .hasSizeGreaterThanOrEqualTo(HOST_COUNT - 1);
          return client.ask(target, message).join().equals(QUARANTINED);
        });
  }

  @ParameterizedTest(name = "kind {index}")
  @MethodSource("listKinds")
  @Order(1)
  void survivesMoreMessagesThanItsHeapHolds(ActorKind<String, String> kind) throws Exception {
    // The other kind's flood may still cause refusals, and a refused request starts none.
    waitUntil(
        () -> {
          Outcome<String> outcome = client.ask(kind.getRef("source"), "flood").join();
          if (outcome instanceof Outcome.Refused<String> refused) {
            assertThat(refused.reason()).isEqualTo(Refusal.OVERLOADED);
            return false;
          }
          assertThat(outcome).isInstanceOf(Outcome.Ok.class);
          return true;
        });
    Thread.sleep(2_000);

    assertNoHostIsHarmed();
  }

  @Test
  @Order(2)
  void survivesAnExternalServiceThatHangsAndRunsOtherEffects() throws Exception {
    ActorRef<String, String> saver = HarmfulNode.PARALLEL.getRef("saver");
    // The flood of the previous test may still cause refusals.
    waitUntil(() -> client.ask(saver, "save").join() instanceof Outcome.Ok<String>);
    Thread.sleep(1_500);

    waitUntil(
        () ->
            client.ask(saver, "effect").join() instanceof Outcome.Ok<String> ok
                && ok.value().equals("Ok"));
    assertNoHostIsHarmed();
  }

  @ParameterizedTest(name = "kind {index}")
  @MethodSource("listKinds")
  @Order(3)
  void stopsAndQuarantinesAnActorThatLeaks(ActorKind<String, String> kind) throws Exception {
    repeatUntilQuarantined(kind.getRef("leaker"), "leak");

    assertNoHostIsHarmed();
    assertThat(readLogs()).contains("actor " + kind.name() + "/leaker has allocated most");
  }

  @ParameterizedTest(name = "kind {index}")
  @MethodSource("listKinds")
  @Order(3)
  void stopsAndQuarantinesAnActorWhoseAllocationFails(ActorKind<String, String> kind)
      throws Exception {
    for (String message : List.of("allocate", "fill")) {
      repeatUntilQuarantined(kind.getRef(message), message);
    }

    assertNoHostIsHarmed();
    assertThat(readLogs()).contains(kind.name() + "/allocate", "OutOfMemoryError");
  }

  @Test
  @Order(2)
  void survivesAStackOverflowAroundTell() throws Exception {
    for (int index = 0; index < 5; index++) {
      ActorRef<String, String> target = HarmfulNode.SERIAL.getRef("recursive-" + index);
      waitUntil(
          () ->
              client.ask(target, "recurse").join() instanceof Outcome.Unknown<String> unknown
                  && unknown.cause().contains("StackOverflowError"));
    }

    assertNoHostIsHarmed();
  }

  @Test
  @Order(2)
  void passesNoInterruptFlagToTheNextTurn() throws Exception {
    for (int index = 0; index < 2; index++) {
      waitUntil(
          () ->
              client.ask(HarmfulNode.SERIAL.getRef("interrupter"), "interrupt").join()
                      instanceof Outcome.Ok<String> ok
                  && ok.value().equals("false"));
    }
  }

  @Test
  @Order(4)
  void keepsServingBesideAStuckActorOfAParallelKind() throws Exception {
    ActorRef<String, String> stuck = HarmfulNode.PARALLEL.getRef("stuck");
    for (int index = 0; index < 100; index++) {
      client.ask(stuck, "ping").join(); // A cheap actor runs on the data loop's thread.
    }
    CompletableFuture<Outcome<String>> first = client.ask(stuck, "hang", Duration.ofSeconds(60));

    assertOtherNamesAnswer();
    assertThat(first.join())
        .isInstanceOfSatisfying(
            Outcome.Unknown.class,
            unknown -> assertThat(unknown.cause()).contains("actor.handler_timeout"));
    repeatUntilQuarantined(stuck, "hang");
    assertNoHostIsHarmed();
    assertThat(readLogs()).contains("sleepForever");
  }

  @Test
  @Order(5)
  void losesOnlyOneNodeToAStuckActorOfAnotherKind() throws Exception {
    ActorRef<String, String> stuck = HarmfulNode.SERIAL.getRef("stuck");
    repeatUntilQuarantined(stuck, "hang");
    waitUntil(() -> client.getStatus().members().size() == HOST_COUNT);

    repeatUntilQuarantined(stuck, "hang");
    assertOtherNamesAnswer();
    assertThat(hosts)
        .filteredOn(host -> !host.isAlive())
        .singleElement()
        .extracting(Process::exitValue)
        .isEqualTo(1);
  }
}
