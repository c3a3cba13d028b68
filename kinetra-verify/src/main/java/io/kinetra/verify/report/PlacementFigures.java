package io.kinetra.verify.report;

import io.kinetra.core.event.MoveCause;
import io.kinetra.trace.PlacementCounters;
import io.kinetra.trace.Records;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The figures that the {@link PlacementCounters} give. */
public final class PlacementFigures {
  private final LoadFigures load;

  /** The inputs that all matches were to get, or 0 if the load is that of some nodes only. */
  private final long scheduledInputCount;

  /**
   * A node counts the scheduled inputs of matches that run anywhere, so only their total is valid.
   */
  public PlacementFigures(LoadFigures load, boolean hasAllNodes) {
    scheduledInputCount = hasAllNodes ? load.getCount(PlacementCounters.SCHEDULED_INPUTS) : 0;
    this.load = load;
  }

  /** Returns the share of messages that crossed machines, or null if none was handled. */
  public @Nullable Double computeRemoteShare() {
    return divide(
        (double) load.getCount(PlacementCounters.FROM_OTHER_MACHINE), (double) countMessages());
  }

  /** Returns null without matches. An input that was never handled counts as infinitely late. */
  public Report.@Nullable Lateness summarizeLateness() {
    return load.getCount(PlacementCounters.SCHEDULED_INPUTS) == 0
        ? null
        : new Report.Lateness(
            getLatenessMillis(0.5), getLatenessMillis(0.99), getLatenessMillis(0.999));
  }

  public @Nullable Double computeMaxLoadOverMean() {
    Histogram loads = load.getHistogram(PlacementCounters.NODE_LOAD);
    return divide((double) loads.getMaxValue(), loads.getMean());
  }

  public Report.Placement summarize(double durationSeconds) {
    Map<String, Long> moveCounts = new TreeMap<>();
    for (MoveCause cause : MoveCause.values()) {
      moveCounts.put(
          Records.formatConstant(cause), load.getCount(PlacementCounters.getCounterName(cause)));
    }
    double moveCount = moveCounts.values().stream().mapToDouble(Long::doubleValue).sum();
    Histogram loads = load.getHistogram(PlacementCounters.NODE_LOAD);
    Histogram rates = load.getHistogram(PlacementCounters.NODE_MESSAGE_RATE);
    long handledCount =
        load.getCount(PlacementCounters.UPDATES)
            + load.getHistogram(PlacementCounters.TICK_LATENESS).getTotalCount();
    return new Report.Placement(
        divide((double) handledCount, 2.0 * scheduledInputCount),
        divide((double) load.getCount(PlacementCounters.FROM_SAME_NODE), (double) countMessages()),
        divide((double) loads.getMinValue(), loads.getMean()),
        divide((double) rates.getMinValue(), rates.getMean()),
        divide((double) rates.getMaxValue(), rates.getMean()),
        moveCounts,
        divide(moveCount, durationSeconds),
        divide(moveCount, (double) load.getCount(PlacementCounters.NEW_ACTORS)),
        load.summarizeMillis(PlacementCounters.MOVE_PAUSE));
  }

  private long countMessages() {
    return load.getCount(PlacementCounters.FROM_SAME_NODE)
        + load.getCount(PlacementCounters.FROM_SAME_MACHINE)
        + load.getCount(PlacementCounters.FROM_OTHER_MACHINE);
  }

  private double getLatenessMillis(double quantile) {
    Histogram micros = load.getHistogram(PlacementCounters.TICK_LATENESS);
    double rank = quantile * Math.max(1, Math.max(scheduledInputCount, micros.getTotalCount()));
    return rank > micros.getTotalCount()
        ? Double.POSITIVE_INFINITY
        : LoadFigures.getMillis(micros, 100 * rank / micros.getTotalCount());
  }

  private static @Nullable Double divide(double dividend, double divisor) {
    return divisor > 0 ? Math.rint(dividend / divisor * 1e5) / 1e5 : null;
  }
}
