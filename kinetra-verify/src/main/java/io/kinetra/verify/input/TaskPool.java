package io.kinetra.verify.input;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs batches in order on a background thread, and each batch's tasks in parallel. With one thread
 * it runs everything on the caller's.
 */
public final class TaskPool implements AutoCloseable {
  private final @Nullable ForkJoinPool workers;
  private CompletableFuture<?> previousBatch = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> latestBatch = previousBatch;

  public TaskPool(int threadCount) {
    workers = threadCount > 1 ? new ForkJoinPool(threadCount) : null;
  }

  /** Queues a batch, after waiting until at most one other is unfinished. */
  public void submit(Runnable batch) {
    if (workers == null) {
      batch.run();
      return;
    }
    await(previousBatch);
    previousBatch = latestBatch;
    latestBatch = latestBatch.thenRunAsync(batch, workers);
  }

  /** Waits for every batch, and rethrows the failure of any. */
  public void drain() {
    await(latestBatch);
  }

  /** From within a batch, runs {@code task} for each index below {@code taskCount}. */
  public void run(int taskCount, IntConsumer task) {
    IntStream indexes = IntStream.range(0, taskCount);
    // A parallel stream uses the pool of the thread that starts it.
    (workers == null ? indexes : indexes.parallel()).forEach(task);
  }

  /** From within a batch, runs independent tasks. */
  public void runAll(Runnable... tasks) {
    run(tasks.length, index -> tasks[index].run());
  }

  @Override
  public void close() {
    latestBatch.exceptionally(failure -> null).join();
    if (workers != null) {
      workers.shutdown();
    }
  }

  private static void await(CompletableFuture<?> batch) {
    try {
      batch.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
