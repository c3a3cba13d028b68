package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.NodeRanges;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.FaultFigures;
import io.kinetra.verify.report.LedgerRow;
import io.kinetra.verify.report.LoadFigures;
import io.kinetra.verify.report.OneWayMessages;
import io.kinetra.verify.report.Overlap;
import io.kinetra.verify.report.OwnerSample;
import io.kinetra.verify.report.PlacementFigures;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Combines the results of all stages. */
final class ReportBuilder {

  private final CheckContext context;
  private final ClusterStage cluster;
  private final List<NameStage> nameStages;
  private final ProbeStatistics probes;
  private final long globalEventCount;
  private final TrafficStatistics traffic;
  private final CallChecker calls;
  private final List<LedgerRow> ledger;
  private final boolean hasAllNodes;
  private final FaultSummary faults;
  private final long runEndNanos;
  private final List<Violations> violations = new ArrayList<>();

  ReportBuilder(
      CheckContext context,
      List<NodeStage> nodeStages,
      ClusterStage cluster,
      List<NameStage> nameStages,
      List<SenderStage> senderStages,
      ProbeStatistics probes,
      long globalEventCount,
      long runEndNanos) {
    this.runEndNanos = runEndNanos;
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
    nameStages.forEach(stage -> traffic.getOverloadSigns().addAll(stage.getOverload().signs));
    Violations drops = new Violations();
    nameStages.forEach(stage -> stage.getOneWayMessages().checkOverloadDrops(traffic, drops));
    violations.add(drops);
    calls = new CallChecker(context, cluster, traffic, nameStages, runEndNanos);
    violations.add(calls.getViolations());
    TransitBounds bounds = new TransitBounds(context, cluster, runEndNanos);
    ledger = traffic.getLedger().createRows(context, bounds, traffic.getCalls());
    BitSet busySeconds = new BitSet();
    ledger.forEach(row -> busySeconds.set(row.second(), !row.isIdle()));
    nameStages.forEach(
        stage ->
            stage.getCountedDrops().checkDrops(bounds, second -> !busySeconds.get(second), drops));
    hasAllNodes = context.getAssumedNodes().isEmpty();
    faults = new FaultSummary(context.getMeasurement(), cluster.getChanges(), nameStages);
    faults.submitTo(
        new OverloadChecker(
            context,
            cluster.getTruth(),
            cluster.getRoles(),
            cluster.getFailures(),
            calls.getViolations()),
        traffic.getCalls(),
        traffic.getOverloadSigns(),
        runEndNanos);
    if (hasAllNodes) {
      Violations imbalances = new Violations();
      ledger.forEach(row -> row.findViolations().forEach(imbalances::add));
      ledger.forEach(row -> row.findUndecidedCheck().ifPresent(imbalances::addUndecidedCheck));
      violations.add(imbalances);
    }
  }

  List<Violation> listViolations() {
    return Violations.merge(violations);
  }

  /** Returns the report; {@code inputDefects} name what is missing of a stored trace. */
  Report build(String digest, RunManifest.Usage usage, List<String> inputDefects) {
    RunManifest manifest = context.getManifest();
    long startNanos = context.getMeasurement().getStartNanos(runEndNanos);
    long endNanos = context.getMeasurement().getEndNanos(runEndNanos);
    double durationSeconds = Limits.toSeconds(endNanos - startNanos);
    ConvergenceChecker convergence = cluster.getConvergence();
    long violationCount = violations.stream().mapToLong(Violations::getCount).sum();
    List<Violation> listed = listViolations();
    List<String> reasons = inputDefects.isEmpty() ? listInconclusiveReasons() : inputDefects;
    long rollbackNanos = cluster.getDisks().getQuorumRollbackNanos();
    if (!listed.isEmpty()
        && listed.stream().allMatch(violation -> isExplainedByRollback(violation, rollbackNanos))) {
      reasons = List.of(describeRollback(listed.get(0), rollbackNanos));
      listed = List.of();
      violationCount = 0;
    }
    LoadFigures load = traffic.getLoad();
    Report.Requests requests = load.summarizeRequests(traffic.getRestartRefusalCount());
    PlacementFigures placement = new PlacementFigures(load, hasAllNodes);
    FaultFigures faultFigures = faults.computeFigures();
    return new Report(
        manifest.name(),
        manifest.transport(),
        manifest.seed(),
        Verdict.of(violationCount, reasons),
        reasons,
        listed,
        violationCount,
        violationCount == 0
            ? new TreeMap<>()
            : Violations.sumCounts(violations.stream().map(Violations::getCountsByLabel)),
        digest,
        durationSeconds,
        usage.wallSeconds(),
        usage.cpuSeconds(),
        context.getMeasurement().isCpuInterval()
            ? Report.computeRepliesPerCpuSecond(requests, usage.cpuSeconds())
            : null,
        load.getCount(LoadSample.HANDLED),
        requests,
        countOneWayMessages(),
        load.summarizeMillis(LoadSample.LATENCY),
        placement.computeRemoteShare(),
        placement.summarizeLateness(),
        placement.computeMaxLoadOverMean(),
        placement.summarize(durationSeconds),
        Limits.toSeconds(cluster.getDetection().getMaxNanos()),
        faultFigures.findMaxFailoverSeconds(),
        faultFigures,
        Limits.toSeconds(
            Math.max(
                convergence.getMaxNanos(),
                findMax(stage -> stage.getDuplicates().getConvergenceNanos()))),
        cluster.getFalseDeaths().getFalseDeathCount(),
        sum(stage -> stage.getDuplicates().getOverlapCount()),
        listOverlaps(),
        sampleOwners(),
        load.summarizeRefusals(),
        traffic.summarizeLookups(),
        summarizeMembership(durationSeconds),
        summarizeActors(),
        summarizeCoverage(startNanos, endNanos),
        globalEventCount + traffic.getEventCount(),
        listWarnings(),
        load,
        ledger);
  }

  private List<String> listInconclusiveReasons() {
    List<String> reasons = new ArrayList<>();
    if (context.getManifest().transport().equals(RunManifest.REPLAY)
        && !traffic.getNodesWithGaps().isEmpty()) {
      // The share of time with a quorum is unknown too, so no further reason is given.
      return List.of(
          "the recordings of nodes "
              + NodeRanges.format(traffic.getNodesWithGaps())
              + " do not cover the period; collect them, or narrow the period with --from and --to");
    }
    violations.stream()
        .flatMap(part -> part.getUndecidedChecks().stream())
        .limit(Violation.MAX_LISTED_COUNT)
        .forEach(reasons::add);
    reasons.addAll(
        CoverageChecker.listInconclusiveReasons(context, cluster.getTruth(), calls, runEndNanos));
    return reasons;
  }

  private OneWayMessages countOneWayMessages() {
    return Stream.concat(
            nameStages.stream().map(stage -> stage.getOneWayMessages().getCounts()),
            ledger.stream().map(row -> row.countMessages(hasAllNodes)))
        .reduce(OneWayMessages.NONE, OneWayMessages::add);
  }

  private static String describeRollback(Violation first, long rollbackNanos) {
    return "a quorum of a view restarted with stale disks at time_ns="
        + rollbackNanos
        + ", which the promises exclude; afterwards "
        + first.invariant()
        + " did not hold: "
        + first.message();
  }

  /** These promises rest on numbers that only the disks remember. */
  private static boolean isExplainedByRollback(Violation violation, long rollbackNanos) {
    return violation.timeNanos() >= rollbackNanos
        && List.of("P3", "P4", "S1", "S4").contains(violation.invariant());
  }

  private Report.Coverage summarizeCoverage(long startNanos, long endNanos) {
    GroundTruth truth = cluster.getTruth();
    double nodeCount = context.getManifest().nodeCount();
    return new Report.Coverage(
        cluster.getDetection().getCoveredCount(),
        Limits.toSeconds(cluster.getConvergence().getSettledNanos()),
        roundShare(
            truth.computeMean(
                startNanos, endNanos, situation -> situation.healthy().cardinality() / nodeCount)),
        roundShare(
            truth.computeMean(
                startNanos, endNanos, situation -> situation.quorum().isEmpty() ? 0 : 1)),
        calls.countSettledCalls(),
        sum(
            stage ->
                stage.getCheckpoints().getRestoreCount() + stage.getReplicas().getRestoreCount()),
        sum(stage -> stage.getMoves().getMoveCount()),
        context.getManifest().checks().tracedShare(),
        context.getManifest().nodeCount(),
        context.getManifest().nodeCount() - context.getAssumedNodes().cardinality());
  }

  private static double roundShare(double share) {
    return Math.rint(share * 1e4) / 1e4;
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

  private OwnerSample sampleOwners() {
    return new OwnerSample(
        context.getManifest().clockErrorNanos(),
        nameStages.stream()
            .flatMap(stage -> stage.getOwners().listIntervals(runEndNanos).stream())
            .toList());
  }

  private List<Overlap> listOverlaps() {
    return nameStages.stream()
        .flatMap(stage -> stage.getDuplicates().getFirstOverlaps().stream())
        .sorted(Comparator.comparingLong(Overlap::timeNanos).thenComparing(Overlap::name))
        .limit(Violation.MAX_LISTED_COUNT)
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
