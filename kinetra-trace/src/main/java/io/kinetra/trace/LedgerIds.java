package io.kinetra.trace;

import io.kinetra.core.random.SeededRandom;

/**
 * The ids of one-way messages and of moved states. An id is unique for its sending node and is
 * never 0. From its lowest bit it holds a counter, the process's start index, the second of the
 * load in which it was sent, and whether it is traced.
 */
public final class LedgerIds {
  private static final int START_INDEX_SHIFT = Integer.SIZE;
  private static final int START_INDEX_MASK = (1 << 8) - 1;
  private static final int SECOND_SHIFT = START_INDEX_SHIFT + 8;
  private static final int SECOND_MASK = (1 << 22) - 1;
  private static final long TRACED_BIT = 1L << 62;

  private LedgerIds() {}

  /** Returns an id; {@code counter} begins at 1. */
  public static long createId(int startIndex, int counter, int second, boolean isTraced) {
    return (isTraced ? TRACED_BIT : 0)
        | (long) (second & SECOND_MASK) << SECOND_SHIFT
        | (long) (startIndex & START_INDEX_MASK) << START_INDEX_SHIFT
        | Integer.toUnsignedLong(counter);
  }

  public static int getSecond(long id) {
    return (int) (id >>> SECOND_SHIFT) & SECOND_MASK;
  }

  public static int getStartIndex(long id) {
    return (int) (id >>> START_INDEX_SHIFT) & START_INDEX_MASK;
  }

  public static boolean isTraced(long id) {
    return (id & TRACED_BIT) != 0;
  }

  /** Returns a 32-bit hash. Two sets of ids with the same size and sum of hashes count as equal. */
  public static long computeHash(long sender, long id) {
    return SeededRandom.mix(id + sender * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
  }

  /** Returns the exported {@code message_id}: sender, start index and counter. */
  public static String formatId(int sender, long id) {
    return sender + "-" + getStartIndex(id) + "-" + Integer.toUnsignedString((int) id);
  }
}
