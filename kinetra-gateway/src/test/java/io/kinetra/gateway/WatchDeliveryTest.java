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
import io.kinetra.node.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Watchers get the state although a request for it is lost, or memory is short. */
@Timeout(90)
class WatchDeliveryTest {
  private static final int WATCHER_COUNT = 30;
  private static final long MALFORMED_LENGTH = 13;
  private static final int LARGE_LENGTH = 3_000_000;

  private final AtomicInteger refreshCount = new AtomicInteger();
  private final AtomicInteger renderCount = new AtomicInteger();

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
                      new View(caller.id().equals("spectator") ? Math.min(length, 2) : length));
        }
      };

  /** A text that counts how often a long one has been encoded to its end. */
  private final class View extends JsonSerializable.Base {
    private final int length;

    View(long length) {
      this.length = (int) length;
    }

    @Override
    public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
      generator.writeString("x".repeat(length));
      renderCount.addAndGet(length == LARGE_LENGTH ? 1 : 0);
    }

    @Override
    public void serializeWithType(
        JsonGenerator generator, SerializerProvider provider, TypeSerializer typeSerializer)
        throws IOException {
      serialize(generator, provider);
    }
  }

  private final EmbeddedCluster cluster = new EmbeddedCluster(1, application);
  private final TestGateway gateway;

  WatchDeliveryTest() throws Exception {
    gateway =
        new TestGateway(
            cluster.startAll(builder -> builder).get(0),
            Gateway.builder().addApplication(application));
    EmbeddedCluster.waitUntil(() -> gateway.send("PUT /v1/actors/board/a", "").status() != 503);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void repeatsTheRequestForTheStateUntilAnUpdateArrives() throws Exception {
    Assertions.assertTimeoutPreemptively(Duration.ofSeconds(30), () -> startWatcher("ann"));
    Thread.sleep(500);
    int count = refreshCount.get();

    Thread.sleep(2_500);

    assertThat(refreshCount).hasValue(count);
  }

  @Test
  void detachesWatchersWhileItCannotDecodeTheState() throws Exception {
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

  /** The module's tests run with 256 MiB of direct memory, so the budget is 32 MiB. */
  @Test
  void rendersOnlyAsManyUpdatesAsTheBudgetHolds() throws Exception {
    refreshCount.set(1);
    List<TestWebSocket> watchers = new ArrayList<>();
    for (int index = 0; index < WATCHER_COUNT; index++) {
      watchers.add(startWatcher("p" + index));
    }

    TestWebSocket spectator = startWatcher("spectator");

    gateway.send("POST /v1/actors/board/a/grow", "");
    assertThat(spectator.takeMessage("update").path("value").asText()).isEqualTo("xx");
    assertThat(renderCount).as("when the short update has arrived").hasValueLessThan(WATCHER_COUNT);
    EmbeddedCluster.waitUntil(() -> renderCount.get() == WATCHER_COUNT);

    // No watcher reads, so the last updates had room only after stalled clients were disconnected.
    assertThat(gateway.send("GET /metrics", "").body())
        .containsPattern("kinetra_gateway_connections (\\d|1[0-4])\\.0");
    watchers.forEach(TestWebSocket::abort);
  }

  private TestWebSocket startWatcher(String player) throws Exception {
    TestWebSocket watcher = gateway.openWebSocket("'player':'" + player + "'");
    watcher.request("'op':'watch','actor':'board/a'");
    assertThat(watcher.takeMessage("update").path("op").asText()).isEqualTo("update");
    return watcher;
  }
}
