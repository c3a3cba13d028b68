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
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file {@code hint}: a CRC-32C, then the control loop's {@link StoredState}. On a full disk, it
 * is swapped with {@code hint.spare}, whose blocks are overwritten. A file that cannot be replaced
 * is renamed to {@code hint.outdated}, so that a later start does not mistake it for the latest
 * state.
 */
final class HintFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int MAX_LENGTH = 16 << 20;

  /** Writes a new file, and renames it to {@code path}. */
  interface FileReplacer {
    void replace(Path path, byte[] content) throws IOException;
  }

  private final FileReplacer replacer;
  private final Path directory;
  private final Path file;
  private final Path outdatedFile;
  private final Path spareFile;
  private boolean isFailing;

  HintFile(Path directory) {
    this(directory, PrivateFiles::replace);
  }

  HintFile(Path directory, FileReplacer replacer) {
    this.replacer = replacer;
    this.directory = directory;
    file = directory.resolve("hint");
    outdatedFile = directory.resolve("hint.outdated");
    spareFile = directory.resolve("hint.spare");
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
      replace(prependChecksum(hint));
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

  private void replace(byte[] content) throws IOException {
    try {
      replacer.replace(file, content);
    } catch (IOException e) {
      try {
        swapWithSpare(content);
      } catch (IOException | UnsupportedOperationException swapFailure) {
        e.addSuppressed(swapFailure);
        throw e;
      }
    }
    reserveSpare(content.length);
  }

  /** Needs no free block, unless the file system copies on write or the hint has grown a lot. */
  private void swapWithSpare(byte[] content) throws IOException {
    try (FileChannel channel = FileChannel.open(spareFile, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = ByteBuffer.wrap(content);
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
      channel.truncate(content.length).force(true);
    }
    // The link keeps the blocks of the replaced file from other writers.
    Path link = directory.resolve("hint.replaced");
    Files.deleteIfExists(link);
    Files.createLink(link, file);
    Files.move(spareFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory();
    Files.move(link, spareFile, StandardCopyOption.ATOMIC_MOVE);
  }

  private void reserveSpare(int length) {
    try {
      if (!Files.exists(spareFile) || Files.size(spareFile) < length) {
        replacer.replace(spareFile, new byte[2 * length]);
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot write {}: {}", spareFile, e.toString());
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
