package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A route whose method has a primitive body, and whose updates are rendered for each caller. */
@Timeout(90)
class CallerViewTest {
  private static final int RESULT_LENGTH = 3_000_000;
  private static final ActorKind<Long, Long> TABLE =
      ActorKind.of("table", Codecs.LONG, Codecs.LONG, Table::new);

  /** Publishes and replies each message, and stops after {@link #RESULT_LENGTH}. */
  private static final class Table implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long length, Reply<Long> reply) {
      context.publish(length);
      reply.send(length);
      if (length == RESULT_LENGTH) {
        context.stop();
      }
    }
  }

  private static final class TableApplication implements GatewayApplication {
    @Override
    public void configure(ApplicationBuilder builder) {
      builder.addKind(TABLE);
    }

    @Override
    public void configureRoutes(Routes routes) {
      routes
          .expose(TABLE)
          .addMethod("resize", long.class, (caller, length) -> length)
          .renderForCaller(
              (caller, length) ->
                  caller.id().equals("observer") ? "" : "x".repeat(length.intValue()))
          .allowWatch(1L);
    }
  }

  private final EmbeddedCluster cluster =
      new EmbeddedCluster(
          1,
          builder -> {
            new TestApplication().configure(builder);
            new TableApplication().configure(builder);
          });
  private final KinetraNode node = cluster.startAll(builder -> builder).get(0);

  /** One I/O thread offers each update to the watchers in the order of their watches. */
  private final TestGateway gateway =
      new TestGateway(
          node,
          Gateway.builder()
              .addApplication(new TableApplication())
              .config(
                  Config.DEFAULT
                      .with(GatewayConfig.THREAD_COUNT, "1")
                      .with(GatewayConfig.REQUEST_TIMEOUT, "60s")));

  CallerViewTest() throws Exception {
    EmbeddedCluster.waitUntil(
        () -> {
          node.create(TABLE.getRef("a"), Placement.LOCAL).join();
          return node.lookup(TABLE.getRef("a")).join() instanceof Outcome.Ok;
        });
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void readsABodyOfAPrimitiveType() throws Exception {
    TestGateway.Response response = gateway.send("POST /v1/actors/table/a/resize", "3");

    assertThat(response.parseBody().path("value").asText()).isEqualTo("xxx");
    assertThat(gateway.send("POST /v1/actors/table/a/resize", "null").status()).isEqualTo(400);
  }

  /** With this module's 256 MiB of direct memory, the budget holds 11 results. */
  @Test
  void sendsALastUpdateThatWaitsForTheBudgetAtADrain() throws Exception {
    TestWebSocket observer = watchTable("'player':'observer'");
    List<TestWebSocket> stalledClients = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      stalledClients.add(watchTable("'player':'p" + index + "'"));
    }
    TestWebSocket client = watchTable("'player':'ann','accept_parts':true,'count_tells':true");
    var unusedTell = node.tell(TABLE.getRef("a"), (long) RESULT_LENGTH);
    observer.takeMessage("detached");

    var drain = node.drain();
    observer.takeMessage("close");
    observer.abort();
    stalledClients.forEach(TestWebSocket::abort);

    // The route's refresh message may have been repeated, so short updates can come first.
    JsonNode message = client.takeMessage("update");
    while (message.path("value").asText().length() == 1) {
      message = client.takeMessage("update");
    }
    assertThat(message.path("value").asText().length()).isEqualTo(RESULT_LENGTH);
    assertThat(client.takeMessage("detached").path("op").asText()).isEqualTo("detached");
    assertThat(client.takeMessage("close").path("code").asInt()).isEqualTo(4503);
    client.abort();
    drain.join();
  }

  private TestWebSocket watchTable(String helloFields) throws Exception {
    TestWebSocket socket = gateway.openWebSocket(helloFields);
    socket.request("'op':'watch','actor':'table/a'");
    socket.takeMessage("update");
    return socket;
  }
}
