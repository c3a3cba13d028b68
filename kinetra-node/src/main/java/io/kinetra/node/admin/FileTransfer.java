package io.kinetra.node.admin;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.model.NodeAddress;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.slf4j.LoggerFactory;

/** Carries a set of files as the response to an admin command, in the zip format. */
public final class FileTransfer {
  private FileTransfer() {}

  /**
   * Writes {@code files}, named relative to {@code root}; one that has been deleted is left out.
   */
  public static void send(Path root, List<Path> files, OutputStream response) throws IOException {
    ZipOutputStream archive = new ZipOutputStream(response);
    archive.setLevel(Deflater.BEST_SPEED);
    for (Path file : files) {
      try (InputStream input = Files.newInputStream(file)) {
        archive.putNextEntry(new ZipEntry(root.relativize(file).toString()));
        input.transferTo(archive);
      } catch (NoSuchFileException e) {
        LoggerFactory.getLogger(FileTransfer.class)
            .debug("{} was deleted before its transfer", file);
      }
    }
    archive.finish();
    archive.flush();
  }

  /**
   * Runs {@code command} and stores its files in {@code directory}, readable only by their owner.
   *
   * @return the number of files
   */
  public static int fetch(
      AdminClient client, NodeAddress address, String command, String argument, Path directory)
      throws IOException {
    PrivateFiles.createDirectories(directory);
    Path archive = Files.createTempFile(directory, ".transfer", ".zip");
    try {
      try (OutputStream output = Files.newOutputStream(archive)) {
        client.call(address, command, argument, output);
      }
      return extract(archive, directory.toAbsolutePath().normalize());
    } finally {
      Files.delete(archive);
    }
  }

  private static int extract(Path archive, Path directory) throws IOException {
    int fileCount = 0;
    try (ZipInputStream input =
        new ZipInputStream(new BufferedInputStream(Files.newInputStream(archive)))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = directory.resolve(entry.getName()).normalize();
        if (!file.startsWith(directory) || file.equals(directory)) {
          throw new IOException("the response names a file outside " + directory);
        }
        PrivateFiles.createDirectories(Objects.requireNonNull(file.getParent()));
        Files.deleteIfExists(file);
        try (OutputStream output = PrivateFiles.createFile(file)) {
          input.transferTo(output);
        }
        fileCount++;
      }
    }
    return fileCount;
  }
}
