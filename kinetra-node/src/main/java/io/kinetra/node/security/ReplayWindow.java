package io.kinetra.node.security;

/** Remembers which of the latest counters of one session were received, in a ring of bits. */
final class ReplayWindow {
  private static final int WORD_COUNT = 32;

  /** How far a counter may lag behind the highest one; one word of the ring is being refilled. */
  static final int MAX_LAG = (WORD_COUNT - 1) * Long.SIZE;

  private final long[] words = new long[WORD_COUNT];
  private long highestCounter;

  /**
   * Records an authenticated counter; returns false if it was seen before or is too old to tell.
   */
  boolean tryAccept(long counter) {
    if (highestCounter - counter > MAX_LAG) {
      return false;
    }
    long wordNumber = counter / Long.SIZE;
    long firstNewWord = Math.max(highestCounter / Long.SIZE, wordNumber - WORD_COUNT) + 1;
    for (long i = firstNewWord; i <= wordNumber; i++) {
      words[(int) (i % WORD_COUNT)] = 0;
    }
    highestCounter = Math.max(highestCounter, counter);
    int index = (int) (wordNumber % WORD_COUNT);
    long bit = 1L << (counter % Long.SIZE);
    boolean isNew = (words[index] & bit) == 0;
    words[index] |= bit;
    return isNew;
  }
}
