package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Watchers get the state although a request for it is lost, or memory is short. */
@Timeout(90)
class WatchDeliveryTest {
  private static final int WATCHER_COUNT = 30;
  private static final long MALFORMED_LENGTH = 13;
  private static final int LARGE_LENGTH = 3_000_000;

  /** The module's tests run with 256 MiB of direct memory, so the budget is 32 MiB. */
  private static final int BUDGET_UPDATE_COUNT = (32 << 20) / LARGE_LENGTH;

  /** Those of the spectator and of the HTTP client. */
  private static final int OTHER_CONNECTION_COUNT = 2;

  private final AtomicInteger refreshCount = new AtomicInteger();
  private final AtomicInteger renderCount = new AtomicInteger();
  private final Set<String> renderedPlayers = ConcurrentHashMap.newKeySet();

  /** Publishes each message, except that the first request for its state has no effect. */
  private final ActorKind<Long, Long> kind =
      ActorKind.of(
          "board",
          Codecs.LONG,
          new Codec<Long>() {
            @Override
            public void encode(Long length, WireWriter writer) {
              writer.writeVarLong(length);
            }

            @Override
            public Long decode(WireReader reader) {
              long length = reader.readVarLong();
              if (length == MALFORMED_LENGTH) {
                throw new IllegalArgumentException("length=" + length + " needs a newer release");
              }
              return length;
            }
          },
          () ->
              (context, length, reply) -> {
                if (length > 0 || refreshCount.incrementAndGet() > 1) {
                  context.publish(length);
                }
                reply.send(0L);
              });

  private final GatewayApplication application =
      new GatewayApplication() {
        @Override
        public void configure(ApplicationBuilder builder) {
          builder.addKind(kind);
        }

        @Override
        public void configureRoutes(Routes routes) {
          routes
              .expose(kind)
              .addMethod("grow", caller -> (long) LARGE_LENGTH)
              .addMethod("resize", Long.class, (caller, length) -> length)
              .allowWatch(0L)
              .renderForCaller(
                  (caller, length) ->
                      new View(
                          caller.id(),
                          caller.id().equals("spectator") ? Math.min(length, 2) : length));
        }
      };

  /** A text that counts how often a long one has been encoded to its end. */
  private final class View extends JsonSerializable.Base {
    private final String player;
    private final int length;

    View(String player, long length) {
      this.player = player;
      this.length = (int) length;
    }

    @Override
    public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
      generator.writeString("x".repeat(length));
      if (length == LARGE_LENGTH) {
        renderCount.incrementAndGet();
        renderedPlayers.add(player);
      }
    }

    @Override
    public void serializeWithType(
        JsonGenerator generator, SerializerProvider provider, TypeSerializer typeSerializer)
        throws IOException {
      serialize(generator, provider);
    }
  }

  private final EmbeddedCluster cluster = new EmbeddedCluster(1, application);
  private TestGateway gateway;

  WatchDeliveryTest() throws Exception {}

  /** Without an idle timeout, only the budget disconnects a watcher that does not read. */
  private void startGateway(int threadCount) throws Exception {
    Config config =
        Config.DEFAULT
            .with(GatewayConfig.THREAD_COUNT, String.valueOf(threadCount))
            .with(GatewayConfig.IDLE_TIMEOUT, "1h");
    gateway =
        new TestGateway(
            cluster.startAll(builder -> builder).get(0),
            Gateway.builder().config(config).addApplication(application));
    EmbeddedCluster.waitUntil(() -> gateway.send("PUT /v1/actors/board/a", "").status() != 503);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void repeatsTheRequestForTheStateUntilAnUpdateArrives() throws Exception {
    startGateway(4);
    Assertions.assertTimeoutPreemptively(Duration.ofSeconds(30), () -> startWatcher("ann"));
    Thread.sleep(500);
    int count = refreshCount.get();

    Thread.sleep(2_500);

    assertThat(refreshCount).hasValue(count);
  }

  @Test
  void detachesWatchersWhileItCannotDecodeTheState() throws Exception {
    startGateway(4);
    refreshCount.set(1);
    TestWebSocket watcher = startWatcher("ann");

    gateway.send("POST /v1/actors/board/a/resize", String.valueOf(MALFORMED_LENGTH));
    gateway.send("POST /v1/actors/board/a/resize", "2");

    List<String> operations = new ArrayList<>();
    for (JsonNode message = watcher.takeMessage();
        !message.path("value").asText().equals("xx");
        message = watcher.takeMessage()) {
      operations.add(message.path("op").asText());
    }
    assertThat(operations).endsWith("detached");
  }

  /**
   * With one I/O thread the counts are exact. Each further one can pass the budget's check
   * concurrently. Each of several can also render and discard one update whose length it could not
   * foresee, before the first long update and again after the spectator's short one.
   */
  @ParameterizedTest
  @CsvSource({"1, 0", "4, 8"})
  void rendersOnlyAsManyUpdatesAsTheBudgetHolds(int threadCount, int maxDiscardedCount)
      throws Exception {
    startGateway(threadCount);
    refreshCount.set(1);
    List<TestWebSocket> watchers = new ArrayList<>();
    for (int index = 0; index < WATCHER_COUNT; index++) {
      watchers.add(startWatcher("p" + index));
    }

    TestWebSocket spectator = startWatcher("spectator");

    gateway.send("POST /v1/actors/board/a/grow", "");
    assertThat(spectator.takeMessage("update").path("value").asText()).isEqualTo("xx");
    assertThat(renderCount).as("when the short update has arrived").hasValueLessThan(WATCHER_COUNT);
    EmbeddedCluster.waitUntil(() -> renderedPlayers.size() == WATCHER_COUNT);

    // No watcher reads, so the last updates had room only after stalled clients were disconnected.
    int maxConnectionCount = BUDGET_UPDATE_COUNT + threadCount - 1 + OTHER_CONNECTION_COUNT;
    EmbeddedCluster.waitUntil(() -> readConnectionCount() <= maxConnectionCount);
    assertThat(renderCount).hasValueBetween(WATCHER_COUNT, WATCHER_COUNT + maxDiscardedCount);
    watchers.forEach(TestWebSocket::abort);
  }

  private int readConnectionCount() throws Exception {
    Matcher matcher =
        Pattern.compile("kinetra_gateway_connections (\\d+)\\.0")
            .matcher(gateway.send("GET /metrics", "").body());
    assertThat(matcher.find()).isTrue();
    return Integer.parseInt(matcher.group(1));
  }

  private TestWebSocket startWatcher(String player) throws Exception {
    TestWebSocket watcher = gateway.openWebSocket("'player':'" + player + "'");
    watcher.request("'op':'watch','actor':'board/a'");
    assertThat(watcher.takeMessage("update").path("op").asText()).isEqualTo("update");
    return watcher;
  }
}
