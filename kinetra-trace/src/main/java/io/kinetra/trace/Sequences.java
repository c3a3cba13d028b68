package io.kinetra.trace;

/**
 * The numbers of a node's messages. A sequence holds the process's start index above a counter that
 * begins at 0 and has no gaps, so the checker notices a request that never ends.
 */
public final class Sequences {
  private static final int COUNTER_BIT_COUNT = 36;

  private Sequences() {}

  /** Returns the first sequence of a node's process; {@code startIndex} counts earlier starts. */
  public static long getFirst(int startIndex) {
    return (long) startIndex << COUNTER_BIT_COUNT;
  }

  public static int getStartIndex(long sequence) {
    return (int) (sequence >>> COUNTER_BIT_COUNT);
  }

  public static long getCounter(long sequence) {
    return sequence & ((1L << COUNTER_BIT_COUNT) - 1);
  }

  /** Returns the exported {@code request_id}: sender, start index and counter. */
  public static String formatRequestId(int sender, long sequence) {
    return sender + "-" + getStartIndex(sequence) + "-" + getCounter(sequence);
  }
}
