package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.IncompleteDrainException;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.InMemoryCheckpointStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node stops while it keeps the last save of an actor that has ended in an outage. */
class RetainedSaveStopTest {
  private final ActorKind<String, Boolean> kind =
      ActorKind.of("note", Codecs.STRING, Codecs.BOOLEAN, Note::new).withActivationOnDemand();
  private volatile boolean isDown;

  private static final class Note implements Actor<String, Boolean> {
    private Checkpoints<String> checkpoints;

    @Override
    public void onStart(ActorContext<String, Boolean> context, StartReason reason) {
      checkpoints = new Checkpoints<>(context, Codecs.STRING);
    }

    @Override
    public void onMessage(
        ActorContext<String, Boolean> context, String message, Reply<Boolean> reply) {
      if (message.equals("stop")) {
        context.stop();
        reply.send(true);
      } else {
        checkpoints.save(message, reply::send);
      }
    }

    @Override
    public boolean isStateDurable() {
      return true;
    }
  }

  private final class FailingStore implements CheckpointStore {
    private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();

    private InMemoryCheckpointStore getRows() throws IOException {
      if (isDown) {
        throw new IOException("the store is down");
      }
      return rows;
    }

    @Override
    public Loaded load(Writer writer) throws IOException {
      return getRows().load(writer);
    }

    @Override
    public boolean save(Write write) throws IOException {
      return getRows().save(write);
    }

    @Override
    public List<Boolean> transferAll(List<Transfer> transfers) throws IOException {
      return getRows().transferAll(transfers);
    }
  }

  private boolean tryAsk(KinetraNode node, String name, String message) {
    return node.ask(kind.getRef(name), message).join() instanceof Outcome.Ok<Boolean> ok
        && ok.value();
  }

  private EmbeddedCluster createCluster(int nodeCount) throws IOException {
    FailingStore store = new FailingStore();
    return new EmbeddedCluster(
        nodeCount,
        builder -> {
          store.configure(builder);
          builder.addKind(kind);
        });
  }

  @Test
  void namesAnImmovableActorWhoseSaveAForcedDrainDrops() throws Exception {
    try (EmbeddedCluster cluster = createCluster(2)) {
      KinetraNode node = cluster.startAll(builder -> builder).get(1);
      for (String name : List.of("idle", "busy")) {
        waitUntil(
            () -> node.create(kind.getRef(name), Placement.LOCAL).join() instanceof Outcome.Ok);
        waitUntil(() -> tryAsk(node, name, "text"));
      }
      isDown = true;
      assertThat(tryAsk(node, "busy", "first")).isFalse();

      assertThatThrownBy(() -> node.forceDrain().join())
          .cause()
          .isInstanceOf(IncompleteDrainException.class)
          .hasMessageContainingAll("note/idle", "may lack its saved state");
    }
  }

  @Test
  void namesTheActorsWhoseRetainedSavesAStopDrops() throws Exception {
    try (EmbeddedCluster cluster = createCluster(1)) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      waitUntil(() -> tryAsk(node, "ended", "text") && tryAsk(node, "running", "text"));
      isDown = true;
      assertThat(tryAsk(node, "running", "first")).isFalse();
      waitUntil(() -> tryAsk(node, "ended", "stop"));
      assertThat(tryAsk(node, "running", "second")).isFalse();

      assertThatThrownBy(() -> node.forceDrain().join())
          .cause()
          .isInstanceOf(IncompleteDrainException.class)
          .hasMessageContainingAll("last saves of 1 actor ", "note/ended");
    }
  }
}
