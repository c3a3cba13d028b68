package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.DeadLetter;
import io.kinetra.node.EmbeddedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No message of a client is handled after one of its later connections. */
@Timeout(90)
class ClientOrderTest {
  private final List<Long> handledValues = new CopyOnWriteArrayList<>();
  private final List<DeadLetter> deadLetters = new CopyOnWriteArrayList<>();
  private volatile Supplier<CompletableFuture<Boolean>> authorizer =
      () -> CompletableFuture.completedFuture(true);
  private final ActorKind<Long, Long> kind =
      ActorKind.of(
          "log",
          Codecs.LONG,
          Codecs.LONG,
          () ->
              (context, value, reply) -> {
                handledValues.add(value);
                reply.send(value);
              });

  /** An actor of this kind answers no lookup until its start has been released. */
  private final CompletableFuture<Boolean> startRelease = new CompletableFuture<>();

  private final ActorKind<Long, Long> slowKind =
      ActorKind.<Long, Long>of(
              "slow",
              Codecs.LONG,
              Codecs.LONG,
              () -> {
                startRelease.join();
                return (context, value, reply) -> handledValues.add(value);
              })
          .withActivationOnDemand()
          .withParallelExecution();

  private final GatewayApplication application =
      new GatewayApplication() {
        @Override
        public void configure(ApplicationBuilder builder) {
          builder
              .addKind(kind)
              .addKind(slowKind)
              .addDeadLetterHandler((system, letter) -> deadLetters.add(letter));
        }

        @Override
        public void configureRoutes(Routes routes) {
          routes
              .expose(kind)
              .addMethod("add", Long.class, (caller, value) -> value)
              .authorizeWith(access -> authorizer.get());
          routes.expose(slowKind).addMethod("add", Long.class, (caller, value) -> value);
        }
      };

  private final EmbeddedCluster cluster = new EmbeddedCluster(1, application);
  private final TestGateway gateway;
  private final TestWebSocket socket;

  ClientOrderTest() throws Exception {
    gateway =
        new TestGateway(
            cluster.startAll(builder -> builder).get(0),
            Gateway.builder().addApplication(application));
    EmbeddedCluster.waitUntil(() -> gateway.send("PUT /v1/actors/log/a", "").status() != 503);
    socket = gateway.openWebSocket("'player':'ann','stream':'s','epoch':0");
  }

  @AfterEach
  void closeCluster() {
    startRelease.complete(true);
    cluster.close();
  }

  @Test
  void handlesNoMessageOfALostConnectionAfterANewerOne() throws Exception {
    TestWebSocket next = gateway.openWebSocket("'player':'ann','stream':'s','epoch':1");
    next.request("'op':'lookup','actor':'log/a'");
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    authorizer = () -> grant;
    socket.send("{" + formatFields("tell", 1) + "}");
    socket.request("'op':'ping'");
    socket.abort();

    next.request(formatFields("call", 2));
    grant.complete(true);

    EmbeddedCluster.waitUntil(() -> !deadLetters.isEmpty() || handledValues.contains(1L));
    assertThat(handledValues).containsExactly(2L);
  }

  @Test
  void refusesAnOvertakenCall() throws Exception {
    TestWebSocket next = gateway.openWebSocket("'player':'ann','stream':'s','epoch':1");
    socket.request(formatFields("call", 1));
    next.request(formatFields("call", 3));

    JsonNode result = socket.request(formatFields("call", 2));

    assertThat(result.path("reason").asText()).isEqualTo("unavailable");
    assertThat(handledValues).containsExactly(1L, 3L);
  }

  @Test
  void letsNoOtherStreamOrPlayerSupersedeAConnection() throws Exception {
    gateway.openWebSocket("'player':'bob','stream':'s','epoch':9").request(formatFields("call", 1));
    gateway.openWebSocket("'player':'ann','stream':'t','epoch':9").request(formatFields("call", 2));
    gateway.openWebSocket("'player':'ann'").request(formatFields("call", 3));

    socket.request(formatFields("call", 4));

    assertThat(handledValues).containsExactly(1L, 2L, 3L, 4L);
  }

  /** The client of release 0.3.0 sends deadlines, which those of a slow uplink miss. */
  @Test
  void handlesOverOneMebibyteOfLateMessagesOfAConnectedClient() throws Exception {
    for (long value = 1; value <= 40; value++) {
      socket.send("{" + formatFields("tell", value) + ",'deadline':0" + " ".repeat(32 << 10) + "}");
    }

    socket.request(formatFields("call", 41) + ",'deadline':3600000");

    assertThat(handledValues).hasSize(41).isSorted();
  }

  @Test
  void answersAFlushOnlyAfterTheHostHasTheEarlierMessages() throws Exception {
    TestWebSocket next = gateway.openWebSocket("'player':'ann','stream':'s','epoch':1");
    next.request("'op':'lookup','actor':'log/a'");
    authorizer =
        () -> new CompletableFuture<Boolean>().completeOnTimeout(true, 500, TimeUnit.MILLISECONDS);
    socket.send("{" + formatFields("tell", 1) + "}");

    assertThat(socket.request("'op':'flush'").path("outcome").asText()).isEqualTo("ok");
    next.request(formatFields("call", 2));

    assertThat(handledValues).containsExactly(1L, 2L);
  }

  @Test
  void answersAFlushOnlyAfterTheHostHasAnswered() throws Exception {
    socket.send("{'op':'tell','actor':'slow/a','method':'add','body':1}");
    socket.send("{'op':'flush','id':100}");
    Thread.sleep(300);
    socket.send("{'op':'ping','id':101}");

    assertThat(socket.takeMessage().path("id").asInt()).isEqualTo(101);
    startRelease.complete(true);
    assertThat(socket.takeMessage().path("id").asInt()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'epoch':-1", "'epoch':2147483648", "'epoch':'1'", "'stream':1"})
  void refusesAMalformedHello(String field) throws Exception {
    JsonNode result = gateway.openWebSocket().request("'op':'hello'," + field);
    assertThat(result.path("reason").asText()).isEqualTo("malformed");
  }

  private static String formatFields(String operation, long value) {
    return "'op':'" + operation + "','actor':'log/a','method':'add','body':" + value;
  }
}
