package io.kinetra.replay.infer;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;

/** Creates faults whose numbers are rounded for a person to read and edit. */
final class Faults {
  private static final long MILLISECOND = 1_000_000;

  private Faults() {}

  static Fault createCondition(long startNanos, long lengthNanos, FaultEffect effect) {
    return new Fault(roundTime(startNanos), roundLength(lengthNanos), 0, effect);
  }

  static Fault createAction(long timeNanos, FaultEffect effect) {
    return createCondition(timeNanos, Fault.UNBOUNDED, effect);
  }

  /** Rounds to milliseconds; a time before the scenario becomes 0. */
  static long roundTime(long nanos) {
    return Math.max(0, (nanos + MILLISECOND / 2) / MILLISECOND * MILLISECOND);
  }

  /** Rounds to at least one millisecond, and keeps {@link Fault#UNBOUNDED}. */
  static long roundLength(long nanos) {
    return nanos == Fault.UNBOUNDED ? nanos : Math.max(MILLISECOND, roundTime(nanos));
  }
}
