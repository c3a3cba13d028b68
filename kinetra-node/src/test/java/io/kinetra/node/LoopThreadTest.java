package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Channel;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A parallel actor that has been cheap so far blocks the data loop's thread. */
@Timeout(120)
class LoopThreadTest {
  private final Semaphore blocker = new Semaphore(0);
  private final ActorKind<Boolean, Long> serialKind = createKind("serial");
  private final ActorKind<Boolean, Long> parallelKind =
      createKind("parallel").withParallelExecution();

  private ActorKind<Boolean, Long> createKind(String name) {
    return ActorKind.<Boolean, Long>of(
            name,
            Codecs.BOOLEAN,
            Codecs.LONG,
            () ->
                (context, isBlocking, reply) -> {
                  if (isBlocking && Thread.currentThread().getName().equals("kinetra-data")) {
                    blocker.acquireUninterruptibly();
                  }
                  reply.send(Thread.currentThread().getId());
                })
        .withActivationOnDemand();
  }

  private static long getThreadId(KinetraNode node, ActorRef<Boolean, Long> target) {
    Outcome<Long> outcome = node.ask(target, false, Duration.ofSeconds(30)).join();
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<Long>) outcome).value();
  }

  @Test
  void servesOtherActors() throws Exception {
    checkBystander(false);
  }

  @Test
  void keepsTheThreadOfSerialActors() throws Exception {
    checkBystander(true);
  }

  @Test
  void runsSerialAndParallelActorsOnTwoThreadsUnderLoadAndEndsBoth() throws Exception {
    Set<Long> serialIds = new HashSet<>();
    Set<Long> parallelIds = new HashSet<>();
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(1, builder -> builder.addKind(serialKind).addKind(parallelKind))) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      waitUntil(() -> node.ask(serialKind.getRef("a"), false).join() instanceof Outcome.Ok);
      for (int round = 0; round < 2_000; round++) {
        node.tell(parallelKind.getRef("b" + round % 50), false);
        serialIds.add(getThreadId(node, serialKind.getRef("a" + round % 50)));
        node.tell(serialKind.getRef("a" + round % 50), false);
        parallelIds.add(getThreadId(node, parallelKind.getRef("b" + round % 50)));
      }
    }

    assertThat(serialIds).hasSize(1).doesNotContainAnyElementsOf(parallelIds);
    parallelIds.addAll(serialIds);
    waitUntil(
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> parallelIds.contains(thread.getId())));
  }

  @Test
  void letsAnEventSinkUseTheNodesScopeOnEitherThread() throws Exception {
    ActorKind<Boolean, Long> stoppingKind =
        ActorKind.<Boolean, Long>of(
                "stopping",
                Codecs.BOOLEAN,
                Codecs.LONG,
                () -> (context, message, reply) -> context.stop())
            .withActivationOnDemand()
            .withParallelExecution();
    CompletableFuture<ActorSystem> scope = new CompletableFuture<>();
    Semaphore stops = new Semaphore(0);
    EventSink sink =
        new EventSink() {
          @Override
          public void onActor(
              long nowNanos,
              String kindName,
              ActorKey key,
              long token,
              int generation,
              ActorEvent event,
              StopReason reason) {
            if (event == ActorEvent.STOPPED && kindName.equals(stoppingKind.name())) {
              scope.join().schedule(Duration.ZERO, stops::release);
            }
          }
        };
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(1, builder -> builder.addKind(serialKind).addKind(stoppingKind))) {
      KinetraNode node =
          cluster.startAll(builder -> builder.addEventSink(Channel.DATA, sink)).get(0);
      node.execute(scope::complete);
      waitUntil(() -> node.ask(serialKind.getRef("a"), false).join() instanceof Outcome.Ok);

      node.tell(stoppingKind.getRef("b"), false);

      assertThat(stops.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    }
  }

  private void checkBystander(boolean isBystanderSerial) throws Exception {
    ActorRef<Boolean, Long> bystander =
        (isBystanderSerial ? serialKind : parallelKind).getRef("bystander");
    ActorRef<Boolean, Long> slow = parallelKind.getRef("slow");
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(1, builder -> builder.addKind(serialKind).addKind(parallelKind))) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      waitUntil(() -> node.ask(bystander, false).join() instanceof Outcome.Ok);
      long loopThreadId = getThreadId(node, bystander);
      IntStream.range(0, 2_000).forEach(index -> getThreadId(node, slow));

      for (int index = 0; index < 1_000 && !blocker.hasQueuedThreads(); index++) {
        var outcome = node.ask(slow, true, Duration.ofSeconds(30));
        waitUntil(() -> outcome.isDone() || blocker.hasQueuedThreads());
      }

      long threadId = getThreadId(node, bystander);
      if (isBystanderSerial) {
        assertThat(threadId).isEqualTo(loopThreadId);
      }
    } finally {
      blocker.release();
    }
  }
}
