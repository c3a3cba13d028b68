package io.kinetra.verify.check;

import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.model.Situation;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * How long a one-way message may be in transit, and when it may be dropped, by the faults of a run.
 * A second of the load is <i>disturbed</i> by a failed node, a pause above the bound, a bad link, a
 * missing quorum, limited bandwidth, a slowed node or a failed store.
 */
final class TransitBounds {
  /** The longest transit in an undisturbed cluster. */
  static final long TRANSIT_NANOS = 10 * Limits.SECOND;

  /** A store that stalls for longer has failed. */
  private static final long MAX_STALL_NANOS = 4 * Limits.SECOND;

  private final Measurement measurement;
  private final GroundTruth truth;
  private final long loadEndNanos;
  private final long slackNanos;
  private final List<FailureHistory.Failure> failures;
  private final BitSet disturbedSeconds = new BitSet();
  private final BitSet stalledSeconds = new BitSet();
  private final Disturbances disturbances;

  TransitBounds(CheckContext context, ClusterStage cluster, long runEndNanos) {
    measurement = context.getMeasurement();
    truth = cluster.getTruth();
    disturbances = new Disturbances(context, cluster);
    loadEndNanos = measurement.getLoadEndNanos(runEndNanos);
    slackNanos = context.getLimits().clockErrorNanos() + context.getLimits().timerSlackNanos();
    failures = cluster.getFailures().listFailures();
    for (int second = 0; second < getSecondCount(); second++) {
      long startNanos = measurement.getSecondNanos(second);
      disturbedSeconds.set(
          second, !isConnected(startNanos, Math.min(loadEndNanos, startNanos + Limits.SECOND) - 1));
    }
    failures.forEach(
        failure -> markSeconds(disturbedSeconds, failure.startNanos, failure.endNanos));
    for (FailureHistory.Stall stall : cluster.getFailures().getStalls()) {
      if (stall.endNanos() - stall.startNanos() > MAX_STALL_NANOS) {
        markSeconds(stalledSeconds, stall.startNanos(), stall.endNanos());
      }
    }
    disturbedSeconds.or(stalledSeconds);
  }

  /** Returns the number of seconds of the load. */
  int getSecondCount() {
    return measurement.findSecond(loadEndNanos - 1) + 1;
  }

  /** Returns whether the load lasted until {@code timeNanos}. */
  boolean isObserved(long timeNanos) {
    return timeNanos <= loadEndNanos;
  }

  /**
   * Returns the time by which a message from {@code sentNanos} must have ended: the first that is
   * {@link #TRANSIT_NANOS} later and follows 30 undisturbed seconds.
   */
  long findDeadline(long sentNanos) {
    long deadlineNanos = sentNanos + TRANSIT_NANOS;
    while (isObserved(deadlineNanos) && !isUndisturbed(deadlineNanos, deadlineNanos)) {
      int lastSecond = disturbedSeconds.previousSetBit(toSecond(deadlineNanos));
      deadlineNanos = measurement.getSecondNanos(lastSecond + 1) + Limits.CONVERGENCE_NANOS;
    }
    return deadlineNanos;
  }

  /** Returns whether no second from 30 s before {@code startNanos} to the end is disturbed. */
  boolean isUndisturbed(long startNanos, long endNanos) {
    return isObserved(endNanos)
        && disturbedSeconds.previousSetBit(toSecond(endNanos))
            < toSecond(startNanos - Limits.CONVERGENCE_NANOS);
  }

  /**
   * Returns whether a store that the target {@code mayUseStore}, or a node that {@code mayBeOnPath}
   * accepts, was disturbed while a message was in transit. After the load, nodes stop without a
   * drain.
   */
  boolean explainsDrop(
      long sentNanos, long dropNanos, boolean mayUseStore, IntPredicate mayBeOnPath) {
    return !isUndisturbed(sentNanos, dropNanos)
        && (!isObserved(dropNanos)
            || (mayUseStore
                && stalledSeconds.previousSetBit(toSecond(dropNanos))
                    >= toSecond(sentNanos - Disturbances.AFTERMATH_NANOS))
            || disturbances.findImpairedOrSlowNodes(sentNanos, dropNanos).stream()
                .anyMatch(mayBeOnPath));
  }

  /** Returns whether all running nodes served and had good links between the two times. */
  boolean isConnected(long startNanos, long endNanos) {
    return truth.holdsThroughout(startNanos, endNanos, TransitBounds::isHealthy);
  }

  /** Returns the failures that overlap the two times. */
  Stream<FailureHistory.Failure> listFailures(long startNanos, long endNanos) {
    return failures.stream()
        .filter(
            failure ->
                failure.startNanos <= endNanos + slackNanos
                    && failure.endNanos >= startNanos - slackNanos);
  }

  private static boolean isHealthy(Situation situation) {
    return situation.isCoreComplete()
        && !situation.hosts().isEmpty()
        && !situation.network().hasBandwidthLimit()
        && !situation.network().hasSlowCpu();
  }

  private void markSeconds(BitSet seconds, long startNanos, long endNanos) {
    if (isObserved(startNanos)) {
      seconds.set(toSecond(startNanos), toSecond(endNanos) + 1);
    }
  }

  /** Returns the second of the load that is nearest to {@code timeNanos}. */
  private int toSecond(long timeNanos) {
    return Math.max(0, measurement.findSecond(Math.min(timeNanos, loadEndNanos - 1)));
  }
}
