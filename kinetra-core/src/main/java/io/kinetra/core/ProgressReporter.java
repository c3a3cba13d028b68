package io.kinetra.core;

import io.kinetra.core.data.hosting.ExecutorDriver;
import io.kinetra.core.model.ControlCommand;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the data loop reports progress: once per interval, unless it cannot answer in time
 * however little it admits. Turns are bounded, so load does not lengthen them; a loop that spends
 * most of an interval in long ones is starved. So is one whose input stays old while it sheds. The
 * time that slow actors take is excused from both, because they would take it on any node.
 */
final class ProgressReporter {
  private static final long INTERVAL_NANOS = ExecutorDriver.PROGRESS_INTERVAL_NANOS;
  private static final long MIN_LONG_TURN_NANOS = 400_000_000;
  private static final long MAX_INPUT_DELAY_NANOS = 1_500_000_000;

  /**
   * The tolerated input delay of a loop that has nothing left to refuse and reads few datagrams.
   */
  private static final long MAX_STARVED_DELAY_NANOS = 250_000_000;

  /** A healthy loop that is behind reads at least ten times as many in an interval. */
  private static final long MIN_DATAGRAM_COUNT = 500;

  /**
   * With less time between its pauses, the links to a node stay stalled and most calls are refused.
   */
  private static final long MIN_RUN_NANOS = 100_000_000;

  /** Shorter pauses need less in proportion, down from the longest that a healthy node has. */
  private static final long PAUSE_TO_RUN_RATIO = 20;

  /** A member that serves no name only has to install each view in time. */
  private static final long LONG_STARTING_TURN_NANOS = 1_000_000_000;

  /** A request waits for up to two turns, so shorter ones leave it time for an answer. */
  private final long turnLimitNanos;

  private long intervalStartNanos;
  private long turnStartNanos;
  private long turnNanos;
  private long previousTurnNanos;
  private long longTurnNanos;
  private @Nullable ControlCommand longTurnReport;
  private long excusedTurnNanos;
  private long datagramCount;
  private long intervalStartDatagramCount;
  private boolean isAdmissionClosed;

  /** The excused time since the loop has last caught up with its input. */
  private long excusedDelayNanos;

  ProgressReporter(long nowNanos, long requestTimeoutNanos) {
    turnLimitNanos = Math.max(MIN_LONG_TURN_NANOS, requestTimeoutNanos / 2);
    intervalStartNanos = nowNanos - INTERVAL_NANOS;
    turnStartNanos = nowNanos;
  }

  long getDeadlineNanos() {
    return intervalStartNanos + INTERVAL_NANOS;
  }

  /** Records that the loop may sleep until {@code deadlineNanos}, which is no part of a turn. */
  void recordSleep(long deadlineNanos) {
    turnStartNanos = Math.max(turnStartNanos, deadlineNanos);
  }

  /** Records that slow actors have taken {@code nanos} of the present turn. */
  void recordExcusedTime(long nanos) {
    excusedTurnNanos += nanos;
  }

  /** Records the number of datagrams read so far, and whether nearly all requests are refused. */
  void recordInput(long newDatagramCount, boolean isClosed) {
    datagramCount = newDatagramCount;
    isAdmissionClosed = isClosed;
  }

  long getLastTurnNanos() {
    return turnNanos;
  }

  /** Returns the shorter of the last two turns, which one pause does not lengthen. */
  long getTurnNanos() {
    return Math.min(turnNanos, previousTurnNanos);
  }

  /**
   * Records a poll, and returns whether to report progress.
   *
   * @param hasNothingToServe whether the node is a member without shards and actors so far
   */
  boolean recordPoll(long nowNanos, long inputDelayNanos, boolean hasNothingToServe) {
    previousTurnNanos = turnNanos;
    turnNanos = nowNanos - turnStartNanos - excusedTurnNanos;
    excusedDelayNanos = excusedTurnNanos + Math.min(excusedDelayNanos, inputDelayNanos);
    excusedTurnNanos = 0;
    long limitNanos = Math.max(turnLimitNanos, hasNothingToServe ? LONG_STARTING_TURN_NANOS : 0);
    longTurnNanos += turnNanos >= limitNanos ? turnNanos : 0;
    turnStartNanos = nowNanos;
    if (nowNanos < getDeadlineNanos()) {
      return false;
    }
    long excessNanos = 2 * longTurnNanos - (nowNanos - intervalStartNanos);
    boolean isStarved =
        isAdmissionClosed && datagramCount - intervalStartDatagramCount < MIN_DATAGRAM_COUNT;
    long maxDelayNanos = isStarved ? MAX_STARVED_DELAY_NANOS : MAX_INPUT_DELAY_NANOS;
    boolean isInputTimely =
        hasNothingToServe || inputDelayNanos - excusedDelayNanos <= maxDelayNanos;
    boolean hasRun =
        nowNanos - intervalStartNanos - longTurnNanos
            >= Math.min(MIN_RUN_NANOS, longTurnNanos / PAUSE_TO_RUN_RATIO);
    longTurnReport =
        isInputTimely && hasRun && excessNanos >= 0
            ? new ControlCommand.ReportLongTurns(excessNanos)
            : null;
    intervalStartNanos = nowNanos;
    intervalStartDatagramCount = datagramCount;
    longTurnNanos = 0;
    return isInputTimely && excessNanos < 0;
  }

  /**
   * Returns the report of an interval that has failed only by its long turns, once. They may have
   * been pauses of the process, which only the control loop can tell.
   */
  @Nullable ControlCommand takeLongTurnReport() {
    ControlCommand report = longTurnReport;
    longTurnReport = null;
    return report;
  }
}
