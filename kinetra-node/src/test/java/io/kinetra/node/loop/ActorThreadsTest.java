package io.kinetra.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.DirectPort;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.support.DaemonThreads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Supervises one turn of a serial kind, with checks at chosen points instead of a timer. */
@Timeout(60)
class ActorThreadsTest implements ActorThreads.Listener, DirectPort {
  private static final int TIMEOUT_CHECK_COUNT = 41;

  record Identity(ActorKey getKey, long getFencingToken) implements ActivationRecord {}

  private final ActorThreads threads =
      new ActorThreads(
          Config.DEFAULT,
          () -> 0,
          () -> 0,
          ActivationObserver.Factory.NONE,
          new CoreGroup(1, ForkJoinPool.commonPool()),
          this);
  private final CompletableFuture<Throwable> evidence = new CompletableFuture<>();
  private final AtomicInteger reportCount = new AtomicInteger();
  private Runnable firstLoopAccess;

  /**
   * Starts a handler that calls {@code tell} twice, and makes two checks when its thread waits or
   * ends.
   */
  private void runTurn() throws Exception {
    ActorKind<Long, Long> kind =
        ActorKind.of(
            "serial",
            Codecs.LONG,
            Codecs.LONG,
            () ->
                (context, message, reply) -> {
                  context.tell(context.getSelf(), message);
                  context.tell(context.getSelf(), message);
                });
    ActorExecutor executor =
        new ActorExecutor(
            new ExecutorEnvironment(
                "host:1",
                1,
                1_024,
                1_024,
                8_192,
                7,
                threads,
                threads.getObservers(),
                threads,
                true),
            this);
    Turn turn = new Turn(Long.MAX_VALUE);
    turn.setActivation(new Activation<>(kind, new Identity(kind.getRef("one").key(), 1), executor));
    turn.setNodeState(1, Long.MAX_VALUE, false, 0);
    turn.maxExcusedNanos = TimeUnit.SECONDS.toNanos(3);
    turn.addInput(new Input.Start(StartReason.CREATED, null, null));
    turn.addInput(new Input.Message(Codecs.toBytes(Codecs.LONG, 1L), false));
    Thread thread =
        DaemonThreads.createFactory("test")
            .newThread(
                () -> {
                  threads.adoptLoop();
                  catchThrowable(() -> threads.runInline(executor, turn, 0));
                });
    thread.start();
    EmbeddedCluster.waitUntil(
        () -> !thread.isAlive() || thread.getState() == Thread.State.TIMED_WAITING);
    threads.checkProgress();
    threads.checkProgress();
    thread.join();
  }

  @Test
  void timesOutAHandlerThatEveryCheckFindsInsideTheLoop() throws Exception {
    firstLoopAccess =
        () -> IntStream.range(0, TIMEOUT_CHECK_COUNT).forEach(index -> threads.checkProgress());

    runTurn();

    assertThat(evidence.getNow(null)).hasMessageContaining("actor.handler_timeout=5000ms");
    assertThat(reportCount).hasValue(3);
  }

  @Test
  void givesUpATurnThatFailedInsideTheLoop() throws Exception {
    firstLoopAccess =
        () -> {
          throw new StackOverflowError();
        };

    runTurn();

    assertThat(evidence.getNow(null)).hasMessageContaining("serial/one exhausted the stack");
  }

  @Override
  public boolean releaseNow(ActivationRecord source, Output output) {
    threads.beginLoopAccess();
    Runnable access = firstLoopAccess;
    firstLoopAccess = () -> {};
    access.run();
    threads.endLoopAccess();
    return true;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public long getClusterId() {
    return 1;
  }

  @Override
  public long getWallOffsetNanos() {
    return 0;
  }

  @Override
  public void onExcusedInterval() {
    reportCount.incrementAndGet();
  }

  @Override
  public void onStuckTurn(Turn turn, Throwable failure) {
    evidence.complete(failure);
  }

  @Override
  public void onTurnsCompleted() {}

  @Override
  public void onTakeover() {}

  @Override
  public void onSuspicion(ActorKey key, boolean isSuspected) {}

  @Override
  public void onFatalFailure(Throwable failure, boolean needsNotice) {}
}
