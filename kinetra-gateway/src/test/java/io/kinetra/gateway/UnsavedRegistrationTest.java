package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.events.Revocations;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A gateway that starts while the store is down serves players only while it reaches the actor. */
@Timeout(60)
class UnsavedRegistrationTest implements CheckpointStore {
  private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();
  private volatile boolean isStoreDown;

  private InMemoryCheckpointStore getRows() {
    if (isStoreDown) {
      throw new IllegalStateException("the store is down");
    }
    return rows;
  }

  @Override
  public Loaded load(Writer writer) {
    return getRows().load(writer);
  }

  @Override
  public boolean save(Write write) {
    return getRows().save(write);
  }

  @Override
  public List<Boolean> transferAll(List<Transfer> transfers) {
    return getRows().transferAll(transfers);
  }

  @Override
  public long getHighestToken() {
    return rows.getHighestToken();
  }

  @Test
  void endsThePlayersConnectionsWhenTheHostOfTheRevocationsCrashes() throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            3,
            builder -> {
              configure(builder);
              Revocations.configure(builder);
            })) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      Revocations.Command first = new Revocations.LiftBan("bob");
      waitUntil(() -> nodes.get(0).ask(Revocations.REF, first).join() instanceof Outcome.Ok);
      String host = ((Outcome.Ok<?>) nodes.get(0).ask(Revocations.REF, first).join()).host();
      int hostIndex =
          nodes.stream().map(node -> node.getAddress().toString()).toList().indexOf(host);
      isStoreDown = true;
      TestGateway gateway = new TestGateway(nodes.get((hostIndex + 1) % 3), Gateway.builder());
      waitUntil(() -> gateway.send("GET /health/ready", "").status() == 200);
      TestBinarySocket socket = TestBinarySocket.open(gateway, "ann", 0);

      nodes.get(hostIndex).abort();

      assertThat(socket.takeFrame(GatewayFrame.Goodbye.class))
          .returns(Status.UNAVAILABLE, GatewayFrame.Goodbye::status)
          .matches(goodbye -> goodbye.message().contains("may lack a ban"));
      isStoreDown = false;
      waitUntil(() -> gateway.send("GET /health/ready", "").status() == 200);
      TestBinarySocket.open(gateway, "ann", 1).abort();
      socket.abort();
    }
  }
}
