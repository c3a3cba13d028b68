package io.kinetra.node.storage;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.node.support.DaemonThreads;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locked directory of one node. It holds {@code lock}, {@code version}, {@code hint}, {@code
 * store_id}, {@code final_states} and {@code final_view}.
 */
public final class DataDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final String VERSION = "3";

  /** The versions differ only in the format of the hint. */
  private static final List<String> READABLE_VERSIONS = List.of("1", "2", VERSION);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Write(byte[] hint, Runnable onSynced) {}

  private final HintFile hintFile;
  private final FinalStateFile finalStateFile;
  private final List<FinalStateFile> adoptedFiles = new ArrayList<>();
  private final Path storeIdFile;
  private final Path versionFile;
  private final DirectoryLock lock;
  private final ScheduledExecutorService writer;
  private final AtomicReference<@Nullable Write> pendingWrite = new AtomicReference<>();

  /** The next attempt after a failed write. Only the writer uses it. */
  private @Nullable Future<?> retry;

  /** Creates or opens {@code path}; fails if another node or format version uses it. */
  public DataDirectory(Path path) throws IOException {
    PrivateFiles.createDirectories(path);
    hintFile = new HintFile(path);
    finalStateFile = new FinalStateFile(path, hintFile);
    storeIdFile = path.resolve("store_id");
    versionFile = path.resolve("version");
    lock = new DirectoryLock(path);
    try {
      checkVersion();
    } catch (IOException e) {
      lock.close();
      throw e;
    }
    writer = Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("hints"));
  }

  /** Returns the other process whose node has locked {@code path}, if there is one. */
  public static Optional<ProcessHandle> findOwner(Path path) throws IOException {
    return DirectoryLock.findOwner(path);
  }

  /** Returns what the stopped node of {@code path} has stored. */
  public static StoredState readState(Path path) {
    return StoredState.decode(new HintFile(path).read());
  }

  private void checkVersion() throws IOException {
    String version = "";
    if (Files.exists(versionFile)) {
      version = PrivateFiles.readText(versionFile).strip();
      if (!READABLE_VERSIONS.contains(version)) {
        throw new IOException(
            versionFile
                + " must contain "
                + String.join(" or ", READABLE_VERSIONS)
                + ", the data directory formats of this build; use an empty directory");
      }
    }
    if (!version.equals(VERSION)) {
      try {
        PrivateFiles.replace(versionFile, (VERSION + "\n").getBytes(StandardCharsets.UTF_8));
      } catch (IOException e) {
        LOGGER.warn(
            "Cannot write {}; the node continues without it: {}", versionFile, e.toString());
      }
    }
  }

  /** Returns the {@link io.kinetra.core.model.NodeIdentity#lockId} of this process. */
  public long getLockId() {
    return lock.getId();
  }

  /** Returns the stored hint, or an empty array if it is missing or damaged. */
  public byte[] readHint() {
    return hintFile.read();
  }

  /**
   * Returns at once, and runs {@code onSynced} on another thread when no earlier hint can reappear.
   * While the disk is slow, a newer call replaces one that is still waiting, with its callback. A
   * failed write is repeated every second, and so may be the callback.
   */
  public void storeHint(byte[] hint, Runnable onSynced) {
    if (pendingWrite.getAndSet(new Write(hint, onSynced)) == null) {
      writer.execute(this::writePendingHint);
    }
  }

  private void writePendingHint() {
    if (retry != null) {
      retry.cancel(false);
    }
    writeUntilStored(Objects.requireNonNull(pendingWrite.getAndSet(null)));
  }

  private void writeUntilStored(Write write) {
    if (hintFile.write(write.hint())) {
      write.onSynced().run();
    }
    if (hintFile.isFailing() && !writer.isShutdown()) {
      retry = writer.schedule(() -> writeUntilStored(write), 1, TimeUnit.SECONDS);
    }
  }

  /**
   * Returns the replicated states that the last drain could not write to the store.
   *
   * @param unusedDirectories those of cores that no longer run, whose states this one adopts
   */
  public List<FinalState> readFinalStates(List<Path> unusedDirectories) {
    List<FinalState> states = finalStateFile.read();
    for (Path directory : unusedDirectories) {
      FinalStateFile file = new FinalStateFile(directory, new HintFile(directory));
      file.read().forEach(state -> states.add(state.withView(null)));
      adoptedFiles.add(file);
    }
    return states;
  }

  /**
   * Lets {@code stateWriter} replace the result of {@link #readFinalStates} with {@code states}.
   */
  public void addFinalStatesTo(FinalStateWriter stateWriter, List<FinalState> states) {
    stateWriter.add(finalStateFile, states);
    adoptedFiles.forEach(file -> stateWriter.add(file, List.of()));
  }

  /** Returns the files that the result of {@link #readFinalStates} has come from, if read whole. */
  public List<Path> listFinalStateFiles() {
    return Stream.concat(Stream.of(finalStateFile), adoptedFiles.stream())
        .flatMap(file -> file.listReplaceableFiles().stream())
        .toList();
  }

  /** Deletes those files, once the store has all that is needed of them. */
  public void deleteFinalStateFiles() {
    listFinalStateFiles().forEach(FinalStateFile::deleteOrLog);
  }

  /** Must precede the first view of this process, with which it can get newer copies. */
  public void discardFinalView() {
    finalStateFile.discardView();
  }

  public Path getStoreIdFile() {
    return storeIdFile;
  }

  /** Returns the id of the cluster's checkpoint store, or 0 if none has been written. */
  public long readStoreId() throws IOException {
    try {
      return Files.exists(storeIdFile)
          ? Long.parseLong(PrivateFiles.readText(storeIdFile).strip())
          : 0;
    } catch (NumberFormatException e) {
      throw new IOException(
          storeIdFile + " must contain the decimal id of the cluster's checkpoint store", e);
    }
  }

  /** Returns at once, and writes {@code storeId} before any later hint, or else when it can. */
  public void writeStoreId(long storeId) {
    writer.execute(() -> tryWriteStoreId(storeId, /* isRetry= */ false));
  }

  private void tryWriteStoreId(long storeId, boolean isRetry) {
    try {
      PrivateFiles.replace(storeIdFile, (storeId + "\n").getBytes(StandardCharsets.UTF_8));
      hintFile.syncDirectory();
    } catch (IOException e) {
      if (!isRetry) {
        LOGGER.warn(
            "Cannot write {}: {}; until it can, a restarted node does not know the cluster's store",
            storeIdFile,
            e.toString());
      }
      if (!writer.isShutdown()) {
        var unused =
            writer.schedule(
                () -> tryWriteStoreId(storeId, /* isRetry= */ true), 1, TimeUnit.SECONDS);
      }
    }
  }

  /**
   * Waits up to two seconds for the last hint, then releases the lock. A process that has had no
   * view leaves the final view as it has found it.
   */
  @Override
  public void close() throws IOException {
    DaemonThreads.shutDown(writer, 2);
    finalStateFile.restoreView();
    lock.close();
  }
}
