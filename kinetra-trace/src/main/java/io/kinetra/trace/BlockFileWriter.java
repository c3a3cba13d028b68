package io.kinetra.trace;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.kinetra.core.codec.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;

/**
 * Appends a stream's chunks to its file as compressed blocks. File layout: {@link #MAGIC} and the
 * format version (int32 each), then blocks. Block layout: compressed and uncompressed length (int32
 * each), base and last time (int64 each), and one checksummed zstd frame. All are little-endian.
 */
public final class BlockFileWriter implements AutoCloseable {
  /** The bytes "KTRC". */
  static final int MAGIC = 0x4352544B;

  static final int FILE_HEADER_LENGTH = 2 * Integer.BYTES;
  static final int BLOCK_HEADER_LENGTH = 2 * Integer.BYTES + 2 * Long.BYTES;

  /** The uncompressed length at which a block ends; a seek decodes one block of each stream. */
  static final int TARGET_BLOCK_LENGTH = 128 << 10;

  private static final int COMPRESSION_LEVEL = 1;

  private final OutputStream output;
  private final ZstdCompressCtx compressor;
  private final WireWriter header = new WireWriter();
  private final WireWriter pending = new WireWriter();
  private final TraceEvent cursor = new TraceEvent();
  private byte[] compressed = new byte[0];
  private long baseNanos;
  private long lastNanos;

  public BlockFileWriter(RunDirectory directory, String streamName) throws IOException {
    output = Files.newOutputStream(directory.getStreamPath(streamName));
    output.write(header.writeInt(MAGIC).writeInt(RunManifest.FORMAT_VERSION).toByteArray());
    compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL).setChecksum(true);
  }

  /** Appends the stream's next chunk, and writes each block that this completes. */
  public void append(TraceWriter.Chunk chunk) throws IOException {
    byte[] bytes = chunk.bytes().getBuffer();
    int start = 0;
    if (pending.getLength() + chunk.bytes().getLength() >= TARGET_BLOCK_LENGTH) {
      cursor.wrap(chunk);
      while (cursor.advance()) {
        int length = cursor.getEndOffset() - start;
        if (pending.getLength() + length >= TARGET_BLOCK_LENGTH) {
          pending.writeRawBytes(bytes, start, length);
          lastNanos = cursor.getTimeNanos();
          flush();
          start += length;
        }
      }
    }
    pending.writeRawBytes(bytes, start, chunk.bytes().getLength() - start);
    lastNanos = chunk.lastNanos();
  }

  /** Writes the pending records as one block. */
  void flush() throws IOException {
    int length = pending.getLength();
    if (length == 0) {
      return;
    }
    int bound = (int) Zstd.compressBound(length);
    if (compressed.length < BLOCK_HEADER_LENGTH + bound) {
      compressed = new byte[BLOCK_HEADER_LENGTH + bound + bound / 8];
    }
    int compressedLength =
        compressor.compressByteArray(
            compressed, BLOCK_HEADER_LENGTH, bound, pending.getBuffer(), 0, length);
    header
        .clear()
        .writeInt(compressedLength)
        .writeInt(length)
        .writeLong(baseNanos)
        .writeLong(lastNanos);
    System.arraycopy(header.getBuffer(), 0, compressed, 0, BLOCK_HEADER_LENGTH);
    output.write(compressed, 0, BLOCK_HEADER_LENGTH + compressedLength);
    pending.clear();
    baseNanos = lastNanos;
  }

  @Override
  public void close() throws IOException {
    try (output;
        compressor) {
      flush();
    }
  }
}
