package io.kinetra.core.data.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;

/**
 * Reuses the arrays of replaced states. A state outlives a young collection unless its actor is
 * very busy, so a new array for each change would be copied, and then fill the old generation.
 * journal/replication-cost.md has the measurements.
 */
final class ArrayPool {
  /** Shorter arrays cost a collection little. */
  private static final int MIN_LENGTH = 512;

  private static final int MAX_BYTE_COUNT = 2 << 20;

  private final Int2ObjectOpenHashMap<ArrayDeque<byte[]>> arraysByLength =
      new Int2ObjectOpenHashMap<>(0);
  private int byteCount;

  /** Returns an array of {@code length} with any content. */
  byte[] take(int length) {
    ArrayDeque<byte[]> arrays = length < MIN_LENGTH ? null : arraysByLength.get(length);
    if (arrays == null) {
      return new byte[length];
    }
    byte[] array = arrays.removeLast();
    byteCount -= length;
    if (arrays.isEmpty()) {
      arraysByLength.remove(length);
    }
    return array;
  }

  /** Takes over {@code array}, to which nothing else may refer. */
  void add(byte[] array) {
    if (array.length >= MIN_LENGTH) {
      if (byteCount + array.length > MAX_BYTE_COUNT) {
        arraysByLength.clear(); // States that keep growing leave lengths that nobody needs.
        byteCount = 0;
      }
      byteCount += array.length;
      arraysByLength.computeIfAbsent(array.length, (int unused) -> new ArrayDeque<>(1)).add(array);
    }
  }
}
