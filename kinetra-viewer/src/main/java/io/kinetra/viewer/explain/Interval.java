package io.kinetra.viewer.explain;

import java.util.ArrayList;
import java.util.List;

/** The run times from {@code startNanos} up to, but not including, {@code endNanos}. */
public record Interval(long startNanos, long endNanos) {
  /** Returns the non-empty common parts of this interval and each of {@code others}. */
  List<Interval> intersect(List<Interval> others) {
    return others.stream()
        .map(
            other ->
                new Interval(
                    Math.max(startNanos, other.startNanos), Math.min(endNanos, other.endNanos)))
        .filter(common -> common.startNanos < common.endNanos)
        .toList();
  }

  /** Returns the parts outside {@code others}, which must be in the order of their starts. */
  List<Interval> subtract(List<Interval> others) {
    List<Interval> parts = new ArrayList<>();
    long nextNanos = startNanos;
    for (Interval common : intersect(others)) {
      if (nextNanos < common.startNanos) {
        parts.add(new Interval(nextNanos, common.startNanos));
      }
      nextNanos = Math.max(nextNanos, common.endNanos);
    }
    if (nextNanos < endNanos) {
      parts.add(new Interval(nextNanos, endNanos));
    }
    return parts;
  }

  long computeLengthNanos() {
    return endNanos - startNanos;
  }
}
