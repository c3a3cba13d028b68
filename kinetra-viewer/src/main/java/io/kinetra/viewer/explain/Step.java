package io.kinetra.viewer.explain;

import io.kinetra.trace.TraceEvent;
import java.util.Comparator;

/**
 * One link of a causal chain.
 *
 * @param node where it happened, or -1
 * @param isInferred whether it is concluded from other events and not recorded itself
 */
public record Step(long timeNanos, int node, Kind kind, String text, boolean isInferred) {
  /** The layers that a chain passes through, in causal order. */
  public enum Kind {
    FAULT,
    PROCESS,
    GAP,
    PROBE,
    SUSPICION,
    VERDICT,
    REFUTATION,
    VIEW,
    LEASE,
    ACTOR,
    OVERLAP,
    CALLER,
    EXCEPTION
  }

  static final Comparator<Step> ORDER =
      Comparator.comparingLong(Step::timeNanos).thenComparing(Step::kind);

  static Step of(TraceEvent event, Kind kind, String text) {
    return new Step(event.getTimeNanos(), event.getNode(), kind, text, false);
  }
}
