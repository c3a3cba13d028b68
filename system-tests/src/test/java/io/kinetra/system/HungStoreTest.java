package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.placement.PlacementConfig;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Every call of one node to the store hangs, and reaches the database long afterwards. */
class HungStoreTest {
  private static final ActorKind<Long, Long> COUNTER =
      DurableKind.<Long, Long, Long>of(
              "counter",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, amount, reply) -> {
                    if (amount > 0) {
                      context.persist(context.getState() + amount);
                    }
                    reply.send(context.getState());
                    if (amount < 0) {
                      context.stop();
                    }
                  })
          .toKind();

  private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();

  private final class HangingStore implements CheckpointStore {
    final AtomicInteger runningSaveCount = new AtomicInteger();
    volatile CountDownLatch gate = new CountDownLatch(0);

    @Override
    public Loaded load(Writer writer) throws InterruptedException {
      gate.await();
      return rows.load(writer);
    }

    @Override
    public boolean save(Write write) throws InterruptedException {
      runningSaveCount.incrementAndGet();
      gate.await();
      boolean isSaved = rows.save(write);
      runningSaveCount.decrementAndGet();
      return isSaved;
    }

    @Override
    public List<Boolean> transferAll(List<Transfer> transfers) throws InterruptedException {
      gate.await();
      return rows.transferAll(transfers);
    }

    @Override
    public long getHighestToken() throws InterruptedException {
      gate.await();
      return rows.getHighestToken();
    }
  }

  private static Outcome<Long> ask(KinetraNode node, long amount) throws Exception {
    return node.ask(COUNTER.getRef("c"), amount).get(30, TimeUnit.SECONDS);
  }

  private static Outcome.Ok<Long> readCounter(KinetraNode node, long amount) throws Exception {
    waitUntil(() -> ask(node, 0) instanceof Outcome.Ok);
    Outcome<Long> outcome = ask(node, amount);
    return outcome instanceof Outcome.Ok<Long> ok ? ok : readCounter(node, 0);
  }

  @Test
  void writesThroughAnotherMemberAndIgnoresTheLateCall() throws Exception {
    List<HangingStore> stores = List.of(new HangingStore(), new HangingStore(), new HangingStore());
    AtomicInteger index = new AtomicInteger();
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(COUNTER))) {
      List<KinetraNode> nodes =
          cluster.startAll(
              builder ->
                  builder
                      .addApplication(stores.get(index.getAndIncrement()))
                      .config(Config.DEFAULT.with(PlacementConfig.IS_ENABLED, "false")));
      KinetraNode host = nodes.get(2);
      waitUntil(
          () ->
              host.create(COUNTER.getRef("c"), Placement.LOCAL).get(30, TimeUnit.SECONDS)
                  instanceof Outcome.Ok);
      Outcome.Ok<Long> first = readCounter(host, 1);
      HangingStore store = stores.get(2);
      store.gate = new CountDownLatch(1);
      Outcome.Ok<Long> last;
      try {
        assertThat(ask(host, 10)).isInstanceOf(Outcome.Unknown.class);
        last = readCounter(host, 100);
      } finally {
        store.gate.countDown();
      }
      assertThat(last.value()).isEqualTo(first.value() + 110);
      assertThat(last.fencingToken()).isEqualTo(first.fencingToken());

      waitUntil(() -> store.runningSaveCount.get() == 0);
      waitUntil(
          () ->
              ask(host, -1) instanceof Outcome.Ok<Long> ok
                  && ok.fencingToken() != first.fencingToken());
      assertThat(readCounter(host, 0).value()).isEqualTo(last.value());
    }
  }
}
