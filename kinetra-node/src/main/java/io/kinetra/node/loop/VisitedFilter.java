package io.kinetra.node.loop;

import io.kinetra.core.random.SeededRandom;

/**
 * A Bloom filter of object identities. An exact set of a leak's objects would not fit the heap that
 * they have filled. It takes a hundredth of the heap, and at most 64 MiB.
 */
final class VisitedFilter {
  private static final int BITS_PER_OBJECT = 4;

  private final long[] words =
      new long[(int) (Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 100) / Long.BYTES)];

  /** Returns false if {@code object} was added before, and rarely for another. */
  boolean tryAdd(Object object) {
    long hash = SeededRandom.mix(System.identityHashCode(object));
    int index = (int) ((hash >>> Integer.SIZE) % words.length);
    long previous = words[index];
    for (int bit = 0; bit < BITS_PER_OBJECT; bit++) {
      words[index] |= 1L << (hash >>> 6 * bit);
    }
    return words[index] != previous;
  }
}
