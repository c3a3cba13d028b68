package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.events.Cursor;
import io.kinetra.events.TopicKind;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client subscribes, and causes an event without waiting for the position. */
@Timeout(60)
class SubscriptionStartTest implements GatewayApplication {
  private static final TopicKind<String> CHAT = TopicKind.of("chat", Codecs.STRING);
  private static final TopicKind<String> GUILD = TopicKind.of("guild", Codecs.STRING);

  private final CompletableFuture<Boolean> decision = new CompletableFuture<>();
  private final CompletableFuture<String> saidText = new CompletableFuture<>();
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, this);
  private final KinetraNode node = cluster.startAll(builder -> builder).get(0);
  private final TestBinarySocket socket =
      TestBinarySocket.open(
          new TestGateway(node, Gateway.builder().addApplication(this)), "ann", 0);

  SubscriptionStartTest() throws Exception {}

  @Override
  public void configure(ApplicationBuilder builder) {
    CHAT.configure(builder);
    GUILD.configure(builder);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .exposeTopic(CHAT)
        .addJsonMethod(
            "say",
            String.class,
            (call, text) -> {
              saidText.complete(text);
              return text;
            });
    routes.exposeTopic(GUILD).authorizeWith(access -> decision);
  }

  @AfterEach
  void closeCluster() {
    socket.abort();
    cluster.close();
  }

  private static ClientFrame createSubscribe(int channel, String topic) {
    return new ClientFrame.Subscribe(channel, topic, ClientFrame.Start.NEXT, new byte[0]);
  }

  @Test
  void startsBeforeTheClientsNextRequest() throws Exception {
    for (int channel = 1; channel <= 10; channel++) {
      String topic = "chat/" + channel;
      socket.send(
          createSubscribe(channel, topic),
          new ClientFrame.Request(
              channel, ClientFrame.Operation.CALL, topic, "say", toBytes("'a'")));

      GatewayFrame.Position position = socket.takeFrame(GatewayFrame.Position.class);
      if (!position.isGap()) {
        assertThat(Cursor.fromBytes(position.cursor()).offset()).isZero();
        assertThat(socket.takeFrame(GatewayFrame.Event.class).channel()).isEqualTo(channel);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handlesAHeldTellIfTheSocketEnds(boolean hasCloseFrame) throws Exception {
    socket.send(
        createSubscribe(1, "guild/a"),
        new ClientFrame.Request(1, ClientFrame.Operation.TELL, "chat/a", "say", toBytes("'bye'")));
    if (hasCloseFrame) {
      socket.sendClose();
    } else {
      socket.abort();
    }

    assertThat(saidText).succeedsWithin(Duration.ofSeconds(20)).isEqualTo("bye");
  }

  @Test
  void beginsWithAGapAfterASlowHook() throws Exception {
    socket.send(createSubscribe(1, "guild/a"));
    EmbeddedCluster.waitUntil(() -> decision.getNumberOfDependents() > 0);
    EmbeddedCluster.waitUntil(
        () ->
            node.ask(GUILD.getRef("a"), GUILD.createAppend("invitation")).join()
                instanceof Outcome.Ok);
    Thread.sleep(1_100);
    decision.complete(true);

    assertThat(socket.takeFrame(GatewayFrame.Position.class).isGap()).isTrue();
  }

  @Test
  void beginsWithAGapIfARequestHasPassedIt() throws Exception {
    socket.send(createSubscribe(1, "guild/a"));
    socket.call("chat/a", "say", "'join'");
    EmbeddedCluster.waitUntil(
        () ->
            node.ask(GUILD.getRef("a"), GUILD.createAppend("invitation")).join()
                instanceof Outcome.Ok);
    decision.complete(true);

    assertThat(socket.takeFrame(GatewayFrame.Position.class).isGap()).isTrue();
  }
}
