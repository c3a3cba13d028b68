package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Hosts with the serial collector and the proportions of {@code deploy/kubernetes}: half of the
 * heap is young.
 */
@Timeout(120)
class FullHeapProcessTest {
  private static final List<String> JVM_OPTIONS =
      List.of("-XX:+UseSerialGC", "-Xms200m", "-Xmn160m", "-Xmx307m", "-XX:ActiveProcessorCount=4");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final JvmLauncher launcher = new JvmLauncher();
  private final List<Process> hosts = new ArrayList<>();
  @TempDir private Path directory;
  private List<String> jvmOptions = JVM_OPTIONS;
  private KinetraNode client;

  private void startCluster(int hostCount) throws Exception {
    List<String> addresses =
        FreePorts.findNodePorts(hostCount + 1).stream().map(port -> "127.0.0.1:" + port).toList();
    for (String address : addresses.subList(0, hostCount)) {
      List<String> arguments = List.of(address, String.join(",", addresses));
      hosts.add(
          launcher.start(
              HarmfulNode.class, jvmOptions, arguments, directory.resolve(hosts.size() + ".log")));
    }
    client = KinetraNode.builder().bind(addresses.get(hostCount)).seeds(addresses).start();
    client.initialize();
    waitUntil(
        () ->
            client.getStatus().members().size() == addresses.size()
                && ask("match", "ping") instanceof Outcome.Ok);
  }

  @AfterEach
  void stopCluster() {
    launcher.close();
    client.close();
  }

  private Outcome<String> ask(String name, String message) {
    return client.ask(HarmfulNode.PARALLEL.getRef(name), message, TIMEOUT).join();
  }

  @ParameterizedTest(name = "matchMessage={0}")
  @ValueSource(strings = {"ping", "churn"})
  void refusesNewActorsAndKeepsTheRunningOnes(String matchMessage) throws Exception {
    startCluster(1);
    long token = ((Outcome.Ok<String>) ask("match", matchMessage)).fencingToken();

    // The actors of 10,000 sessions exceed the heap.
    int refusalCount = 0;
    for (int index = 0; index < 10_000 && refusalCount < 1_000; index++) {
      refusalCount += ask("session-" + index, "hold") instanceof Outcome.Ok ? 0 : 1;
      Thread.sleep(1);
    }

    assertThat(ask("late", "hold")).isEqualTo(new Outcome.Refused<>(Refusal.OVERLOADED));
    waitUntil(
        () -> ask("match", "ping") instanceof Outcome.Ok<String> ok && ok.fencingToken() == token);
    assertThat(hosts).allMatch(Process::isAlive);
  }

  @ParameterizedTest(name = "collector={0}")
  @ValueSource(strings = {"-XX:+UseSerialGC", "-XX:+UseG1GC"})
  void restoresOnlyTheStatesThatFitTheHeap(String collector) throws Exception {
    jvmOptions = List.of(collector, "-Xmx307m", "-XX:ActiveProcessorCount=4");
    startCluster(1);
    long token = ((Outcome.Ok<String>) ask("match", "ping")).fencingToken();
    for (int index = 0; index < HarmfulNode.RESTORE_COUNT; index++) {
      var ref = HarmfulNode.SERIAL.getRef("saved-" + index);
      waitUntil(() -> client.ask(ref, "ping", TIMEOUT).join() instanceof Outcome.Ok);
    }

    ask("match", "restore all"); // The states of these running actors exceed the heap.
    Outcome<String> refusal = new Outcome.Refused<>(Refusal.OVERLOADED);
    waitUntil(() -> ask("late-" + System.nanoTime(), "ping").equals(refusal));
    Thread.sleep(3_000); // A node leaves only after a second measurement.

    waitUntil(
        () -> ask("match", "ping") instanceof Outcome.Ok<String> ok && ok.fencingToken() == token);
    waitUntil(() -> ask("late-" + System.nanoTime(), "ping").equals(refusal));
    assertThat(hosts).allMatch(Process::isAlive);
  }

  @Test
  @ExpectedToFail(
      value = "F46: a handler that keeps the heap full ends its own node",
      withExceptions = AssertionError.class)
  void survivesAParallelHandlerThatKeepsTheHeapFull() throws Exception {
    startCluster(1);
    long token = ((Outcome.Ok<String>) ask("match", "ping")).fencingToken();

    for (int index = 0; index < 7; index++) { // Eight stuck threads end a node by design.
      ask("filler-" + index, "fill and retry");
      assertThat(ask("match", "ping"))
          .isInstanceOfSatisfying(
              Outcome.Ok.class, ok -> assertThat(ok.fencingToken()).isEqualTo(token));
    }
  }

  @Test
  void losesAtMostOneNodeToAHandlerThatFillsTheHeapWithSmallObjects() throws Exception {
    startCluster(3);

    waitUntil(
        () -> ask("filler", "fill slowly").equals(new Outcome.Refused<>(Refusal.QUARANTINED)));

    assertThat(hosts).filteredOn(Process::isAlive).hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void quarantinesALeakIntoAStaticFieldAndKeepsAnActorThatMakesGarbage() throws Exception {
    jvmOptions = List.of("-Xmx128m", "-XX:ActiveProcessorCount=4");
    startCluster(1);
    assertThat(ask("match", "churn")).isInstanceOf(Outcome.Ok.class);
    waitUntil(
        () -> {
          assertThat(hosts).allMatch(Process::isAlive);
          return ask("leaker", "leak shared").equals(new Outcome.Refused<>(Refusal.QUARANTINED));
        });
    assertThat(directory.resolve("0.log"))
        .content()
        .contains("actor parallel/leaker makes the heap grow")
        .doesNotContain("actor parallel/match");
  }
}
