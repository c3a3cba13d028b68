package io.kinetra.node.memory;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.storage.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The inboxes of one user's nodes. A file's name holds the namespaces, the machine and the address
 * of its node, so two nodes find each other only if an address means the same to both.
 */
final class InboxDirectory {
  private static final long MIN_FREE_BYTES = 16 << 20;
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");

  private final Path directory;
  private final String processNamespace;
  private final String prefix;

  /** Creates the directory in {@code root}; throws unless this user alone has access to it. */
  InboxDirectory(Path root, int machineId) throws IOException {
    Object userId = Files.getAttribute(PROCESS_DIRECTORY, "unix:uid");
    directory = root.resolve("kinetra-" + userId);
    PrivateFiles.createDirectories(directory);
    if (!userId.equals(Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS))
        || !Files.getPosixFilePermissions(directory, LinkOption.NOFOLLOW_LINKS)
            .equals(PosixFilePermissions.fromString("rwx------"))) {
      throw new IOException(directory + " must belong to uid=" + userId + " and have mode 0700");
    }
    processNamespace = readNamespace("pid") + "-";
    prefix = processNamespace + readNamespace("net") + "-" + Integer.toHexString(machineId) + "-";
  }

  private static Object readNamespace(String type) throws IOException {
    return Files.getAttribute(PROCESS_DIRECTORY.resolve("ns").resolve(type), "unix:ino");
  }

  Path getFile(NodeAddress address) {
    return directory.resolve(prefix + address.formatHost() + "-" + address.port());
  }

  /** Returns whether another ring leaves room for the other users of the file system. */
  boolean hasFreeSpace() {
    return directory.toFile().getUsableSpace() > MIN_FREE_BYTES;
  }

  /** Creates the inbox of {@code address}, and removes those that ended processes have left. */
  Inbox createInbox(NodeAddress address) throws IOException {
    Path ownFile = getFile(address);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, processNamespace + "*")) {
      for (Path file : files) {
        removeIfAbandoned(file, /* isReplaced= */ file.equals(ownFile));
      }
    }
    return Inbox.create(ownFile);
  }

  private static void removeIfAbandoned(Path file, boolean isReplaced) throws IOException {
    try (FileChannel channel = Inbox.openChannel(file)) {
      Inbox inbox = Inbox.tryMap(channel);
      if (isReplaced || (inbox != null && ProcessHandle.of(inbox.getProcessId()).isEmpty())) {
        Files.delete(file);
        if (inbox != null) {
          inbox.markClosed();
        }
      }
    } catch (NoSuchFileException expected) {
      // Another node has removed it.
    }
  }
}
