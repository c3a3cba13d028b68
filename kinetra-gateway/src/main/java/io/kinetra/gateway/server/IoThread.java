package io.kinetra.gateway.server;

import io.kinetra.api.ActorSystem;
import io.kinetra.node.KinetraNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * One I/O thread. It defers its requests to the data loop and its socket writes until it has
 * handled all ready sockets, so that they share wake-ups and system calls.
 */
final class IoThread implements Executor {
  /** Work for the data loop. */
  interface NodeTask extends Consumer<ActorSystem> {
    /** Runs instead, on the I/O thread, if the data loop's queue is full or it has stopped. */
    default void handleRefusal() {}
  }

  /** The output of one connection. */
  interface Flushable {
    void flushOutput();
  }

  /** Each task may wake the data loop, which on a shared core interrupts this thread. */
  private record Batch(List<NodeTask> tasks) implements NodeTask {
    @Override
    public void accept(ActorSystem system) {
      // The node reports an exception of a task, which must not end the other tasks.
      RuntimeException firstFailure = null;
      for (NodeTask task : tasks) {
        try {
          task.accept(system);
        } catch (RuntimeException e) {
          firstFailure = firstFailure == null ? e : firstFailure;
        }
      }
      if (firstFailure != null) {
        throw firstFailure;
      }
    }

    @Override
    public void handleRefusal() {
      tasks.forEach(NodeTask::handleRefusal);
    }
  }

  private static final int MAX_BATCH_SIZE = 256;

  final FrameBuffers frameBuffers = new FrameBuffers();
  final DelayedTasks delayedTasks = new DelayedTasks(this);
  final WakeUpPolicy wakeUpPolicy;

  private final ScheduledExecutorService eventLoop;
  private final KinetraNode node;

  /** The node's core that sends for this thread's connections, which keeps their order. */
  final int coreIndex;

  private final Deque<NodeTask> nodeTasks = new ArrayDeque<>();
  private final Queue<Flushable> flushes = new ArrayDeque<>();
  private final Runnable deferredWork = this::runDeferredWork;
  private boolean isScheduled;

  IoThread(ScheduledExecutorService eventLoop, KinetraNode node, int coreIndex) {
    this.coreIndex = coreIndex;
    this.eventLoop = eventLoop;
    this.node = node;
    wakeUpPolicy =
        eventLoop instanceof WakeUpPolicy.Owner owner
            ? owner.getWakeUpPolicy()
            : new WakeUpPolicy(/* intervalNanos= */ 0, System.nanoTime());
  }

  /** Runs {@code task} on this thread, unless the gateway has closed. Any thread may call it. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      LoggerFactory.getLogger(IoThread.class).debug("A task arrived after the gateway was closed");
    }
  }

  /** Runs {@code task} on this thread after {@code delayMillis}. */
  void schedule(long delayMillis, Runnable task) {
    // Through the queue, because Netty logs an exception only there.
    var unused = eventLoop.schedule(() -> execute(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  void submitToNode(NodeTask task) {
    nodeTasks.add(task);
    scheduleDeferredWork();
  }

  /** Like {@link #submitToNode}, for tasks whose number the caller bounds. */
  void submitInBatch(NodeTask task) {
    if (nodeTasks.peekLast() instanceof Batch batch && batch.tasks().size() < MAX_BATCH_SIZE) {
      batch.tasks().add(task);
    } else {
      submitToNode(new Batch(new ArrayList<>(List.of(task))));
    }
  }

  void deferFlush(Flushable flush) {
    flushes.add(flush);
    scheduleDeferredWork();
  }

  /**
   * Completes when the node has run what this thread's queued tasks submit; any thread may call it.
   */
  CompletableFuture<Boolean> flushToNode() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    execute(() -> submitToNode(system -> result.complete(true)));
    return result;
  }

  private void scheduleDeferredWork() {
    if (!isScheduled) {
      isScheduled = true;
      execute(deferredWork);
    }
  }

  private void runDeferredWork() {
    isScheduled = false;
    for (NodeTask task = nodeTasks.poll(); task != null; task = nodeTasks.poll()) {
      if (!node.execute(coreIndex, task)) {
        task.handleRefusal();
      }
    }
    for (int count = flushes.size(); count > 0; count--) {
      flushes.remove().flushOutput();
    }
  }
}
