package io.kinetra.config;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Reads and writes small files that only their owner may read. */
public final class PrivateFiles {
  private static final int MAX_TEXT_LENGTH = 1 << 20;

  private PrivateFiles() {}

  /** Creates {@code directory} and its missing parents with mode 0700. */
  public static void createDirectories(Path directory) throws IOException {
    if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } else {
      Files.createDirectories(directory);
    }
  }

  /** Creates {@code file}, which must not exist, with mode 0600 and opens it for writing. */
  public static OutputStream createFile(Path file) throws IOException {
    if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    // A channel's stream costs several times as much until it is compiled.
    return new FileOutputStream(file.toFile());
  }

  /**
   * Replaces {@code path} so that a crash leaves either its old content or {@code content}. An
   * existing file keeps its owner, its group and their permissions, and a symbolic link its target.
   */
  public static void replace(Path path, byte[] content) throws IOException {
    Path file = Files.exists(path) ? path.toRealPath() : path;
    // The JDK creates a temporary file with mode 0600.
    Path temporaryFile =
        Files.createTempFile(file.toAbsolutePath().getParent(), "." + file.getFileName(), ".tmp");
    try {
      try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile())) {
        output.write(content);
        output.getFD().sync();
      }
      copyOwnership(file, temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static void copyOwnership(Path source, Path destination) throws IOException {
    PosixFileAttributeView view =
        Files.getFileAttributeView(destination, PosixFileAttributeView.class);
    if (view != null && Files.exists(source)) {
      PosixFileAttributes expected = Files.readAttributes(source, PosixFileAttributes.class);
      PosixFileAttributes actual = view.readAttributes();
      if (!expected.owner().equals(actual.owner())) {
        view.setOwner(expected.owner());
      }
      if (!expected.group().equals(actual.group())) {
        view.setGroup(expected.group());
      }
      Set<PosixFilePermission> permissions = PosixFilePermissions.fromString("rw-r-----");
      permissions.retainAll(expected.permissions());
      view.setPermissions(permissions);
    }
  }

  /** Returns up to 1 MiB of UTF-8 text without its byte order mark. */
  public static String readText(Path file) throws IOException {
    try (InputStream input = new FileInputStream(file.toFile())) {
      byte[] content = input.readNBytes(MAX_TEXT_LENGTH + 1);
      if (content.length > MAX_TEXT_LENGTH) {
        throw new IOException(file + " exceeds the limit of " + MAX_TEXT_LENGTH + " bytes");
      }
      return new String(content, StandardCharsets.UTF_8).replaceFirst("^\\uFEFF", "");
    }
  }
}
