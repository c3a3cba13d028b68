package io.kinetra.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class CallbackQueueTest {
  private final List<String> log = new ArrayList<>();

  @Test
  void hasNoCapacityUntilTheBacklogHasShrunk() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    CallbackQueue queue = new CallbackQueue(tasks::add);
    assertThat(queue.getCapacity()).isDone();
    queue.addCallback((int) CallbackQueue.MAX_SIZE, () -> log.add("large"));
    queue.scheduleCallbacks();
    CompletableFuture<Void> capacity = queue.getCapacity();
    assertThat(capacity).isNotDone();

    tasks.remove().run();
    assertThat(capacity).isDone();
    assertThat(log).containsExactly("large");
  }

  @Test
  void keepsTheOrderThroughExceptionsNestedCallsAndARejectingExecutor() {
    CallbackQueue queue =
        new CallbackQueue(
            task -> {
              throw new RejectedExecutionException();
            });
    queue.addCallback(
        0,
        () -> {
          queue.addCallback(0, () -> log.add("third"));
          queue.scheduleCallbacks();
          log.add("first");
          throw new IllegalStateException("a listener's bug");
        });
    queue.addCallback(0, () -> log.add("second"));
    queue.scheduleCallbacks();
    assertThat(log).containsExactly("first", "second", "third");
  }
}
