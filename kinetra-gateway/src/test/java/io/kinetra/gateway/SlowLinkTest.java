package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toText;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.events.TopicKind;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.lang.reflect.Field;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** A client that reads more slowly than its watches are updated. */
@Timeout(90)
class SlowLinkTest implements GatewayApplication {
  private static final TopicKind<String> CHAT = TopicKind.of("chat", Codecs.STRING);
  private static final int ROOM_COUNT = 20;
  private static final long CHAT_CHANNEL = 100;
  private static final long PRESENCE_CHANNEL = 101;

  private final EmbeddedCluster cluster =
      new EmbeddedCluster(
          1,
          builder -> {
            configure(builder);
            new TestApplication().configure(builder);
          });
  private final KinetraNode node = cluster.startAll(builder -> builder).get(0);
  private final TestGateway gateway = new TestGateway(node, Gateway.builder().addApplication(this));
  private final TestBinarySocket socket = TestBinarySocket.open(gateway, "ann", 0).startPongs();
  private final Random random = new Random(1);

  SlowLinkTest() throws Exception {}

  @Override
  public void configure(ApplicationBuilder builder) {
    CHAT.configure(builder);
    OnlinePlayers.configure(builder);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes.exposeTopic(CHAT);
    routes.exposePresence(access -> CompletableFuture.completedFuture(List.of("bob")));
  }

  @AfterEach
  void closeCluster() {
    socket.abort();
    cluster.close();
  }

  private void appendEvent(String text) {
    assertThat(node.ask(CHAT.getRef("a"), CHAT.createAppend(text)).join())
        .isInstanceOf(Outcome.Ok.class);
  }

  private void subscribeToChat() {
    socket.send(
        new ClientFrame.Subscribe(CHAT_CHANNEL, "chat/a", ClientFrame.Start.OLDEST, new byte[0]));
  }

  /** Publishes 600 KB that no delta shortens. */
  private void updateAllRooms() {
    byte[] bytes = new byte[15_000];
    for (int index = 0; index < ROOM_COUNT; index++) {
      random.nextBytes(bytes);
      node.ask(TestApplication.ROOM.getRef("r" + index), HexFormat.of().formatHex(bytes)).join();
    }
  }

  /** Updates every room before each frame that it reads, so that updates always wait. */
  private GatewayFrame readSlowlyUntil(Predicate<GatewayFrame> filter) throws Exception {
    while (true) {
      updateAllRooms();
      GatewayFrame frame = socket.takeFrame(next -> true);
      if (filter.test(frame)) {
        return frame;
      }
    }
  }

  @Test
  void sendsEventsAndPresenceWhileUpdatesFillTheSocket() throws Exception {
    subscribeToChat();
    socket.takeFrame(GatewayFrame.Position.class);
    socket.send(new ClientFrame.Watch(PRESENCE_CHANNEL, "kinetra.presence/ann", 0, 0));
    socket.takeFrame(GatewayFrame.State.class);
    for (int index = 0; index < ROOM_COUNT; index++) {
      gateway.createRoom("r" + index);
      socket.send(new ClientFrame.Watch(index + 1, "room/r" + index, 0, 0));
    }
    waitUntil(
        () -> {
          updateAllRooms();
          return gateway
              .send("GET /metrics", "")
              .body()
              .matches("(?s).*\nkinetra_gateway_skipped_updates_total [1-9]\\d\\d+\\..*");
        });

    for (String text : List.of("first", "second")) {
      appendEvent(text);
      GatewayFrame frame = readSlowlyUntil(next -> next instanceof GatewayFrame.Event);
      assertThat(toText(((GatewayFrame.Event) frame).body())).isEqualTo("'" + text + "'");
    }
    gateway.openWebSocket("'player':'bob'").startPongs();
    readSlowlyUntil(
        next ->
            next instanceof GatewayFrame.OfChannel frame && frame.channel() == PRESENCE_CHANNEL);
  }

  /** A reply waits behind the gateway's queue, whose bound depends on no buffer of the kernel. */
  @Test
  void queuesFewEventsOfManySubscriptionsForAFullSocket() throws Exception {
    int subscriptionCount = 100;
    int eventCount = 3;
    for (int count = 0; count < eventCount; count++) {
      appendEvent("x".repeat(12_000));
    }
    Channel channel = findGatewayChannel();
    channel.config().setOption(ChannelOption.SO_SNDBUF, 32 << 10);
    LongAccumulator maxQueuedLength = new LongAccumulator(Math::max, 0);
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                maxQueuedLength.accumulate(channel.bytesBeforeWritable());
                context.flush();
              }
            });

    socket.send(
        LongStream.rangeClosed(1, subscriptionCount)
            .mapToObj(
                number ->
                    new ClientFrame.Subscribe(
                        number, "chat/a", ClientFrame.Start.OLDEST, new byte[0]))
            .toArray(ClientFrame[]::new));
    for (int count = 0; count < subscriptionCount * eventCount; count++) {
      socket.takeFrame(GatewayFrame.Event.class);
    }

    assertThat(maxQueuedLength.get()).isLessThan(256 << 10);
  }

  /** Requests get no result while a GOODBYE waits. */
  @Test
  void endsAConnectionWithoutFinishingALongUpdateForAQueuedEvent() throws Exception {
    findGatewayChannel().config().setOption(ChannelOption.SO_SNDBUF, 32 << 10);
    subscribeToChat();
    socket.takeFrame(GatewayFrame.Position.class);
    gateway.createRoom("a");
    socket.send(new ClientFrame.Watch(1, "room/a", 0, 0));
    socket.takeFrame(GatewayFrame.State.class);
    node.ask(TestApplication.ROOM.getRef("a"), "x".repeat(3_000_000)).join();
    socket.takeFrame(GatewayFrame.State.class); // Its end gives the subscription an allowance.
    socket.getSkippedFrames().clear();
    node.ask(TestApplication.ROOM.getRef("a"), "y".repeat(3_000_000)).join();
    socket.takeFrame(GatewayFrame.Part.class);
    appendEvent("queued");
    waitUntil(
        () -> gateway.send("GET /metrics", "").body().contains("kinetra_gateway_events_total 1"));

    socket.send(new ClientFrame.Leave());

    socket.takeFrame(GatewayFrame.Goodbye.class);
    assertThat(socket.getSkippedFrames()).noneMatch(GatewayFrame.Event.class::isInstance);
  }

  @Test
  void refusesRequestsWhileItsGoodbyeWaitsForALastUpdate() throws Exception {
    findGatewayChannel().config().setOption(ChannelOption.SO_SNDBUF, 32 << 10);
    gateway.createRoom("a");
    TestBinarySocket observer = TestBinarySocket.open(gateway, "bob", 0);
    for (TestBinarySocket watcher : List.of(socket, observer)) {
      watcher.send(new ClientFrame.Watch(1, "room/a", 0, 0));
      watcher.takeFrame(GatewayFrame.State.class);
    }
    node.tell(TestApplication.ROOM.getRef("a"), ":finishLarge").join();
    observer.takeFrame(GatewayFrame.Detached.class);
    observer.abort();

    socket.send(new ClientFrame.Leave());

    assertThat(socket.call("room/a", "name", "").status()).isEqualTo(Status.UNAVAILABLE);
    socket.expectGoodbye(Status.UNAVAILABLE, GatewayFrame.Action.RECONNECT);
  }

  /** The gateway's channel is unwritable, so it takes no part of the update. */
  @Test
  void sendsItsGoodbyeIfALastUpdateOutlastsTheTimeout() throws Exception {
    Channel channel = findGatewayChannel();
    gateway.createRoom("a");
    TestBinarySocket observer = TestBinarySocket.open(gateway, "bob", 0);
    for (TestBinarySocket watcher : List.of(socket, observer)) {
      watcher.send(new ClientFrame.Watch(1, "room/a", 0, 0));
      watcher.takeFrame(GatewayFrame.State.class);
    }
    channel
        .eventLoop()
        .submit(() -> channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false))
        .get();
    node.tell(TestApplication.ROOM.getRef("a"), ":finishLarge").join();
    observer.takeFrame(GatewayFrame.Detached.class);
    observer.abort();

    socket.send(new ClientFrame.Leave());

    channel.closeFuture().await();
    socket.takeFrame(GatewayFrame.Goodbye.class);
  }

  /** Returns the gateway's end of {@link #socket}, which is its only connection. */
  private Channel findGatewayChannel() throws Exception {
    Object context = gateway;
    for (String name : List.of("gateway", "server", "gateway")) {
      context = readField(context, name);
    }
    Set<?> connections = (Set<?>) readField(context, "connections");
    return (Channel) readField(connections.iterator().next(), "channel");
  }

  private static Object readField(Object owner, String name) throws Exception {
    Field field =
        ReflectionSupport.findFields(
                owner.getClass(),
                candidate -> candidate.getName().equals(name),
                HierarchyTraversalMode.TOP_DOWN)
            .get(0);
    return ReflectionSupport.tryToReadFieldValue(field, owner).get();
  }

  /** {@link TestBinarySocket} checks the length of each message. */
  @Test
  void joinsNoFramesBeyondTheLengthOfAPart() throws Exception {
    String text = "x".repeat(15_000);
    for (int count = 0; count < 4; count++) {
      appendEvent(text);
    }

    subscribeToChat();

    for (int count = 0; count < 4; count++) {
      assertThat(socket.takeFrame(GatewayFrame.Event.class).body()).hasSize(text.length() + 2);
    }
  }
}
