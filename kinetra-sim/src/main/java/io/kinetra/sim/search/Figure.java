package io.kinetra.sim.search;

import io.kinetra.verify.report.Report;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** The figures of a report whose distribution a search summarizes. Higher is worse for each. */
enum Figure {
  DETECTION_MAX_S(Report::detectionMaxSeconds),
  FAILOVER_MAX_S(Report::failoverMaxSeconds),
  CONVERGENCE_MAX_S(Report::convergenceMaxSeconds),
  FORMATION_S(report -> Objects.requireNonNullElse(report.membership().formationSeconds(), 0.0)),
  FALSE_DEATH_COUNT(report -> (double) report.falseDeathCount()),
  HEALTHY_EVICTION_COUNT(report -> (double) report.membership().healthyEvictionCount()),
  OVERLAP_COUNT(report -> (double) report.overlapCount()),
  LOST_UNTAKEN_SHARE(
      report -> computeShare(report.actors().lostUntakenCount(), report.actors().resumedCount())),
  FAILED_REQUEST_SHARE(
      report ->
          computeShare(
              report.requests().refused() + report.requests().unknown(), report.requests().ok())),
  LATENCY_P99_MS(report -> report.latency().p99()),
  PROBE_P99_TO_IDLE_RATIO(
      report ->
          divide(
              report.membership().probeRoundTrip().p99(),
              report.membership().probeRoundTrip().idleP99())),
  PROBE_WORST_WINDOW_P99_TO_IDLE_RATIO(
      report ->
          divide(
              report.membership().probeRoundTrip().worstWindowP99(),
              report.membership().probeRoundTrip().idleP99())),
  ORDINARY_CONTROL_BYTES_PER_S(report -> report.membership().controlTraffic().ordinaryMean()),
  RELAY_CONTROL_BYTES_PER_S(report -> report.membership().controlTraffic().relayMax()),
  WALL_S(Report::wallSeconds);

  private final ToDoubleFunction<Report> reader;

  Figure(ToDoubleFunction<Report> reader) {
    this.reader = reader;
  }

  String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  double read(Report report) {
    return reader.applyAsDouble(report);
  }

  private static double computeShare(long count, long otherCount) {
    return divide((double) count, (double) (count + otherCount));
  }

  private static double divide(double dividend, double divisor) {
    return divisor == 0 ? 0 : dividend / divisor;
  }
}
