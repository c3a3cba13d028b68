package io.kinetra.node.loop;

import io.kinetra.core.actor.Activation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds an actor that leaks into memory which it does not reference, such as a static field. It
 * pauses the candidates, and resumes one after another. A candidate is the cause if the live
 * objects do not grow without it, grow with it, and then neither grow nor shrink without it.
 *
 * <p>Transitions, each at a measurement: CONTROL to TRIAL without growth; TRIAL to CONFIRMATION
 * with growth, and otherwise to the next candidate's TRIAL; any phase to ENDED.
 */
final class LeakExperiment {
  // A candidate waits for at most the sum of these in phases.
  private static final int MAX_CANDIDATE_COUNT = 3;
  private static final int MAX_EXTENSION_COUNT = 3;

  /** A phase without a candidate may show one part in this many of a trial's least growth. */
  private static final int TOLERANCE_DIVISOR = 2;

  private enum Phase {
    CONTROL,
    TRIAL,
    CONFIRMATION,
    ENDED
  }

  private final BiConsumer<Activation<?, ?>, Boolean> pauseSetter;
  private final long minGrowthBytes;
  private final long phaseNanos;

  /** The candidates that have not been cleared; only the first runs, and only in a trial. */
  private final ArrayDeque<Activation<?, ?>> candidates = new ArrayDeque<>();

  private Phase phase = Phase.CONTROL;
  private long deadlineNanos;

  /** The growth of the live objects in the present phase. */
  private long phaseGrowthBytes;

  /** What the paused candidates have allocated in it, in turns that had already been scheduled. */
  private long lateBytes;

  /** What the first candidate has allocated in it. */
  private long firstBytes;

  private int extensionCount;

  LeakExperiment(
      long nowNanos,
      List<Activation<?, ?>> allCandidates,
      long minGrowthBytes,
      long phaseNanos,
      BiConsumer<Activation<?, ?>, Boolean> pauseSetter) {
    this.pauseSetter = pauseSetter;
    this.minGrowthBytes = minGrowthBytes;
    this.phaseNanos = phaseNanos;
    allCandidates.stream().limit(MAX_CANDIDATE_COUNT).forEach(candidates::add);
    candidates.forEach(candidate -> pauseSetter.accept(candidate, true));
    deadlineNanos = nowNanos + phaseNanos;
  }

  boolean hasEnded() {
    return phase == Phase.ENDED;
  }

  /** Returns the candidate on trial, or null. */
  @Nullable Activation<?, ?> findRunningCandidate() {
    return phase == Phase.TRIAL ? candidates.getFirst() : null;
  }

  boolean isMeasurementDue(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  /**
   * Takes what has changed since the previous measurement, and returns the cause once it is proven.
   */
  @Nullable Activation<?, ?> handleMeasurement(
      long nowNanos, long growthBytes, ToLongFunction<Activation<?, ?>> allocatedBytes) {
    phaseGrowthBytes += growthBytes;
    lateBytes +=
        candidates.stream().skip(phase == Phase.TRIAL ? 1 : 0).mapToLong(allocatedBytes).sum();
    Activation<?, ?> first = candidates.getFirst();
    firstBytes += allocatedBytes.applyAsLong(first);
    long toleranceBytes = minGrowthBytes / TOLERANCE_DIVISOR;
    if (phase == Phase.TRIAL) {
      if (phaseGrowthBytes - lateBytes >= minGrowthBytes) {
        pauseSetter.accept(first, true);
        enterPhase(nowNanos, Phase.CONFIRMATION);
      } else if (isMeasurementDue(nowNanos)
          && isTrialTooShort()
          && extensionCount++ < MAX_EXTENSION_COUNT) {
        deadlineNanos = nowNanos + phaseNanos;
      } else if (isMeasurementDue(nowNanos)) {
        candidates.removeFirst();
        enterPhase(nowNanos, candidates.isEmpty() ? Phase.ENDED : Phase.TRIAL);
      }
    } else if (phaseGrowthBytes - lateBytes > toleranceBytes) {
      enterPhase(nowNanos, Phase.ENDED);
    } else if (isMeasurementDue(nowNanos)) {
      boolean isProven = phase == Phase.CONFIRMATION && phaseGrowthBytes >= -toleranceBytes;
      enterPhase(nowNanos, phase == Phase.CONTROL ? Phase.TRIAL : Phase.ENDED);
      return isProven ? first : null;
    }
    return null;
  }

  /** Returns whether the candidate has had too little input to be cleared. */
  private boolean isTrialTooShort() {
    return firstBytes < minGrowthBytes || phaseGrowthBytes > minGrowthBytes / TOLERANCE_DIVISOR;
  }

  private void enterPhase(long nowNanos, Phase next) {
    phase = next;
    deadlineNanos = nowNanos + phaseNanos;
    phaseGrowthBytes = 0;
    lateBytes = 0;
    firstBytes = 0;
    if (next == Phase.TRIAL) {
      pauseSetter.accept(candidates.getFirst(), false);
    } else if (next == Phase.ENDED) {
      candidates.forEach(candidate -> pauseSetter.accept(candidate, false));
    }
  }
}
