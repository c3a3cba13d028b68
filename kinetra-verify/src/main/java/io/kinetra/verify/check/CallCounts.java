package io.kinetra.verify.check;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.IntStream;

/** The requests and lookups of each second of the load, by the time at which they began. */
final class CallCounts {
  /** What is counted. */
  enum Column {
    CALLS,
    FAILED,
    /** The requests that ended {@code unknown}. */
    UNKNOWN,
    /** The calls that were refused as {@code overloaded}. */
    OVERLOADED,
    /** The requests that a stalled node never sent. They are not among the calls. */
    SKIPPED,
    /** The data datagrams that a full queue dropped. */
    DROPPED
  }

  private static final int COLUMN_COUNT = Column.values().length;

  private long[] counts = new long[0];

  /** Adds {@code count} to a second, unless that is negative. */
  void add(int second, Column column, long count) {
    if (second >= 0) {
      counts = LongArrays.grow(counts, (second + 1) * COLUMN_COUNT);
      counts[second * COLUMN_COUNT + column.ordinal()] += count;
    }
  }

  void addAll(CallCounts other) {
    counts = LongArrays.ensureCapacity(counts, other.counts.length);
    for (int i = 0; i < other.counts.length; i++) {
      counts[i] += other.counts[i];
    }
  }

  long get(int second, Column column) {
    int index = second * COLUMN_COUNT + column.ordinal();
    return second >= 0 && index < counts.length ? counts[index] : 0;
  }

  long sum(IntStream seconds, Column column) {
    return seconds.mapToLong(second -> get(second, column)).sum();
  }
}
