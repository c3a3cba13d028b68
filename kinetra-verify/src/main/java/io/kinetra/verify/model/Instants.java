package io.kinetra.verify.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A rising sequence of times, which begins with {@link Limits#LONG_AGO}. */
final class Instants {
  private final LongArrayList times = LongArrayList.of(Limits.LONG_AGO);

  /** Appends {@code timeNanos} unless it is there already; returns whether it did. */
  boolean add(long timeNanos) {
    return get(times.size() - 1) < timeNanos && times.add(timeNanos);
  }

  long get(int index) {
    return times.getLong(index);
  }

  /** Returns the index of the last time that is at most {@code timeNanos}, or 0. */
  int findIndex(long timeNanos) {
    int index = LongArrays.binarySearch(times.elements(), 0, times.size(), timeNanos);
    return index >= 0 ? index : Math.max(0, -index - 2);
  }

  /** Returns the last time that is at most {@code timeNanos}. */
  long findLast(long timeNanos) {
    return get(findIndex(timeNanos));
  }
}
