package io.kinetra.node.storage;

import io.kinetra.node.DaemonThreads;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locked directory of one node. It holds {@code lock}, {@code version} and {@code hint} (a
 * CRC-32C, then the control loop's hint). Safety never depends on its content, so a damaged hint is
 * ignored and a failed write is only logged.
 */
public final class DataDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final String VERSION = "1";
  private static final int MAX_HINT_LENGTH = 16 << 20;

  private final Path hintFile;
  private final FileChannel lockChannel;
  private final ExecutorService writer;
  private final AtomicReference<byte @Nullable []> pendingHint = new AtomicReference<>();
  private boolean isFailing;

  /** Creates or opens {@code path}; fails if another node or format version uses it. */
  public DataDirectory(Path path) throws IOException {
    PrivateFiles.createDirectories(path);
    hintFile = path.resolve("hint");
    lockChannel =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock()) {
        throw new IOException("data directory " + path + " is in use by another node");
      }
      checkVersion(path.resolve("version"));
      writePid();
    } catch (IOException e) {
      lockChannel.close();
      throw e;
    }
    writer = Executors.newSingleThreadExecutor(DaemonThreads.createFactory("hints"));
  }

  private boolean tryLock() throws IOException {
    try {
      return lockChannel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private void writePid() {
    byte[] pid = (ProcessHandle.current().pid() + "\n").getBytes(StandardCharsets.UTF_8);
    try {
      lockChannel.truncate(0).write(ByteBuffer.wrap(pid));
    } catch (IOException e) {
      LOGGER.warn("Cannot write the process id to the lock file: {}", e.toString());
    }
  }

  /** Returns the other process whose node has locked {@code path}, if there is one. */
  public static Optional<ProcessHandle> findOwner(Path path) throws IOException {
    Path lockFile = path.resolve("lock");
    try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
      String pid = channel.tryLock() == null ? PrivateFiles.readText(lockFile).strip() : "";
      return pid.matches("\\d{1,18}") ? ProcessHandle.of(Long.parseLong(pid)) : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** Makes the stopped node of {@code path} forget its cluster. */
  public static void deleteHint(Path path) throws IOException {
    Files.deleteIfExists(path.resolve("hint"));
  }

  private void checkVersion(Path file) throws IOException {
    if (!Files.exists(file)) {
      writeOrLog(file, (VERSION + "\n").getBytes(StandardCharsets.UTF_8));
    } else if (!PrivateFiles.readText(file).strip().equals(VERSION)) {
      throw new IOException(
          file
              + " must contain "
              + VERSION
              + ", the only data directory format of this build; use an empty directory");
    }
  }

  /** Returns the stored hint, or an empty array if it is missing or damaged. */
  public byte[] readHint() {
    try {
      long size = Files.size(hintFile);
      if (size >= Integer.BYTES && size <= MAX_HINT_LENGTH) {
        byte[] content = Files.readAllBytes(hintFile);
        byte[] hint = Arrays.copyOfRange(content, Integer.BYTES, content.length);
        if (Arrays.equals(content, prependChecksum(hint))) {
          return hint;
        }
      }
      LOGGER.warn("Ignoring {}: its checksum does not match", hintFile);
    } catch (NoSuchFileException e) {
      LOGGER.debug("No hint at {}", hintFile);
    } catch (IOException e) {
      LOGGER.warn("Ignoring {}: {}", hintFile, e.toString());
    }
    return new byte[0];
  }

  /** Returns at once. While the disk is slow, a newer hint replaces one that is still waiting. */
  public void storeHint(byte[] hint) {
    if (pendingHint.getAndSet(hint) == null) {
      writer.execute(this::writePendingHint);
    }
  }

  private void writePendingHint() {
    byte[] hint = pendingHint.getAndSet(null);
    if (hint != null) {
      writeOrLog(hintFile, prependChecksum(hint));
    }
  }

  private void writeOrLog(Path file, byte[] content) {
    try {
      PrivateFiles.replace(file, content);
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        LOGGER.warn("Cannot write {}; the node continues without it: {}", file, e.toString());
      }
      isFailing = true;
    }
  }

  private static byte[] prependChecksum(byte[] hint) {
    CRC32C checksum = new CRC32C();
    checksum.update(hint);
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + hint.length);
    return content.putInt((int) checksum.getValue()).put(hint).array();
  }

  /** Waits up to two seconds for the last hint, then releases the lock. */
  @Override
  public void close() throws IOException {
    DaemonThreads.shutDown(writer, 2);
    lockChannel.close();
  }
}
