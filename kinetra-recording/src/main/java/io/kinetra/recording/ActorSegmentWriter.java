package io.kinetra.recording;

import io.kinetra.config.PrivateFiles;
import io.kinetra.core.codec.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes one {@link ActorSegment} and its index. */
final class ActorSegmentWriter implements BlockSink {
  private final OutputStream output;
  private final OutputStream index;

  ActorSegmentWriter(Path file, OutputStream output, SegmentHeader header) throws IOException {
    this.output = output;
    WireWriter block = new WireWriter();
    header.write(block);
    output.write(
        ByteBuffer.allocate(Long.BYTES)
            .putInt(ActorSegment.MAGIC)
            .putInt(ActorSegment.FORMAT_VERSION)
            .array());
    writeFrame(block.getBuffer(), 0, block.getLength());
    Files.deleteIfExists(ActorSegment.getIndexPath(file));
    index = PrivateFiles.createFile(ActorSegment.getIndexPath(file));
  }

  /**
   * Takes a block of a {@link Stripe}. The index goes first, so it lacks no name that the segment
   * has.
   */
  @Override
  public void writeBlock(byte[] block) throws IOException {
    int indexLength = getIndexLength(block);
    index.write(block, Integer.BYTES, indexLength);
    writeFrame(block, Integer.BYTES + indexLength, block.length - Integer.BYTES - indexLength);
  }

  /** Returns by how many bytes {@code block} extends a segment. */
  static int computeFrameLength(byte[] block) {
    return Long.BYTES + block.length - Integer.BYTES - getIndexLength(block);
  }

  private static int getIndexLength(byte[] block) {
    return Integer.BYTES * ByteBuffer.wrap(block).getInt();
  }

  private void writeFrame(byte[] bytes, int offset, int length) throws IOException {
    output.write(
        ByteBuffer.allocate(Long.BYTES)
            .putInt(length)
            .putInt(SegmentWriter.computeChecksum(bytes, offset, length))
            .array());
    output.write(bytes, offset, length);
  }

  @Override
  public void close() throws IOException {
    try (index) {
      output.close();
    }
  }
}
