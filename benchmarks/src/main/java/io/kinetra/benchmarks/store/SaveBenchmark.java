package io.kinetra.benchmarks.store;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.JdbcCheckpointStore;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/**
 * Durable saves per second of three nodes whose actors each save again as soon as a save is
 * durable. Arguments: the JDBC URL of an empty database, and the number of actors.
 */
public final class SaveBenchmark {
  private static final int WARM_UP_MILLIS = 8_000;
  private static final int MEASUREMENT_MILLIS = 10_000;
  private static final LongAdder DURABLE_COUNT = new LongAdder();
  private static final LongAdder FAILED_COUNT = new LongAdder();
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("saver", Codecs.LONG, Codecs.LONG, Saver::new);

  record State(long saveCount, byte[] payload) {}

  private static final class Saver implements Actor<Long, Long> {
    private final byte[] payload = new byte[100];

    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      Checkpoints<State> checkpoints = new Checkpoints<>(context, Codecs.forType(State.class));
      checkpoints.restore(unused -> save(checkpoints, 1));
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {}

    private void save(Checkpoints<State> checkpoints, long saveCount) {
      checkpoints.save(
          new State(saveCount, payload),
          isDurable -> {
            (isDurable ? DURABLE_COUNT : FAILED_COUNT).increment();
            save(checkpoints, saveCount + 1);
          });
    }
  }

  private SaveBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(KIND))) {
      List<KinetraNode> nodes =
          cluster.startAll(
              builder -> builder.addApplication(JdbcCheckpointStore.open(arguments[0])));
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        var unused = nodes.get(0).create(KIND.getRef("saver-" + index));
      }
      Thread.sleep(WARM_UP_MILLIS);
      long startCount = DURABLE_COUNT.sum();
      long startNanos = System.nanoTime();
      Thread.sleep(MEASUREMENT_MILLIS);
      double rate = (DURABLE_COUNT.sum() - startCount) * 1e9 / (System.nanoTime() - startNanos);
      System.out.printf(Locale.ROOT, "%.0f saves/s, %d failed%n", rate, FAILED_COUNT.sum());
    }
  }
}
