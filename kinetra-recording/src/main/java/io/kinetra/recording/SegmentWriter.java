package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.transport.Channel;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one segment file: a gzip stream of the magic number, the format version and blocks. A
 * block is its length, its CRC-32C and its bytes, and is flushed by itself, so a torn file keeps
 * every complete block. The first block is the build id and the header; the others hold whole
 * entries, after a byte that says whether they are {@linkplain BlockPacker packed}. Version 1 lacks
 * that byte.
 */
public final class SegmentWriter implements BlockSink {
  /** The extension of segment files. */
  public static final String EXTENSION = ".krec";

  static final int MAGIC = 0x4B524543;
  static final int FORMAT_VERSION = 3;
  static final int MAX_BLOCK_LENGTH = 256 << 20;

  /** Smaller blocks, such as all of an ordinary node's, are not worth the CPU time of packing. */
  private static final int MIN_PACKED_LENGTH = 2_048;

  /** In a smaller block, a code table for each part costs more than it saves. */
  private static final int MIN_SPLIT_LENGTH = 16_384;

  private final @Nullable BlockPacker packer;
  private final OutputStream file;
  private final DataOutputStream output;
  private long timeNanos;

  /** Writes the beginning of a segment to {@code file}, which {@link #close} closes. */
  public SegmentWriter(OutputStream file, String buildId, SegmentHeader header) throws IOException {
    this.file = file;
    packer = header.channel() == Channel.CONTROL ? new BlockPacker(FORMAT_VERSION) : null;
    timeNanos = header.startNanos();
    output =
        new DataOutputStream(
            new GZIPOutputStream(file, 16 << 10, /* syncFlush= */ true) {
              {
                // The data loop's inputs arrive at tens of MB/s, which only the fastest level
                // sustains.
                if (header.channel() == Channel.DATA && header.hasInputs()) {
                  def.setLevel(Deflater.BEST_SPEED);
                }
              }
            });
    output.writeInt(MAGIC);
    output.writeInt(FORMAT_VERSION);
    WireWriter block = new WireWriter().writeString(buildId);
    header.write(block);
    writeFrame(block.toByteArray());
  }

  @Override
  public void writeBlock(byte[] block) throws IOException {
    WireWriter frame = new WireWriter(1 + block.length);
    int[] partOffsets = {};
    if (packer != null && block.length >= MIN_PACKED_LENGTH) {
      partOffsets = packer.packBlock(block, timeNanos, frame.writeBoolean(true));
    } else {
      frame.writeBoolean(false).writeRawBytes(block, 0, block.length);
    }
    WireReader entries = new WireReader().wrap(block);
    while (packer != null && entries.getRemaining() > 0) {
      timeNanos = Entry.read(entries, timeNanos).getTimeNanos();
    }
    writeFrame(frame.toByteArray(), block.length >= MIN_SPLIT_LENGTH ? partOffsets : new int[0]);
  }

  /** Flushes at each of {@code partOffsets}, so that each part gets a Huffman code of its own. */
  private void writeFrame(byte[] block, int... partOffsets) throws IOException {
    output.writeLong(
        (long) block.length << Integer.SIZE | Integer.toUnsignedLong(computeChecksum(block)));
    int start = 0;
    for (int end : partOffsets) {
      output.write(block, start, end - start);
      output.flush();
      start = end;
    }
    output.write(block, start, block.length - start);
    output.flush();
  }

  @Override
  public void close() throws IOException {
    // The gzip stream leaves the file open if it cannot write its trailer.
    try (file) {
      output.close();
    }
  }

  static int computeChecksum(byte[] block) {
    return computeChecksum(block, 0, block.length);
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
