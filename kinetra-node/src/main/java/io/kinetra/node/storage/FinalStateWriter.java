package io.kinetra.node.storage;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.node.storage.FinalStateFile.Version;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the final states of all cores at one stop, so that it can fail or be killed at any point.
 *
 * <ol>
 *   <li>The files of earlier stops are truncated after their last entry that is still needed.
 *   <li>All cores' own states are written, and then the copies that they hold for other hosts.
 *   <li>The earlier files are deleted, and the views are written.
 * </ol>
 *
 * <p>The next process reads every whole entry of every file. Only if the disk lacks room for a step
 * do the earlier copies go before they have been written again.
 */
public final class FinalStateWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);

  /** What copies that do not fit leave free, for the small files of the next process. */
  static final long RESERVED_BYTES = 1 << 20;

  /** The operations that depend on free space. */
  interface Disk {
    default OutputStream openForAppend(Path path) throws IOException {
      return new FileOutputStream(path.toFile(), /* append= */ true);
    }

    default long getUsableBytes(Path path) {
      return path.toFile().getUsableSpace();
    }
  }

  /** A file of an earlier stop, with the ends of its last needed entry and own state. */
  private static final class EarlierFile {
    Path path;
    long neededLength;
    long ownLength;

    EarlierFile(Path path) {
      this.path = path;
    }
  }

  private final Disk disk;
  private final List<Target> targets = new ArrayList<>();
  private final List<EarlierFile> earlierFiles = new ArrayList<>();

  /** The own states that the earlier files have. */
  private final Set<Version> storedVersions = new HashSet<>();

  public FinalStateWriter() {
    this(new Disk() {});
  }

  FinalStateWriter(Disk disk) {
    this.disk = disk;
  }

  void add(FinalStateFile files, List<FinalState> entries) {
    targets.add(new Target(files, entries));
  }

  /**
   * Blocks until the disk has all that fits.
   *
   * @throws IOException if a state or copy, or the view that proves them, was not written
   */
  public void write() throws IOException {
    runStep(Target::prepare);
    scanEarlierFiles();
    truncateEarlierFiles(file -> file.neededLength);
    if (lacksRoom(target -> target.ownStates)) {
      truncateEarlierFiles(file -> file.ownLength);
    }
    runStep(Target::writeOwnStates);
    boolean hasOwnStates = targets.stream().allMatch(target -> target.hasOwnStates);
    if (lacksRoom(target -> target.copies)) {
      truncateEarlierFiles(file -> hasOwnStates ? 0 : file.ownLength);
    }
    runStep(Target::writeCopies);
    if (targets.stream().allMatch(Target::hasAllStates)) {
      truncateEarlierFiles(file -> 0);
    }
    runStep(Target::writeView);
    reportResult();
  }

  private interface Step {
    void run(Target target) throws IOException;
  }

  private void runStep(Step step) {
    for (Target target : targets) {
      try {
        step.run(target);
      } catch (IOException e) {
        target.failure = target.failure == null ? e : target.failure;
      }
    }
  }

  private void scanEarlierFiles() {
    List<Path> paths =
        targets.stream().flatMap(target -> target.files.listReplaceableFiles().stream()).toList();
    if (paths.isEmpty()) {
      return;
    }
    Map<ActorKey, List<Remnant>> remnantsByName =
        targets.stream()
            .flatMap(target -> target.entries.stream())
            .filter(FinalState::hasState)
            .map(FinalState::remnant)
            .collect(Collectors.groupingBy(Remnant::key));
    for (Path path : paths) {
      EarlierFile file = new EarlierFile(path);
      try {
        if (!remnantsByName.isEmpty()) {
          scanEarlierFile(file, remnantsByName);
        }
        earlierFiles.add(file);
      } catch (IOException e) {
        LOGGER.warn("Cannot read all of {}, so it stays: {}", path, e.toString());
      }
    }
  }

  /** An activation that has yet to write {@code earlier} to its row has it under its own token. */
  private static boolean isNeeded(Remnant earlier, Map<ActorKey, List<Remnant>> remnantsByName) {
    return remnantsByName.getOrDefault(earlier.key(), List.of()).stream()
        .map(Remnant::record)
        .anyMatch(
            record ->
                record.token() == earlier.record().token()
                    || Arrays.equals(record.state(), earlier.record().state()));
  }

  private void scanEarlierFile(EarlierFile file, Map<ActorKey, List<Remnant>> remnantsByName)
      throws IOException {
    FinalStateFile.scanStates(
        file.path,
        (state, endOffset) -> {
          if (isNeeded(state.remnant(), remnantsByName)) {
            file.neededLength = endOffset;
            if (isOwn(state)) {
              file.ownLength = endOffset;
              storedVersions.add(Version.of(state));
            }
          }
        });
  }

  private void truncateEarlierFiles(ToLongFunction<EarlierFile> getLength) {
    earlierFiles.forEach(file -> truncateFile(file.path, getLength.applyAsLong(file)));
    earlierFiles.removeIf(file -> Files.notExists(file.path));
  }

  /** Deletes the file if {@code length} is 0. */
  private static void truncateFile(Path path, long length) {
    if (length == 0) {
      FinalStateFile.deleteOrLog(path);
    } else if (length < path.toFile().length()) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(length);
      } catch (IOException e) {
        LOGGER.warn("Cannot truncate {} to length={}: {}", path, length, e.toString());
      }
    }
  }

  private boolean lacksRoom(Function<Target, List<FinalState>> getStates) {
    if (earlierFiles.isEmpty()) {
      return false;
    }
    WireWriter buffer = new WireWriter();
    long length =
        targets.stream()
            .flatMap(target -> getStates.apply(target).stream())
            .mapToLong(state -> FinalStateFile.computeEntryLength(state, buffer))
            .sum();
    // The margin covers the rounding to blocks, and the views.
    return length > 0 && disk.getUsableBytes(earlierFiles.get(0).path) < length + RESERVED_BYTES;
  }

  /** A host's state that has lost its proof is doubtful, and not supplementary. */
  private static boolean isOwn(FinalState state) {
    return switch (state.remnant().source()) {
      case PROVEN, HOST -> true;
      case DOUBTFUL -> !state.isSupplementary();
      case KEEPER, TAKER -> false;
    };
  }

  /** A stop without states loses nothing if it cannot write. */
  private void reportResult() throws IOException {
    int stateCount = targets.stream().mapToInt(Target::getStateCount).sum();
    if (stateCount > 0) {
      LOGGER.warn(
          "The checkpoint store may lack {} replicated states and copies. Restart this node with"
              + " its data directory",
          stateCount);
    }
    IOException failure = null;
    for (Target target : targets) {
      if (target.failure != null && target.getStateCount() == 0) {
        LOGGER.warn("Cannot replace {}: {}", target.files.file, target.failure.toString());
      } else if (target.failure != null) {
        failure = new IOException(target.describeFailure(), target.failure);
        LOGGER.error("The node {}", failure.getMessage());
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** The write to one directory. */
  private final class Target {
    final FinalStateFile files;
    final List<FinalState> entries;
    final List<FinalState> ownStates;
    final List<FinalState> copies;
    @Nullable IOException failure;
    boolean hasOwnStates;

    /** Null while the directory may have an earlier view. */
    private @Nullable Path path;

    private int writtenCount;

    Target(FinalStateFile files, List<FinalState> entries) {
      this.files = files;
      this.entries = entries;
      ownStates = selectStates(FinalStateWriter::isOwn);
      copies = selectStates(state -> !isOwn(state));
      copies.sort(Comparator.comparing(FinalState::isSupplementary));
    }

    private List<FinalState> selectStates(Predicate<FinalState> filter) {
      return entries.stream()
          .filter(FinalState::hasState)
          .filter(filter)
          .collect(Collectors.toCollection(ArrayList::new));
    }

    int getStateCount() {
      return ownStates.size() + copies.size();
    }

    boolean hasAllStates() {
      return writtenCount == getStateCount();
    }

    void prepare() throws IOException {
      hasOwnStates = ownStates.isEmpty();
      files.prepareWrite();
      path = files.file;
    }

    /** Release 0.4.0 finds the earlier file until the new one has all own states. */
    void writeOwnStates() throws IOException {
      if (path == null) {
        return;
      }
      Path newPath = Files.exists(files.file) ? files.findUnusedPath() : files.file;
      path = newPath;
      Predicate<FinalState> isStored =
          state -> !storedVersions.isEmpty() && storedVersions.contains(Version.of(state));
      ownStates.sort(
          Comparator.comparing(FinalState::isSupplementary)
              .thenComparing(isStored::test)
              .thenComparing(state -> state.remnant().source(), Comparator.reverseOrder()));
      appendStates(newPath, ownStates, isStored.negate(), 0);
      hasOwnStates = true;
      if (!newPath.equals(files.file)) {
        Path renamed = files.renameFile();
        earlierFiles.stream()
            .filter(file -> file.path.equals(files.file))
            .forEach(file -> file.path = renamed);
        if (!ownStates.isEmpty()) {
          Files.move(newPath, files.file, StandardCopyOption.ATOMIC_MOVE);
        }
        path = files.file;
        files.syncDirectory();
      }
    }

    void writeCopies() throws IOException {
      if (path != null) {
        appendStates(path, copies, state -> true, RESERVED_BYTES);
      }
    }

    void writeView() throws IOException {
      if (failure == null) {
        files.writeView(entries, getStateCount());
        files.syncDirectory();
      }
    }

    /**
     * After a failure, the file ends with its last whole entry that {@code isNew}, and that ends at
     * least {@code reservedBytes} before the failure.
     */
    private void appendStates(
        Path target, List<FinalState> states, Predicate<FinalState> isNew, long reservedBytes)
        throws IOException {
      if (states.isEmpty()) {
        return;
      }
      if (!Files.exists(target)) {
        PrivateFiles.createFile(target).close();
      }
      long startLength = Files.size(target);
      try (OutputStream stream = disk.openForAppend(target)) {
        FinalStateFile.writeStates(stream, states);
      } catch (IOException e) {
        long maxLength = target.toFile().length() - reservedBytes;
        truncateFile(target, countKeptEntries(states, isNew, startLength, maxLength));
        throw e;
      } finally {
        syncFile(target);
      }
      writtenCount += states.size();
    }

    /** Adds them to {@link #writtenCount}, and returns the offset of their end. */
    private long countKeptEntries(
        List<FinalState> states, Predicate<FinalState> isNew, long startLength, long maxLength) {
      WireWriter buffer = new WireWriter();
      long keptLength = startLength;
      int keptCount = 0;
      long length = startLength;
      for (int index = 0; index < states.size() && length < maxLength; index++) {
        length += FinalStateFile.computeEntryLength(states.get(index), buffer);
        if (length <= maxLength && isNew.test(states.get(index))) {
          keptLength = length;
          keptCount = index + 1;
        }
      }
      writtenCount += keptCount;
      return keptLength;
    }

    private void syncFile(Path target) throws IOException {
      if (Files.exists(target)) {
        try (FileOutputStream stream = new FileOutputStream(target.toFile(), /* append= */ true)) {
          stream.getFD().sync();
        }
        files.syncDirectory();
      }
    }

    String describeFailure() {
      return "has written "
          + writtenCount
          + " of its "
          + ownStates.size()
          + " own states and "
          + copies.size()
          + " copies to "
          + files.file
          + (hasOwnStates ? ", including all own states" : "")
          + ", and no final_view: "
          + failure;
    }
  }
}
