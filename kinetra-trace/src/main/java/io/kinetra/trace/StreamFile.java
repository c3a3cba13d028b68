package io.kinetra.trace;

import com.github.luben.zstd.ZstdException;
import io.kinetra.config.BadInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The time index of one stored stream: its complete blocks, then the segments of its tail file that
 * follow them. An incomplete last block, as a crash leaves it, is ignored. Instances are immutable
 * and hold no open file.
 */
final class StreamFile {
  private static final int MAX_BLOCK_LENGTH = 32 << 20;

  /** A block of the stream; {@code compressedLength} is 0 for a segment of the tail. */
  record Block(long offset, int compressedLength, int length, long baseNanos, long lastNanos) {}

  private final Path path;
  private final Path tailPath;
  private final List<Block> blocks = new ArrayList<>();
  private final boolean isTorn;

  StreamFile(RunDirectory directory, String streamName, long expectedLength) throws IOException {
    path = directory.getStreamPath(streamName);
    tailPath = directory.getTailPath(streamName);
    try (FileChannel file = FileChannel.open(path)) {
      indexBlocks(file);
      Block last = blocks.isEmpty() ? null : blocks.get(blocks.size() - 1);
      long indexedLength =
          last == null
              ? BlockFileWriter.FILE_HEADER_LENGTH
              : last.offset() + last.compressedLength();
      isTorn =
          file.size() < expectedLength || (file.size() != indexedLength && !Files.exists(tailPath));
    }
    if (Files.exists(tailPath)) {
      try (FileChannel file = FileChannel.open(tailPath)) {
        indexTail(file);
      }
    }
  }

  Path getPath() {
    return path;
  }

  /** Returns whether the file has lost its end, and no tail holds the rest. */
  boolean isTorn() {
    return isTorn;
  }

  List<Block> getBlocks() {
    return blocks;
  }

  /** Returns the index of the first block that may hold an event at or after {@code timeNanos}. */
  int findBlock(long timeNanos) {
    int low = 0;
    int high = blocks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (blocks.get(middle).lastNanos() < timeNanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the uncompressed records of a block. */
  byte[] readBlock(Block block) throws IOException {
    if (block.compressedLength() == 0) {
      try (FileChannel file = FileChannel.open(tailPath)) {
        return FileRanges.read(file, block.offset(), block.length()).array();
      }
    }
    try (FileChannel file = FileChannel.open(path)) {
      return FileRanges.decompress(file, block.offset(), block.compressedLength(), block.length());
    } catch (ZstdException e) {
      throw new BadInputException(
          path + ": the block at offset=" + block.offset() + " is damaged: " + e.getMessage());
    }
  }

  private void indexBlocks(FileChannel file) throws IOException {
    long size = file.size();
    if (size < BlockFileWriter.FILE_HEADER_LENGTH) {
      return;
    }
    ByteBuffer header = FileRanges.read(file, 0, BlockFileWriter.FILE_HEADER_LENGTH);
    if (header.getInt() != BlockFileWriter.MAGIC || header.getInt() != RunManifest.FORMAT_VERSION) {
      throw new BadInputException(
          path + " is not a trace stream of format version " + RunManifest.FORMAT_VERSION);
    }
    long offset = BlockFileWriter.FILE_HEADER_LENGTH;
    while (offset + BlockFileWriter.BLOCK_HEADER_LENGTH <= size) {
      header = FileRanges.read(file, offset, BlockFileWriter.BLOCK_HEADER_LENGTH);
      offset += BlockFileWriter.BLOCK_HEADER_LENGTH;
      Block block =
          new Block(offset, header.getInt(), header.getInt(), header.getLong(), header.getLong());
      // A power loss can leave zeros where the last block was being written.
      if (block.compressedLength() == 0 || offset + block.compressedLength() > size) {
        return;
      }
      if (block.compressedLength() < 0
          || block.length() <= 0
          || block.length() > MAX_BLOCK_LENGTH) {
        throw new BadInputException(
            path + ": the header of the block at offset=" + offset + " is damaged");
      }
      blocks.add(block);
      offset += block.compressedLength();
    }
  }

  private void indexTail(FileChannel file) throws IOException {
    Map<Long, Block> segmentsByOrdinal = new TreeMap<>();
    int capacity = DurableStream.SEGMENT_LENGTH - DurableStream.SEGMENT_HEADER_LENGTH;
    for (long offset = 0;
        offset + DurableStream.SEGMENT_LENGTH <= file.size();
        offset += DurableStream.SEGMENT_LENGTH) {
      ByteBuffer header = FileRanges.read(file, offset, DurableStream.SEGMENT_HEADER_LENGTH);
      long ordinal = header.getLong();
      long baseNanos = header.getLong();
      int length = header.getInt();
      if (length > 0 && length <= capacity) {
        segmentsByOrdinal.put(
            ordinal,
            new Block(
                offset + DurableStream.SEGMENT_HEADER_LENGTH,
                0,
                length,
                baseNanos,
                Long.MAX_VALUE));
      }
    }
    Block next = segmentsByOrdinal.get((long) blocks.size());
    while (next != null) {
      blocks.add(next);
      next = segmentsByOrdinal.get((long) blocks.size());
    }
  }
}
