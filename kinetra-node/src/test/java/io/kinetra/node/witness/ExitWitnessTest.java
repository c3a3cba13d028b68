package io.kinetra.node.witness;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.JvmLauncher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two embedded nodes watch a third in a JVM of its own, and tell how a view has removed it. */
class ExitWitnessTest {
  private static final Config CONFIG = Config.DEFAULT.with(TimeoutConfig.MAX_PAUSE, "1s");
  private static final String SCRIPT = "src/main/resources/io/kinetra/node/witness/exit-witness";
  private static final List<String> NEW_PID_NAMESPACE =
      List.of("unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc");

  @TempDir Path directory;
  private final EmbeddedCluster cluster = new EmbeddedCluster(4, builder -> {});
  private final List<Process> processes = new ArrayList<>();
  private volatile View view = View.EMPTY;

  /** Runs a node at its first argument, and closes it when it reads a line. */
  static final class Victim {
    public static void main(String[] arguments) throws Exception {
      KinetraNode node =
          KinetraNode.builder()
              .bind(arguments[0])
              .seeds(List.of(arguments[1]))
              .config(CONFIG)
              .start();
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
      node.abort();
      Thread.getAllStackTraces().keySet().stream()
          .filter(thread -> thread.getName().equals("kinetra-witness"))
          .forEach(Thread::interrupt);
      System.gc();
      Thread.sleep(Long.MAX_VALUE);
    }

    private Victim() {}
  }

  ExitWitnessTest() throws IOException {}

  @BeforeEach
  void foundCluster() throws Exception {
    EventSink viewSink =
        new EventSink() {
          @Override
          public void onView(long nowNanos, View previous, View next, ViewOrigin origin) {
            view = next;
          }
        };
    List<String> seeds = List.of(cluster.getAddress(0));
    KinetraNode first =
        cluster.startNode(
            0, node -> node.seeds(seeds).config(CONFIG).addEventSink(Channel.CONTROL, viewSink));
    first.initialize();
    cluster.startNode(1, node -> node.seeds(seeds).config(CONFIG));
  }

  @AfterEach
  void stopAll() {
    for (Process process : processes) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
    cluster.close();
  }

  private Process start(List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(processes.size() + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }

  /** Returns once the node is a member, and has had the time to tell its witness. */
  private Process startVictim(int index, List<String> prefix, String... options) throws Exception {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(JvmLauncher.buildJavaCommand(Victim.class, List.of(options)));
    command.addAll(List.of(cluster.getAddress(index), cluster.getAddress(0)));
    Process process = start(command);
    waitUntil(() -> view.getMemberCount() == index + 1 && view.findSlot(getAddress(index)) >= 0);
    Thread.sleep(1_500);
    return process;
  }

  private NodeAddress getAddress(int index) {
    return NodeAddress.parse(cluster.getAddress(index));
  }

  /**
   * Waits for the removal of the node, and returns whether the view takes its process for ended.
   */
  private boolean isRemovedAsEnded(int index) throws Exception {
    waitUntil(() -> view.findSlot(getAddress(index)) < 0);
    return view.hasEnded(view.findLastSlot(getAddress(index)));
  }

  @Test
  void reportsAKillAfterTheSignalsOfASupervisor() throws Exception {
    Process victim = startVictim(2, List.of());
    long witnessId = victim.children().findFirst().orElseThrow().pid();
    for (String signalName : List.of("TERM", "INT", "HUP", "STOP", "CONT")) {
      assertThat(JvmLauncher.sendSignal(witnessId, signalName)).isTrue();
    }

    victim.destroyForcibly();

    assertThat(isRemovedAsEnded(2)).isTrue();
  }

  @Test
  void replacesAWitnessThatWasKilled() throws Exception {
    Process victim = startVictim(2, List.of());
    int generation = view.getGeneration(view.findSlot(getAddress(2)));
    ProcessHandle witness = victim.children().findFirst().orElseThrow();
    witness.destroyForcibly();
    waitUntil(() -> victim.children().anyMatch(child -> !child.equals(witness)));
    Thread.sleep(500);
    assertThat(view.getGeneration(view.findSlot(getAddress(2)))).isEqualTo(generation);

    victim.destroyForcibly();

    assertThat(isRemovedAsEnded(2)).isTrue();
  }

  @Test
  void reportsThroughAFifo() throws Exception {
    Path fifo = directory.resolve("fifo");
    start(List.of("bash", SCRIPT, fifo.toString()));
    waitUntil(() -> Files.exists(fifo));
    for (int i = 0; i < 2; i++) {
      Process victim = startVictim(2, List.of(), "-D" + WitnessPipe.FIFO_PROPERTY + "=" + fifo);
      assertThat(victim.children()).isEmpty();

      victim.destroyForcibly();

      assertThat(isRemovedAsEnded(2)).isTrue();
    }
  }

  @Test
  void takesNoFrozenProcessForEnded() throws Exception {
    assertThat(JvmLauncher.sendSignal(startVictim(2, List.of()).pid(), "STOP")).isTrue();

    assertThat(isRemovedAsEnded(2)).isFalse();
  }

  /** Its closed ports answer with resets and ICMP errors, as a firewall that rejects does. */
  @Test
  void takesNoLiveProcessThatRejectsAllTrafficForEnded() throws Exception {
    Process victim = startVictim(2, List.of());

    victim.outputWriter(StandardCharsets.UTF_8).append('\n').flush();

    assertThat(isRemovedAsEnded(2)).isFalse();
    assertThat(victim.isAlive()).isTrue();
  }

  @Test
  void tellsTwoProcessesWithOneProcessIdApart() throws Exception {
    List<String> probe = Stream.concat(NEW_PID_NAMESPACE.stream(), Stream.of("true")).toList();
    assumeTrue(start(probe).waitFor() == 0, "needs unprivileged PID namespaces");
    List<String> prefix = new ArrayList<>(NEW_PID_NAMESPACE);
    prefix.addAll(List.of("sh", "-c", "\"$@\"; exec sleep 60", "init"));
    ProcessHandle frozen = findJvm(startVictim(2, prefix));
    ProcessHandle killed = findJvm(startVictim(3, prefix));
    assertThat(readInnerProcessId(killed)).isEqualTo(readInnerProcessId(frozen));

    assertThat(JvmLauncher.sendSignal(frozen.pid(), "STOP")).isTrue();
    killed.destroyForcibly();

    assertThat(isRemovedAsEnded(3)).isTrue();
    assertThat(isRemovedAsEnded(2)).isFalse();
  }

  private static ProcessHandle findJvm(Process unshare) {
    return unshare.children().flatMap(ProcessHandle::children).findFirst().orElseThrow();
  }

  private static String readInnerProcessId(ProcessHandle process) throws IOException {
    String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
    return status.replaceAll("(?s).*NSpid:[^\n]*\t(\\d+)\n.*", "$1");
  }
}
