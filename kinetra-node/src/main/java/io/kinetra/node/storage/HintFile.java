package io.kinetra.node.storage;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.control.recovery.StoredState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file {@code hint}: a CRC-32C, then the control loop's {@link StoredState}. A file that cannot
 * be replaced, as on a full disk, is renamed to {@code hint.outdated}, so that a later start does
 * not mistake it for the latest state.
 */
final class HintFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int MAX_LENGTH = 16 << 20;

  private final Path directory;
  private final Path file;
  private final Path outdatedFile;
  private boolean isFailing;

  HintFile(Path directory) {
    this.directory = directory;
    file = directory.resolve("hint");
    outdatedFile = directory.resolve("hint.outdated");
  }

  /** Returns the stored hint, or an empty array if it is missing or damaged. */
  byte[] read() {
    return !Files.exists(file) && Files.exists(outdatedFile)
        ? StoredState.decode(readChecked(outdatedFile)).withoutIdentity().encode()
        : readChecked(file);
  }

  /** Writes and syncs {@code hint}; returns whether no earlier hint can be read as current. */
  boolean write(byte[] hint) {
    try {
      PrivateFiles.replace(file, prependChecksum(hint));
      Files.deleteIfExists(outdatedFile);
      syncDirectory();
      isFailing = false;
      return true;
    } catch (IOException e) {
      boolean isInvalidated = tryInvalidate();
      if (!isFailing) {
        LOGGER.warn(
            "Cannot write {}: {}; until it can, {}",
            file,
            e.toString(),
            isInvalidated
                ? "a restart of the cluster needs `kinetra cluster recover`"
                : "this node does not vote for new members");
      }
      isFailing = true;
      return isInvalidated;
    }
  }

  /** Returns whether the last {@link #write} has not stored its hint. */
  boolean isFailing() {
    return isFailing;
  }

  private boolean tryInvalidate() {
    try {
      if (Files.isRegularFile(file)) {
        Files.move(file, outdatedFile, StandardCopyOption.ATOMIC_MOVE);
      }
      syncDirectory();
      return true;
    } catch (NoSuchFileException e) {
      // The directory was deleted, and the hint with it.
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Makes a rename durable. Only POSIX systems can open a directory. */
  void syncDirectory() throws IOException {
    if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    }
  }

  private static byte[] readChecked(Path path) {
    try {
      long size = Files.size(path);
      if (size >= Integer.BYTES && size <= MAX_LENGTH) {
        byte[] content = Files.readAllBytes(path);
        byte[] hint = Arrays.copyOfRange(content, Integer.BYTES, content.length);
        if (Arrays.equals(content, prependChecksum(hint))) {
          return hint;
        }
      }
      LOGGER.warn("Ignoring {}: its checksum does not match", path);
    } catch (NoSuchFileException e) {
      LOGGER.debug("No hint at {}", path);
    } catch (IOException e) {
      LOGGER.warn("Ignoring {}: {}", path, e.toString());
    }
    return new byte[0];
  }

  private static byte[] prependChecksum(byte[] hint) {
    CRC32C checksum = new CRC32C();
    checksum.update(hint);
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + hint.length);
    return content.putInt((int) checksum.getValue()).put(hint).array();
  }
}
