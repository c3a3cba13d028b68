package io.kinetra.replay.merge;

import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.scenario.DiskState;
import java.util.List;

/**
 * The life of one recorded process, in the common time.
 *
 * @param startNanos the time of its control loop's first entry
 * @param launchNanos when it started, or {@link ProcessSurvey#NEVER} if the period does not show
 *     that
 * @param recordedEndNanos the time of its last entry
 * @param endNanos when it ended, or {@link ProcessSurvey#NEVER} if the recordings do not show its
 *     end
 * @param drainNanos when its graceful stop began, or {@link ProcessSurvey#NEVER}
 * @param exitNoticeNanos when its exit witness first reported its end, or {@link
 *     ProcessSurvey#NEVER}
 * @param isDataLate whether its data loop's recording begins later than its control loop's
 * @param isDataComplete whether its data loop ended in order, or its recording outlasts the period
 * @param disk what it found at its start, compared with what its predecessor stored
 * @param blockedPeriods those in which only its data port failed, and which led to its eviction
 * @param requestCount the messages that it handled or gave up on during {@code countedNanos}
 * @param wallSkewNanos how far its wall clock was ahead of the median one
 */
public record ProcessHistory(
    RecordedProcess process,
    int node,
    ProcessClock clock,
    DatagramLog sent,
    DatagramLog received,
    boolean hasStart,
    long startNanos,
    long launchNanos,
    long firstLeaseNanos,
    long recordedEndNanos,
    long endNanos,
    long drainNanos,
    boolean hasLeft,
    long exitNoticeNanos,
    boolean isDataLate,
    boolean isDataComplete,
    DiskState disk,
    List<Interval> pauses,
    List<Interval> gaps,
    List<Interval> blockedPeriods,
    List<Recovery> recoveries,
    ViewSurvey views,
    long actorCount,
    long requestCount,
    long countedNanos,
    long wallSkewNanos) {

  public boolean isWitnessed() {
    return exitNoticeNanos != ProcessSurvey.NEVER;
  }

  /** Returns the latest time of any of its events, which precedes what its exit notice causes. */
  public long getLatestNanos() {
    return endNanos == ProcessSurvey.NEVER ? endNanos : Math.max(endNanos, exitNoticeNanos - 1);
  }

  /** Returns whether the selected period ends at {@code timeNanos}, and so cuts a pause short. */
  public boolean isPeriodEnd(long timeNanos) {
    return process.toNanos() != Long.MAX_VALUE && timeNanos == clock.toRunTime(process.toNanos());
  }

  /** Returns whether its control loop shows that it held no lease at {@link #startNanos}. */
  public boolean beginsWithoutLease() {
    return firstLeaseNanos > startNanos
        && gaps.stream().noneMatch(gap -> gap.startNanos() <= startNanos);
  }

  /** Returns whether the process ran, unpaused and recorded, throughout the period. */
  public boolean isListening(long fromNanos, long untilNanos) {
    return startNanos <= fromNanos
        && untilNanos <= recordedEndNanos
        && !overlapsAny(pauses, fromNanos, untilNanos)
        && !overlapsAny(gaps, fromNanos, untilNanos);
  }

  private static boolean overlapsAny(List<Interval> intervals, long fromNanos, long untilNanos) {
    for (Interval interval : intervals) {
      if (interval.overlaps(fromNanos, untilNanos)) {
        return true;
      }
    }
    return false;
  }
}
