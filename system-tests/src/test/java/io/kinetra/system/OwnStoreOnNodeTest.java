package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An application's own store, which has an id but no wake-ups, on a real node. */
@Execution(ExecutionMode.CONCURRENT)
class OwnStoreOnNodeTest {
  private static final long STORE_ID = 1L << 40;
  private static final long READ = -1;
  private static final long REMIND = -2;
  private static final long PERSIST_ON_OTHER_THREAD = -3;

  private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();
  private volatile long storeId = STORE_ID;
  private volatile boolean isDown;
  private volatile Throwable otherThreadFailure;

  private final ActorKind<Long, Long> kind =
      DurableKind.<Long, Long, Long>of(
              "wallet", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, () -> this::handleMessage)
          .toKind();

  private final class OwnStore implements CheckpointStore {
    @Override
    public long getStoreId() throws IOException {
      if (isDown) {
        throw new IOException("no such database");
      }
      return storeId;
    }

    @Override
    public Loaded load(Writer writer) {
      return rows.load(writer);
    }

    @Override
    public boolean save(Write write) {
      return rows.save(write);
    }

    @Override
    public List<Boolean> transferAll(List<Transfer> transfers) {
      return rows.transferAll(transfers);
    }
  }

  private void handleMessage(
      DurableContext<Long, Long, Long> context, Long value, Reply<Long> reply) {
    if (value == REMIND) {
      context.setReminder("later", Instant.EPOCH);
    } else if (value == PERSIST_ON_OTHER_THREAD) {
      otherThreadFailure =
          CompletableFuture.supplyAsync(
                  () -> catchThrowable(() -> context.persist(1L)), task -> new Thread(task).start())
              .join();
    } else if (value != READ) {
      context.persist(value);
    }
    reply.send(context.getState());
  }

  private KinetraNode startNode(EmbeddedCluster cluster) throws Exception {
    return cluster.startAll(builder -> builder.addApplication(new OwnStore())).get(0);
  }

  private EmbeddedCluster createCluster() throws Exception {
    return new EmbeddedCluster(1, builder -> builder.addKind(kind));
  }

  private Outcome<Long> ask(KinetraNode node, String name, long value) {
    return node.ask(kind.getRef(name), value).join();
  }

  private void waitUntilAnswered(KinetraNode node, String name, long value) throws Exception {
    waitUntil(() -> ask(node, name, value) instanceof Outcome.Ok);
  }

  @Test
  void isNotReadyUntilTheStoreHasAnswered() throws Exception {
    isDown = true;
    try (EmbeddedCluster cluster = createCluster()) {
      KinetraNode node = cluster.startNode(0, builder -> builder.addApplication(new OwnStore()));
      node.initialize();

      waitUntil(() -> node.findServiceProblems().toString().contains("no such database"));
      assertThat(node.getStatus().isReady()).isFalse();

      isDown = false;
      waitUntil(() -> node.getStatus().isReady());
    }
  }

  @Test
  void waitsForAStoreThatWasReplaced() throws Exception {
    try (EmbeddedCluster cluster = createCluster()) {
      KinetraNode node = startNode(cluster);
      waitUntilAnswered(node, "a", 7);

      storeId = STORE_ID + 1;
      assertThat(ask(node, "b", 1)).isNotInstanceOf(Outcome.Ok.class);
      waitUntil(() -> node.findServiceProblems().toString().contains(Long.toString(storeId)));
      storeId = STORE_ID;

      waitUntil(() -> node.getStatus().isReady());
      waitUntilAnswered(node, "a", 8);
    }
  }

  @Test
  void confirmsNoReminderThatCouldNotWakeItsActor() throws Exception {
    try (EmbeddedCluster cluster = createCluster()) {
      KinetraNode node = startNode(cluster);
      waitUntilAnswered(node, "a", READ);

      assertThat(ask(node, "a", REMIND).toString()).contains("implements takeWakeUps");
    }
  }

  @Test
  void throwsIfAnotherThreadPersists() throws Exception {
    try (EmbeddedCluster cluster = createCluster()) {
      waitUntilAnswered(startNode(cluster), "a", PERSIST_ON_OTHER_THREAD);

      assertThat(otherThreadFailure).isInstanceOf(IllegalStateException.class);
    }
  }
}
