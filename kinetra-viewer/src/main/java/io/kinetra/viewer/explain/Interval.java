package io.kinetra.viewer.explain;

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

  long computeLengthNanos() {
    return endNanos - startNanos;
  }
}
