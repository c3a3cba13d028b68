package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.events.Revocations;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A crash of the revocations' host loses a change that a gateway has applied. */
@Timeout(60)
class RevocationRestoreTest implements GatewayApplication {
  private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();
  private volatile boolean isStoreDown;

  private final CheckpointStore store =
      new CheckpointStore() {
        @Override
        public Loaded load(Writer writer) {
          return rows.load(writer);
        }

        @Override
        public boolean save(Write write) {
          if (isStoreDown && write.writer().equals(lastWriter)) {
            throw new IllegalStateException("the store is down");
          }
          if (!isStoreDown) {
            lastWriter = write.writer();
          }
          return rows.save(write);
        }

        @Override
        public List<Boolean> transferAll(List<Transfer> transfers) {
          return rows.transferAll(transfers);
        }

        @Override
        public long getHighestToken() {
          return rows.getHighestToken();
        }
      };

  /** The activation whose writes fail while {@link #isStoreDown}. */
  private volatile CheckpointStore.Writer lastWriter;

  @Override
  public void configure(ApplicationBuilder builder) {
    store.configure(builder);
    Revocations.configure(builder);
  }

  @Override
  public void configureRoutes(Routes routes) {}

  @Test
  void disconnectsAPlayerWhoseBanReturns() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, this)) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      Revocations.Command ban = new Revocations.Disconnect("bob", "cheating", Duration.ofHours(1));
      waitUntil(() -> nodes.get(0).ask(Revocations.REF, ban).join() instanceof Outcome.Ok);
      String host =
          ((Outcome.Ok<Owner>) nodes.get(0).lookup(Revocations.REF).join()).value().host();
      int hostIndex =
          nodes.stream().map(node -> node.getAddress().toString()).toList().indexOf(host);
      KinetraNode node = nodes.get((hostIndex + 1) % 3);
      TestGateway gateway = new TestGateway(node, Gateway.builder().addApplication(this));
      waitUntil(() -> gateway.send("GET /health/ready", "").status() == 200);
      // The answer shows that the gateway's registration is saved.
      assertThat(node.ask(Revocations.REF, ban).join()).isInstanceOf(Outcome.Ok.class);
      Thread.sleep(Revocations.UNSAVED_REGISTRATION_LEASE.toMillis());

      isStoreDown = true;
      var unused = node.ask(Revocations.REF, new Revocations.LiftBan("bob"));
      waitUntil(
          () -> gateway.send("GET /v1/actors/room/a", "", "Kinetra-Player", "bob").status() == 404);
      TestBinarySocket socket = TestBinarySocket.open(gateway, "bob", 0);
      nodes.get(hostIndex).abort();

      socket.expectGoodbye(Status.FORBIDDEN, GatewayFrame.Action.STOP);
    }
  }
}
