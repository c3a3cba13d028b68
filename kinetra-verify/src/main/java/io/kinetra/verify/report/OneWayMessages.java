package io.kinetra.verify.report;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The fates of the workload's one-way messages, over the whole run.
 *
 * @param dropped the dead letters, by reason
 * @param unknown those without an end that a failed node may have held
 * @param pending those without an end that may still have been in transit when the run ended
 * @param lost the others without an end, which violate S10
 */
public record OneWayMessages(
    long accepted,
    long handled,
    SortedMap<String, Long> dropped,
    long unknown,
    long pending,
    long lost) {
  public static final OneWayMessages NONE =
      new OneWayMessages(0, 0, Collections.emptySortedMap(), 0, 0, 0);

  /** Returns the sum of both. */
  public OneWayMessages add(OneWayMessages other) {
    return new OneWayMessages(
        accepted + other.accepted,
        handled + other.handled,
        addCounts(dropped, other.dropped),
        unknown + other.unknown,
        pending + other.pending,
        lost + other.lost);
  }

  public long countDropped() {
    return dropped.values().stream().mapToLong(Long::longValue).sum();
  }

  static SortedMap<String, Long> addCounts(
      SortedMap<String, Long> left, SortedMap<String, Long> right) {
    SortedMap<String, Long> sums = new TreeMap<>(left);
    right.forEach((name, count) -> sums.merge(name, count, Long::sum));
    return sums;
  }
}
