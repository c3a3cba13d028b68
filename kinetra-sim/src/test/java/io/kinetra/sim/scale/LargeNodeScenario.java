package io.kinetra.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Takes a node with many actors through each event that concerns all of them, checks that none is
 * lost, and returns the most operations of one call of a data loop for each event.
 */
public final class LargeNodeScenario implements Supplier<Map<String, Long>> {
  private static final int ACTOR_COUNT = 100_000;
  private static final int BATCH_SIZE = 1_000;
  private static final int HOST = 0;
  private static final int SPARE = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ActorKind<Long, Long> kind =
      ActorKind.of("counter", Codecs.LONG, Codecs.LONG, Counter::new);
  private final Map<String, Long> operationCounts = new LinkedHashMap<>();
  private SimulatedCluster cluster;
  private int successCount;
  private int suspensionCount;
  private int resumptionCount;

  private final class Counter implements Actor<Long, Long> {
    private long sum;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long addend, Reply<Long> reply) {
      sum += addend;
      reply.send(sum);
    }

    @Override
    public void onSuspend(ActorContext<Long, Long> context) {
      suspensionCount++;
    }

    @Override
    public void onResume(ActorContext<Long, Long> context) {
      resumptionCount++;
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.LONG, sum);
    }

    @Override
    public void restoreState(byte[] state) {
      sum = Codecs.fromBytes(Codecs.LONG, state);
    }
  }

  @Override
  public Map<String, Long> get() {
    try (SimulatedCluster started =
        SimulatedCluster.builder(1, 3)
            .setSpareNodeCount(1)
            .setConfig("placement.move_rate", "1")
            .addApplication(builder -> builder.addKind(kind))
            .start()) {
      cluster = started;
      OperationCounter.takeMaxCount();
      measure("creation", this::createActors);
      measure("requests", () -> askAll(1));
      measure("join", () -> cluster.restart(SPARE).runFor(Duration.ofSeconds(15)));
      measure("lease lapse", this::pauseOtherNodes);
      measure("eviction", this::evictHost);
      measure("drain", this::drainHost);
      measure("later requests", () -> askAll(2));
      measure("crash", () -> cluster.crash(SPARE).runFor(Duration.ofSeconds(20)));
      measure("full stop", this::stopCluster);
    }
    return operationCounts;
  }

  private void measure(String event, Runnable task) {
    task.run();
    operationCounts.put(event, OperationCounter.takeMaxCount());
  }

  private void createActors() {
    runForAll(
        HOST,
        (system, index) ->
            system.create(
                kind.getRef("c" + index),
                Placement.LOCAL,
                outcome -> successCount += outcome instanceof Outcome.Ok ? 1 : 0));
  }

  private void askAll(long expectedSum) {
    runForAll(
        1,
        (system, index) ->
            system.ask(
                kind.getRef("c" + index),
                1L,
                outcome ->
                    successCount +=
                        outcome instanceof Outcome.Ok<Long> ok && ok.value() == expectedSum
                            ? 1
                            : 0));
  }

  private void runForAll(int node, ObjIntConsumer<ActorSystem> call) {
    successCount = 0;
    while (successCount < ACTOR_COUNT) {
      int start = successCount;
      cluster.execute(
          node,
          system -> {
            for (int index = start; index < start + BATCH_SIZE; index++) {
              call.accept(system, index);
            }
          });
      cluster.runUntil(
          "correct answers from index=" + start, TIMEOUT, () -> successCount == start + BATCH_SIZE);
    }
  }

  private int getHostedCount() {
    return cluster.getProcess(HOST).getDataLoop().getActorCount();
  }

  private int getGeneration() {
    return cluster.getProcess(HOST).getClusterState().generation();
  }

  private void pauseOtherNodes() {
    int generation = getGeneration();
    cluster.pause(1, 2, SPARE);
    cluster.runUntil("all suspended", TIMEOUT, () -> suspensionCount >= getHostedCount());
    cluster.resume(1, 2, SPARE).runFor(Duration.ofSeconds(5));
    assertThat(resumptionCount).isEqualTo(suspensionCount);
    assertThat(getGeneration()).isEqualTo(generation);
  }

  private void evictHost() {
    int generation = getGeneration();
    Cancellable isolation = cluster.isolate(HOST);
    cluster.runFor(Duration.ofSeconds(20));
    isolation.cancel();
    cluster.runUntil("all resumed", TIMEOUT, () -> resumptionCount == suspensionCount);
    assertThat(getGeneration()).isGreaterThan(generation);
  }

  private void drainHost() {
    cluster.leave(HOST).runUntil("the host has left", TIMEOUT, () -> !cluster.isRunning(HOST));
  }

  private void stopCluster() {
    cluster.forceLeave(1, 2);
    cluster.runUntil(
        "all have left", TIMEOUT, () -> !cluster.isRunning(1) && !cluster.isRunning(2));
  }
}
