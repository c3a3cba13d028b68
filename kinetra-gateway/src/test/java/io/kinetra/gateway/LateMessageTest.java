package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.node.EmbeddedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A message that is read after its deadline is handled only if its client has not failed over. */
@Timeout(90)
class LateMessageTest {
  private static final long DISTANT_DEADLINE_MILLIS = 3_600_000;

  private final List<Long> handledValues = new CopyOnWriteArrayList<>();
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
              .addMethod("add", Long.class, (caller, value) -> value)
              .authorizeWith(access -> authorizer.get());
        }
      };

  private final EmbeddedCluster cluster = new EmbeddedCluster(1, application);
  private final TestGateway gateway;
  private final TestWebSocket socket;

  LateMessageTest() throws Exception {
    gateway =
        new TestGateway(
            cluster.startAll(builder -> builder).get(0),
            Gateway.builder().addApplication(application));
    EmbeddedCluster.waitUntil(() -> gateway.send("PUT /v1/actors/log/a", "").status() != 503);
    socket = gateway.openWebSocket("'player':'ann'");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void handlesLateMessagesInOrderOnceATimelyOneArrives() throws Exception {
    socket.send("{" + formatFields("tell", 1, 0) + "}");
    socket.send("{" + formatFields("tell", 2, 0) + "}");

    JsonNode result = socket.request(formatFields("call", 3, DISTANT_DEADLINE_MILLIS));

    assertThat(result.path("outcome").asText()).isEqualTo("ok");
    assertThat(handledValues).containsExactly(1L, 2L, 3L);
    assertThat(socket.takeMessage().path("op").asText()).isEqualTo("late");
  }

  @Test
  void holdsMessagesForAsLongAsFurtherOnesArrive() throws Exception {
    for (long value = 1; value <= 13; value++) {
      socket.send("{" + formatFields("tell", value, 0) + "}");
      Thread.sleep(1_000);
    }

    socket.request(formatFields("call", 14, DISTANT_DEADLINE_MILLIS));

    assertThat(handledValues).hasSize(14).isSorted();
  }

  @Test
  @ExpectedToFail(
      value = "A gateway holds only 1 MiB of late messages, and the timely one is behind them all",
      withExceptions = AssertionError.class)
  void handlesOverOneMebibyteOfLateMessagesOfAConnectedClient() throws Exception {
    for (long value = 1; value <= 40; value++) {
      socket.send("{" + formatFields("tell", value, 0) + " ".repeat(32 << 10) + "}");
    }

    socket.request(formatFields("call", 41, DISTANT_DEADLINE_MILLIS));

    assertThat(handledValues).hasSize(41);
  }

  @Test
  void reportsForHowLongMessagesHaveBeenHeld() throws Exception {
    socket.send("{" + formatFields("tell", 1, 0) + "}");
    socket.takeMessage("late");
    Thread.sleep(1_100);

    socket.send("{" + formatFields("tell", 2, 0) + "}");

    assertThat(socket.takeMessage().path("held").asLong()).isGreaterThan(1_000);
  }

  @Test
  void refusesALateMessageThatNoTimelyOneFollows() throws Exception {
    JsonNode result = socket.request(formatFields("call", 1, 0));
    socket.request(formatFields("call", 2, DISTANT_DEADLINE_MILLIS));

    assertThat(result.path("reason").asText()).isEqualTo("unavailable");
    assertThat(handledValues).containsExactly(2L);
  }

  @Test
  void refusesALateOneWayMessageBeforeItCloses() throws Exception {
    socket.send("{" + formatFields("tell", 1, 0) + "}");
    assertThat(socket.takeMessage().path("op").asText()).isEqualTo("late");

    gateway.getNode().drain().join();

    assertThat(socket.takeMessage("result").path("reason").asText()).isEqualTo("unavailable");
    assertThat(handledValues).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value =
          "Nothing orders a message that a gateway has read in time with the client's next connection",
      withExceptions = AssertionError.class)
  void handlesNoMessageOfALostConnectionAfterANewerOne() throws Exception {
    TestWebSocket next = gateway.openWebSocket("'player':'ann'");
    next.request("'op':'lookup','actor':'log/a'");
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    authorizer = () -> grant;
    socket.send("{" + formatFields("tell", 1, DISTANT_DEADLINE_MILLIS) + "}");
    socket.request("'op':'ping'");
    socket.abort();

    next.request(formatFields("call", 2, DISTANT_DEADLINE_MILLIS));
    grant.complete(true);

    for (int attempt = 0; attempt < 1_000 && !handledValues.contains(1L); attempt++) {
      Thread.sleep(10);
    }
    assertThat(handledValues).isSorted();
  }

  private static String formatFields(String operation, long value, long deadlineMillis) {
    return "'op':'"
        + operation
        + "','actor':'log/a','method':'add','body':"
        + value
        + ",'deadline':"
        + deadlineMillis;
  }
}
