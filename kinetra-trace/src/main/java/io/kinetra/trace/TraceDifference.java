package io.kinetra.trace;

import org.jspecify.annotations.Nullable;

/**
 * The first position at which two traces differ.
 *
 * @param eventIndex the number of equal events before it
 * @param left the first trace's event as JSON, or null if that trace has ended
 * @param right the same for the second trace
 */
public record TraceDifference(long eventIndex, @Nullable String left, @Nullable String right) {
  /** Returns the first difference, or null if the traces hold the same events. */
  public static @Nullable TraceDifference find(Trace leftTrace, Trace rightTrace) {
    TraceReader leftReader = leftTrace.read();
    TraceReader rightReader = rightTrace.read();
    for (long index = 0; ; index++) {
      TraceEvent left = leftReader.readNext();
      TraceEvent right = rightReader.readNext();
      if (left == null && right == null) {
        return null;
      }
      if (left == null || right == null || !left.hasSameContent(right)) {
        return new TraceDifference(index, format(left), format(right));
      }
    }
  }

  private static @Nullable String format(@Nullable TraceEvent event) {
    return event == null ? null : EventFields.formatJson(event);
  }
}
