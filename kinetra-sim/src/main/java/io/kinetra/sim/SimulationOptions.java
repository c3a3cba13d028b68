package io.kinetra.sim;

import io.kinetra.api.Application;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How to run a scenario. Only {@code applications} can change the trace.
 *
 * @param threadCount the number of cores to use
 * @param outputDirectory where the trace is stored, or null to hash and check it only
 * @param applications what every node runs beside the workload; with more than one thread, they
 *     must share no mutable state between nodes
 * @param progress receives a line of text every few seconds of wall time
 */
public record SimulationOptions(
    int threadCount,
    @Nullable Path outputDirectory,
    List<Application> applications,
    Consumer<String> progress) {
  private static final int MIN_RESERVING_THREAD_COUNT = 12;

  /** One thread, no stored trace, the workload alone and no progress. */
  public static final SimulationOptions DEFAULT =
      new SimulationOptions(1, null, List.of(), line -> {});

  /** Returns the threads that hash, check and store, which is up to a fifth of the work. */
  int getCheckerThreadCount() {
    return threadCount == 1 ? 1 : Math.max(2, threadCount * 2 / 9);
  }

  /** Returns the threads that run machines. Few threads leave enough idle time for the checkers. */
  int getMachineThreadCount() {
    return threadCount < MIN_RESERVING_THREAD_COUNT
        ? threadCount
        : threadCount - getCheckerThreadCount();
  }

  public SimulationOptions withThreadCount(int count) {
    return new SimulationOptions(count, outputDirectory, applications, progress);
  }

  public SimulationOptions withOutputDirectory(Path directory) {
    return new SimulationOptions(threadCount, directory, applications, progress);
  }
}
