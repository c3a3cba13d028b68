package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toText;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ApplicationBuilder;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
  private byte[] body = {};

  PresenceTest() throws Exception {}

  private static List<String> createFriends(int count) {
    return IntStream.range(0, count).mapToObj(index -> "friend-" + index).toList();
  }

  private TestGateway startGateway(int node) throws Exception {
    TestGateway gateway =
        new TestGateway(nodes.get(node), Gateway.builder().config(CONFIG).addApplication(this));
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
    cluster.close();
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

    TestBinarySocket.open(second, "stranger", 0);
    TestBinarySocket.open(first, "friend-499", 0);
    TestBinarySocket duplicate = TestBinarySocket.open(second, "friend-499", 0);
    TestWebSocket friend = second.openWebSocket("'player':'friend-7'");
    waitUntil(() -> takeBody().equals("{'online':['friend-7','friend-499']}"));

    duplicate.abort();
    friend.abort();
    assertThat(takeBody()).isEqualTo("{'online':['friend-499']}");
  }

  @Test
  void keepsTheFriendsThroughADrainOfTheirActorsAndDropsThoseOfACrashedGateway() throws Exception {
    List<String> names = createFriends(40);
    for (String name : names) {
      TestBinarySocket.open(name.equals("friend-0") ? first : second, name, 0);
    }
    socket.send(new ClientFrame.Watch(1, "kinetra.presence/ann", 0, 0));
    waitUntil(() -> takeBody().equals("{'online':['" + String.join("','", names) + "']}"));

    nodes.get(2).drain().join();
    TestBinarySocket.open(second, "friend-40", 0);
    assertThat(takeBody())
        .isEqualTo("{'online':['" + String.join("','", createFriends(41)) + "']}");

    second.close(); // Like a crash, this ends its reports before its connections' changes are sent.
    waitUntil(() -> takeBody().equals("{'online':['friend-0']}"));
  }

  @Test
  void listsTheFriendsAgainAfterARevocationAndContinuesTheSequence() throws Exception {
    TestBinarySocket.open(second, "friend-1", 0);
    TestBinarySocket.open(second, "n\"ew", 0);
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
