package io.kinetra.verify.check;

import io.kinetra.verify.check.CallCounts.Column;
import io.kinetra.verify.model.HostChanges;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.report.FaultFigures;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Combines what the name stages measured of lost, returning and overloaded hosts. */
final class FaultSummary {
  private final Measurement measurement;
  private final HostChanges changes;
  private final List<NameStage> nameStages;
  private final CallCounts toBystanders = new CallCounts();
  private final CallCounts toSlowHosts = new CallCounts();

  private final FailedCalls bystanderFailures = new FailedCalls();
  private final NodeCounts bySlowHost = new NodeCounts();

  private final Int2LongOpenHashMap fullSpeedReplyCounts = new Int2LongOpenHashMap();

  FaultSummary(Measurement measurement, HostChanges changes, List<NameStage> nameStages) {
    this.measurement = measurement;
    this.changes = changes;
    this.nameStages = nameStages;
    for (NameStage stage : nameStages) {
      toBystanders.addAll(stage.getOverload().toBystanders);
      toSlowHosts.addAll(stage.getOverload().toSlowHosts);
      bystanderFailures.addAll(stage.getOverload().bystanderFailures);
      bySlowHost.addAll(stage.getOverload().bySlowHost);
      stage.getOverload().fullSpeedReplyCounts.forEach(fullSpeedReplyCounts::addTo);
    }
  }

  void submitTo(OverloadChecker checker, CallCounts allCalls, NodeCounts signs, long runEndNanos) {
    for (HostChanges.Loss loss : changes.getLosses()) {
      if (nameStages.stream().anyMatch(stage -> stage.getFailover().getChecker().isOverdue(loss))) {
        checker.checkOverdueFailover(loss, getFailoverNanos(loss));
      }
    }
    int secondCount = measurement.findSecond(measurement.getLoadEndNanos(runEndNanos) - 1) + 1;
    for (OverloadChecker.Period period : checker.listPeriods(secondCount)) {
      checker.checkBystanders(period, allCalls, toBystanders, bystanderFailures, signs);
      checker.checkSlowHosts(period, toSlowHosts);
      checker.checkCapacities(period, bySlowHost);
      checker.checkScaledCapacities(period, bySlowHost, fullSpeedReplyCounts, secondCount);
    }
  }

  FaultFigures computeFigures() {
    List<FaultFigures.Failover> failovers = new ArrayList<>();
    Map<HostChanges.Loss, Long> gapsByLoss = new HashMap<>();
    nameStages.forEach(stage -> stage.getFailover().getGaps().addGaps(gapsByLoss));
    for (HostChanges.Loss loss : changes.getLosses()) {
      long startNanos =
          nameStages.stream().anyMatch(stage -> stage.getFailover().hasFailedBefore(loss))
              ? loss.timeNanos
              : loss.isolationNanos;
      failovers.add(
          new FaultFigures.Failover(
              toScenarioSeconds(startNanos),
              loss.hostCount,
              Limits.toSeconds(Math.max(0, gapsByLoss.getOrDefault(loss, 0L)))));
    }
    failovers.sort(Comparator.comparingDouble(FaultFigures.Failover::atSeconds));
    SortedMap<Integer, Long> refusalCounts = new TreeMap<>();
    for (NameStage stage : nameStages) {
      stage
          .getOverload()
          .refusalCounts
          .forEach((host, count) -> refusalCounts.merge(host, count, Long::sum));
    }
    return new FaultFigures(
        failovers,
        changes.getReturns().stream().map(this::summarizeReturn).toList(),
        refusalCounts);
  }

  private long getFailoverNanos(HostChanges.Loss loss) {
    return nameStages.stream()
        .mapToLong(stage -> stage.getFailover().getFailoverNanos(loss))
        .max()
        .orElse(0);
  }

  /** Counts the calls up to the next return, or to the last that the next loss cannot have hit. */
  private FaultFigures.Return summarizeReturn(HostChanges.Return event) {
    long endNanos =
        LongStream.concat(
                changes.getReturns().stream()
                    .mapToLong(next -> next.timeNanos)
                    .filter(timeNanos -> timeNanos > event.timeNanos),
                changes.getLosses().stream()
                    .filter(loss -> loss.timeNanos > event.timeNanos)
                    .mapToLong(loss -> loss.timeNanos - Limits.REQUEST_TIMEOUT_NANOS))
            .reduce(event.timeNanos + HostChanges.RETURN_NANOS, Math::min);
    int first = (int) Math.ceil(toScenarioSeconds(event.timeNanos));
    int end = (int) toScenarioSeconds(endNanos);
    return new FaultFigures.Return(
        toScenarioSeconds(event.timeNanos),
        event.nodeCount,
        Limits.toSeconds(event.startDurationNanos),
        toBystanders.sum(IntStream.range(first, end), Column.CALLS),
        toBystanders.sum(IntStream.range(first, end), Column.FAILED),
        toBystanders.sum(IntStream.range(first, end), Column.OVERLOADED));
  }

  private double toScenarioSeconds(long timeNanos) {
    return Limits.toSeconds(timeNanos - measurement.getSecondNanos(0));
  }
}
