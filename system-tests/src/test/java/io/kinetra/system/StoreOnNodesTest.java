package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.gateway.Gateway;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.JdbcCheckpointStore;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The JDBC store as part of real nodes. */
class StoreOnNodesTest {
  private static final int NAME_COUNT = 20;

  /** Saves the message, and replies with the value that was stored before. */
  private static final ActorKind<Long, Long> REGISTER =
      ActorKind.<Long, Long>of(
              "register",
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, value, reply) -> {
                    Checkpoints<Long> checkpoints = new Checkpoints<>(context, Codecs.LONG);
                    checkpoints.restore(
                        previous ->
                            checkpoints.save(
                                value,
                                isDurable -> reply.send(isDurable ? previous.orElse(0L) : -1)));
                  })
          .withActivationOnDemand();

  @TempDir Path directory;

  private static long exchange(KinetraNode node, int name, long value) throws Exception {
    long[] previous = new long[1];
    waitUntil(
        () -> {
          Outcome<Long> outcome =
              node.ask(REGISTER.getRef("r" + name), value, Duration.ofSeconds(1)).get();
          previous[0] = outcome instanceof Outcome.Ok<Long> ok ? ok.value() : -1;
          return previous[0] >= 0;
        });
    return previous[0];
  }

  private static HttpResponse<String> get(String address, String path) throws Exception {
    return HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
            HttpResponse.BodyHandlers.ofString());
  }

  @Test
  @DisabledIfEnvironmentVariable(named = JdbcCheckpointStore.URL_VARIABLE, matches = ".+")
  void sharesTheDefaultStoreBetweenDirectoriesAndWithAClusterFoundedAnew() throws Exception {
    Application application =
        builder -> {
          JdbcCheckpointStore.openDefault().configure(builder);
          builder.addKind(REGISTER);
        };
    for (int founding = 0; founding < 2; founding++) {
      String dataName = "data-" + founding;
      AtomicInteger index = new AtomicInteger(founding);
      try (EmbeddedCluster cluster = new EmbeddedCluster(3 - founding, application)) {
        List<KinetraNode> nodes =
            cluster.startAll(
                builder ->
                    builder.dataDirectory(
                        directory.resolve("node-" + index.getAndIncrement()).resolve(dataName)));
        waitUntil(() -> nodes.stream().allMatch(node -> node.findServiceProblems().isEmpty()));

        for (int name = 0; name < NAME_COUNT; name++) {
          // An attempt that timed out may have saved the new value already.
          assertThat(exchange(nodes.get(0), name, founding + 1))
              .isBetween((long) founding, founding + 1L);
          assertThat(exchange(nodes.get(1), name, founding + 1)).isEqualTo(founding + 1);
        }
      }
    }
  }

  @Test
  void reportsAFaultOfTheStoreInReadinessAndMetricsUntilItIsMended() throws Exception {
    Path missingDirectory = directory.resolve("missing");
    try (JdbcCheckpointStore store =
            JdbcCheckpointStore.openEmbedded(missingDirectory.resolve("a.db"));
        EmbeddedCluster cluster = new EmbeddedCluster(1, store)) {
      String address = "127.0.0.1:" + FreePorts.findNodePorts(1).get(0);
      Gateway.builder().bind(address).start(cluster.startAll(builder -> builder).get(0));

      waitUntil(() -> get(address, "/health/ready").body().contains("cannot be opened"));
      assertThat(get(address, "/health/ready").statusCode()).isEqualTo(503);
      assertThat(get(address, "/metrics").body())
          .containsPattern("kinetra_store_up 0")
          .containsPattern("kinetra_store_failures_total [1-9]");

      Files.createDirectory(missingDirectory);

      waitUntil(() -> get(address, "/health/ready").statusCode() == 200);
      assertThat(get(address, "/metrics").body()).contains("kinetra_store_up 1");
    }
  }
}
