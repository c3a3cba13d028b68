package io.kinetra.verify.check;

import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.report.LoadFigures;
import io.kinetra.verify.report.Report;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The round trips of probes: overall, before the first fault, and in the worst window. */
final class ProbeStatistics {
  private static final long WINDOW_NANOS = 5 * Limits.SECOND;

  private final Measurement measurement;
  private final Histogram overall = new Histogram(2);
  private final Histogram idle = new Histogram(2);
  private final Histogram warmUp = new Histogram(2);
  private final TreeMap<Long, Histogram> windows = new TreeMap<>();
  private double worstWindowMillis;

  ProbeStatistics(Measurement measurement) {
    this.measurement = measurement;
  }

  /** Adds one batch of samples, and closes the windows before {@code endNanos}. */
  void add(List<Outbox> outboxes, long endNanos) {
    for (Outbox outbox : outboxes) {
      LongArrayList probes = outbox.getProbes();
      for (int i = 0; i < probes.size(); i += 2) {
        addSample(probes.getLong(i), Math.max(0, probes.getLong(i + 1)) / 1_000);
      }
    }
    closeWindows(endNanos / WINDOW_NANOS);
  }

  Report.ProbeRoundTrip summarize() {
    closeWindows(Long.MAX_VALUE);
    return new Report.ProbeRoundTrip(
        LoadFigures.getMillis(overall, 50),
        LoadFigures.getMillis(overall, 99),
        LoadFigures.getMillis(idle.getTotalCount() > 0 ? idle : warmUp, 99),
        worstWindowMillis);
  }

  private void addSample(long timeNanos, long micros) {
    if (!measurement.hasStarted(timeNanos)) {
      warmUp.recordValue(micros);
    } else if (measurement.contains(timeNanos)) {
      overall.recordValue(micros);
      windows
          .computeIfAbsent(timeNanos / WINDOW_NANOS, unused -> new Histogram(2))
          .recordValue(micros);
      if (measurement.isBeforeFaults(timeNanos)) {
        idle.recordValue(micros);
      }
    }
  }

  private void closeWindows(long firstOpenWindow) {
    Map<Long, Histogram> closed = windows.headMap(firstOpenWindow);
    for (Histogram window : closed.values()) {
      worstWindowMillis = Math.max(worstWindowMillis, LoadFigures.getMillis(window, 99));
    }
    closed.clear();
  }
}
