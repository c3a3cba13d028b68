package io.kinetra.replay.merge;

/** A period that excludes its end. */
public record Interval(long startNanos, long endNanos) {

  /** Returns whether the two periods share an instant. */
  public boolean overlaps(long otherStartNanos, long otherEndNanos) {
    return startNanos < otherEndNanos && otherStartNanos < endNanos;
  }
}
