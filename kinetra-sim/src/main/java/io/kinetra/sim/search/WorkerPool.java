package io.kinetra.sim.search;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Runs tasks on daemon threads, and passes the first exception or error on to the caller. */
final class WorkerPool implements AutoCloseable {
  private final ExecutorService executor;

  WorkerPool(int threadCount) {
    executor =
        Executors.newFixedThreadPool(
            threadCount,
            task -> {
              Thread thread = new Thread(task, "search");
              thread.setDaemon(true);
              return thread;
            });
  }

  /** Returns the results in the order of {@code tasks}. */
  <T> List<T> runAll(List<Supplier<T>> tasks) throws InterruptedException {
    CompletionService<T> completions = new ExecutorCompletionService<>(executor);
    List<Future<T>> futures = tasks.stream().map(task -> completions.submit(task::get)).toList();
    try {
      for (int i = 0; i < futures.size(); i++) {
        completions.take().get();
      }
      List<T> results = new ArrayList<>();
      for (Future<T> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
