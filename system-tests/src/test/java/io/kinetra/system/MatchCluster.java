package io.kinetra.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.witness.ExitWitness;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Three {@link MatchNode} processes on loopback. */
final class MatchCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;

  private final JvmLauncher launcher = new JvmLauncher();
  private final List<Integer> ports = FreePorts.findNodePorts(NODE_COUNT);
  private final Process[] processes = new Process[NODE_COUNT];
  private final Path logDirectory;
  private final String storeUrl;

  MatchCluster(Path logDirectory, String storeUrl) throws IOException {
    this.logDirectory = logDirectory;
    this.storeUrl = storeUrl;
    for (int node = 0; node < NODE_COUNT; node++) {
      start(node);
    }
    send(0, "initialize");
    for (int node = 0; node < NODE_COUNT; node++) {
      awaitReady(node);
    }
  }

  void start(int node) throws IOException {
    String seeds = ports.stream().map(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
    processes[node] =
        launcher.start(
            MatchNode.class,
            List.of(),
            List.of(ports.get(node).toString(), seeds, storeUrl),
            logDirectory.resolve("node-" + node + ".log"));
  }

  String getGatewayUrl(int node) {
    return "http://127.0.0.1:" + (ports.get(node) + 2);
  }

  /** Asks the gateway of node 0 which node hosts {@code match}. */
  int findHost(String match) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getGatewayUrl(0) + "/v1/actors/match/" + match)).build();
    String body =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
    JsonNode host = new ObjectMapper().readTree(body).findPath("host");
    assertThat(host.asText()).as(body).startsWith("127.0.0.1:");
    return ports.indexOf(Integer.parseInt(host.asText().substring("127.0.0.1:".length())));
  }

  void send(int node, String command) throws IOException {
    processes[node].getOutputStream().write((command + "\n").getBytes(UTF_8));
    processes[node].getOutputStream().flush();
  }

  String readLine(int node) throws IOException {
    return processes[node].inputReader(UTF_8).readLine();
  }

  void awaitReady(int node) throws IOException {
    send(node, "await ready");
    assertThat(readLine(node)).isEqualTo("ready");
  }

  /** Ends the process silently, so that the others wait for its lease. */
  void kill(int node) {
    ExitWitness.killWitnesses(processes[node].toHandle());
    processes[node].destroyForcibly();
  }

  void sendSignal(int node, String signalName) throws IOException, InterruptedException {
    assertThat(JvmLauncher.sendSignal(processes[node].pid(), signalName)).isTrue();
  }

  @Override
  public void close() {
    launcher.close();
  }
}
