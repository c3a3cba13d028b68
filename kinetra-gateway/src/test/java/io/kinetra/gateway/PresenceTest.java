package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toText;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Outcome;
import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.core.config.Config;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.events.Revocations;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import io.kinetra.store.InMemoryCheckpointStore;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A player on one gateway follows 500 friends, who connect to another. */
@Timeout(60)
class PresenceTest implements GatewayApplication {
  private static final Config CONFIG = Config.DEFAULT.with(GatewayConfig.PRESENCE_INTERVAL, "1s");

  private volatile List<String> friends = createFriends(500);
  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();
  private final EmbeddedCluster cluster = new EmbeddedCluster(3, this);
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder);
  private final TestGateway first = startGateway(0);
  private final TestGateway second = startGateway(1);
  private final TestBinarySocket socket = TestBinarySocket.open(first, "ann", 0);
  private final List<TestBinarySocket> friendSockets = new ArrayList<>();
  private byte[] body = {};

  PresenceTest() throws Exception {}

  private static List<String> createFriends(int count) {
    return IntStream.range(0, count).mapToObj(index -> "friend-" + index).toList();
  }

  private TestGateway startGateway(int node) throws Exception {
    return startGateway(node, CONFIG);
  }

  private TestGateway startGateway(int node, Config config) throws Exception {
    TestGateway gateway =
        new TestGateway(nodes.get(node), Gateway.builder().config(config).addApplication(this));
    waitUntil(() -> gateway.send("GET /health/ready", "").status() == 200);
    return gateway;
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    store.configure(builder);
    Revocations.configure(builder);
    OnlinePlayers.configure(builder);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes.exposePresence(access -> CompletableFuture.completedFuture(friends));
  }

  @AfterEach
  void closeCluster() {
    socket.abort();
    friendSockets.forEach(TestBinarySocket::abort);
    cluster.close();
  }

  private TestBinarySocket openFriend(TestGateway gateway, String player) throws Exception {
    TestBinarySocket friend = TestBinarySocket.open(gateway, player, 0).startPongs();
    friendSockets.add(friend);
    return friend;
  }

  private String takeBody() throws InterruptedException {
    GatewayFrame frame =
        socket.takeFrame(
            next -> next instanceof GatewayFrame.State || next instanceof GatewayFrame.Delta);
    body =
        frame instanceof GatewayFrame.Delta delta
            ? DeltaCodec.apply(body, delta.edits(), Integer.MAX_VALUE)
            : ((GatewayFrame.State) frame).body();
    return toText(body);
  }

  @Test
  void showsTheFriendsThatHaveAConnectionOnAnyGateway() throws Exception {
    socket.send(new ClientFrame.Watch(1, "kinetra.presence/ann", 0, 0));
    assertThat(takeBody()).isEqualTo("{'online':[]}");

    openFriend(second, "stranger");
    openFriend(first, "friend-499");
    TestBinarySocket duplicate = openFriend(second, "friend-499");
    TestWebSocket friend = second.openWebSocket("'player':'friend-7'").startPongs();
    waitUntil(() -> takeBody().equals("{'online':['friend-7','friend-499']}"));

    duplicate.abort();
    friend.abort();
    assertThat(takeBody()).isEqualTo("{'online':['friend-499']}");
  }

  @Test
  void keepsTheFriendsThroughADrainOfTheirActorsAndDropsThoseOfACrashedGateway() throws Exception {
    List<String> names = createFriends(40);
    for (String name : names) {
      openFriend(name.equals("friend-0") ? first : second, name);
    }
    socket.send(new ClientFrame.Watch(1, "kinetra.presence/ann", 0, 0));
    waitUntil(() -> takeBody().equals("{'online':['" + String.join("','", names) + "']}"));

    nodes.get(2).drain().join();
    openFriend(second, "friend-40");
    assertThat(takeBody())
        .isEqualTo("{'online':['" + String.join("','", createFriends(41)) + "']}");

    friendSockets.stream().skip(1).forEach(TestBinarySocket::abort);
    second.close();
    waitUntil(() -> takeBody().equals("{'online':['friend-0']}"));

    reportOnceAsAnotherGateway("friend-41");
    assertThat(takeBody()).isEqualTo("{'online':['friend-0','friend-41']}");
    assertThat(takeBody()).isEqualTo("{'online':['friend-0']}");
  }

  /** The friends cover most presence actors, so some of those survive with the last report. */
  @Test
  void unlistsThePlayersOfAGatewayWhoseNodeHasCrashed() throws Exception {
    List<String> names = createFriends(40);
    for (String name : names) {
      openFriend(name.equals("friend-0") ? first : second, name);
    }
    socket.startPongs().send(new ClientFrame.Watch(1, "kinetra.presence/ann", 0, 0));
    waitUntil(() -> takeBody().equals("{'online':['" + String.join("','", names) + "']}"));

    nodes.get(1).abort();

    waitUntil(() -> takeBody().equals("{'online':['friend-0']}"));
  }

  /** Acts as a gateway that crashes after its first report. */
  private void reportOnceAsAnotherGateway(String player) throws Exception {
    long hash = hashPlayer(player);
    OnlinePlayers.Report report =
        new OnlinePlayers.Report(1, true, new long[] {hash}, new long[0], 8_000_000_000L);
    nodes.get(0).tell(getShard(hash), report).join();
  }

  /** Its players' lifetime is three hours, so only its last report can unlist them. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unlistsThePlayersOfAGatewayThatStops(boolean isDrain) throws Exception {
    TestGateway third = startGateway(2, CONFIG.with(GatewayConfig.PRESENCE_INTERVAL, "1h"));
    TestBinarySocket friend = TestBinarySocket.open(third, "friend-1", 0);
    socket.send(new ClientFrame.Watch(1, "kinetra.presence/ann", 0, 0));
    waitUntil(() -> takeBody().equals("{'online':['friend-1']}"));

    CompletableFuture<?> stop =
        isDrain ? nodes.get(2).drain() : CompletableFuture.runAsync(third::close);
    // A prompt close lets the gateway stop before its next periodic report.
    friend.takeFrame(GatewayFrame.Goodbye.class);
    friend.abort();
    stop.join();

    assertThat(takeBody()).isEqualTo("{'online':[]}");
  }

  /** A slow machine only lengthens the measured time. */
  @Test
  void keepsAStoppingGatewaysPlayerListedForItsReconnect() throws Exception {
    openFriend(second, "friend-2");
    waitUntil(() -> isListed("friend-2"));

    long startNanos = System.nanoTime();
    CompletableFuture<?> stop = CompletableFuture.runAsync(second::close);
    waitUntil(() -> !isListed("friend-2"));

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(750));
    stop.join();
  }

  private boolean isListed(String player) throws Exception {
    long hash = hashPlayer(player);
    Outcome<OnlinePlayers.Players> outcome =
        nodes.get(0).ask(getShard(hash), new OnlinePlayers.Read(true)).join();
    return outcome instanceof Outcome.Ok<OnlinePlayers.Players> ok
        && LongStream.of(ok.value().online()).anyMatch(online -> online == hash);
  }

  private static long hashPlayer(String player) throws Exception {
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(TestBinarySocket.toBytes(player));
    return ByteBuffer.wrap(digest).getLong();
  }

  private static ActorRef<OnlinePlayers.Command, OnlinePlayers.Players> getShard(long hash) {
    return OnlinePlayers.KIND.getRef(Long.toString(hash >>> 59));
  }

  @Test
  void unlistsAPlayerWhileItsConnectionIsSilent() throws Exception {
    TestGateway third = startGateway(2, CONFIG.with(GatewayConfig.IDLE_TIMEOUT, "1h"));
    socket.startPongs().send(new ClientFrame.Watch(1, "kinetra.presence/ann", 0, 0));
    openFriend(third, "friend-0");
    TestBinarySocket friend = openFriend(third, "friend-1");
    waitUntil(() -> takeBody().equals("{'online':['friend-0','friend-1']}"));

    friend.isSilent = true;
    waitUntil(() -> takeBody().equals("{'online':['friend-0']}"));

    friend.isSilent = false;
    waitUntil(() -> takeBody().equals("{'online':['friend-0','friend-1']}"));
  }

  @Test
  void unlistsOnlyTheJsonClientThatAnswersNoPing() throws Exception {
    TestGateway third = startGateway(2, CONFIG.with(GatewayConfig.IDLE_TIMEOUT, "1h"));
    socket.startPongs().send(new ClientFrame.Watch(1, "kinetra.presence/ann", 0, 0));
    third.openWebSocket("'player':'friend-0'").startPongs();
    TestWebSocket friend = third.openWebSocket("'player':'friend-1'").startPongs();
    waitUntil(() -> takeBody().equals("{'online':['friend-0','friend-1']}"));

    friend.send("{'op':'ping','id':9}"); // Its result uses up the demand.

    waitUntil(() -> takeBody().equals("{'online':['friend-0']}"));
  }

  @Test
  void listsTheFriendsAgainAfterARevocationAndContinuesTheSequence() throws Exception {
    openFriend(second, "friend-1");
    openFriend(second, "n\"ew");
    socket.send(new ClientFrame.Watch(1, "kinetra.presence/ann", 1, 70));
    GatewayFrame.State state = socket.takeFrame(GatewayFrame.State.class);
    assertThat(state.sequence()).isEqualTo(71);
    body = state.body();

    friends = List.of("n\"ew");
    nodes
        .get(0)
        .tell(Revocations.REF, new Revocations.RevokeGrant("ann", "kinetra.presence/ann"))
        .join();

    waitUntil(() -> takeBody().equals("{'online':['n\\'ew']}"));
  }

  @Test
  void refusesAnotherPlayersFriendsAndTooManyFriends() throws Exception {
    friends = createFriends(2_001);
    socket.send(
        new ClientFrame.Watch(1, "kinetra.presence/bob", 0, 0),
        new ClientFrame.Watch(2, "kinetra.presence/ann", 0, 0));

    assertThat(socket.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(Status.FORBIDDEN);
    assertThat(socket.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(Status.TOO_LARGE);
  }
}
