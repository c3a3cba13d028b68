package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.witness.ExitWitness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Four {@link DurableNode} processes, and a node in this process that only calls them. */
final class DurableCluster implements AutoCloseable {
  static final int HOST_COUNT = 4;

  private final JvmLauncher launcher = new JvmLauncher();
  private final List<String> addresses =
      FreePorts.findNodePorts(HOST_COUNT + 1).stream().map(port -> "127.0.0.1:" + port).toList();
  private final Process[] hosts = new Process[HOST_COUNT];
  private final Path directory;
  private final String storeUrl;
  private final int firstRelease;
  private KinetraNode client;
  private int startCount;

  DurableCluster(Path directory, String storeUrl) throws Exception {
    this(directory, storeUrl, 1);
  }

  DurableCluster(Path directory, String storeUrl, int firstRelease) throws Exception {
    this.firstRelease = firstRelease;
    this.directory = Files.createDirectories(directory);
    this.storeUrl = storeUrl;
    startAll();
    waitUntil(
        () -> {
          if (!client.getStatus().remembersCluster()) {
            client.initialize();
          }
          return client.isReady();
        });
    waitForMembers();
  }

  KinetraNode getClient() {
    return client;
  }

  void startAll() throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      start(host, firstRelease);
    }
    client =
        KinetraNode.builder()
            .bind(addresses.get(HOST_COUNT))
            .machine("client")
            .seeds(addresses)
            .dataDirectory(directory.resolve("client"))
            .start();
  }

  void killAll() throws Exception {
    client.abort();
    for (int host = 0; host < HOST_COUNT; host++) {
      kill(host);
    }
  }

  void start(int host, int release) throws IOException {
    hosts[host] =
        launcher.start(
            DurableNode.class,
            List.of("-Xmx1g"),
            List.of(
                addresses.get(host),
                String.join(",", addresses),
                storeUrl,
                directory.resolve("host-" + host).toString(),
                Integer.toString(release)),
            directory.resolve("host-" + host + "-" + ++startCount + ".log"));
  }

  /** Ends the process silently, so that the others wait for its lease. */
  void kill(int host) throws InterruptedException {
    ExitWitness.killWitnesses(hosts[host].toHandle());
    hosts[host].destroyForcibly().waitFor();
  }

  void sendSignal(int host, String signalName) throws IOException, InterruptedException {
    assertThat(JvmLauncher.sendSignal(hosts[host].pid(), signalName)).isTrue();
  }

  /** Drains and restarts each host in turn. */
  void rollOut(int release) throws Exception {
    for (int host = 0; host < HOST_COUNT; host++) {
      sendSignal(host, "TERM");
      hosts[host].waitFor();
      waitUntil(() -> client.getStatus().members().size() == HOST_COUNT);
      start(host, release);
      waitForMembers();
    }
  }

  void waitForMembers() throws Exception {
    waitUntil(() -> client.isReady() && client.getStatus().members().size() == HOST_COUNT + 1);
  }

  @Override
  public void close() {
    client.abort();
    launcher.close();
  }
}
