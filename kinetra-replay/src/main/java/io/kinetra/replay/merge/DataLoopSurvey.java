package io.kinetra.replay.merge;

import io.kinetra.core.model.DataReach;
import io.kinetra.recording.ControlValues;
import io.kinetra.recording.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the evictions that a process's data loop has caused, from its reports to the control loop.
 * No data datagram is recorded. All times are on the process's own clock.
 */
final class DataLoopSurvey {
  /** A data loop reports a failed port about this long after it has failed. */
  private static final long DETECTION_NANOS = 1_000_000_000;

  /** A data loop reports its progress every second. */
  private static final long MIN_STALL_NANOS = 3_000_000_000L;

  /** The periods in which its data port reached no quorum, although its control port did. */
  final List<Interval> blockedPeriods = new ArrayList<>();

  /** The periods without progress that ended in its eviction. */
  final List<Interval> stalls = new ArrayList<>();

  private @Nullable ControlValues values;
  private long progressNanos = ProcessSurvey.NEVER;
  private long failureNanos = ProcessSurvey.NEVER;
  private boolean hasRenewedWhileFailing;
  private boolean isEvicted;

  void readCommand(Entry command) {
    if (ControlValues.isProgressReport(command)) {
      progressNanos = command.getTimeNanos();
    } else if (ControlValues.isDataPathReport(command)) {
      values = values == null ? new ControlValues() : values;
      DataReach reach = values.readDataReach(command);
      if (reach == DataReach.QUORUM) {
        endFailure(command.getTimeNanos());
      } else if (reach.isFailing()) {
        failureNanos = Math.min(failureNanos, command.getTimeNanos());
      }
    }
  }

  void noteLease(long nowNanos) {
    if (isEvicted) {
      endFailure(nowNanos);
    }
    hasRenewedWhileFailing |= failureNanos < nowNanos - DETECTION_NANOS;
  }

  /** A pause of the whole process explains a missing report. */
  void noteEviction(long nowNanos, List<Interval> pauses) {
    long sinceNanos = progressNanos;
    if (!isEvicted
        && sinceNanos < nowNanos - MIN_STALL_NANOS
        && pauses.stream().noneMatch(pause -> pause.overlaps(sinceNanos, nowNanos))) {
      stalls.add(new Interval(sinceNanos, nowNanos));
    }
    isEvicted = true;
  }

  void noteGap() {
    progressNanos = ProcessSurvey.NEVER;
  }

  void endFailure(long nowNanos) {
    if (isEvicted && hasRenewedWhileFailing) {
      blockedPeriods.add(new Interval(failureNanos - DETECTION_NANOS, nowNanos));
    }
    failureNanos = ProcessSurvey.NEVER;
    hasRenewedWhileFailing = false;
    isEvicted = false;
  }
}
