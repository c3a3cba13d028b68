package io.kinetra.node;

import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.storage.FinalStateWriter;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and deletes the final states of all cores together, because they share a disk, and one
 * core's file can have states that another one hosts.
 */
final class FinalStateManager {
  static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Whether the files of the previous process have been deleted or replaced. */
  private volatile boolean isReplaced;

  static boolean hasFiles(List<CoreRuntime> cores) {
    return streamDirectories(cores)
        .anyMatch(directory -> !directory.listFinalStateFiles().isEmpty());
  }

  private static Stream<DataDirectory> streamDirectories(List<CoreRuntime> cores) {
    return cores.stream().map(core -> core.dataDirectory).filter(Objects::nonNull);
  }

  /** Deletes the files of the previous process, unless a core still needs a state of them. */
  void deleteUsedFiles(List<CoreRuntime> cores) {
    if (!isReplaced && cores.stream().allMatch(FinalStateManager::hasUsedStates)) {
      deleteFiles(cores);
    }
  }

  private static boolean hasUsedStates(CoreRuntime core) {
    return core.data
        .queryFinalStatesUsed()
        .orTimeout(CHECK_INTERVAL_NANOS, TimeUnit.NANOSECONDS)
        .exceptionally(failure -> false)
        .join();
  }

  private synchronized void deleteFiles(List<CoreRuntime> cores) {
    if (!isReplaced) {
      isReplaced = true;
      streamDirectories(cores).forEach(DataDirectory::deleteFinalStateFiles);
    }
  }

  /** Returns the failure of the stop, which is {@code drainFailure} unless the write fails. */
  synchronized @Nullable Throwable write(
      List<CoreRuntime> cores, @Nullable Throwable drainFailure) {
    isReplaced = true;
    FinalStateWriter writer = new FinalStateWriter();
    boolean isAdded = cores.get(0).tryAddFinalStatesTo(writer, /* hasFirstCoreStates= */ false);
    cores.stream().skip(1).forEach(core -> core.tryAddFinalStatesTo(writer, isAdded));
    try {
      writer.write();
      return drainFailure;
    } catch (IOException e) {
      FinalStateWriteException failure = new FinalStateWriteException(e);
      if (drainFailure != null) {
        failure.addSuppressed(drainFailure);
      }
      return failure;
    }
  }
}
