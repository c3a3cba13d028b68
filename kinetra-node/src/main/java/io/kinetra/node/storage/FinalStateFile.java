package io.kinetra.node.storage;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.ledger.FinalState;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated states that a stopped node could not write to the store. Each entry is its length
 * (int32), its CRC-32C (int32), a format byte and the components of a {@link FinalState}.
 */
final class FinalStateFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int FORMAT = 1;

  private final Path file;

  /** Whether {@link #read} has left out entries, which {@link #write} must not destroy. */
  private boolean hasUnreadEntries;

  FinalStateFile(Path directory) {
    file = directory.resolve("final_states");
  }

  /** Returns the entries before any damaged one. The actors of the others are refused as lost. */
  List<FinalState> read() {
    List<FinalState> states = new ArrayList<>();
    if (!Files.exists(file)) {
      return states;
    }
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(new FileInputStream(file.toFile())))) {
      for (long remaining = Files.size(file); remaining > 0; ) {
        int length = input.readInt();
        int checksum = input.readInt();
        byte[] entry = input.readNBytes((int) Math.max(0, Math.min(length, remaining)));
        if (entry.length != length || computeChecksum(entry, length) != checksum) {
          throw new IOException("the entry with index=" + states.size() + " is damaged");
        }
        states.add(decodeEntry(new WireReader().wrap(entry)));
        remaining -= 2L * Integer.BYTES + length;
      }
    } catch (IOException | MalformedMessageException e) {
      hasUnreadEntries = true;
      LOGGER.warn("Cannot read all of {}: {}", file, e.toString());
    }
    return states;
  }

  /** Replaces the file, or deletes it if there are no {@code states}. An unread one is renamed. */
  void write(List<FinalState> states) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    if (!states.isEmpty()) {
      writeEntries(temporaryFile, states);
    }
    if (hasUnreadEntries && Files.exists(file)) {
      Files.move(file, file.resolveSibling("final_states.unread"), StandardCopyOption.ATOMIC_MOVE);
    }
    hasUnreadEntries = false;
    if (states.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static void writeEntries(Path temporaryFile, List<FinalState> states) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(PrivateFiles.createFile(temporaryFile)))) {
      WireWriter entry = new WireWriter();
      for (FinalState state : states) {
        state.key().write(entry.clear().writeByte(FORMAT).writeLong(state.clusterId()));
        entry.writeVarLong(state.token()).writeVarLong(state.sequence());
        entry.writeBoolean(state.isProven()).writeBytes(state.state());
        output.writeInt(entry.getLength());
        output.writeInt(computeChecksum(entry.getBuffer(), entry.getLength()));
        output.write(entry.getBuffer(), 0, entry.getLength());
      }
    }
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
  }

  private static FinalState decodeEntry(WireReader entry) {
    int format = entry.readUnsignedByte();
    if (format != FORMAT) {
      throw new MalformedMessageException("format=" + format + " must be " + FORMAT);
    }
    return new FinalState(
        entry.readLong(),
        ActorKey.read(entry),
        entry.readVarLong(),
        entry.readVarLong(),
        entry.readBoolean(),
        entry.readBytes());
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
