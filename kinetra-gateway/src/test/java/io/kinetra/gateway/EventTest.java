package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toText;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.events.TopicKind;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.ClientFrame.Start;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Subscriptions to topics, through two gateways. */
@Timeout(60)
class EventTest implements GatewayApplication {
  private static final byte[] NO_CURSOR = {};
  private static final TopicKind<String> CHAT =
      TopicKind.of("chat", Codecs.STRING).withRetention(64 << 10);
  private static final TopicKind<String> INBOX = TopicKind.of("inbox", Codecs.STRING);

  private final EmbeddedCluster cluster = new EmbeddedCluster(2, this);
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder);
  private final TestGateway first =
      new TestGateway(nodes.get(0), Gateway.builder().addApplication(this));
  private final TestGateway second =
      new TestGateway(nodes.get(1), Gateway.builder().addApplication(this));
  private final TestBinarySocket socket = TestBinarySocket.open(first, "ann", 0);

  EventTest() throws Exception {}

  @Override
  public void configure(ApplicationBuilder builder) {
    CHAT.configure(builder);
    INBOX.configure(builder);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .exposeTopic(CHAT)
        .addJsonMethod("say", String.class, (call, text) -> text)
        .renderWith(text -> text.equals("unwritable") ? new Object() : text);
    routes
        .exposeTopic(INBOX)
        .restrictToOwner()
        .renderJsonForCaller((call, text) -> call.caller().id() + ": " + text);
  }

  @AfterEach
  void closeCluster() {
    socket.abort();
    cluster.close();
  }

  private void appendEvents(TopicKind<String> kind, String name, String... texts) {
    for (String text : texts) {
      assertThat(nodes.get(0).ask(kind.getRef(name), kind.createAppend(text)).join())
          .isInstanceOf(Outcome.Ok.class);
    }
  }

  private static GatewayFrame.Position subscribe(
      TestBinarySocket client, String topic, Start start, byte[] cursor) throws Exception {
    client.send(new ClientFrame.Subscribe(1, topic, start, cursor));
    return client.takeFrame(GatewayFrame.Position.class);
  }

  /** Returns the next {@code count} events and positions in their order. */
  private static List<String> takeEntries(TestBinarySocket client, int count) throws Exception {
    List<String> entries = new ArrayList<>();
    while (entries.size() < count) {
      GatewayFrame frame =
          client.takeFrame(
              next -> next instanceof GatewayFrame.Event || next instanceof GatewayFrame.Position);
      entries.add(
          frame instanceof GatewayFrame.Position position
              ? "gap=" + position.isGap()
              : toText(((GatewayFrame.Event) frame).body()));
    }
    return entries;
  }

  @Test
  void resumesFromACursorOnAnotherGateway() throws Exception {
    subscribe(socket, "chat/a", Start.NEXT, NO_CURSOR);
    GatewayFrame.Result reply = socket.call("chat/a", "say", "'one'");
    byte[] cursor = socket.takeFrame(GatewayFrame.Event.class).cursor();
    assertThat(toText(reply.body()))
        .isEqualTo("{'cursor':'" + HexFormat.of().formatHex(cursor) + "'}");
    appendEvents(CHAT, "a", "two", "three");

    TestBinarySocket next = TestBinarySocket.open(second, "ann", 1);
    assertThat(subscribe(next, "chat/a", Start.NEXT, cursor))
        .returns(false, GatewayFrame.Position::isGap)
        .returns(cursor, GatewayFrame.Position::cursor);
    appendEvents(CHAT, "a", "four");

    assertThat(takeEntries(next, 3)).containsExactly("'two'", "'three'", "'four'");
    assertThat(takeEntries(socket, 3)).containsExactly("'two'", "'three'", "'four'");
  }

  @Test
  void startsAtTheNextOrTheOldestEvent() throws Exception {
    appendEvents(CHAT, "a", "old");
    TestBinarySocket other = TestBinarySocket.open(first, "bob", 0);
    subscribe(socket, "chat/a", Start.NEXT, NO_CURSOR);
    subscribe(other, "chat/a", Start.OLDEST, NO_CURSOR);
    appendEvents(CHAT, "a", "new");

    assertThat(takeEntries(socket, 1)).containsExactly("'new'");
    assertThat(takeEntries(other, 2)).containsExactly("'old'", "'new'");
  }

  @Test
  void givesAClientThatDoesNotReadOneGapAndAnotherEveryEvent() throws Exception {
    int eventCount = 2_000;
    String padding = "x".repeat(8_000);
    TestBinarySocket slow = TestBinarySocket.open(first, "bob", 0);
    subscribe(slow, "chat/a", Start.NEXT, NO_CURSOR);
    subscribe(socket, "chat/a", Start.NEXT, NO_CURSOR);
    for (int index = 0; index < eventCount; index++) {
      appendEvents(CHAT, "a", index + padding);
      assertThat(takeEntries(socket, 1)).containsExactly("'" + index + padding + "'");
    }

    List<Integer> missedCounts = new ArrayList<>();
    for (int previous = -1; previous < eventCount - 1; ) {
      String entry = takeEntries(slow, 1).get(0);
      boolean isGap = entry.equals("gap=true");
      entry = isGap ? takeEntries(slow, 1).get(0) : entry;
      int index = Integer.parseInt(entry.substring(1, entry.indexOf('x')));
      if (isGap) {
        missedCounts.add(index - previous - 1);
      } else {
        assertThat(index).isEqualTo(previous + 1);
      }
      previous = index;
    }
    assertThat(missedCounts).isNotEmpty().allMatch(count -> count > 0);
  }

  @Test
  void sendsALongEventInPartsAndAGapForAnUnwritableOne() throws Exception {
    subscribe(socket, "chat/a", Start.NEXT, NO_CURSOR);
    String text = "x".repeat(20_000);
    assertThat(socket.call("chat/a", "say", "'" + text + text + "'").status())
        .isEqualTo(Status.TOO_LARGE);
    appendEvents(CHAT, "a", text, "unwritable", "last");

    String part = toText(socket.takeFrame(GatewayFrame.Part.class).bytes());
    assertThat(takeEntries(socket, 3))
        .containsExactly(("'" + text + "'").substring(part.length()), "gap=true", "'last'");
  }

  @Test
  void showsAnInboxOnlyToItsOwner() throws Exception {
    appendEvents(INBOX, "ann", "invitation");
    subscribe(socket, "inbox/ann", Start.OLDEST, NO_CURSOR);
    socket.send(new ClientFrame.Subscribe(2, "inbox/bob", Start.OLDEST, NO_CURSOR));

    assertThat(takeEntries(socket, 1)).containsExactly("'ann: invitation'");
    assertThat(socket.takeFrame(GatewayFrame.Closed.class))
        .returns(2L, GatewayFrame.Closed::channel)
        .returns(Status.FORBIDDEN, GatewayFrame.Closed::status);
  }

  @Test
  void refusesAnInvalidCursorAndAnActorThatIsNoTopic() throws Exception {
    socket.send(
        new ClientFrame.Subscribe(1, "chat/a", Start.NEXT, new byte[] {1, 2, 3}),
        new ClientFrame.Subscribe(2, "room/a", Start.NEXT, NO_CURSOR),
        new ClientFrame.Watch(3, "chat/a", 0, 0));

    for (Status status : List.of(Status.MALFORMED, Status.FORBIDDEN, Status.FORBIDDEN)) {
      assertThat(socket.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(status);
    }
  }

  @Test
  void releasesASubscriptionThatIsClosedOrDisconnected() throws Exception {
    TestBinarySocket other = TestBinarySocket.open(first, "bob", 0);
    subscribe(socket, "chat/a", Start.NEXT, NO_CURSOR);
    subscribe(other, "chat/a", Start.NEXT, NO_CURSOR);
    assertThat(first.send("GET /metrics", "").body()).contains("gateway_subscriptions 2.0");

    socket.send(new ClientFrame.Close(1));
    other.abort();

    waitUntil(() -> first.send("GET /metrics", "").body().contains("gateway_subscriptions 0.0"));
  }
}
