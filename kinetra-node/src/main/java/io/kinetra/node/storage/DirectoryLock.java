package io.kinetra.node.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.config.PrivateFiles;
import io.kinetra.node.support.ResourceUnavailableException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The exclusive lock on the file {@code lock}, which holds the owner's process id and a nonce. The
 * kernel releases the lock when its process ends, so the next holder of the same file in the same
 * boot has proof of that. {@link #close} erases the nonce, because a process that releases the lock
 * itself may still be running application code.
 */
final class DirectoryLock implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Pattern CONTENT = Pattern.compile("(\\d{1,18})(?: ([0-9a-f]{16}))?\\s*");
  private static final int MAX_CONTENT_LENGTH = 64;

  /** A network file system can release the lock of a process that is only unreachable. */
  private static final Set<String> LOCAL_FILE_SYSTEMS =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  /** Closing any descriptor of a file drops the JDK's lock, so a held file is never opened. */
  private static final Set<Path> HELD_FILES = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;
  private final long id;
  private @Nullable DescriptorLock descriptorLock;

  DirectoryLock(Path directory) throws IOException {
    file = directory.toRealPath().resolve("lock");
    if (!HELD_FILES.add(file)) {
      throw createInUseException(directory);
    }
    try {
      channel = openLocked(directory);
    } catch (IOException | RuntimeException e) {
      HELD_FILES.remove(file);
      throw e;
    }
    id = claimFile();
  }

  /** Returns a hash of the boot, the file and its nonce, or 0 if the lock proves nothing. */
  long getId() {
    return id;
  }

  static Optional<ProcessHandle> findOwner(Path directory) throws IOException {
    try {
      Path file = directory.toRealPath().resolve("lock");
      if (HELD_FILES.contains(file)) {
        return Optional.empty();
      }
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        Matcher content = CONTENT.matcher(channel.tryLock() == null ? readContent(channel) : "");
        return content.matches()
            ? ProcessHandle.of(Long.parseLong(content.group(1)))
            : Optional.empty();
      }
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      try (channel;
          DescriptorLock unused = descriptorLock) {
        channel.truncate(0);
      } finally {
        HELD_FILES.remove(file);
      }
    }
  }

  private FileChannel openLocked(Path directory) throws IOException {
    FileChannel opened =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      descriptorLock = DescriptorLock.tryLock(file);
      if (descriptorLock == null && opened.tryLock() == null) {
        throw createInUseException(directory);
      }
      return opened;
    } catch (IOException | RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  /** Writes this process's id with the nonce of a holder that has ended, or else a new one. */
  private long claimFile() {
    try {
      Matcher previous = CONTENT.matcher(readContent(channel));
      String nonce =
          previous.matches() && previous.group(2) != null
              ? previous.group(2)
              : HexFormat.of().toHexDigits(new SecureRandom().nextLong());
      String content = ProcessHandle.current().pid() + " " + nonce + "\n";
      channel.truncate(0).write(ByteBuffer.wrap(content.getBytes(StandardCharsets.UTF_8)), 0);
      if (descriptorLock == null
          || !Files.isReadable(BOOT_ID_FILE)
          || !LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(file).type())) {
        return 0;
      }
      String fileId =
          Files.getAttribute(file, "unix:dev") + ":" + Files.getAttribute(file, "unix:ino");
      return Hashing.komihash5_0()
          .hashCharsToLong(PrivateFiles.readText(BOOT_ID_FILE) + fileId + " " + nonce);
    } catch (IOException e) {
      LOGGER.warn("Cannot write or identify {}: {}", file, e.toString());
      return 0;
    }
  }

  private static String readContent(FileChannel source) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_CONTENT_LENGTH);
    source.read(buffer, 0);
    return StandardCharsets.UTF_8.decode(buffer.flip()).toString();
  }

  private static IOException createInUseException(Path directory) {
    return new ResourceUnavailableException(
        "data directory " + directory + " is in use by another node", null);
  }
}
