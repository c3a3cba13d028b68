package io.kinetra.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class CallbackQueueTest {
  private final List<String> log = new ArrayList<>();

  @Test
  void isFullFromItsLimitUntilItHasEmptied() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    CallbackQueue queue = new CallbackQueue(tasks::add);
    queue.addCallback((int) CallbackQueue.MAX_SIZE, () -> log.add("full=" + queue.isFull()));
    assertThat(queue.isFull()).as("one large body is no backlog").isFalse();
    queue.addCallback((int) CallbackQueue.MAX_SIZE, () -> log.add("full=" + queue.isFull()));
    queue.addCallback(0, () -> log.add("full=" + queue.isFull()));
    queue.scheduleCallbacks();

    tasks.remove().run();
    assertThat(log).containsExactly("full=true", "full=true", "full=false");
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
