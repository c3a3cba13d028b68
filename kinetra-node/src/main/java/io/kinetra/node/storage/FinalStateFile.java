package io.kinetra.node.storage;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.ledger.Remnant.LastWrite;
import io.kinetra.core.data.ledger.Remnant.Source;
import io.kinetra.core.data.replica.ReplicaRecord;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated states that a stopped node could not write to the store. Each entry is its length
 * (int32), its CRC-32C (int32), a format byte and the components of a {@link FinalState}. Release
 * 0.4.0 neither writes nor reads those after the state. The file {@code final_view} has one such
 * entry: the format byte, the number and the total length of the states, their {@link FinalView},
 * and the records without a state, which release 0.4.0 would take for empty states. {@link
 * FinalStateWriter} can leave further states in files with a number as their suffix.
 */
final class FinalStateFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int FORMAT = 1;

  /**
   * Marks {@link FinalState#isSupplementary}, with the same layout. These entries come last,
   * because release 0.4.0 reads up to the first one, and then keeps the file as an unread one.
   */
  private static final int SUPPLEMENTARY_FORMAT = 2;

  private static final List<Source> SOURCES = List.of(Source.values());

  private static final Pattern FURTHER_FILE_NAME = Pattern.compile("final_states\\.(unread|\\d+)");
  private static final int HEADER_LENGTH = 2 * Integer.BYTES;

  /** Equal for entries that offer the same state with the same evidence. */
  record Version(ActorKey key, long token, long sequence, Source source) {
    static Version of(FinalState state) {
      Remnant remnant = state.remnant();
      ReplicaRecord record = remnant.record();
      return new Version(remnant.key(), record.token(), record.sequence(), remnant.source());
    }
  }

  /** The only file that release 0.4.0 reads. */
  final Path file;

  private final Path unreadFile;
  private final Path viewFile;
  private final HintFile hintFile;

  /** The files of which {@link #read} has left out entries, and which therefore stay whole. */
  private final Set<Path> incompleteFiles = new HashSet<>();

  /** The content of the view's file, from its deletion until it is void or replaced. */
  private volatile byte @Nullable [] deletedView;

  FinalStateFile(Path directory, HintFile hintFile) {
    this.hintFile = hintFile;
    file = directory.resolve("final_states");
    unreadFile = directory.resolve("final_states.unread");
    viewFile = directory.resolve("final_view");
  }

  /**
   * Returns every entry that can be read, also of a file that an earlier process could not. It
   * deletes the view.
   */
  List<FinalState> read() {
    List<FinalState> states = readEntries(file, FinalStateFile::decodeEntry);
    // Release 0.4.0 may have replaced the states, with shorter entries.
    int count = incompleteFiles.contains(file) ? -1 : states.size();
    List<List<FinalState>> viewEntries =
        readEntries(
            viewFile,
            entry ->
                readFormat(entry) == FORMAT
                        && entry.readVarInt() == count
                        && entry.readLong() == file.toFile().length()
                    ? decodeView(entry)
                    : List.of());
    try {
      if (Files.exists(viewFile)) {
        byte[] content = Files.readAllBytes(viewFile);
        Files.delete(viewFile);
        deletedView = content;
        syncDirectory();
        viewEntries.forEach(stateless -> addView(states, stateless));
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot delete {}, so the node does not use it: {}", viewFile, e.toString());
    }
    addStoreEpoch(file, states);
    for (Path further : listFurtherFiles()) {
      List<FinalState> furtherStates = readEntries(further, FinalStateFile::decodeEntry);
      addStoreEpoch(further, furtherStates);
      Set<Version> versions = states.stream().map(Version::of).collect(Collectors.toSet());
      furtherStates.removeIf(state -> versions.contains(Version.of(state)));
      states.addAll(furtherStates);
    }
    deleteOrLog(getTemporaryFile());
    return states;
  }

  private List<Path> listFurtherFiles() {
    String[] names = Objects.requireNonNull(file.toAbsolutePath().getParent()).toFile().list();
    return Stream.of(names == null ? new String[0] : names)
        .filter(FURTHER_FILE_NAME.asMatchPredicate())
        .sorted()
        .map(file::resolveSibling)
        .toList();
  }

  /** Returns the files of states, except those that {@link #read} could not read whole. */
  List<Path> listReplaceableFiles() {
    return Stream.concat(Stream.of(file), listFurtherFiles().stream())
        .filter(path -> Files.exists(path) && !incompleteFiles.contains(path))
        .toList();
  }

  /** Returns a path that does not exist, and that {@link #read} includes. */
  Path findUnusedPath() {
    for (int number = 1; ; number++) {
      Path path = file.resolveSibling(file.getFileName() + "." + number);
      if (!Files.exists(path)) {
        return path;
      }
    }
  }

  /** Frees the name of {@link #file}, which must exist, and returns the file's new path. */
  Path renameFile() throws IOException {
    boolean isIncomplete = incompleteFiles.contains(file);
    Path target = isIncomplete && !Files.exists(unreadFile) ? unreadFile : findUnusedPath();
    Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
    incompleteFiles.remove(target);
    if (incompleteFiles.remove(file)) {
      incompleteFiles.add(target);
    }
    return target;
  }

  /** Must precede a write of states, which the previous view does not describe. */
  void prepareWrite() throws IOException {
    discardView();
    Files.deleteIfExists(viewFile);
    Files.deleteIfExists(getTemporaryFile());
    incompleteFiles.removeIf(Files::notExists);
  }

  void syncDirectory() throws IOException {
    hintFile.syncDirectory();
  }

  static void deleteOrLog(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete {}: {}", path, e.toString());
    }
  }

  /**
   * Release 0.4.0 does not record the store's epoch at its stop. The hint has it only until this
   * process joins, so a later reader would take an acceptance since then for an earlier one.
   */
  private void addStoreEpoch(Path source, List<FinalState> states) {
    boolean lacksEpoch =
        !states.isEmpty()
            && states.stream()
                .allMatch(state -> state.view() == null && state.store().equals(LastStore.NONE));
    long epochNumber = lacksEpoch ? StoredState.decode(hintFile.read()).storeEpoch().number() : 0;
    if (epochNumber == 0) {
      return;
    }
    // That release may have refused the database.
    LastStore store = new LastStore(epochNumber, /* isRefused= */ true);
    states.replaceAll(
        state ->
            new FinalState(
                state.clusterId(), store, null, state.remnant(), state.isSupplementary(), 0));
    if (incompleteFiles.contains(source)) {
      return;
    }
    Path temporaryFile = getTemporaryFile();
    try {
      Files.deleteIfExists(temporaryFile);
      PrivateFiles.createFile(temporaryFile).close();
      appendEntries(temporaryFile, states, FinalStateFile::encodeEntry);
      Files.move(temporaryFile, source, StandardCopyOption.ATOMIC_MOVE);
      syncDirectory();
    } catch (IOException e) {
      LOGGER.warn("Cannot add the store's epoch to {}: {}", source, e.toString());
    }
  }

  private Path getTemporaryFile() {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /** Returns the result of {@link FinalState#ofView}, and then the records without a state. */
  private static List<FinalState> decodeView(WireReader entry) {
    List<FinalState> stateless = new ArrayList<>(List.of(FinalState.ofView(FinalView.read(entry))));
    while (entry.getRemaining() > 0) {
      stateless.add(decodeEntry(entry));
    }
    return stateless;
  }

  /** {@code stateless} is a result of {@link #decodeView}, or empty if the view is void. */
  private static void addView(List<FinalState> states, List<FinalState> stateless) {
    if (!stateless.isEmpty()) {
      states.addAll(stateless.subList(1, stateless.size()));
      states.replaceAll(state -> state.withView(stateless.get(0).view()));
      if (states.isEmpty()) {
        states.add(stateless.get(0));
      }
    }
  }

  /** Must precede the first copy that this process gets. */
  void discardView() {
    deletedView = null;
  }

  /** Undoes the deletion by {@link #read}, unless the view has been discarded or replaced. */
  void restoreView() {
    byte[] content = deletedView;
    deletedView = null;
    try {
      if (content != null) {
        PrivateFiles.replace(viewFile, content);
        syncDirectory();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot write {} back: {}", viewFile, e.toString());
    }
  }

  private <T> List<T> readEntries(Path source, Function<WireReader, T> decoder) {
    List<T> entries = new ArrayList<>();
    try {
      if (Files.exists(source)) {
        scanEntries(source, decoder, (entry, endOffset) -> entries.add(entry));
      }
    } catch (IOException e) {
      incompleteFiles.add(source);
      LOGGER.warn("Cannot read all of {}: {}", source, e.toString());
    }
    return entries;
  }

  /** Passes each state of {@code source} and the offset of its end to {@code consumer}. */
  static void scanStates(Path source, ObjLongConsumer<FinalState> consumer) throws IOException {
    scanEntries(source, FinalStateFile::decodeEntry, consumer);
  }

  /**
   * Skips a damaged entry by its length, and throws after the last one. A partial last entry, or
   * the zeros that a power failure leaves instead, are the end of an interrupted write.
   */
  private static <T> void scanEntries(
      Path source, Function<WireReader, T> decoder, ObjLongConsumer<T> consumer)
      throws IOException {
    int skippedCount = 0;
    long size = Files.size(source);
    long offset = 0;
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(new FileInputStream(source.toFile())))) {
      while (size - offset >= HEADER_LENGTH) {
        int length = input.readInt();
        int checksum = input.readInt();
        if (length > size - offset - HEADER_LENGTH || (length == 0 && hasOnlyZeros(input))) {
          break;
        } else if (length <= 0) {
          throw new IOException("an entry has the invalid length=" + length);
        }
        offset += HEADER_LENGTH + length;
        Optional<T> entry = tryDecode(input.readNBytes(length), checksum, decoder);
        if (entry.isPresent()) {
          consumer.accept(entry.get(), offset);
        } else {
          skippedCount++;
        }
      }
    }
    if (skippedCount > 0) {
      throw new IOException(skippedCount + " entries are damaged or have a later format");
    } else if (offset < size) {
      LOGGER.warn("{} ends with a partial entry at offset={}", source, offset);
    }
  }

  private static boolean hasOnlyZeros(DataInputStream input) throws IOException {
    int value;
    do {
      value = input.read();
    } while (value == 0);
    return value < 0;
  }

  /** Follows the write of all {@code stateCount} states of {@code entries} to {@link #file}. */
  void writeView(List<FinalState> entries, int stateCount) throws IOException {
    FinalView view = entries.isEmpty() ? null : entries.get(0).view();
    if (view != null && entries.stream().allMatch(state -> state.view() != null)) {
      long length = file.toFile().length();
      PrivateFiles.createFile(viewFile).close();
      appendEntries(
          viewFile,
          List.of(view),
          (value, entry) -> {
            value.write(entry.writeByte(FORMAT).writeVarLong(stateCount).writeLong(length));
            entries.stream()
                .filter(state -> state.hasRecord() && !state.hasState())
                .forEach(state -> encodeEntry(state, entry));
          });
    }
  }

  private static <T> void appendEntries(
      Path target, List<T> values, BiConsumer<T, WireWriter> encoder) throws IOException {
    try (FileOutputStream stream = new FileOutputStream(target.toFile(), /* append= */ true)) {
      writeEntries(stream, values, encoder);
      stream.getFD().sync();
    }
  }

  static void writeStates(OutputStream stream, List<FinalState> states) throws IOException {
    writeEntries(stream, states, FinalStateFile::encodeEntry);
  }

  /** Returns the number of bytes that {@link #writeStates} writes for {@code state}. */
  static int computeEntryLength(FinalState state, WireWriter buffer) {
    encodeEntry(state, buffer.clear());
    return HEADER_LENGTH + buffer.getLength();
  }

  private static <T> void writeEntries(
      OutputStream stream, List<T> values, BiConsumer<T, WireWriter> encoder) throws IOException {
    DataOutputStream output = new DataOutputStream(new BufferedOutputStream(stream, 1 << 16));
    WireWriter entry = new WireWriter();
    for (T value : values) {
      encoder.accept(value, entry.clear());
      output.writeInt(entry.getLength());
      output.writeInt(computeChecksum(entry.getBuffer(), entry.getLength()));
      output.write(entry.getBuffer(), 0, entry.getLength());
    }
    output.flush();
  }

  private static void encodeEntry(FinalState state, WireWriter entry) {
    Remnant remnant = state.remnant();
    ReplicaRecord record = remnant.record();
    entry.writeByte(state.isSupplementary() ? SUPPLEMENTARY_FORMAT : FORMAT);
    remnant.key().write(entry.writeLong(state.clusterId()));
    int tokenOffset = mustOutrankCopies(state) ? 1 : 0;
    entry.writeVarLong(record.token() + tokenOffset).writeVarLong(record.sequence());
    entry.writeBoolean(state.isProven()).writeBytes(record.state());
    LastWrite last = remnant.lastWrite();
    state.store().write(entry.writeBytes(record.metadata()));
    entry.writeByte(SOURCES.indexOf(remnant.source())).writeBoolean(last != null);
    if (last != null) {
      entry.writeInt(last.claimId()).writeVarLong(last.writeNumber()).writeBytes(last.wakeUp());
    }
    entry.writeSignedVarLong(remnant.otherHeirSlot()).writeSignedVarLong(remnant.hostSlot());
    entry.writeVarLong(state.proofIndex()).writeByte(tokenOffset);
  }

  /**
   * Release 0.4.0 ranks final states by token alone, and the holders of a host that no view has as
   * draining give it their copies. No successor has the next token: the host still had the name, so
   * any successor began in a later view.
   */
  private static boolean mustOutrankCopies(FinalState state) {
    FinalView last = state.view();
    if (last == null || state.remnant().source() != Source.HOST || !state.hasState()) {
      return false;
    }
    int slot = last.view().findSlot(last.address());
    return last.view().getWireVersion() < WireVersions.V7
        && slot >= 0
        && !last.view().isDraining(slot);
  }

  private static <T> Optional<T> tryDecode(
      byte[] entry, int checksum, Function<WireReader, T> decoder) {
    WireReader reader = new WireReader().wrap(entry);
    try {
      return computeChecksum(entry, entry.length) == checksum
          ? Optional.of(decoder.apply(reader))
          : Optional.empty();
    } catch (MalformedMessageException e) {
      return Optional.empty();
    }
  }

  private static int readFormat(WireReader entry) {
    int format = entry.readUnsignedByte();
    if (format != FORMAT && format != SUPPLEMENTARY_FORMAT) {
      throw new MalformedMessageException("format=" + format + " must be 1 or 2");
    }
    return format;
  }

  private static FinalState decodeEntry(WireReader entry) {
    boolean isSupplementary = readFormat(entry) == SUPPLEMENTARY_FORMAT;
    long clusterId = entry.readLong();
    ActorKey key = ActorKey.read(entry);
    long token = entry.readVarLong();
    long sequence = entry.readVarLong();
    Source source = entry.readBoolean() ? Source.PROVEN : Source.DOUBTFUL;
    byte[] state = entry.readBytes();
    boolean hasMore = entry.getRemaining() > 0;
    byte[] metadata =
        hasMore ? entry.readBytes() : new CopyHeader(CopyHeader.Use.ASK_STORE, 0).encode();
    LastStore store = hasMore ? LastStore.read(entry) : LastStore.NONE;
    source = hasMore ? entry.readChoice(SOURCES) : source;
    LastWrite last =
        hasMore && entry.readBoolean()
            ? new LastWrite(entry.readInt(), entry.readVarLong(), entry.readBytes())
            : null;
    int otherHeirSlot = hasMore ? (int) entry.readSignedVarLong() : Remnant.NO_SLOT;
    int hostSlot = hasMore ? (int) entry.readSignedVarLong() : Remnant.NO_SLOT;
    int proofIndex = hasMore ? entry.readVarInt() : 0;
    int tokenOffset = hasMore ? entry.readUnsignedByte() : 0;
    ReplicaRecord record = new ReplicaRecord(token - tokenOffset, sequence, metadata, state);
    return new FinalState(
        clusterId,
        store,
        null,
        new Remnant(key, record, source, /* isResumable= */ false, last, otherHeirSlot, hostSlot),
        isSupplementary,
        proofIndex);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
