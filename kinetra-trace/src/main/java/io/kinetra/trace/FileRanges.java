package io.kinetra.trace;

import com.github.luben.zstd.Zstd;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;

/** Reads parts of files by position. */
public final class FileRanges {
  private FileRanges() {}

  /** Returns exactly {@code length} bytes, as a little-endian buffer with an array. */
  public static ByteBuffer read(FileChannel file, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException(
            "the file ends within the range at offset=" + offset + " of length=" + length);
      }
    }
    return buffer.flip();
  }

  /** Returns the {@code length} bytes of the zstd frame at {@code offset}. */
  public static byte[] decompress(FileChannel file, long offset, int compressedLength, int length)
      throws IOException {
    return Zstd.decompress(read(file, offset, compressedLength).array(), length);
  }
}
