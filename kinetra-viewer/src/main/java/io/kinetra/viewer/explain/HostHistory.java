package io.kinetra.viewer.explain;

import io.kinetra.trace.EventType;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The indexed events of one node, and the intervals that follow from them.
 *
 * @param leases when its process was alive and leased
 * @param gaps when its events may be missing
 */
public record HostHistory(List<TraceEvent> events, List<Interval> leases, List<Interval> gaps) {
  public static HostHistory read(TraceIndex index, int node) {
    HostHistory history =
        new HostHistory(index.readNode(node), new ArrayList<>(), new ArrayList<>());
    for (TraceEvent event : history.events) {
      long timeNanos = event.getTimeNanos();
      if (event.getType() == EventType.LEASE) {
        history.extendLease(timeNanos, Records.Lease.read(event).expiryNanos());
      } else if (event.getType() == EventType.GAP) {
        history.gaps.add(
            new Interval(
                timeNanos, Math.min(index.getEndNanos(), Records.Gap.read(event).endNanos())));
      } else if (isProcessBoundary(event)) {
        truncateLast(history.leases, timeNanos);
        if (Records.readProcessEvent(event) == ProcessEvent.START) {
          truncateLast(history.gaps, timeNanos);
        }
      }
    }
    truncateLast(history.leases, index.getEndNanos());
    return history;
  }

  /** Returns the event that ended the process which ran at {@code timeNanos}, if it has ended. */
  @Nullable TraceEvent findProcessEnd(long timeNanos) {
    return events.stream()
        .filter(event -> event.getTimeNanos() > timeNanos && isProcessBoundary(event))
        .findFirst()
        .orElse(null);
  }

  /** Returns the start of the first gap within {@code interval}, or else that interval's end. */
  long findObservedEnd(Interval interval) {
    return interval.intersect(gaps).stream()
        .mapToLong(Interval::startNanos)
        .min()
        .orElse(interval.endNanos());
  }

  /** Returns whether the events just before {@code timeNanos} may be missing. */
  boolean isAfterMissingEvents(long timeNanos) {
    return gaps.stream()
        .anyMatch(gap -> gap.startNanos() < timeNanos && timeNanos <= gap.endNanos());
  }

  /**
   * Returns from when the process that ran throughout {@code lifetime} may have lost its last
   * events, or else the interval's end.
   */
  long findFlushedEnd(Interval lifetime) {
    long endNanos = lifetime.endNanos();
    for (TraceEvent event : events) {
      if (isProcessBoundary(event) && event.getTimeNanos() <= lifetime.startNanos()) {
        endNanos = lifetime.endNanos();
      } else if (event.getType() == EventType.NOTE
          && Records.readNote(event).equals(Records.UNFLUSHED_NOTE)) {
        endNanos = Math.min(endNanos, event.getTimeNanos());
      }
    }
    return endNanos;
  }

  private void extendLease(long nowNanos, long expiryNanos) {
    Interval last = leases.isEmpty() ? null : leases.get(leases.size() - 1);
    if (last != null && nowNanos <= last.endNanos()) {
      leases.set(
          leases.size() - 1,
          new Interval(last.startNanos(), Math.max(last.endNanos(), expiryNanos)));
    } else if (expiryNanos > nowNanos) {
      leases.add(new Interval(nowNanos, expiryNanos));
    }
  }

  private static void truncateLast(List<Interval> intervals, long endNanos) {
    if (!intervals.isEmpty()) {
      Interval last = intervals.remove(intervals.size() - 1);
      intervals.add(new Interval(last.startNanos(), Math.min(last.endNanos(), endNanos)));
    }
  }

  private static boolean isProcessBoundary(TraceEvent event) {
    return event.getType() == EventType.PROCESS
        && Records.readProcessEvent(event) != ProcessEvent.PAUSE
        && Records.readProcessEvent(event) != ProcessEvent.RESUME;
  }
}
