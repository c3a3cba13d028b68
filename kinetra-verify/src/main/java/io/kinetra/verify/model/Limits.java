package io.kinetra.verify.model;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.trace.RunManifest;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The bounds of the promises, and the allowances for a transport's measurement error.
 *
 * @param clockErrorNanos the largest error in the difference of two nodes' times
 * @param handoffNanos the time that a control loop's change may take to reach its data loop
 * @param timerSlackNanos the time by which a request's deadline may be noticed late
 * @param pauseNanos the longest pause of a healthy node
 * @param failureSecondCount the seconds with failed calls in a settled cluster that violate P5
 * @param clockIndexes by node; equal for the nodes whose times come from one clock
 */
public record Limits(
    long clockErrorNanos,
    long handoffNanos,
    long timerSlackNanos,
    long pauseNanos,
    int failureSecondCount,
    List<Integer> clockIndexes) {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000 * MILLISECOND;

  /** The time of what has not happened. */
  public static final long NEVER = Long.MAX_VALUE;

  /** A time before every event, from which any duration can be subtracted. */
  public static final long LONG_AGO = Long.MIN_VALUE / 2;

  public static final long DETECTION_NANOS = 15 * SECOND;
  public static final long UNROUTABLE_NANOS = 15 * SECOND;
  public static final long CONVERGENCE_NANOS = 30 * SECOND;
  public static final long REQUEST_TIMEOUT_NANOS = 2 * SECOND;

  /** Returns the limits for a run whose machines' clock offsets err by at most the given bound. */
  public static Limits of(RunManifest manifest) {
    List<Integer> clocks = listClockIndexes(manifest);
    if (manifest.transport().equals(RunManifest.SIMULATOR)) {
      return new Limits(0, 0, 250 * MILLISECOND, 2 * SECOND, 1, clocks);
    }
    return new Limits(
        2 * manifest.clockErrorNanos(), 250 * MILLISECOND, SECOND, 2_250 * MILLISECOND, 3, clocks);
  }

  /** Returns the largest error in the difference between the times of the two nodes. */
  public long getClockErrorNanos(int node, int otherNode) {
    return clockErrorNanos == 0
            || (node >= 0
                && otherNode >= 0
                && clockIndexes.get(node).equals(clockIndexes.get(otherNode)))
        ? 0
        : clockErrorNanos;
  }

  /**
   * A run has one clock for each machine. A replay has one for each node, unless it records fewer.
   */
  private static List<Integer> listClockIndexes(RunManifest manifest) {
    if (!manifest.checks().clockIndexes().isEmpty()) {
      return manifest.checks().clockIndexes();
    }
    boolean isReplay = manifest.transport().equals(RunManifest.REPLAY);
    ClusterSpec clocks =
        new ClusterSpec(
            manifest.nodeCount(), isReplay ? manifest.nodeCount() : manifest.machineCount());
    return IntStream.range(0, manifest.nodeCount()).mapToObj(clocks::getMachine).toList();
  }

  /** Returns seconds, rounded to microseconds. */
  public static double toSeconds(long nanos) {
    return Math.round(nanos / 1e3) / 1e6;
  }
}
