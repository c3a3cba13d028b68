package io.kinetra.verify.report;

import io.kinetra.config.BadInputException;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.TraceDigest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Combines the reports that the machines of one run made of their own nodes. Counts and histograms
 * add up. Of a figure that every machine measures for the whole cluster, the worst value is taken.
 */
public final class ReportMerger {
  private final List<Report> parts;
  private final Report first;
  private final List<LedgerRow> ledger;

  /** Whether the parts hold all nodes together, and none does by itself. */
  private final boolean checksLedger;

  private ReportMerger(List<Report> parts) {
    this.parts = parts;
    first = parts.get(0);
    ledger = LedgerRow.mergeRows(collect(Report::ledger));
    checksLedger = parts.size() > 1 && hasAllNodes();
  }

  /** Throws {@link BadInputException} unless {@code parts} are different parts of one run. */
  public static Report merge(List<Report> parts) {
    ReportMerger merger = new ReportMerger(parts);
    merger.validate();
    return merger.build();
  }

  private void validate() {
    List<String> runs =
        parts.stream()
            .map(
                part ->
                    "name="
                        + part.name()
                        + ", seed="
                        + part.seed()
                        + ", node_count="
                        + part.coverage().nodeCount())
            .distinct()
            .toList();
    if (runs.size() > 1) {
      throw new BadInputException(
          "the reports belong to different runs: " + String.join("; ", runs));
    }
    if (parts.stream().map(Report::traceDigest).distinct().count() < parts.size()
        || countCheckedNodes() > first.coverage().nodeCount()) {
      throw new BadInputException("the reports overlap; expected one for each machine");
    }
  }

  private Report build() {
    LoadFigures load = new LoadFigures();
    parts.forEach(part -> load.add(part.load()));
    Report.Requests requests =
        load.summarizeRequests(sum(part -> part.requests().refusedByRestartingCaller()));
    double cpuSeconds = parts.stream().mapToDouble(Report::cpuSeconds).sum();
    List<Violation> imbalances =
        checksLedger
            ? ledger.stream().flatMap(row -> row.findViolations().stream()).toList()
            : List.of();
    List<Violation> added =
        OwnerSample.findViolations(parts.stream().map(Report::ownerSample).toList());
    added.addAll(imbalances);
    long violationCount = sum(Report::violationCount) + added.size();
    List<String> reasons = listInconclusiveReasons();
    PlacementFigures placement = new PlacementFigures(load, hasAllNodes());
    return new Report(
        first.name(),
        first.transport(),
        first.seed(),
        Verdict.of(violationCount, reasons),
        reasons,
        Violation.selectEarliest(Stream.concat(collect(Report::violations), added.stream())),
        violationCount,
        Violations.sumCounts(
            Stream.concat(
                parts.stream().map(Report::violationCounts),
                added.stream()
                    .map(violation -> Collections.singletonMap(violation.formatLabel(), 1L)))),
        computeDigest(),
        findMax(Report::durationSeconds),
        findMax(Report::wallSeconds),
        cpuSeconds,
        Report.computeRepliesPerCpuSecond(requests, cpuSeconds),
        load.getCount(LoadSample.HANDLED),
        requests,
        mergeOneWayMessages(),
        load.summarizeMillis(LoadSample.LATENCY),
        placement.computeRemoteShare(),
        placement.summarizeLateness(),
        placement.computeMaxLoadOverMean(),
        placement.summarize(findMax(Report::durationSeconds)),
        findMax(Report::detectionMaxSeconds),
        findMax(Report::failoverMaxSeconds),
        FaultFigures.merge(parts.stream().map(Report::faults).toList()),
        findMax(Report::convergenceMaxSeconds),
        findMaxCount(Report::falseDeathCount),
        sum(Report::overlapCount),
        collect(Report::firstOverlaps)
            .sorted(Comparator.comparingLong(Overlap::timeNanos))
            .limit(Violation.MAX_LISTED_COUNT)
            .toList(),
        OwnerSample.NONE,
        load.summarizeRefusals(),
        new Report.Lookups(
            sum(part -> part.lookups().owner()),
            sum(part -> part.lookups().notFound()),
            sum(part -> part.lookups().unavailable())),
        mergeMembership(),
        mergeActors(),
        mergeCoverage(),
        sum(Report::eventCount),
        listWarnings(),
        load,
        ledger);
  }

  private List<String> listInconclusiveReasons() {
    List<String> reasons =
        new ArrayList<>(
            Stream.concat(
                    Stream.concat(
                        collect(Report::inconclusiveReasons),
                        OwnerSample.findUndecidedChecks(
                            parts.stream().map(Report::ownerSample).toList())
                            .stream()),
                    checksLedger
                        ? ledger.stream().flatMap(row -> row.findUndecidedCheck().stream())
                        : Stream.empty())
                .distinct()
                .limit(Violation.MAX_LISTED_COUNT)
                .toList());
    if (!hasAllNodes()) {
      reasons.add(
          "the reports cover only "
              + countCheckedNodes()
              + " of "
              + first.coverage().nodeCount()
              + " nodes");
    }
    return reasons;
  }

  private OneWayMessages mergeOneWayMessages() {
    Stream<OneWayMessages> counts =
        checksLedger
            ? ledger.stream().map(row -> row.countMessages(true))
            : parts.stream().map(Report::oneWayMessages);
    return counts.reduce(OneWayMessages.NONE, OneWayMessages::add);
  }

  private List<String> listWarnings() {
    List<String> warnings = new ArrayList<>(collect(Report::warnings).distinct().toList());
    if (parts.size() > 1) {
      warnings.add(
          "S1 and S4 compare the activations of different machines for a sample of "
              + collect(part -> part.ownerSample().intervals())
                  .map(OwnerSample.Interval::nameId)
                  .distinct()
                  .count()
              + " names, and S5 and P4 for none; check the traces together to compare all");
    }
    return warnings;
  }

  private Report.Actors mergeActors() {
    return new Report.Actors(
        sum(part -> part.actors().startedCount()),
        sum(part -> part.actors().suspendedCount()),
        sum(part -> part.actors().resumedCount()),
        sum(part -> part.actors().lostTakenCount()),
        sum(part -> part.actors().lostUntakenCount()));
  }

  private Report.Membership mergeMembership() {
    boolean hasFormed =
        parts.stream().allMatch(part -> part.membership().formationSeconds() != null);
    return new Report.Membership(
        hasFormed
            ? findMax(part -> Objects.requireNonNull(part.membership().formationSeconds()))
            : null,
        parts.stream().allMatch(part -> part.membership().isConverged()),
        (int) findMaxCount(part -> part.membership().viewCount()),
        findMaxCount(part -> part.membership().evictionCount()),
        findMaxCount(part -> part.membership().healthyEvictionCount()),
        selectWorst(part -> part.membership().probeRoundTrip().worstWindowP99())
            .membership()
            .probeRoundTrip(),
        selectWorst(part -> part.membership().controlTraffic().relayMax())
            .membership()
            .controlTraffic());
  }

  private Report.Coverage mergeCoverage() {
    return new Report.Coverage(
        sum(part -> part.coverage().detectionCount()),
        findMin(part -> part.coverage().settledSeconds()),
        findMin(part -> part.coverage().healthyShare()),
        findMin(part -> part.coverage().quorumShare()),
        sum(part -> part.coverage().settledCallCount()),
        sum(part -> part.coverage().restoreCount()),
        sum(part -> part.coverage().moveCount())
            + (checksLedger ? ledger.stream().mapToLong(LedgerRow::countCheckedMoves).sum() : 0),
        first.coverage().tracedShare(),
        first.coverage().nodeCount(),
        countCheckedNodes());
  }

  private String computeDigest() {
    List<String> digests = parts.stream().map(Report::traceDigest).sorted().toList();
    byte[] bytes = String.join(",", digests).getBytes(StandardCharsets.UTF_8);
    TraceDigest digest = new TraceDigest(1);
    digest.update(0, bytes, bytes.length);
    return digest.format();
  }

  private boolean hasAllNodes() {
    return countCheckedNodes() == first.coverage().nodeCount();
  }

  private int countCheckedNodes() {
    return (int) sum(part -> part.coverage().checkedNodeCount());
  }

  private <T> Stream<T> collect(Function<Report, List<T>> items) {
    return parts.stream().flatMap(part -> items.apply(part).stream());
  }

  private long sum(ToLongFunction<Report> figure) {
    return parts.stream().mapToLong(figure).sum();
  }

  private long findMaxCount(ToLongFunction<Report> figure) {
    return parts.stream().mapToLong(figure).max().orElseThrow();
  }

  private double findMax(ToDoubleFunction<Report> figure) {
    return figure.applyAsDouble(selectWorst(figure));
  }

  private double findMin(ToDoubleFunction<Report> figure) {
    return parts.stream().mapToDouble(figure).min().orElseThrow();
  }

  private Report selectWorst(ToDoubleFunction<Report> figure) {
    return Collections.max(parts, Comparator.comparingDouble(figure));
  }
}
