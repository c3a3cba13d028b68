package io.kinetra.store;

import io.kinetra.api.NodeEnvironment;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the one SQLite file of a cluster on loopback.
 *
 * <p>A node's own path lies beside its data directory, so it outlives a cluster that is founded
 * anew. The first node of a cluster publishes its file under the cluster's id, in a link in the
 * machine's temporary directory, and the others' own paths become links to that file. Two existing
 * files are never reconciled: the node refuses, and names both.
 *
 * <p>A node that already has a file also announces it under its address, from its start. All seeds
 * run when a cluster is founded, so a founder without a file takes theirs and creates none.
 */
final class DefaultStoreFile {
  static final String FILE_NAME = "kinetra-checkpoints.db";

  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rw-------");

  private final NodeEnvironment environment;
  private final Path ownPath;
  private final Path linkDirectory;

  /**
   * Adopts a file in {@code workingDirectory} unless the node has one.
   *
   * @throws IllegalArgumentException if the nodes cannot share a file, or there are two
   */
  DefaultStoreFile(NodeEnvironment environment, Path workingDirectory, Path linkDirectory)
      throws IOException {
    this.environment = environment;
    this.linkDirectory = linkDirectory;
    Path workingFile = workingDirectory.resolve(FILE_NAME);
    Path dataDirectory = environment.dataDirectory();
    ownPath =
        dataDirectory == null
            ? workingFile
            : dataDirectory.toAbsolutePath().normalize().resolveSibling(FILE_NAME);
    if (!environment.isLoopback()) {
      Path existing = Files.exists(workingFile) ? workingFile : ownPath;
      throw new IllegalArgumentException(
          "this node's address is beyond loopback, where nodes cannot share the default checkpoint"
              + " store; set "
              + JdbcCheckpointStore.URL_VARIABLE
              + " to a jdbc:postgresql: URL, or, if all nodes are on this machine, to jdbc:sqlite:"
              + (Files.exists(existing) ? existing + ", which holds checkpoints" : "FILE"));
    }
    if (Files.exists(workingFile)) {
      linkOwnPath(workingFile.toRealPath(), "");
      restrictToOwner(workingFile.toRealPath());
    } else if (environment.isFromFirstRelease() && !Files.exists(ownPath)) {
      throw new IllegalArgumentException(
          "release 0.1.0 kept this cluster's checkpoints in its working directory, but there is no "
              + workingFile
              + "; start once from that directory, or create the empty file "
              + ownPath
              + " to begin without them");
    }
  }

  /** Announces this node's existing file, in place of what an earlier process announced. */
  void announceFile() throws IOException {
    for (Path link : listAnnouncements(environment.address())) {
      Files.deleteIfExists(link);
    }
    if (Files.exists(ownPath)) {
      createLink(getAnnouncement(), ownPath.toRealPath());
    }
  }

  void deleteAnnouncement() throws IOException {
    Files.deleteIfExists(getAnnouncement());
  }

  long getClusterId() {
    return environment.clusterId().getAsLong();
  }

  /** Returns the file of an earlier cluster, which a founding on this node would take over. */
  Optional<Path> findEarlierFile() throws IOException {
    if (environment.storeId().getAsLong() != 0) {
      return Optional.empty();
    }
    return Files.exists(ownPath) ? Optional.of(ownPath.toRealPath()) : findSeedFile();
  }

  /** Returns the cluster's file; the node must have joined. */
  Path resolveFile() throws IOException {
    Path link =
        linkDirectory.resolve("kinetra-store-" + HexFormat.of().toHexDigits(getClusterId()));
    if (Files.isSymbolicLink(ownPath) && !Files.exists(ownPath)) {
      throw new IOException(
          ownPath + " links to " + Files.readSymbolicLink(ownPath) + ", which no longer exists");
    }
    Path candidate = Files.exists(ownPath) ? ownPath : findSeedFile().orElse(ownPath);
    createLink(link, candidate);
    if (!isOwnLink(link)) {
      throw new IOException(link + " belongs to another user, whose store this node cannot share");
    }
    if (!Files.exists(link) && Files.exists(candidate) && isOutdated(link)) {
      // Each node of a moved directory does this, so the link is replaced in one step.
      Path replacement = link.resolveSibling(getAnnouncement().getFileName() + ".new");
      Files.move(
          Files.createSymbolicLink(replacement, candidate), link, StandardCopyOption.ATOMIC_MOVE);
    }
    Path clusterPath = Files.readSymbolicLink(link);
    if (environment.storeId().getAsLong() == 0) {
      createPrivateFile(clusterPath);
    }
    Path file = clusterPath.toRealPath();
    linkOwnPath(file, "; if the first is a copy, and no node uses the second, delete " + link);
    return file;
  }

  /** Creates {@code file} unless it exists; SQLite gives its journal files the same mode. */
  static void createPrivateFile(Path file) throws IOException {
    try {
      if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
      }
    } catch (FileAlreadyExistsException e) {
      return;
    }
  }

  /** Release 0.1.0 created the file, and so its journals, readable by everyone. */
  private static void restrictToOwner(Path file) throws IOException {
    for (String suffix : List.of("", "-wal", "-shm")) {
      Path path = Path.of(file + suffix);
      if (Files.exists(path)) {
        Files.setPosixFilePermissions(path, OWNER_ONLY);
      }
    }
  }

  /** Tells a dangling {@code link} from one whose publisher is about to create the file. */
  private boolean isOutdated(Path link) throws IOException {
    return environment.storeId().getAsLong() != 0
        || !Files.exists(Files.readSymbolicLink(link).resolveSibling("."));
  }

  private Optional<Path> findSeedFile() throws IOException {
    for (String seed : environment.seeds()) {
      for (Path link : listAnnouncements(seed)) {
        String pid = link.toString().substring(link.toString().lastIndexOf('-') + 1);
        if (ProcessHandle.of(Long.parseLong(pid)).isPresent() && Files.exists(link)) {
          return Optional.of(link.toRealPath());
        }
      }
    }
    return Optional.empty();
  }

  private Path getAnnouncement() {
    return linkDirectory.resolve(
        getAnnouncementPrefix(environment.address()) + ProcessHandle.current().pid());
  }

  private static String getAnnouncementPrefix(String address) {
    return "kinetra-store-" + address.replaceAll("\\W", "_") + "-";
  }

  private List<Path> listAnnouncements(String address) throws IOException {
    Pattern name = Pattern.compile(getAnnouncementPrefix(address) + "\\d{1,10}");
    List<Path> links = new ArrayList<>();
    try (DirectoryStream<Path> entries =
        Files.newDirectoryStream(
            linkDirectory,
            entry ->
                name.matcher(String.valueOf(entry.getFileName())).matches() && isOwnLink(entry))) {
      entries.forEach(links::add);
    }
    return links;
  }

  private boolean isOwnLink(Path link) throws IOException {
    return Files.getOwner(link, LinkOption.NOFOLLOW_LINKS).equals(getProcessOwner());
  }

  private Object getProcessOwner() throws IOException {
    Path probe = Files.createTempFile(linkDirectory, "kinetra-store-", null);
    try {
      return Files.getOwner(probe);
    } finally {
      Files.delete(probe);
    }
  }

  private void linkOwnPath(Path file, String furtherAdvice) throws IOException {
    Files.createDirectories(Objects.requireNonNull(ownPath.getParent()));
    createLink(ownPath, file);
    if (!Files.exists(ownPath) || !Files.isSameFile(ownPath, file)) {
      throw new IllegalArgumentException(
          "there are two default checkpoint stores, "
              + (Files.exists(ownPath) ? ownPath.toRealPath() : ownPath)
              + " and "
              + file
              + "; remove one, or choose one with "
              + JdbcCheckpointStore.URL_VARIABLE
              + "=jdbc:sqlite:FILE on every node"
              + furtherAdvice);
    }
  }

  private static void createLink(Path link, Path target) throws IOException {
    try {
      Files.createSymbolicLink(link, target);
    } catch (FileAlreadyExistsException e) {
      return; // The caller examines what exists.
    }
  }
}
