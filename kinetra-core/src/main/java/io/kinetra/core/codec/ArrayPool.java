package io.kinetra.core.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;

/**
 * Reuses the arrays of encoded states on one thread. A new array for each change would multiply the
 * young collections, which would copy it, and then fill the old generation.
 * journal/replication-cost.md has the measurements.
 */
public final class ArrayPool {
  /** Shorter arrays cost a collection little. */
  private static final int MIN_LENGTH = 512;

  private static final int MAX_BYTE_COUNT = 2 << 20;

  /** The heap for the queue of one length, which stays while it is empty. */
  private static final int QUEUE_BYTE_COUNT = 128;

  private final Int2ObjectOpenHashMap<ArrayDeque<byte[]>> arraysByLength =
      new Int2ObjectOpenHashMap<>(0);
  private int byteCount;

  /** Returns an array of {@code length} with any content. */
  public byte[] take(int length) {
    ArrayDeque<byte[]> arrays = length < MIN_LENGTH ? null : arraysByLength.get(length);
    if (arrays == null || arrays.isEmpty()) {
      return new byte[length];
    }
    byteCount -= length;
    return arrays.removeLast();
  }

  /** Takes over {@code array}, to which nothing else may refer. */
  public void add(byte[] array) {
    if (array.length < MIN_LENGTH) {
      return;
    }
    ArrayDeque<byte[]> arrays = arraysByLength.get(array.length);
    if (arrays == null) {
      arrays = new ArrayDeque<>(1);
      arraysByLength.put(array.length, arrays);
      byteCount += QUEUE_BYTE_COUNT;
    }
    if (byteCount + array.length > MAX_BYTE_COUNT && arraysByLength.size() > 1) {
      arraysByLength.clear(); // States that keep growing leave lengths that nobody needs.
      arraysByLength.put(array.length, arrays);
      byteCount = QUEUE_BYTE_COUNT + arrays.size() * array.length;
    }
    if (byteCount + array.length <= MAX_BYTE_COUNT) {
      byteCount += array.length;
      arrays.add(array);
    }
  }
}
