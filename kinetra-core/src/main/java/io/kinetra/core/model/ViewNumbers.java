package io.kinetra.core.model;

import io.kinetra.core.random.SeededRandom;

/**
 * Chooses view numbers where the highest one in use is not known, and relates them to fencing
 * tokens. A jump is random, so that two jumps from one number differ. Its range is a fraction of
 * the unused numbers, so that frequent jumps do not exhaust them.
 */
public final class ViewNumbers {
  /** The bits of a fencing token below its view number. */
  public static final int TOKEN_COUNTER_BITS = 36;

  /** A proposal whose number is in another block than its parent's is synced before it counts. */
  private static final int BLOCK_SIZE = 1_024;

  /** Above the views that were decided without a sync, and those that a stale disk has missed. */
  private static final int RECOVERY_GAP = 4 * BLOCK_SIZE;

  /** The limit on a floor, which leaves a million views. */
  public static final long MAX_TOKEN_FLOOR =
      ((long) (View.MAX_NUMBER + 1 - (1 << 20)) << TOKEN_COUNTER_BITS) - 1;

  private ViewNumbers() {}

  /**
   * Returns the number that a view must exceed, so that all its tokens exceed {@code tokenFloor}.
   *
   * @throws IllegalArgumentException if {@code tokenFloor} is negative or leaves too few views
   */
  public static int toViewFloor(long tokenFloor) {
    if (tokenFloor < 0 || tokenFloor > MAX_TOKEN_FLOOR) {
      throw new IllegalArgumentException(
          "tokenFloor=" + tokenFloor + " must be between 0 and " + MAX_TOKEN_FLOOR);
    }
    return (int) (tokenFloor >>> TOKEN_COUNTER_BITS);
  }

  /** Returns the lowest token of the view {@code viewNumber}. */
  public static long toLowestToken(int viewNumber) {
    return (long) viewNumber << TOKEN_COUNTER_BITS;
  }

  public static boolean isInSameBlock(int number, int otherNumber) {
    return number / BLOCK_SIZE == otherNumber / BLOCK_SIZE;
  }

  /** Returns a number 4,096 to 20,480 above {@code highestNumber}; it may exceed the maximum. */
  public static int jumpForRecovery(int highestNumber, SeededRandom random) {
    return highestNumber + RECOVERY_GAP + random.nextInt(countUnused(highestNumber) / 8_192 + 1);
  }

  /**
   * Returns a number up to 4,352 above {@code number}, for a side that decides without a quorum.
   */
  public static int jumpForSplit(int number, SeededRandom random) {
    int range = countUnused(number) / 32_768;
    return number + range / 16 + random.nextInt(range + 1);
  }

  private static int countUnused(int number) {
    return Math.max(0, View.MAX_NUMBER - number);
  }
}
