package io.kinetra.verify.report;

import io.kinetra.trace.RunManifest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats a report for a terminal. */
public final class ReportText {
  /** The JSON form lists all faults and hosts. */
  private static final int MAX_LISTED_COUNT = 8;

  private final StringBuilder text = new StringBuilder();

  private ReportText() {}

  /** Replaces control characters by escapes, so that an actor name cannot forge output. */
  public static String escape(String value) {
    StringBuilder escaped = new StringBuilder();
    for (int i = 0; i < value.length(); i++) {
      char character = value.charAt(i);
      if (Character.isISOControl(character)) {
        escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) character));
      } else if (Character.getType(character) == Character.FORMAT) {
        escaped.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  static String format(Report report) {
    ReportText result = new ReportText();
    result.addRow("run", "%s (%s, seed %d)", report.name(), report.transport(), report.seed());
    result.addRow(
        "time",
        "%.1f s measured, %.1f s wall, %.1f s CPU",
        report.durationSeconds(),
        report.wallSeconds(),
        report.cpuSeconds());
    if (isReplay(report)) {
      result.addRow("requests", "not recorded, nor are latency and failover");
    } else {
      result.addLoad(report);
    }
    result.addFaults(report);
    result.addRow("trace", "%,d events, digest %s", report.eventCount(), report.traceDigest());
    result.addCoverage(report);
    result.addVerdict(report);
    return result.text.toString();
  }

  private static boolean isReplay(Report report) {
    return report.transport().equals(RunManifest.REPLAY);
  }

  private void addLoad(Report report) {
    Report.Requests requests = report.requests();
    addRow(
        "requests",
        "%,d ok, %,d refused%s, %,d unknown%s; %,d messages handled",
        requests.ok(),
        requests.refused(),
        requests.refusedByRestartingCaller() == 0
            ? ""
            : String.format(
                Locale.ROOT, " (%,d by a restarting caller)", requests.refusedByRestartingCaller()),
        requests.unknown(),
        requests.skipped() == 0
            ? ""
            : String.format(Locale.ROOT, ", %,d skipped in stalls", requests.skipped()),
        report.messageCount());
    Report.Latency latency = report.latency();
    addRow(
        "latency",
        "p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms",
        latency.p50(),
        latency.p99(),
        latency.p999());
    if (report.repliesPerCpuSecond() != null) {
      addRow(
          "throughput",
          "%,.0f replies/s, %,d per CPU-second",
          requests.ok() / report.durationSeconds(),
          report.repliesPerCpuSecond());
    }
    addOneWayRow(report.oneWayMessages());
    addPlacementRows(report);
    Report.Lookups lookups = report.lookups();
    addRow(
        "lookups",
        "%,d owner, %,d not found, %,d unavailable",
        lookups.owner(),
        lookups.notFound(),
        lookups.unavailable());
  }

  private void addOneWayRow(OneWayMessages messages) {
    if (messages.accepted() > 0) {
      addRow(
          "one-way",
          "%,d accepted: %,d handled, %,d dropped%s, %,d unknown, %,d pending, %,d lost",
          messages.accepted(),
          messages.handled(),
          messages.countDropped(),
          messages.dropped().isEmpty() ? "" : " " + messages.dropped(),
          messages.unknown(),
          messages.pending(),
          messages.lost());
    }
  }

  private void addFaults(Report report) {
    addRow(
        "worst case",
        "detection %.2f s, failover %s, convergence %.2f s",
        report.detectionMaxSeconds(),
        isReplay(report)
            ? "not recorded"
            : String.format(Locale.ROOT, "%.2f s", report.failoverMaxSeconds()),
        report.convergenceMaxSeconds());
    if (!isReplay(report)) {
      addEachFault(report.faults());
    }
    Report.Membership membership = report.membership();
    addRow(
        "membership",
        "%,d views, %,d evictions (%,d of healthy nodes), %,d false deaths",
        membership.viewCount(),
        membership.evictionCount(),
        membership.healthyEvictionCount(),
        report.falseDeathCount());
    Report.Actors actors = report.actors();
    addRow(
        "actors",
        "%,d started, %,d suspended, %,d resumed, %,d lost, %,d overlaps",
        actors.startedCount(),
        actors.suspendedCount(),
        actors.resumedCount(),
        actors.lostTakenCount() + actors.lostUntakenCount(),
        report.overlapCount());
  }

  private void addEachFault(FaultFigures faults) {
    for (FaultFigures.Failover loss : limitList(faults.failovers())) {
      addRow(
          "failover",
          "%.2f s after the loss of %,d hosts at %.1f s",
          loss.failoverSeconds(),
          loss.hostCount(),
          loss.atSeconds());
    }
    for (FaultFigures.Return event : limitList(faults.returns())) {
      addRow(
          "return",
          "%,d nodes at %.1f s, started in %.1f s; of %,d traced requests between others, %,d failed and %,d were shed",
          event.nodeCount(),
          event.atSeconds(),
          event.startSeconds(),
          event.requestCount(),
          event.failedCount(),
          event.overloadedCount());
    }
    List<String> hosts =
        faults.overloadRefusalsByHost().entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(
                host ->
                    host.getValue()
                        + (host.getKey() < 0
                            ? " without a known host"
                            : " on node " + host.getKey()))
            .toList();
    if (!hosts.isEmpty()) {
      addRow(
          "overload",
          "traced refusals: %s%s",
          String.join(", ", limitList(hosts)),
          hosts.size() > MAX_LISTED_COUNT
              ? ", and fewer on " + (hosts.size() - MAX_LISTED_COUNT) + " more"
              : "");
    }
  }

  private static <T> List<T> limitList(List<T> items) {
    return items.subList(0, Math.min(items.size(), MAX_LISTED_COUNT));
  }

  private void addCoverage(Report report) {
    Report.Coverage coverage = report.coverage();
    addRow(
        "coverage",
        "P2 %,d detections, P5 %.0f s and %,d calls, S2 %.1f%% of node time,",
        coverage.detectionCount(),
        coverage.settledSeconds(),
        coverage.settledCallCount(),
        100 * coverage.healthyShare());
    if (!isReplay(report)) {
      addRow(
          "",
          "S5 %,d restores, S6 %,d moves, S7 %.1f%% of the time; %.3g%% of names traced",
          coverage.restoreCount(),
          coverage.moveCount(),
          100 * coverage.quorumShare(),
          100 * coverage.tracedShare());
    }
    if (coverage.checkedNodeCount() < coverage.nodeCount()) {
      addRow(
          "",
          "%,d of %,d nodes; the others are assumed to follow the scenario",
          coverage.checkedNodeCount(),
          coverage.nodeCount());
    }
  }

  private void addVerdict(Report report) {
    if (!report.firstOverlaps().isEmpty()) {
      Overlap first = report.firstOverlaps().get(0);
      addRow(
          "overlap",
          "the first began at %.6f s, for name=%s",
          first.timeNanos() / 1e9,
          first.name());
    }
    for (String warning : report.warnings()) {
      addRow("warning", "%s", warning);
    }
    for (Violation violation : report.violations()) {
      addRow(
          violation.formatLabel(),
          "at %.6f s: %s",
          violation.timeNanos() / 1e9,
          violation.message());
    }
    report
        .violationCounts()
        .forEach((label, count) -> addRow("violations", "%s: %,d", label, count));
    report.inconclusiveReasons().forEach(reason -> addRow("untested", "%s", reason));
    if (report.verdict() == Verdict.PASS) {
      addRow(
          "verdict",
          "PASS: no violation of %s",
          isReplay(report)
              ? "P2 to P5, S1, S2 or S4. Recordings hold no requests or states, so no other promise is checked"
              : "P2 to P5, S1 to S7 or S9 to S11");
    } else if (report.verdict() == Verdict.INCONCLUSIVE) {
      addRow("verdict", "INCONCLUSIVE: no violation, but the run could not test its promises");
    } else {
      addRow(
          "verdict",
          "FAIL: %,d violations, %d listed",
          report.violationCount(),
          report.violations().size());
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void addPlacementRows(Report report) {
    Report.Placement placement = report.placement();
    Report.Lateness lateness = report.tickLateness();
    if (lateness != null) {
      addRow(
          "matches",
          "%slate by p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms",
          placement.matchHandledShare() == null
              ? ""
              : String.format(Locale.ROOT, "%.3f%% handled, ", 100 * placement.matchHandledShare()),
          lateness.p50(),
          lateness.p99(),
          lateness.p999());
    }
    if (lateness != null || orZero(placement.movesPerSecond()) > 0) {
      addRow(
          "placement",
          "%.1f%% of messages cross machines, %.1f%% stay on their node; load %.2f to %.2f of the mean, messages %.2f to %.2f",
          100 * orZero(report.remoteMessageShare()),
          100 * orZero(placement.sameNodeShare()),
          orZero(placement.loadMinOverMean()),
          orZero(report.loadMaxOverMean()),
          orZero(placement.messagesMinOverMean()),
          orZero(placement.messagesMaxOverMean()));
      addRow(
          "moves",
          "%,.1f/s %s, %.2f per new actor; pause p99 %.3f ms",
          orZero(placement.movesPerSecond()),
          placement.moves(),
          orZero(placement.movesPerNewActor()),
          placement.movePause().p99());
    }
  }

  private static double orZero(@Nullable Double ratio) {
    return ratio == null ? 0 : ratio;
  }

  private void addRow(String label, String format, Object... values) {
    text.append(String.format(Locale.ROOT, "%-11s ", label));
    text.append(escape(String.format(Locale.ROOT, format, values))).append('\n');
  }
}
