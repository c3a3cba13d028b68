package io.kinetra.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.api.ActorSystem;
import io.kinetra.example.match.Match;
import io.kinetra.example.match.MatchApplication;
import io.kinetra.gateway.Gateway;
import io.kinetra.harness.RunListener;
import io.kinetra.harness.SocketRun;
import io.kinetra.harness.SocketSettings;
import io.kinetra.harness.child.NodeExtension;
import io.kinetra.harness.child.NodePlan;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeBuilder;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.support.DaemonThreads;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.trace.NodeAddresses;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * The tutorial's incident: a split under {@code available}, while a player at each node's gateway
 * plays one match over HTTP. Each node has a store of its own, because a shared one would stop the
 * older copy.
 */
public final class SplitIncident implements NodeExtension {
  private static final List<String> PLAYERS = List.of("ada", "ben", "cleo", "dev", "eve");
  private static final long STEERING_PERIOD_MILLIS = 200;

  private static final Scenario SCENARIO =
      ScenarioReader.readText(
          """
          name: split
          duration: 24s
          cluster: {nodes: 5, machines: 5}
          config: {ownership.policy: available, recording.actor_kinds: match}
          faults:
            - {at: 4s, for: 14s, type: partition, groups: [["0-2"], ["3-4"]]}
          """,
          NodeConfig.ALL_KEYS);

  private final MatchApplication application =
      new MatchApplication(new InMemoryCheckpointStore(), Match.UNREPLICATED_KIND);
  private final CompletableFuture<Void> loadStart = new CompletableFuture<>();
  private Consumer<String> notes = text -> {};
  private String player = "";

  /**
   * Runs the incident, and prints the players' complaint as soon as two of them are in different
   * games.
   */
  static SocketRun.Result run(Path outputDirectory, PrintWriter out)
      throws IOException, InterruptedException {
    ComplaintListener listener = new ComplaintListener(out);
    SocketRun.Result result =
        new SocketRun(
                SCENARIO,
                SocketSettings.forLocalRun(outputDirectory, Demo.JVM_OPTIONS, SplitIncident.class),
                listener)
            .execute();
    return listener.hasComplained
        ? result
        : new SocketRun.Result(
            result.directories(),
            result.hostCount(),
            List.of("no two players saw different games"));
  }

  @Override
  public Consumer<ActorSystem> install(
      NodeBuilder builder, NodePlan plan, NodeAddresses addresses, Consumer<String> newNotes) {
    builder.addApplication(application);
    player = PLAYERS.get(plan.node());
    notes = newNotes;
    return system -> loadStart.complete(null);
  }

  @Override
  public void onStart(KinetraNode node) throws IOException {
    String address = "127.0.0.1:" + FreePorts.findNodePorts(1).get(0);
    Gateway.builder().bind(address).addApplication(application).start(node);
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    URI uri = URI.create("http://" + address + "/v1/actors/match/final/steer");
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("player"));
    var unused =
        loadStart.thenRun(
            () -> {
              var unusedTask =
                  timer.scheduleWithFixedDelay(
                      () -> steer(client, uri), 0, STEERING_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
            });
  }

  private void steer(HttpClient client, URI uri) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String body = "{\"x\": " + random.nextInt(-1, 2) + ", \"y\": " + random.nextInt(-1, 2) + "}";
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Kinetra-Player", player)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try {
      JsonNode answer =
          new ObjectMapper()
              .readTree(client.send(request, HttpResponse.BodyHandlers.ofString()).body());
      if (answer.has("fencing_token")) {
        notes.accept(answer.get("fencing_token").asText());
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(SplitIncident.class).debug("A move of {} got no answer", player, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Takes the fencing token of each answer; one that returns after a higher one is an older game's.
   */
  private static final class ComplaintListener implements RunListener {
    private final PrintWriter out;
    private long highestToken;
    private int highestNode;
    private boolean hasComplained;

    ComplaintListener(PrintWriter out) {
      this.out = out;
    }

    @Override
    public void onProgress(String message) {
      out.println(message);
    }

    @Override
    public synchronized void onNote(long scenarioNanos, int node, String text) {
      long token = Long.parseLong(text);
      if (token > highestToken) {
        highestToken = token;
        highestNode = node;
      } else if (token < highestToken && !hasComplained) {
        hasComplained = true;
        out.printf(
            Locale.ROOT,
            "COMPLAINT at %s: %s and %s are both in match/final, but see different games%n",
            Instant.now().truncatedTo(ChronoUnit.SECONDS),
            PLAYERS.get(node),
            PLAYERS.get(highestNode));
      }
    }
  }
}
