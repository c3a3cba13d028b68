package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.verify.report.Overlap;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.trace.NodeRanges;
import io.kinetra.verify.trace.RunManifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Combines the results of all stages. */
final class ReportBuilder {
  /** A full queue can make calls fail for this long before and after it was seen. */
  private static final long OVERLOAD_MARGIN_NANOS = 5 * Limits.SECOND;

  private final CheckContext context;
  private final ClusterStage cluster;
  private final List<NameStage> nameStages;
  private final ProbeStatistics probes;
  private final long globalEventCount;
  private final TrafficStatistics traffic;
  private final List<Violations> violations = new ArrayList<>();

  ReportBuilder(
      CheckContext context,
      List<NodeStage> nodeStages,
      ClusterStage cluster,
      List<NameStage> nameStages,
      List<SenderStage> senderStages,
      ProbeStatistics probes,
      long globalEventCount) {
    this.context = context;
    this.cluster = cluster;
    this.nameStages = nameStages;
    this.probes = probes;
    this.globalEventCount = globalEventCount;
    traffic = new TrafficStatistics(context);
    for (NodeStage stage : nodeStages) {
      traffic.add(stage.getStatistics());
      violations.add(stage.getViolations());
    }
    violations.add(cluster.getViolations());
    nameStages.forEach(stage -> violations.add(stage.getViolations()));
    senderStages.forEach(stage -> violations.add(stage.getViolations()));
    violations.add(judgeAvailability());
  }

  List<Violation> listViolations() {
    return Violations.merge(violations);
  }

  Report build(long runEndNanos, String digest, RunManifest.Usage usage) {
    RunManifest manifest = context.getManifest();
    long startNanos = context.getMeasurement().getStartNanos(runEndNanos);
    long endNanos = context.getMeasurement().getEndNanos(runEndNanos);
    double durationSeconds = Limits.toSeconds(endNanos - startNanos);
    ConvergenceChecker convergence = cluster.getConvergence();
    return new Report(
        manifest.name(),
        manifest.transport(),
        manifest.seed(),
        listViolations(),
        violations.stream().mapToLong(Violations::getCount).sum(),
        digest,
        durationSeconds,
        usage.wallSeconds(),
        usage.cpuSeconds(),
        traffic.getHandledCount(),
        traffic.summarizeRequests(),
        traffic.summarizeLatency(),
        Limits.toSeconds(cluster.getDetection().getMaxNanos()),
        Limits.toSeconds(findMax(stage -> stage.getAvailability().getFailoverNanos())),
        Limits.toSeconds(
            Math.max(
                convergence.getMaxNanos(),
                findMax(stage -> stage.getDuplicates().getConvergenceNanos()))),
        cluster.getFalseDeaths().getFalseDeathCount(),
        sum(stage -> stage.getDuplicates().getOverlapCount()),
        listOverlaps(),
        traffic.summarizeRefusals(),
        traffic.summarizeLookups(),
        summarizeMembership(durationSeconds),
        summarizeActors(),
        new Report.Coverage(
            cluster.getDetection().getCoveredCount(),
            Limits.toSeconds(convergence.getSettledNanos()),
            Math.rint(cluster.getTruth().computeHealthyShare(startNanos, endNanos) * 1e4) / 1e4),
        globalEventCount + traffic.getEventCount(),
        listWarnings());
  }

  private Report.Membership summarizeMembership(double durationSeconds) {
    return new Report.Membership(
        cluster.getConvergence().getFormationSeconds(),
        cluster.getConvergence().isConverged(),
        cluster.getViews().getViewCount(),
        cluster.getFalseDeaths().getEvictionCount(),
        cluster.getFalseDeaths().getHealthyEvictionCount(),
        probes.summarize(),
        traffic.summarizeControlTraffic(durationSeconds));
  }

  private Report.Actors summarizeActors() {
    long lostUntakenCount = sum(stage -> stage.getOwnership().getLostUntakenCount());
    return new Report.Actors(
        countTransitions(ActorEvent.STARTED),
        countTransitions(ActorEvent.SUSPENDED),
        countTransitions(ActorEvent.RESUMED),
        countTransitions(ActorEvent.LOST) - lostUntakenCount,
        lostUntakenCount);
  }

  private List<Overlap> listOverlaps() {
    return nameStages.stream()
        .flatMap(stage -> stage.getDuplicates().getFirstOverlaps().stream())
        .sorted(Comparator.comparingLong(Overlap::timeNanos).thenComparing(Overlap::name))
        .limit(Violations.MAX_LISTED_COUNT)
        .toList();
  }

  private List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    if (!traffic.getNodesWithGaps().isEmpty()) {
      warnings.add(
          "events of nodes "
              + NodeRanges.format(traffic.getNodesWithGaps())
              + " are missing; what depends on them was not checked");
    }
    if (!cluster.getConvergence().isConverged()) {
      warnings.add(
          "the nodes did not agree when the run ended, so convergence_max_s is a lower bound");
    }
    return warnings;
  }

  /** Turns the availability findings that overload does not excuse into violations. */
  private Violations judgeAvailability() {
    List<AvailabilityChecker.Finding> findings =
        nameStages.stream()
            .flatMap(stage -> stage.getAvailability().getFindings().stream())
            .filter(
                finding ->
                    !traffic.wasOverloaded(
                        finding.startNanos() - OVERLOAD_MARGIN_NANOS,
                        finding.timeNanos() + OVERLOAD_MARGIN_NANOS))
            .sorted(Comparator.comparingLong(AvailabilityChecker.Finding::timeNanos))
            .toList();
    long settledSecondCount =
        findings.stream()
            .filter(finding -> finding.invariant().equals("P5"))
            .mapToLong(finding -> finding.startNanos() / Limits.SECOND)
            .distinct()
            .count();
    Violations result = new Violations();
    for (AvailabilityChecker.Finding finding : findings) {
      if (!finding.invariant().equals("P5")
          || settledSecondCount >= context.getLimits().failureSecondCount()) {
        result.addForName(
            finding.invariant(),
            finding.timeNanos(),
            finding.node(),
            finding.name(),
            "%s",
            finding.message());
      }
    }
    return result;
  }

  private long countTransitions(ActorEvent event) {
    return sum(stage -> stage.getOwnership().getTransitionCount(event));
  }

  private long sum(ToLongFunction<NameStage> figure) {
    return nameStages.stream().mapToLong(figure).sum();
  }

  private long findMax(ToLongFunction<NameStage> figure) {
    return nameStages.stream().mapToLong(figure).max().orElse(0);
  }
}
