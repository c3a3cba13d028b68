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
  private static final String IGNORED_DEADLINE =
      "K40: the gateway ignores deadlines, so a client without a stream has no order across gateways";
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
  @ExpectedToFail(value = IGNORED_DEADLINE, withExceptions = AssertionError.class)
  void handlesLateMessagesInOrderOnceATimelyOneArrives() throws Exception {
    socket.send("{" + formatFields("tell", 1, 0) + "}");
    socket.send("{" + formatFields("tell", 2, 0) + "}");

    JsonNode result = socket.request(formatFields("call", 3, DISTANT_DEADLINE_MILLIS));

    assertThat(result.path("outcome").asText()).isEqualTo("ok");
    assertThat(handledValues).containsExactly(1L, 2L, 3L);
    takeLateNotice();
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
  @ExpectedToFail(value = IGNORED_DEADLINE, withExceptions = AssertionError.class)
  void reportsForHowLongMessagesHaveBeenHeld() throws Exception {
    socket.send("{" + formatFields("tell", 1, 0) + "}");
    takeLateNotice();
    Thread.sleep(1_100);

    socket.send("{" + formatFields("tell", 2, 0) + "}");

    assertThat(takeLateNotice().path("held").asLong()).isGreaterThan(1_000);
  }

  @Test
  @ExpectedToFail(value = IGNORED_DEADLINE, withExceptions = AssertionError.class)
  void refusesALateMessageThatNoTimelyOneFollows() throws Exception {
    JsonNode result = socket.request(formatFields("call", 1, 0));
    socket.request(formatFields("call", 2, DISTANT_DEADLINE_MILLIS));

    assertThat(result.path("reason").asText()).isEqualTo("unavailable");
    assertThat(handledValues).containsExactly(2L);
  }

  @Test
  @ExpectedToFail(value = IGNORED_DEADLINE, withExceptions = AssertionError.class)
  void refusesALateOneWayMessageBeforeItCloses() throws Exception {
    socket.send("{" + formatFields("tell", 1, 0) + "}");
    takeLateNotice();

    gateway.getNode().drain().join();

    assertThat(socket.takeMessage("result").path("reason").asText()).isEqualTo("unavailable");
    assertThat(handledValues).isEmpty();
  }

  /** The ping's answer ends the wait if the gateway has sent no notice before it. */
  private JsonNode takeLateNotice() throws Exception {
    socket.send("{'op':'ping','id':0}");
    JsonNode notice = socket.takeMessage();
    assertThat(notice.path("op").asText()).isEqualTo("late");
    socket.takeMessage("result");
    return notice;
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
