package io.kinetra.recording;

import io.kinetra.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * Adds the files fetched from one node to those of earlier collections, and never loses a byte of
 * those. Segment numbers restart on an empty disk, so a name does not identify a segment.
 */
public final class CollectedFiles {
  /** Fetches a node's files. */
  @FunctionalInterface
  public interface Source {
    void fetchInto(Path directory) throws IOException;
  }

  private CollectedFiles() {}

  /**
   * Stores the files of {@code source} in {@code nodeDirectory}. If that has other content under
   * one of their names, they go to its first subdirectory {@code disk-N} that has not. Further
   * cores keep their subdirectories.
   *
   * @return the number of fetched files
   */
  public static int addFiles(Path nodeDirectory, Source source) throws IOException {
    PrivateFiles.createDirectories(nodeDirectory);
    Path stagingDirectory = Files.createTempDirectory(nodeDirectory, ".staging");
    try {
      source.fetchInto(stagingDirectory);
      int fileCount = moveFiles(stagingDirectory, nodeDirectory);
      for (Path coreDirectory : listEntries(stagingDirectory)) {
        fileCount += moveFiles(coreDirectory, nodeDirectory.resolve(coreDirectory.getFileName()));
      }
      return fileCount;
    } finally {
      deleteTree(stagingDirectory);
    }
  }

  private static int moveFiles(Path stagingDirectory, Path nodeDirectory) throws IOException {
    List<Path> files = listEntries(stagingDirectory).stream().filter(Files::isRegularFile).toList();
    Path directory = nodeDirectory;
    for (int diskNumber = 2; hasConflict(directory, files); diskNumber++) {
      directory = nodeDirectory.resolve("disk-" + diskNumber);
    }
    PrivateFiles.createDirectories(directory);
    for (Path file : files) {
      Path stored = directory.resolve(file.getFileName());
      if (Files.notExists(stored) || Files.size(stored) < Files.size(file)) {
        Files.move(file, stored, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.delete(file);
      }
    }
    return files.size();
  }

  private static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path entry : listEntries(path)) {
        deleteTree(entry);
      }
    }
    Files.delete(path);
  }

  /** A node only appends to its files, so one copy of a file is a prefix of any later copy. */
  private static boolean hasConflict(Path directory, List<Path> files) throws IOException {
    for (Path file : files) {
      Path stored = directory.resolve(file.getFileName());
      long offset = Files.exists(stored) ? Files.mismatch(stored, file) : -1;
      if (offset >= 0 && offset < Math.min(Files.size(stored), Files.size(file))) {
        return true;
      }
    }
    return false;
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
