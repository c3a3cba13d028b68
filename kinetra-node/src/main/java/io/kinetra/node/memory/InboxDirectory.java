package io.kinetra.node.memory;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.model.NodeAddress;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The inboxes of one user's nodes. A file's name holds the namespaces, the machine and the address
 * of its node, so two nodes find each other only if an address means the same to both.
 */
final class InboxDirectory {
  private static final long MIN_FREE_BYTES = 16 << 20;
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");

  private final Path directory;
  private final UserPrincipal user;
  private final String processNamespace;
  private final String prefix;

  /** Creates the directory in {@code root}; throws unless this user alone has access to it. */
  InboxDirectory(Path root, int machineId) throws IOException {
    directory = root.resolve("kinetra-" + Files.getAttribute(PROCESS_DIRECTORY, "unix:uid"));
    user = Files.getOwner(PROCESS_DIRECTORY);
    PrivateFiles.createDirectories(directory);
    openDirectory().close();
    processNamespace = readNamespace("pid") + "-";
    prefix = processNamespace + readNamespace("net") + "-" + Integer.toHexString(machineId) + "-";
  }

  private static Object readNamespace(String type) throws IOException {
    return Files.getAttribute(PROCESS_DIRECTORY.resolve("ns").resolve(type), "unix:ino");
  }

  private Path getFile(NodeAddress address) {
    return directory.resolve(prefix + address.formatHost() + "-" + address.port());
  }

  /** Returns whether another ring leaves room for the other users of the file system. */
  boolean hasFreeSpace() {
    return directory.toFile().getUsableSpace() > MIN_FREE_BYTES;
  }

  /** Creates the inbox of {@code address}, and removes those that ended processes have left. */
  Inbox createInbox(NodeAddress address) throws IOException {
    Path ownName = getFile(address).getFileName();
    // A container restarts in another PID namespace, where process ids say nothing. But this node
    // has bound the address, so its earlier owner in this network namespace has ended.
    String addressSuffix = "-" + ownName.toString().substring(processNamespace.length());
    try (SecureDirectoryStream<Path> files = openDirectory()) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        boolean isReplaced = name.endsWith(addressSuffix);
        if (isReplaced || name.startsWith(processNamespace)) {
          removeIfAbandoned(files, file.getFileName(), isReplaced);
        }
      }
      try (FileChannel channel = openFile(files, ownName, StandardOpenOption.CREATE_NEW)) {
        return Inbox.create(channel);
      }
    }
  }

  FileChannel openInbox(NodeAddress address) throws IOException {
    try (SecureDirectoryStream<Path> files = openDirectory()) {
      return openFile(files, getFile(address).getFileName(), LinkOption.NOFOLLOW_LINKS);
    }
  }

  void deleteInbox(NodeAddress address) {
    try (SecureDirectoryStream<Path> files = openDirectory()) {
      files.deleteFile(getFile(address).getFileName());
    } catch (IOException expected) {
      // The file or the directory has been removed or replaced.
    }
  }

  /** Returns the identity of the file that is now the inbox of {@code address}, or null. */
  @Nullable Object findFileKey(NodeAddress address) {
    try {
      return Files.exists(getFile(address))
          ? Files.getAttribute(getFile(address), "fileKey")
          : null;
    } catch (IOException e) {
      return null;
    }
  }

  /**
   * Throws unless this user alone has access. The directory may have been removed and created by
   * another user since its last use, so files are opened relative to the descriptor that was
   * checked.
   */
  @SuppressWarnings("StreamResourceLeak") // The caller closes it.
  private SecureDirectoryStream<Path> openDirectory() throws IOException {
    DirectoryStream<Path> stream = Files.newDirectoryStream(directory);
    if (stream instanceof SecureDirectoryStream<Path> files && !Files.isSymbolicLink(directory)) {
      PosixFileAttributes attributes =
          files.getFileAttributeView(PosixFileAttributeView.class).readAttributes();
      if (attributes.owner().equals(user)
          && attributes.permissions().equals(PosixFilePermissions.fromString("rwx------"))) {
        return files;
      }
    }
    stream.close();
    throw new IOException(directory + " must belong to user=" + user + " and have mode 0700");
  }

  private static FileChannel openFile(
      SecureDirectoryStream<Path> files, Path name, OpenOption option) throws IOException {
    return (FileChannel)
        files.newByteChannel(
            name,
            Set.of(StandardOpenOption.READ, StandardOpenOption.WRITE, option),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private static void removeIfAbandoned(
      SecureDirectoryStream<Path> files, Path name, boolean isReplaced) throws IOException {
    try (FileChannel channel = openFile(files, name, LinkOption.NOFOLLOW_LINKS);
        Inbox inbox = Inbox.tryMap(channel)) {
      if (isReplaced || (inbox != null && ProcessHandle.of(inbox.getProcessId()).isEmpty())) {
        files.deleteFile(name);
        if (inbox != null) {
          inbox.markClosed();
        }
      }
    } catch (NoSuchFileException expected) {
      // Another node has removed it.
    }
  }
}
