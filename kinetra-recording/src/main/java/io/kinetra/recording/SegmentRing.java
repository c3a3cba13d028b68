package io.kinetra.recording;

import io.kinetra.config.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of one ring in one directory, numbered consecutively across restarts. Only the
 * writer thread uses an instance.
 */
final class SegmentRing {
  /** A segment ends early at this share of the ring, so deleting one loses little history. */
  private static final int MIN_SEGMENT_COUNT = 8;

  private static final int NUMBER_LENGTH = 10;
  private static final int MAX_FRAME_OVERHEAD = 64;

  private final Path directory;
  private final Ring ring;
  private final long maxSizeBytes;
  private @Nullable Path file;
  private @Nullable BlockSink writer;

  /** An upper bound on the size of {@link #file}, which saves a system call for most blocks. */
  private long sizeBoundBytes;

  SegmentRing(Path directory, Ring ring, long maxSizeBytes) {
    this.directory = directory;
    this.ring = ring;
    this.maxSizeBytes = maxSizeBytes;
  }

  /** Returns the segment files of {@code ring}, oldest first. */
  static List<Path> listSegments(Path directory, Ring ring) throws IOException {
    String pattern = "\\d{" + NUMBER_LENGTH + "}" + ring.suffix;
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(path -> path.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }

  /** Closes the current segment, deletes the oldest ones to make room and opens a new one. */
  void startSegment(SegmentHeader header) throws IOException {
    closeSegment();
    PrivateFiles.createDirectories(directory);
    List<Path> segments = listSegments(directory, ring);
    long number =
        segments.isEmpty()
            ? 0
            : Long.parseLong(
                    segments
                        .get(segments.size() - 1)
                        .getFileName()
                        .toString()
                        .substring(0, NUMBER_LENGTH))
                + 1;
    deleteOldest(segments);
    Path next =
        directory.resolve(
            String.format(Locale.ROOT, "%0" + NUMBER_LENGTH + "d", number) + ring.suffix);
    OutputStream stream = PrivateFiles.createFile(next);
    try {
      writer = ring.createWriter(next, stream, header);
      file = next;
      sizeBoundBytes = maxSizeBytes;
    } catch (IOException e) {
      stream.close();
      Files.deleteIfExists(next);
      throw e;
    }
  }

  /** Appends a block, or discards it if no segment is open; returns whether the segment is full. */
  boolean writeBlock(byte[] block) throws IOException {
    if (writer == null || file == null) {
      return false;
    }
    writer.writeBlock(block);
    long limitBytes = maxSizeBytes / MIN_SEGMENT_COUNT;
    sizeBoundBytes += 2L * block.length + MAX_FRAME_OVERHEAD;
    if (sizeBoundBytes >= limitBytes) {
      sizeBoundBytes = Files.size(file);
    }
    return sizeBoundBytes >= limitBytes;
  }

  void closeSegment() throws IOException {
    BlockSink closing = writer;
    writer = null;
    if (closing != null) {
      closing.close();
    }
  }

  private void deleteOldest(List<Path> segments) throws IOException {
    long totalBytes = maxSizeBytes / MIN_SEGMENT_COUNT;
    for (int i = segments.size() - 1; i >= 0; i--) {
      totalBytes += Files.size(segments.get(i));
      if (totalBytes > maxSizeBytes) {
        for (Path old : ring.listFiles(segments.get(i))) {
          Files.deleteIfExists(old);
        }
      }
    }
  }
}
