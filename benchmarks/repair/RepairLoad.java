import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The node with the property {@code stateCount} hosts that many idle states, and a few small ones.
 * The node with {@code isCaller} changes the small ones 500 times a second, and prints each latency.
 */
public final class RepairLoad implements Application {
  private static final int IDLE_LENGTH = 250_000;
  private static final int LIVE_LENGTH = 100;
  private static final int LIVE_COUNT = 50;
  private static final int CREATOR_COUNT = 4;
  private static final Duration START_DELAY = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration CALL_INTERVAL = Duration.ofMillis(2);
  private static final Codec<Integer> LENGTH_CODEC = Codecs.forType(Integer.class);
  private static final ActorKind<Integer, Integer> KIND =
      DurableKind.of(
              "state",
              Codecs.forType(byte[].class),
              () -> new byte[0],
              LENGTH_CODEC,
              LENGTH_CODEC,
              RandomState::new)
          .withoutIdleTimeout()
          .withReplication()
          .toKind();

  private final int stateCount = Integer.getInteger("stateCount", 0);
  private int nextIndex;
  private int filledCount;

  @Override
  public void configure(ApplicationBuilder builder) {
    JdbcCheckpointStore.openDefault().configure(builder);
    builder.addKind(KIND);
    builder.addStartTask(system -> system.schedule(START_DELAY, () -> startLoad(system)));
  }

  private void startLoad(ActorSystem system) {
    for (int count = 0; stateCount > 0 && count < CREATOR_COUNT; count++) {
      createState(system, nextIndex++);
    }
    if (Boolean.getBoolean("isCaller")) {
      system.schedule(
          START_DELAY,
          () -> system.scheduleAtFixedRate(CALL_INTERVAL, (skipped, lateness) -> callLive(system)));
    }
  }

  private void createState(ActorSystem system, int index) {
    system.create(KIND.getRef("s" + index), Placement.LOCAL, created -> fillState(system, index));
  }

  private void fillState(ActorSystem system, int index) {
    system.ask(
        KIND.getRef("s" + index),
        index < LIVE_COUNT ? LIVE_LENGTH : IDLE_LENGTH,
        outcome -> {
          if (!(outcome instanceof Outcome.Ok)) {
            system.schedule(RETRY_DELAY, () -> createState(system, index));
          } else if (++filledCount == LIVE_COUNT + stateCount) {
            System.out.println("filled");
          } else if (nextIndex < LIVE_COUNT + stateCount) {
            createState(system, nextIndex++);
          }
        });
  }

  private void callLive(ActorSystem system) {
    long startMillis = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    system.ask(
        KIND.getRef("s" + nextIndex++ % LIVE_COUNT),
        LIVE_LENGTH,
        outcome -> {
          long micros = (System.nanoTime() - startNanos) / 1_000;
          System.out.println(
              "call " + startMillis + " " + micros + " " + (outcome instanceof Outcome.Ok));
        });
  }

  private static final class RandomState implements DurableActor<byte[], Integer, Integer> {
    @Override
    public void onMessage(
        DurableContext<byte[], Integer, Integer> context, Integer length, Reply<Integer> reply) {
      byte[] state = new byte[length];
      ThreadLocalRandom.current().nextBytes(state);
      context.replicate(state);
      reply.send(length);
    }
  }
}
