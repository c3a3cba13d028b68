package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One handler interrupts a batch of requests whose idle actors run without being queued. */
@Timeout(120)
class DirectTurnTest {
  private static final int REQUEST_COUNT = 40;
  private static final int INTERRUPTING_INDEX = 20;
  private static final int WARM_UP_INDEX = -1;

  /** On so coarse a clock, an interpreted handler counts as fast. */
  private static final long CLOCK_STEP_NANOS = 20_000_000;

  private static final Codec<Integer> INDEX_CODEC =
      Codecs.of((index, writer) -> writer.writeInt(index), reader -> reader.readInt());

  private final AtomicInteger outcomeCount = new AtomicInteger();
  private final AtomicLong clockOffsetNanos = new AtomicLong(CLOCK_STEP_NANOS - System.nanoTime());
  private final List<Integer> handledIndexes = new CopyOnWriteArrayList<>();
  private final List<Integer> answeredIndexes = new CopyOnWriteArrayList<>();
  private final Semaphore suspensions = new Semaphore(0);
  private final Semaphore blocker = new Semaphore(0);
  private final ActorKind<Integer, Integer> kind =
      ActorKind.of("echo", INDEX_CODEC, INDEX_CODEC, EchoActor::new)
          .withActivationOnDemand()
          .withParallelExecution();
  private EmbeddedCluster cluster;
  private KinetraNode node;
  private volatile Runnable interruption = () -> {};

  private final class EchoActor implements Actor<Integer, Integer> {
    @Override
    public void onMessage(
        ActorContext<Integer, Integer> context, Integer index, Reply<Integer> reply) {
      if (index != WARM_UP_INDEX) {
        handledIndexes.add(index);
      }
      if (index == INTERRUPTING_INDEX) {
        interruption.run();
      }
      reply.send(index);
    }

    @Override
    public void onSuspend(ActorContext<Integer, Integer> context) {
      suspensions.release();
    }
  }

  @BeforeEach
  void startIdleActors() throws Exception {
    cluster = new EmbeddedCluster(1, builder -> builder.addKind(kind));
    node = cluster.startAll(builder -> builder.clock(this::readClock)).get(0);
    for (int index = 0; index < 10 * REQUEST_COUNT; index++) {
      var target = kind.getRef("name-" + index % REQUEST_COUNT);
      waitUntil(() -> node.ask(target, WARM_UP_INDEX).join() instanceof Outcome.Ok);
    }
  }

  @AfterEach
  void closeCluster() {
    blocker.release();
    cluster.close();
  }

  @Test
  void answersTheOtherRequestsOnceWhileAHandlerKeepsTheLoopsThread() throws Exception {
    interruption = () -> blocker.acquireUninterruptibly();

    sendBatch(REQUEST_COUNT);
    waitUntil(() -> answeredIndexes.size() == REQUEST_COUNT - 1);
    assertThat(answeredIndexes).doesNotContain(INTERRUPTING_INDEX);
    blocker.release();
    waitUntil(() -> answeredIndexes.size() == REQUEST_COUNT);

    assertThat(handledIndexes).containsExactlyInAnyOrderElementsOf(listIndexes(REQUEST_COUNT));
    assertThat(answeredIndexes).containsExactlyInAnyOrderElementsOf(listIndexes(REQUEST_COUNT));
  }

  @Test
  void keepsTheOrderOfOneActorsRequestsAcrossASlowTurn() throws Exception {
    interruption = () -> clockOffsetNanos.addAndGet(CLOCK_STEP_NANOS);

    sendBatch(1);
    waitUntil(() -> answeredIndexes.size() == REQUEST_COUNT);

    assertThat(handledIndexes).isEqualTo(listIndexes(REQUEST_COUNT));
    assertThat(answeredIndexes).isEqualTo(listIndexes(REQUEST_COUNT));
  }

  @Test
  void runsNoFurtherHandlerAndSendsNoReplyOfTheTurnInWhichTheLeaseExpires() throws Exception {
    interruption = () -> clockOffsetNanos.addAndGet(TimeUnit.SECONDS.toNanos(12));

    sendBatch(1);
    assertThat(suspensions.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    waitUntil(() -> outcomeCount.get() == REQUEST_COUNT);

    assertThat(handledIndexes).isEqualTo(listIndexes(INTERRUPTING_INDEX + 1));
    assertThat(answeredIndexes).allMatch(index -> index < INTERRUPTING_INDEX);
  }

  private long readClock() {
    return (System.nanoTime() + clockOffsetNanos.get()) / CLOCK_STEP_NANOS * CLOCK_STEP_NANOS;
  }

  /** The requests of a callback form one batch. */
  private void sendBatch(int nameCount) {
    node.execute(
        system ->
            system.schedule(
                Duration.ZERO,
                () -> {
                  for (int index = 0; index < REQUEST_COUNT; index++) {
                    system.ask(
                        kind.getRef("name-" + index % nameCount),
                        index,
                        Duration.ofSeconds(10),
                        outcome -> {
                          if (outcome instanceof Outcome.Ok<Integer> ok) {
                            answeredIndexes.add(ok.value());
                          }
                          outcomeCount.incrementAndGet();
                        });
                  }
                }));
  }

  private static List<Integer> listIndexes(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
