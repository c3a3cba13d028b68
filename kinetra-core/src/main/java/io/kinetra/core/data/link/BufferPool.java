package io.kinetra.core.data.link;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Recycles byte arrays whose lengths are powers of two, and retains a bounded number of bytes. */
final class BufferPool {
  static final int MIN_LENGTH = 128;
  private static final int MAX_RETAINED_BYTES = 8 << 20;
  private static final int MAX_RETAINED_COUNT_PER_LENGTH = 64;

  private final List<ObjectArrayList<byte[]>> buffersByShift =
      Stream.generate(ObjectArrayList<byte[]>::new).limit(Integer.SIZE).toList();
  private long retainedBytes;

  /** Returns an array of at least {@code length} bytes, with arbitrary content. */
  byte[] acquire(int length) {
    int shift = getShift(Math.max(length, MIN_LENGTH));
    ObjectArrayList<byte[]> buffers = buffersByShift.get(shift);
    if (buffers.isEmpty()) {
      return new byte[1 << shift];
    }
    retainedBytes -= 1L << shift;
    return buffers.pop();
  }

  void release(byte[] buffer) {
    ObjectArrayList<byte[]> buffers = buffersByShift.get(getShift(buffer.length));
    if (retainedBytes + buffer.length <= MAX_RETAINED_BYTES
        && buffers.size() < MAX_RETAINED_COUNT_PER_LENGTH) {
      retainedBytes += buffer.length;
      buffers.push(buffer);
    }
  }

  private static int getShift(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
  }
}
