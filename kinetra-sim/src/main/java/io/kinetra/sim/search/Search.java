package io.kinetra.sim.search;

import io.kinetra.api.Application;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Explores a range of seeds, one for each thread at a time.
 *
 * @param applications gives each run, on its thread, applications that share no state with others
 * @param maxFailureCount the number of failed seeds after which no further seed is started
 */
public record Search(
    SearchSpace space,
    Supplier<List<Application>> applications,
    int threadCount,
    long maxFailureCount) {
  /** Receives the results; calls come from the worker threads, one at a time. */
  @FunctionalInterface
  public interface Listener {
    /** Reports the last run of a seed, after {@code summary} has counted it. */
    void onSeed(Trial lastTrial, SearchSummary summary);
  }

  /** Explores the seeds from {@code firstSeed} to {@code lastSeed}, both included. */
  public SearchSummary exploreSeeds(long firstSeed, long lastSeed, Listener listener)
      throws InterruptedException {
    SearchSummary summary = new SearchSummary();
    AtomicLong nextOffset = new AtomicLong();
    AtomicBoolean isStopped = new AtomicBoolean();
    Supplier<Boolean> worker =
        () -> {
          for (long offset = nextOffset.getAndIncrement();
              offset <= lastSeed - firstSeed && !isStopped.get();
              offset = nextOffset.getAndIncrement()) {
            synchronized (summary) {
              summary.startSeed(firstSeed + offset);
            }
            List<Trial> trials = SeedExplorer.exploreSeed(space, firstSeed + offset, applications);
            synchronized (summary) {
              summary.addSeed(trials);
              listener.onSeed(trials.get(trials.size() - 1), summary);
              isStopped.compareAndSet(false, summary.getFailureCount() >= maxFailureCount);
            }
          }
          return true;
        };
    try (WorkerPool pool = new WorkerPool(threadCount)) {
      pool.runAll(Collections.nCopies(threadCount, worker));
    } finally {
      isStopped.set(true);
    }
    return summary;
  }
}
