package io.kinetra.harness.child;

import io.kinetra.core.DataLoop;
import io.kinetra.core.DataStatus;
import io.kinetra.core.LoopObserver;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Loop;
import java.io.PrintStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Follows the control loop's events and the data loop's counters, and prints {@link NodeReport}s to
 * the run.
 */
final class StateReporter implements EventSink {
  private static final long SAMPLE_INTERVAL_NANOS = 250_000_000;

  private final PrintStream output;
  private final LongSupplier clock;
  private final Map<LoopObserver, DataStatus> dataStatuses = new ConcurrentHashMap<>();
  private volatile View view = View.EMPTY;
  private volatile long leaseExpiryNanos;
  private NodeReport.Stage stage = NodeReport.Stage.SPAWNED;
  private NodeReport lastReport = NodeReport.INITIAL;

  StateReporter(PrintStream output, LongSupplier clock) {
    this.output = output;
    this.clock = clock;
  }

  @Override
  public void onView(long nowNanos, View previous, View next) {
    view = next;
  }

  @Override
  public void onLease(long nowNanos, int viewNumber, long expiryNanos) {
    leaseExpiryNanos = expiryNanos;
  }

  /** Returns the observer of one core's data loop. */
  LoopObserver createDataObserver() {
    return new LoopObserver() {
      private long nextSampleNanos;

      @Override
      public void onPollComplete(long nowNanos, Loop loop) {
        if (nowNanos >= nextSampleNanos && loop instanceof DataLoop dataLoop) {
          nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
          dataStatuses.put(this, dataLoop.getStatus());
        }
      }
    };
  }

  synchronized void advanceTo(NodeReport.Stage next) {
    stage = next;
    printIfChanged();
  }

  synchronized void printIfChanged() {
    View current = view;
    NodeReport report =
        new NodeReport(
            stage,
            current.getNumber(),
            current.getMemberCount(),
            clock.getAsLong() < leaseExpiryNanos,
            dataStatuses.values().stream().mapToLong(DataStatus::actorCount).sum(),
            dataStatuses.values().stream().mapToLong(DataStatus::handledCount).sum());
    if (!report.equals(lastReport)) {
      lastReport = report;
      output.println(report.format());
    }
  }

  void printNote(String text) {
    output.println(NodeReport.NOTE_PREFIX + text);
  }
}
